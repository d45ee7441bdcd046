package changefeed

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/golden"
)

func TestGoldenFeeds(t *testing.T) {
	golden.CheckSince(t, 2, "feeds", func(s *golden.Sheet) {
		s.Encodings(&Record{}, &Cursor{}, &Question{}, &Answer{})
		seg := segment{stream: StreamID{1, 2}, Span: Span{3, 4}, newest: 5}
		s.Line("an open segment: %s", seg.name())
		seg.sealed = true
		s.Line("a sealed segment: %s", seg.name())
		if s.Version >= 3 {
			s.Line("a horizon: %s", Horizon{3, 4}.name(seg.stream))
		}
		block, _ := encodeBlock(nil, &run{seg.Span, 5, []byte("records")})
		s.Line("a block: %x", block)
		s.Line("a sum: %x", shelf.NextSum(1, object.NewOpID(2, 3, 4), 5))
	})
}
