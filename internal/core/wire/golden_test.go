package wire

import (
	"testing"

	"github.com/halden-market/fletch/internal/golden"
)

func TestGoldenMessages(t *testing.T) {
	golden.Check(t, "messages", func(s *golden.Sheet) {
		for _, m := range Kinds() {
			if Since(m) <= s.Version {
				s.Encodings(m)
				s.Line("kind %T: %d", m, Append(nil, m)[0])
			}
		}
	})
}
