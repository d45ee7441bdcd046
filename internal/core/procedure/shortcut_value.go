package procedure

import (
	"slices"
	"strings"
	"sync"
	"unsafe"

	"go.starlark.net/starlark"
)

// value is a Starlark value as the shortcut has it: one word without a pointer, whose lowest bits are its kind.
// The rest is an integer, or a place in the heap. So a call allocates next to nothing, and the collector never looks at its values.
type value uint64

type kind uint8

const (
	_ kind = iota // of stopped
	noneKind
	boolKind
	intKind  // of at most 60 bits
	textKind // a string
	listKind
	tupleKind
	dictKind
	objectKind // a handle of the machine's
	contextKind
	// foreignKind is any other value, in the interpreter's form. None can change, and none has a list or a dict within reach.
	foreignKind

	kinds
	kindBits = 4
)

const (
	// stopped is what an expression gives once the call has stopped, and what a variable has before its first assignment.
	stopped value = 0
	none          = value(noneKind)
	no            = value(boolKind)
	yes           = value(boolKind) | 1<<kindBits
)

func (v value) kind() kind { return kind(v & (1<<kindBits - 1)) }

// number is an integer's value, or the index of anything but a text.
func (v value) number() int64 { return int64(v) >> kindBits }

func numbered(k kind, n int) value { return value(n)<<kindBits | value(k) }

func boolean(b bool) value {
	if b {
		return yes
	}
	return no
}

// whole is an integer. It is stopped if the number is too large.
func whole(n int64) value {
	if v := value(n<<kindBits) | value(intKind); v.number() == n {
		return v
	}
	return stopped
}

func (v value) isSequence() bool { return v.kind() == listKind || v.kind() == tupleKind }

func (v value) isNode() bool { return listKind <= v.kind() && v.kind() <= dictKind }

// isScalar reports whether a value is equal to no other word.
func (v value) isScalar() bool { return noneKind <= v.kind() && v.kind() <= intKind }

// Above its kind a text has these. Its digest lets most unequal texts be told apart without a look at the heap.
const (
	plainBit    = 1 << kindBits // set only if JSON needs no escapes for it, and it is ASCII
	digestShift = kindBits + 1
	lengthShift = digestShift + 8
	offsetShift = lengthShift + 25
	// likeness is the bits in which equal texts agree.
	likeness = (1<<offsetShift - 1) &^ plainBit
)

func (v value) length() int   { return int(v>>lengthShift) & (1<<(offsetShift-lengthShift) - 1) }
func (v value) offset() int   { return int(v >> offsetShift) }
func (v value) isPlain() bool { return v&plainBit != 0 }

// heap has all that values refer to. Within a call it only grows, and steps pay for that. Then it shrinks to the module's constants.
type heap struct {
	text    []byte
	cells   []value
	nodes   []node  // the first is never used
	buckets []int32 // of the indexes of dicts. Each has 1 + the number of an entry, or 0
	foreign []starlark.Value
	stack   []value // the elements of unfinished nodes
}

// node is a list, a tuple or a dict. A dict's cells have its keys and values in turn, in the order of their insertion.
type node struct {
	// source is the JSON that it was read from, while it encodes to exactly that. Otherwise it is stopped, and so is its parent's.
	source value
	parent int32 // in that JSON

	first, used, room int32 // cells
	index, buckets    int32 // the place and the size of a dict's index. It gets one when a lookup needs that
	locks             int32 // the loops over it, and one more for good if it is frozen
}

// string is valid only during the call.
func (h *heap) string(text value) string {
	return unsafe.String((*byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(h.text)), text.offset())), text.length())
}

// copyOf is a string that may outlive the call.
func (h *heap) copyOf(text value) string { return strings.Clone(h.string(text)) }

// textAt makes a text of bytes that the heap has.
func (h *heap) textAt(offset, length int, plain bool) value {
	text := value(offset)<<offsetShift | value(length)<<lengthShift | value(textKind)
	if length == 0 {
		return value(textKind) | plainBit
	}
	if plain {
		text |= plainBit
	}
	return text | value(h.text[offset]*31+h.text[offset+length-1])<<digestShift
}

func (h *heap) newText(s string) value {
	h.text = append(h.text, s...)
	return h.textAt(len(h.text)-len(s), len(s), plainPrefix(s) == len(s))
}

func (h *heap) subtext(text value, from, to int) value {
	return h.textAt(text.offset()+from, to-from, text.isPlain())
}

// join does not copy a text that is the last in the heap, so a chain of sums copies each term once.
func (h *heap) join(x, y value) value {
	offset := x.offset()
	if offset+x.length() != len(h.text) {
		offset = len(h.text)
		h.text = append(h.text, h.string(x)...)
	}
	h.text = append(h.text, h.string(y)...)
	return h.textAt(offset, len(h.text)-offset, x.isPlain() && y.isPlain())
}

// same reports whether a scalar or a text is equal to some value that is not foreign.
func (h *heap) same(x, y value) bool {
	return (x^y)&likeness == 0 && (x == y || x.kind() == textKind && h.string(x) == h.string(y))
}

func (h *heap) node(v value) *node { return &h.nodes[v.number()] }

// elements are the cells of a node. They may move when anything grows.
func (h *heap) elements(v value) []value {
	n := h.node(v)
	return h.cells[n.first : n.first+n.used]
}

func (h *heap) newNode(k kind, elements ...value) value {
	count := int32(len(elements))
	h.nodes = append(h.nodes, node{first: int32(len(h.cells)), used: count, room: count})
	h.cells = append(h.cells, elements...)
	return numbered(k, len(h.nodes)-1)
}

// change comes before any change of a list or a dict, and reports whether that may happen.
func (h *heap) change(v value) bool {
	n := h.node(v)
	if n.locks > 0 {
		return false
	}
	for ; n.source != stopped; n = &h.nodes[n.parent] {
		n.source = stopped
	}
	return true
}

func (h *heap) push(v value, elements ...value) {
	n := h.node(v)
	used := n.used + int32(len(elements))
	if used > n.room {
		first := len(h.cells)
		n.room = max(2*used, 4)
		h.cells = slices.Grow(h.cells, int(n.room))[:first+int(n.room)]
		copy(h.cells[first:], h.elements(v))
		n.first = int32(first)
	}
	copy(h.cells[n.first+n.used:], elements)
	n.used = used
}

// cut removes some cells of a node.
func (h *heap) cut(v value, from, to int) {
	elements, n := h.elements(v), h.node(v)
	copy(elements[from:], elements[to:])
	n.used -= int32(to - from)
	n.buckets = 0
}

// extent is how much of a heap is in use.
type extent struct{ text, cells, nodes, buckets, foreign int }

func (h *heap) extent() extent {
	return extent{len(h.text), len(h.cells), len(h.nodes), len(h.buckets), len(h.foreign)}
}

func (h *heap) shrink(to extent) {
	clear(h.foreign[to.foreign:])
	*h = heap{h.text[:to.text], h.cells[:to.cells], h.nodes[:to.nodes], h.buckets[:to.buckets], h.foreign[:to.foreign], h.stack[:0]}
}

// copy makes a heap the same as another, in its own memory.
func (h *heap) copy(of *heap) {
	h.shrink(extent{})
	*h = heap{
		append(h.text, of.text...), append(h.cells, of.cells...), append(h.nodes, of.nodes...),
		append(h.buckets, of.buckets...), append(h.foreign, of.foreign...), append(h.stack, of.stack...),
	}
}

// spare is the bytes that a heap has room for beyond those in use.
func (h *heap) spare() int {
	return cap(h.text) - len(h.text) + 8*(cap(h.cells)-len(h.cells)+cap(h.stack)) + 32*(cap(h.nodes)-len(h.nodes)) +
		4*(cap(h.buckets)-len(h.buckets)) + 16*(cap(h.foreign)-len(h.foreign))
}

// largeHeap is the spare bytes that a machine may keep for itself, and the size of a value that needs more. Larger heaps are shared by all modules.
const largeHeap = 32 << 10

var largeHeaps = sync.Pool{New: func() any { return new(heap) }}

// trade moves a heap's contents into other memory, and returns the memory that it had.
func (h *heap) trade(other *heap) *heap {
	other.copy(h)
	*h, *other = *other, *h
	other.shrink(extent{})
	return other
}
