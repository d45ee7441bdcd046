package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A sale's holder sends each reply to four followers and a courier, and that is nearly all that it sends. Those of one
// entry are much alike, so a large entry is compressed for the way, to under a third. See journal/guests-by-default.md.
//
// In a frame, such a message is squeezeMark, the length of the rest in 32 bits, and an S2 block.

const (
	squeezeSince format.Version = 4
	// squeezeMark is no kind of message.
	squeezeMark   = 0xff
	squeezeHeader = 5
	// A message of under leastSqueezed bytes has too little in common with itself. One of over mostSqueezed would keep all links waiting.
	leastSqueezed = 4 << 10
	mostSqueezed  = 512 << 10
)

// worthSqueezing is true of a shelf's entries and their couriers' messages. The atlas's entries have secrets, of which a size must tell nothing.
func worthSqueezing(m wire.Message) bool {
	switch m := m.(type) {
	case *replica.Message:
		return m.Group != 0
	case *wire.CourierBatch:
		return true
	}
	return false
}

// squeezer compresses messages, and keeps its memory for that.
type squeezer struct{ scratch []byte }

// squeeze replaces the message at the end of buf, if that gains an eighth.
func (s *squeezer) squeeze(buf []byte, start int) []byte {
	plain := buf[start:]
	if len(plain) < leastSqueezed || len(plain) > mostSqueezed {
		return buf
	}
	s.scratch = slices.Grow(s.scratch[:0], s2.MaxEncodedLen(len(plain)))
	block := s2.Encode(s.scratch[:cap(s.scratch)], plain)
	if len(block) > len(plain)-len(plain)/8 {
		return buf
	}
	return append(binary.BigEndian.AppendUint32(append(buf[:start], squeezeMark), uint32(len(block))), block...)
}

var errSqueezed = errors.New("malformed compressed message")

// decodeMessage is wire.Decode for a message that may have been compressed. It also tells its plain size.
func decodeMessage(buf []byte) (m wire.Message, size int, rest []byte, err error) {
	if buf[0] != squeezeMark {
		m, rest, err = wire.Decode(buf)
		return m, len(buf) - len(rest), rest, err
	}
	if len(buf) < squeezeHeader || uint64(binary.BigEndian.Uint32(buf[1:])) > uint64(len(buf)-squeezeHeader) {
		return nil, 0, nil, errSqueezed
	}
	end := squeezeHeader + int(binary.BigEndian.Uint32(buf[1:]))
	if size, err = s2.DecodedLen(buf[squeezeHeader:end]); err != nil || size > mostSqueezed {
		return nil, 0, nil, errSqueezed
	}
	scratch := plainBuffers.Get().(*[]byte)
	defer plainBuffers.Put(scratch)
	if *scratch, err = s2.Decode((*scratch)[:cap(*scratch)], buf[squeezeHeader:end]); err != nil {
		return nil, 0, nil, fmt.Errorf("%w: %w", errSqueezed, err)
	}
	if m, rest, err = wire.Decode(*scratch); err == nil && len(rest) > 0 {
		err = errSqueezed
	}
	return m, size, buf[end:], err
}

var plainBuffers = sync.Pool{New: func() any { return new([]byte) }}
