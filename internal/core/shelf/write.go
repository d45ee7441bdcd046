package shelf

import (
	"bytes"
	"slices"
)

// Most writes change a small part of a value, and every byte of an entry is sent
// four times and stored five. So a write leaves out the ends that stay the same.

// worthKeeping is the fewest bytes that are worth leaving out, since a replica must then read the old value.
const worthKeeping = 32

// Shorten cuts from a write of a whole value the ends that it shares with the old one.
func (w *Write) Shorten(old []byte) {
	head, tail := CommonEnds(old, w.Value)
	w.whole = w.Value
	if head+tail >= worthKeeping {
		w.Value = w.Value[head : len(w.Value)-tail]
		w.Head, w.Tail = head, tail
	}
}

// WriteSize is about how many bytes of log it takes to replace a value. Small values
// are not worth comparing for that.
func WriteSize(old, value []byte) int {
	const small = 1 << 10
	w := Write{Value: value}
	if len(value) > small {
		w.Shorten(old)
	}
	return len(w.Value)
}

func (s *State) write(w *Write) {
	o := s.held(w.Key)
	value := w.over(o.Value)
	if s.publishing.left > 0 {
		s.publishWrite(o, w.Version, value)
	}
	s.bytes += len(value) - len(o.Value)
	s.existing -= existence(o)
	o.Value, o.Version = value, w.Version
	s.existing += existence(o)
}

// over returns the value that the write makes of another. It shares no memory with
// a decoded write.
func (w *Write) over(old []byte) []byte {
	if w.whole != nil {
		return w.whole
	}
	return slices.Concat(old[:w.Head], w.Value, old[len(old)-w.Tail:])
}

// CommonEnds measures the beginning that two values share, and the end that their rests do.
func CommonEnds(a, b []byte) (head, tail int) {
	head = CommonHead(a, b)
	return head, CommonTail(a[head:], b[head:])
}

const stride = 32 // bytes compared at once

// CommonHead is the length of the beginning that two values share.
func CommonHead(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for n+stride <= most && bytes.Equal(a[n:n+stride], b[n:n+stride]) {
		n += stride
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}

// CommonTail is the length of the end that two values share.
func CommonTail(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for n+stride <= most && bytes.Equal(a[len(a)-n-stride:len(a)-n], b[len(b)-n-stride:len(b)-n]) {
		n += stride
	}
	for n < most && a[len(a)-n-1] == b[len(b)-n-1] {
		n++
	}
	return n
}
