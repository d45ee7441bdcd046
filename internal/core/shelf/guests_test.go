package shelf

import (
	"bytes"
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

func hostWithAReply() *State {
	reply := Reply{Outcome: &object.Outcome{}, Writes: []Written{{Key: "cart", After: object.Value{Version: 7, JSON: []byte(`"secret"`)}}}}
	served := &Served{Home: 2, Number: 3, Dated: 5000}
	served.Replies, _ = reply.MarshalMsg(nil)
	s := New(1)
	s.Apply(&Change{Served: served})
	return s
}

func TestAnErasureWaitsForTheRepliesThatAHostKeeps(t *testing.T) {
	s := hostWithAReply()
	search := func() Finds {
		return Search([]*Remnants{s.Remnants()}, []atlas.Erasure{{Key: "cart", Through: 7}}, 0)
	}
	if finds := search(); !finds.Keys["cart"] || !finds.Seconds[5] {
		t.Errorf("while the reply is kept, it finds %+v", finds)
	}
	s.Apply(&Change{Collected: &Collected{Home: 2, Through: 3}})
	if finds := search(); len(finds.Keys)+len(finds.Seconds) > 0 || bytes.Contains(s.Snapshot().Bytes(), []byte("secret")) || s.Size() > 0 {
		t.Errorf("once it is collected, it finds %+v in %d bytes", finds, s.Size())
	}
}

func TestASnapshotHasThePartiesThatAreOutAndTheRepliesThatAreKept(t *testing.T) {
	s := hostWithAReply()
	s.Apply(&Change{Lend: &Party{Host: 4, Number: 1, Pins: []Pin{{Keys: []object.Key{"own"}}}}})
	restored, err := Restore(1, s.Snapshot().Bytes())
	if err != nil || restored.Size() != s.Size() || restored.GuestLane(2).Served(3) == nil || !slices.Equal(restored.GuestLane(4).Out[0].Keys(), []object.Key{"own"}) {
		t.Fatalf("it is restored as %+v: %v", restored.GuestLanes, err)
	}
}
