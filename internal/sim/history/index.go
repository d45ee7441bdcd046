package history

import (
	"cmp"
	"iter"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// Operations and keys go by small numbers, and their lists share a few flat
// slices, which keeps tens of millions of them cheap.
type (
	opNum  int32
	keyNum int32
)

// index is a history sorted for checking. It does not change once built.
type index struct {
	*History
	gaps
	byDeadline []opNum // the operations of known outcome

	// The keys of operation o are opKeys[opStart[o]:opStart[o+1]], and likewise its
	// roles and the versions that it left.
	opKeys     []keyNum
	opRoles    []role
	opVersions []object.Version
	opStart    []int32
	// List l of key k is touches[listStart[lists*k+l]:listStart[lists*k+l+1]].
	touches   []touch
	listStart []int32
}

// touch is one operation's use of one key.
type touch struct {
	version object.Version // afterwards
	op      opNum
	role    role
}

// list names one of the three lists in which a key has its touches. Each is
// sorted by version and then in the order sent, but unknown by gaps.earliest.
type list int

const (
	unknown list = iota // by operations of unknown outcome
	absent              // that left the key absent
	present             // that left it with a version
	lists
)

func newIndex(h *History) *index {
	x := &index{History: h}
	x.sortByDeadline()
	x.listKeys()
	x.listTouches()
	x.findGaps()
	return x
}

func (x *index) sortByDeadline() {
	x.byDeadline = make([]opNum, 0, len(x.ops))
	for o := range opNum(len(x.ops)) {
		if x.known(o) {
			x.byDeadline = append(x.byDeadline, o)
		}
	}
	sortInParallel(x.byDeadline, x.compareDeadlines)
}

func (x *index) compareDeadlines(a, b opNum) int {
	return cmp.Or(cmp.Compare(x.ops[a].deadline, x.ops[b].deadline), cmp.Compare(a, b))
}

func (x *index) listKeys() {
	x.opStart = make([]int32, len(x.ops)+1)
	for o := range x.ops {
		x.opStart[o+1] = x.opStart[o] + int32(x.ops[o].keys)
	}
	n := x.opStart[len(x.ops)]
	x.opKeys, x.opRoles, x.opVersions = make([]keyNum, n), make([]role, n), make([]object.Version, n)
	inParallel(len(x.ops), 4096, func(o int) {
		x.uses(&x.ops[o], func(i int, k keyNum, r role, v object.Version) {
			at := int(x.opStart[o]) + i
			x.opKeys[at], x.opRoles[at], x.opVersions[at] = k, r, v
		})
	})
}

func (x *index) listTouches() {
	x.listStart = make([]int32, int(lists)*len(x.names)+1)
	for slot := range x.allTouches() {
		x.listStart[slot+1]++
	}
	accumulate(x.listStart)
	x.touches = make([]touch, len(x.opKeys))
	next := slices.Clone(x.listStart)
	for slot, t := range x.allTouches() {
		x.touches[next[slot]] = t
		next[slot]++
	}
	inParallel(len(x.names), 1024, func(k int) {
		slices.SortFunc(x.list(keyNum(k), present), func(a, b touch) int {
			return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.op, b.op))
		})
	})
}

// allTouches yields every touch with the slot of its list in listStart.
func (x *index) allTouches() iter.Seq2[int, touch] {
	return func(yield func(int, touch) bool) {
		for o := range opNum(len(x.ops)) {
			for i, k := range x.keys(o) {
				t, l := touch{x.version(o, i), o, x.role(o, i)}, present
				if !x.known(o) {
					l = unknown
				} else if t.version == 0 {
					l = absent
				}
				if !yield(slot(k, l), t) {
					return
				}
			}
		}
	}
}

func slot(k keyNum, l list) int { return int(lists)*int(k) + int(l) }

func (x *index) keys(o opNum) []keyNum { return x.opKeys[x.opStart[o]:x.opStart[o+1]] }

func (x *index) role(o opNum, i int) role { return x.opRoles[int(x.opStart[o])+i] }

func (x *index) version(o opNum, i int) object.Version { return x.opVersions[int(x.opStart[o])+i] }

func (x *index) known(o opNum) bool { return x.ops[o].is(isKnown) }

// load decodes an operation, which takes as long as a small replay.
func (x *index) load(o opNum) *operation { return x.decode(&x.ops[o]) }

func (x *index) list(k keyNum, l list) []touch {
	return x.touches[x.listStart[slot(k, l)]:x.listStart[slot(k, l)+1]]
}

// groups yields the touches of a key that share a version, lowest first.
func (x *index) groups(k keyNum) iter.Seq[[]touch] {
	return func(yield func([]touch) bool) {
		for rest := x.list(k, present); len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].version == rest[0].version {
				n++
			}
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// hasWriter reports whether some operation on a list may have changed the key.
func (x *index) hasWriter(k keyNum, l list) bool { return slices.ContainsFunc(x.list(k, l), changes) }

func changes(t touch) bool { return t.role != reads }

// accumulate turns counts into running totals.
func accumulate(counts []int32) {
	for i := 1; i < len(counts); i++ {
		counts[i] += counts[i-1]
	}
}
