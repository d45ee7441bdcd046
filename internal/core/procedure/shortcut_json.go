package procedure

import (
	"bytes"
	"strconv"
	"unsafe"

	"github.com/halden-market/fletch/internal/core/object"
)

// shortcutDepth is that of values within values. Twice as much is within MaxDepth, so JSON that is read at one depth may be copied to another.
const shortcutDepth = 64

// stepsPerNode pays for a list or a dict of the shortcut's, without its elements.
const stepsPerNode = 4

// reader turns JSON into the shortcut's values. Its texts are parts of one copy of the JSON. The decoder reads whatever is unusual.
type reader struct {
	*shortcut
	*decoder
	base  int   // of that copy in the heap
	locks int32 // for each node
}

// read gives None for no data. If canonical, the value encodes to exactly that.
func (s *shortcut) read(data []byte, stored, frozen bool) (v value, canonical bool) {
	if len(data) == 0 {
		return none, true
	}
	if !s.pay(len(data) / bytesPerStep) {
		return stopped, false
	}
	if len(data) > largeHeap/4 && s.ownHeap == nil {
		s.ownHeap = s.trade(largeHeaps.Get().(*heap))
	}
	r, d := reader{shortcut: s, decoder: &s.machine.decoder, base: len(s.text)}, &s.machine.decoder
	if frozen {
		r.locks = 1
	}
	s.text = append(s.text, data...)
	d.text, d.at, d.canonical, d.stored = unsafe.String(&data[0], len(data)), 0, true, stored
	v = r.value(0)
	if d.peek(); d.at < len(data) {
		v = stopped
	}
	d.text, d.stored = "", false
	return v, d.canonical
}

func (r *reader) value(depth int) value {
	switch c := r.peek(); {
	case c == '"':
		return r.text()
	case c == '{' && depth < shortcutDepth:
		return r.node(dictKind, '}', depth+1)
	case c == '[' && depth < shortcutDepth:
		return r.node(listKind, ']', depth+1)
	case c == '{' || c == '[':
		return stopped
	}
	start := r.at
	if n, is := r.count(); is && whole(int64(n)) != stopped {
		return whole(int64(n))
	}
	r.at = start
	return r.check(r.decoder.value(0))
}

func (r *reader) text() value {
	d := r.decoder
	start := d.at + 1
	end := start + plainPrefix(d.text[start:])
	if end == len(d.text) || d.text[end] != '"' {
		return r.check(d.string())
	}
	d.at = end + 1
	return r.textAt(r.base+start, end-start, true)
}

func (r *reader) node(k kind, closing byte, depth int) value {
	d, s := r.decoder, r.shortcut
	start, outer, first := d.at, d.canonical, len(s.stack)
	d.at++
	d.canonical = true
	self := s.newNode(k)
	for !d.take(closing) {
		if len(s.stack) > first && !d.take(',') {
			return stopped
		}
		if k == dictKind {
			if d.peek() != '"' {
				return stopped
			}
			key := r.text()
			if key == stopped || !d.take(':') {
				return stopped
			}
			s.stack = append(s.stack, key)
		}
		element := r.value(depth)
		if element == stopped || !s.pay(1) {
			return stopped
		}
		if element.isNode() {
			s.heap.node(element).parent = int32(self.number())
		}
		s.stack = append(s.stack, element)
	}
	n, count := s.heap.node(self), int32(len(s.stack)-first)
	n.first, n.used, n.room, n.locks = int32(len(s.cells)), count, count, r.locks
	s.cells, s.stack = append(s.cells, s.stack[first:]...), s.stack[:first]
	if d.canonical {
		n.source = s.textAt(r.base+start, d.at-start, false)
	}
	d.canonical = d.canonical && outer
	if !s.pay(stepsPerNode) || k == dictKind && !s.admitKeys(self) {
		return stopped
	}
	return self
}

// encode returns JSON that is valid until the next call, or nil.
func (s *shortcut) encode(v value) []byte {
	e := &s.machine.encoder
	if e.out = s.write(e.out[:0], v, 0); len(e.out) > object.MaxValueBytes || !s.pay(len(e.out)/bytesPerStep) {
		e.out = nil
	}
	return e.out
}

// write appends a value's JSON, or returns nil.
func (s *shortcut) write(out []byte, v value, depth int) []byte {
	switch k := v.kind(); {
	case k == textKind && v.isPlain():
		return append(append(append(out, '"'), s.string(v)...), '"')
	case k == intKind:
		return strconv.AppendInt(out, v.number(), 10)
	case v.isNode():
		if source := s.node(v).source; source != stopped {
			return append(out, s.string(source)...)
		}
		return s.writeNode(out, v, depth+1)
	}
	e := &s.machine.encoder
	exported := s.export(v)
	if e.out = out; exported == nil || e.value(exported, depth) != nil {
		return nil
	}
	return e.out
}

func (s *shortcut) writeNode(out []byte, v value, depth int) []byte {
	elements, punctuation, isDict := s.elements(v), "[,,]", v.kind() == dictKind
	if depth > shortcutDepth || !s.pay(len(elements)) {
		return nil
	}
	if isDict {
		punctuation = "{:,}"
	}
	out = append(out, punctuation[0])
	for i, element := range elements {
		if i > 0 {
			out = append(out, punctuation[2-i&1])
		}
		if isDict && i&1 == 0 && element.kind() != textKind {
			return nil
		}
		if out = s.write(out, element, depth); out == nil || len(out) > object.MaxValueBytes {
			return nil
		}
	}
	return append(out, punctuation[3])
}

// held is the shortcut's part of a handle. A field is stopped until it is first needed.
type held struct {
	key, value value
	assigned   bool
	pristine   []byte // what value encodes to, as long as it is not changed
}

func (s *shortcut) valueOf(o value) value {
	h, own := &s.machine.handles[o.number()], &s.held[o.number()]
	if own.value != stopped {
		return own.value
	}
	v, canonical := s.read(h.stored.JSON, true, !h.writable)
	own.pristine = h.stored.JSON
	if v != stopped && h.writable && !canonical {
		if own.pristine = bytes.Clone(s.encode(v)); own.pristine == nil {
			return stopped
		}
	}
	own.value = v
	return v
}

// effects is machine.effects. It reports false if the shortcut gives up.
func (s *shortcut) effects(result value) (effects object.Effects, ok bool) {
	if effects.Outcome.Result = bytes.Clone(s.encode(result)); effects.Outcome.Result == nil {
		return effects, false
	}
	handles := s.machine.context.handles()
	for i := range handles {
		own := &s.held[i]
		put := object.Put{Key: uint8(i)}
		if own.value == stopped || !handles[i].writable || own.value == none && (!own.assigned || len(handles[i].stored.JSON) == 0) {
			continue
		}
		if !own.assigned && own.value.isNode() && s.node(own.value).source != stopped {
			continue
		}
		if own.value != none {
			encoded := s.encode(own.value)
			if encoded == nil {
				return effects, false
			}
			if !own.assigned && bytes.Equal(encoded, own.pristine) {
				continue
			}
			put.Value = bytes.Clone(encoded)
		}
		if effects.Puts == nil {
			effects.Puts = make([]object.Put, 0, len(handles)-i)
		}
		effects.Puts = append(effects.Puts, put)
	}
	return effects, true
}
