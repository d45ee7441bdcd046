package shelf

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/patch"
)

// Most writes change a small part of a value, and every byte of an entry is sent
// four times and stored five. So a write leaves out the ends that stay the same.

// worthKeeping is the fewest bytes that are worth leaving out, since a replica must then read the old value.
const worthKeeping = 32

// Shorten cuts from a write of a whole value the ends that it shares with the old one.
func (w *Write) Shorten(old []byte) {
	head := patch.CommonHead(old, w.Value)
	tail := patch.CommonTail(old[head:], w.Value[head:])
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
