package recovery

import (
	"testing"

	"github.com/halden-market/fletch/internal/golden"
)

func TestGoldenInventories(t *testing.T) {
	golden.Check(t, "inventories", func(s *golden.Sheet) { s.Encodings(&inventory{}) })
}
