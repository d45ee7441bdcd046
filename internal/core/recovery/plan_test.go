package recovery

import (
	"bytes"
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

func arrow(id object.ShelfID, moves object.Moves) []object.Arrow {
	return []object.Arrow{{Key: key, Place: object.Place{Shelf: id, Moves: moves}}}
}

// decideOn makes a plan for a survivor that has the key after five moves, and one live shelf.
func decideOn(live *inventory, rebuild ...object.BucketID) (first *shelf.Revival) {
	known := newEvidence()
	known.addRemains(&remains{Objects: []*object.Object{{Key: key, Value: []byte("1"), Version: 3, Moves: 5}}})
	known.addInventory(live)
	known.decide(plan{successor: 9, epoch: 1, shutOut: object.Dates{Through: 1000}}, map[object.ShelfID]*inventory{2: live}, rebuild,
		func(parts []*shelf.Revival) { first = parts[0] })
	known.work.run()
	return first
}

func TestAnObjectThatIsNowhereElseIsRevivedAboveAllThatItWas(t *testing.T) {
	part := decideOn(&inventory{Directory: arrow(1, 5)})
	if !slices.Equal(part.Report.Revived.Keys, []object.Key{key}) {
		t.Fatalf("the report is %+v", part.Report)
	}
	if o := part.Objects[0]; !o.Exists() || o.Version < 1<<40 || o.Moves < 1<<40 || !o.Dropped.Has(1000) || o.Dropped.Has(1001) {
		t.Errorf("it is revived as %+v", o)
	}
}

func TestAStateIsNotRevivedIfALaterOneExisted(t *testing.T) {
	part := decideOn(&inventory{Directory: arrow(1, 7)})
	if part.Objects[0].Exists() || !slices.Equal(part.Report.Lost.Keys, []object.Key{key}) {
		t.Errorf("it is revived as %+v, and the report is %+v", part.Objects[0], part.Report)
	}
}

func TestAnObjectThatIsAliveGetsOnlyAForward(t *testing.T) {
	part := decideOn(&inventory{Directory: arrow(1, 5), Held: arrow(2, 6)})
	if len(part.Objects) > 0 || !slices.Equal(part.Forwards, arrow(2, 6)) {
		t.Errorf("objects %v, forwards %v", part.Objects, part.Forwards)
	}
}

func TestANameThatItsBucketDoesNotListIsRevivedOnlyIfTheBucketWasLost(t *testing.T) {
	if part := decideOn(&inventory{}); len(part.Objects) > 0 {
		t.Errorf("a deleted object is revived: %+v", part.Objects[0])
	}
	part := decideOn(&inventory{}, key.Bucket())
	if len(part.Objects) != 1 || !slices.Equal(part.Buckets[0].Directory, arrow(9, part.Objects[0].Moves)) {
		t.Errorf("objects %v, buckets %v", part.Objects, part.Buckets)
	}
}

func TestAnInventoryIsReadAgainIfItChangesBetweenPages(t *testing.T) {
	large := func(fill byte) *answer {
		return encode(&inventory{Remains: remains{Objects: []*object.Object{{Key: key, Value: bytes.Repeat([]byte{fill}, 2*pageKiB<<10)}}}})
	}
	var r reading
	r.add(large('a').page(&wire.InventoryPage{}, nil))
	second := large('b')
	for pages := 0; r.inventory == nil; pages++ {
		if pages > 4 {
			t.Fatal("the reading does not end")
		}
		page := second.page(&wire.InventoryPage{Offset: len(r.data)}, nil)
		r.add(page)
		if r.inventory == nil {
			r.add(page) // a duplicate
		}
	}
	if value := r.inventory.Remains.Objects[0].Value; bytes.Count(value, []byte("b")) != 2*pageKiB<<10 {
		t.Error("pages of two inventories are mixed")
	}
}

func TestARoundIsConclusiveOnlyIfItAskedAboutEachNameOrItsBucket(t *testing.T) {
	for _, test := range []struct {
		request wire.InventoryRequest
		want    bool
	}{
		{wire.InventoryRequest{}, false},
		{wire.InventoryRequest{Keys: []object.Key{"other@east"}, Buckets: []object.BucketID{object.Key("other@east").Bucket()}}, false},
		{wire.InventoryRequest{Keys: []object.Key{key}}, true},
		{wire.InventoryRequest{Buckets: []object.BucketID{key.Bucket()}}, true},
	} {
		c := coordinator{round: wire.Round{Number: leastRounds}, request: test.request, evidence: newEvidence()}
		c.evidence.record(key, 1)
		if got := c.conclusive(nil, test.request.Buckets); got != test.want {
			t.Errorf("after asking for %v and buckets %v: %v", test.request.Keys, test.request.Buckets, got)
		}
	}
}
