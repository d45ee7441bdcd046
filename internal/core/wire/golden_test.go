package wire

import (
	"testing"

	"github.com/halden-market/fletch/internal/golden"
	"github.com/halden-market/fletch/internal/golden/since"
)

func TestGoldenMessages(t *testing.T) {
	golden.Check(t, "messages", func(s *golden.Sheet) {
		for _, m := range Kinds() {
			if since, _ := since.Needed(m); since <= s.Version {
				s.Encodings(m)
				s.Line("kind %T: %d", m, Append(nil, m)[0])
			}
		}
	})
}
