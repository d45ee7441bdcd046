package shelf

import (
	"testing"

	"github.com/halden-market/fletch/internal/golden"
)

func TestGoldenEntriesAndSnapshots(t *testing.T) {
	golden.Check(t, "entries-and-snapshots", func(s *golden.Sheet) { s.Encodings(&Entry{}, &header{}, &piece{}) })
}
