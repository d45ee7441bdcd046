package custody

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestAForwardIsOfferedFromTheTakeUntilItsBucketConfirms(t *testing.T) {
	r := lead(stocked(), 1)
	updates := func() []*wire.UpdateDirectory {
		r.commitAll()
		r.env.Now += directoryEvery
		r.maintenance.updateDirectories()
		return sent[*wire.UpdateDirectory](r)
	}
	r.Handoff.Give(far, shelf.Transfer{Key: keyA})
	if len(updates()) > 0 {
		t.Fatal("the bucket hears of a move that may not end")
	}
	r.Receive(&wire.Taken{Giver: here, Taker: far, Number: 1})
	first, second := updates(), updates()
	if len(first) != 1 || len(second) != 1 {
		t.Fatalf("%d updates and then %d, want one each time", len(first), len(second))
	}
	r.Receive(&wire.DirectoryUpdated{From: first[0].To, To: here, Arrows: first[0].Arrows})
	if len(updates()) > 0 || r.Committed.Forwards.Len() > 0 {
		t.Error("the forward outlives its confirmation")
	}
}

func TestBucketsAreCreatedOnceAndGivenToTheirShelves(t *testing.T) {
	r := lead(shelf.New(here), 1)
	r.env.View.Regions[2].BucketCreator = here
	r.Tick()
	r.Tick()
	r.commitAll()
	parcels := sent[*wire.Parcel](r)
	if len(parcels) != 1 || parcels[0].Parcel.Taker != far || len(parcels[0].Parcel.Buckets) != object.BucketCount("east") {
		t.Fatalf("it sends %v", parcels)
	}
	if !r.Unsettled() {
		t.Error("it is settled while the buckets are on their way")
	}
	r.Receive(&wire.Taken{Giver: here, Taker: far, Number: 1})
	if r.Unsettled() {
		t.Error("it is unsettled after they were taken")
	}
}

func TestARetiringShelfSealsItselfAndGivesAllToItsSuccessor(t *testing.T) {
	r := lead(stocked(), 1)
	self := r.env.View.Shelf(here)
	self.State = atlas.Retiring
	self.Successor = halfway
	r.Tick()
	r.commitAll()
	parcels := sent[*wire.Parcel](r)
	if !r.Committed.Sealed || len(parcels) != 1 || !slices.Equal(parcels[0].Parcel.Keys(), []object.Key{keyA, keyB, keyC}) {
		t.Fatalf("sealed: %v; it sends %v", r.Committed.Sealed, parcels)
	}
	if _, emptied := r.Emptied(); emptied {
		t.Error("it is empty while its parcel is out")
	}
}

func TestTheSweepGivesIdleStubsToTheirBuckets(t *testing.T) {
	r := lead(stocked(shelf.Change{Write: &shelf.Write{Key: keyA, Value: []byte("1"), Version: 1}}), 1)
	r.env.View.Shelf(here).State = atlas.Creating // so the buckets are on the other shelf of the region
	r.env.View = atlas.NewView(r.env.View.Atlas)
	r.Touch(keyB)
	r.env.Now += r.env.View.Settings.Receipts
	r.maintenance.sweep(0)
	if keys := r.Draft.Keys(); !slices.Equal(keys, []object.Key{keyA, keyB}) {
		t.Errorf("it keeps %v, want the object with a value and the stub in use", keys)
	}
}

func TestFullBucketsMoveAFewParcelsAtATime(t *testing.T) {
	full := &shelf.Revival{}
	for n := range object.BucketCount("east") {
		bucket := shelf.PackedBucket{ID: object.BucketID{Region: "east", Number: uint16(n)}}
		for i := range 1000 {
			bucket.Directory = append(bucket.Directory, object.Arrow{Key: object.Key(fmt.Sprintf("%0200d@east", i))})
		}
		full.Buckets = append(full.Buckets, bucket)
	}
	r := lead(stocked(shelf.Change{Revive: full}), 1)
	for rounds := 0; r.Unsettled(); rounds++ {
		r.Tick()
		r.Tick()
		r.commitAll()
		largest, all := 0, 0
		for _, m := range sent[*wire.Parcel](r) {
			size := len(wire.Append(nil, m))
			largest, all = max(largest, size), all+size
			r.Receive(&wire.Taken{Giver: here, Taker: far, Number: m.Parcel.Number})
		}
		for _, m := range sent[*wire.Flush](r) {
			r.Receive(&wire.Flushed{From: m.To, To: here, Term: m.Term, Step: m.Step})
		}
		if largest > 2*parcelBytes || all > flightBytes+2*parcelBytes || rounds > 10 {
			t.Fatalf("in round %d it sends %d bytes, and %d in one parcel", rounds, all, largest)
		}
	}
	if len(r.Committed.Buckets) > 0 {
		t.Errorf("it is settled, and has %d buckets", len(r.Committed.Buckets))
	}
}
