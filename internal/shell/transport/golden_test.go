package transport

import (
	"encoding/binary"
	"testing"

	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/golden"
)

func TestGoldenLinks(t *testing.T) {
	golden.Check(t, "links", func(s *golden.Sheet) {
		var h hello
		s.Fill(&h)
		s.Line("hello: %x", must(binary.Append(nil, binary.BigEndian, h)))
		s.Fill(new(frameKind))
		var o outbox
		o.message(1, 2, &wire.WhoLeads{Shelf: 3})
		o.message(1, 2, &wire.WhoLeads{Shelf: 4})
		o.signal(framePing, 5)
		s.Line("frames: %x", o.buf)
	})
}
