package shelf_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// largestWrite is a buffer that remembers the most that it was given at once.
type largestWrite struct {
	bytes.Buffer
	most int
}

func (w *largestWrite) Write(p []byte) (int, error) {
	w.most = max(w.most, len(p))
	return w.Buffer.Write(p)
}

func TestASnapshotComesInPiecesAndOnlyAllOfThemMakeAState(t *testing.T) {
	s, large := withBuckets(), make([]byte, object.MaxValueBytes)
	for n := range 30 {
		name := object.Key(fmt.Sprintf("%d@osaka", n))
		r := receipt(1000, uint64(n))
		r.Outcome = large
		apply(s, shelf.Change{Allocate: name}, shelf.Change{Write: &shelf.Write{Key: name, Value: large, Version: 1}})
		apply(s, record(name, r), shelf.Change{Spill: &shelf.Spill{Key: name, Count: 1}})
		if n%2 == 0 {
			apply(s, give(name, 2))
		}
	}
	var out largestWrite
	if err := s.Snapshot()(&out); err != nil || out.most > 1<<20 {
		t.Fatalf("%d of %d bytes came at once; %v", out.most, out.Len(), err)
	}
	whole := out.Bytes()
	restored, err := shelf.Restore(1, whole)
	if err != nil || restored.Size() != s.Size() || s.Size() < len(whole) || !bytes.Equal(restored.Snapshot().Bytes(), whole) {
		t.Fatalf("the state has changed on the way; %v", err)
	}
	if r, found := restored.Archive.Find("29@osaka", receipt(1000, 29).ID); !found || len(r.Outcome) != len(large) {
		t.Error("a receipt in the archive's last chunk is lost")
	}
	for _, missing := range []int{1, 4, len(whole) / 2} {
		if _, err := shelf.Restore(1, whole[:len(whole)-missing]); err == nil {
			t.Errorf("a snapshot that lacks %d bytes was believed", missing)
		}
	}
}
