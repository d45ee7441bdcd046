package shelf_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/sim/property"
)

const key = object.Key("a@osaka")

func apply(s *shelf.State, changes ...shelf.Change) {
	for i := range changes {
		s.Apply(&changes[i])
	}
}

func withBuckets() *shelf.State {
	s := shelf.New(1)
	apply(s, shelf.Change{CreateBuckets: new("osaka")})
	return s
}

func receipt(at object.Millis, n uint64) object.Receipt {
	return object.Receipt{ID: object.NewOpID(at, 0, n<<2), Outcome: fmt.Append(nil, n)}
}

func record(key object.Key, r object.Receipt) shelf.Change {
	return shelf.Change{Record: &shelf.Record{Key: key, Receipt: r}}
}

func give(key object.Key, to object.ShelfID) shelf.Change {
	return shelf.Change{Give: &shelf.Give{Lane: shelf.Lane{Peer: to}, Objects: []shelf.Transfer{{Key: key}}}}
}

func move(key object.Key, from, to *shelf.State) {
	apply(from, give(key, to.ID))
	outbox := from.Lane(shelf.Lane{Peer: to.ID}).Outbox
	apply(to, shelf.Change{Take: outbox[len(outbox)-1]})
}

func TestANameStartsAboveAllThatItWas(t *testing.T) {
	s, other := withBuckets(), shelf.New(2)
	apply(s, shelf.Change{Allocate: key}, shelf.Change{Write: &shelf.Write{Key: key, Version: 7}}, record(key, receipt(1000, 1)))
	move(key, s, other)
	move(key, other, s)
	apply(s, shelf.Change{Expire: &shelf.Expire{Key: key, Horizon: 2000}})
	last := s.Objects.Get(key)
	apply(s, shelf.Change{Reclaim: key})
	if _, unused := s.Hint(key); !unused {
		t.Fatal("the name is still in use")
	}
	apply(s, shelf.Change{Allocate: key})
	if next := s.Objects.Get(key); next.Version != 7 || next.Moves <= last.Moves || next.Dropped.Last() != 1000 {
		t.Errorf("%+v is followed by %+v", last, next)
	}
}

func TestADraftAndItsStateShareNothingThatChanges(t *testing.T) {
	s := withBuckets()
	apply(s, shelf.Change{Allocate: key}, record(key, receipt(1, 1)), record(key, receipt(1, 2)), record(key, receipt(1, 3)))
	draft, captured := s.Draft(), s.Snapshot()
	before := captured.Bytes()
	apply(s, record(key, receipt(1, 4)))
	after := s.Snapshot().Bytes()
	apply(draft, record(key, receipt(1, 5)), shelf.Change{Allocate: "b@osaka"}, give(key, 2))
	if !bytes.Equal(s.Snapshot().Bytes(), after) {
		t.Error("the draft changed the state")
	}
	apply(s, give(key, 3), shelf.Change{Allocate: "c@osaka"})
	if !bytes.Equal(captured.Bytes(), before) {
		t.Error("the state changed its snapshot")
	}
}

func TestAWriteChangesNoCopyOfItsObject(t *testing.T) {
	giver, taker := withBuckets(), shelf.New(2)
	write := func(version object.Version) shelf.Change {
		return shelf.Change{Write: &shelf.Write{Key: key, Version: version}}
	}
	apply(giver, shelf.Change{Allocate: key}, write(1))
	move(key, giver, taker)
	draft, captured := taker.Draft(), taker.Snapshot()
	before := captured.Bytes()
	apply(taker, write(2))
	if packed := giver.Lane(shelf.Lane{Peer: 2}).Outbox[0].Objects[0]; packed.Version != 1 {
		t.Error("it changed the parcel")
	}
	if draft.Objects.Get(key).Version != 1 || !bytes.Equal(captured.Bytes(), before) {
		t.Error("it changed the draft or the snapshot")
	}
}

func TestTheArchiveFindsAMillionReceiptsUntilTheyExpire(t *testing.T) {
	const count, perSecond = 1_000_000, 10_000
	nth := func(n int) object.Receipt { return receipt(object.Millis(1000+n*1000/perSecond), uint64(n)) }
	s := withBuckets()
	apply(s, shelf.Change{Allocate: key})
	for n := range count {
		apply(s, record(key, nth(n)))
		if n%100 == 99 {
			apply(s, shelf.Change{Spill: &shelf.Spill{Key: key, Count: 100}})
		}
	}
	if o := s.Objects.Get(key); o.Size() > 100 || len(o.Spills) != 1 || o.Spills[0].Dates.Last() != nth(count-1).ID.Time() {
		t.Fatalf("the object is %+v", o)
	}
	apply(s, shelf.Change{Expire: &shelf.Expire{Horizon: 50_500}})
	s, err := shelf.Restore(1, s.Snapshot().Bytes())
	if err != nil || s.Archive.Expired.Last() > 50_500 || s.Archive.Expired.Last() < 49_000 {
		t.Fatalf("expired up to %d; %v", s.Archive.Expired.Last(), err)
	}
	for n := 0; n < count; n += 49_999 {
		want := nth(n)
		got, found := s.Archive.Find(key, want.ID)
		if found != (want.ID.Time() > s.Archive.Expired.Last()) || found && !bytes.Equal(got.Outcome, want.Outcome) {
			t.Errorf("receipt %d: found is %v, with %q", n, found, got.Outcome)
		}
		if _, found := s.Archive.Find("b@osaka", want.ID); found {
			t.Errorf("receipt %d is found under another key", n)
		}
	}
}

// trade is three shelves that pass objects around. The first has all buckets.
type trade struct {
	r       *property.Rand
	shelves []*shelf.State
	keys    []object.Key
}

func (tr *trade) shelf(id object.ShelfID) *shelf.State { return tr.shelves[id-1] }

func (tr *trade) pair() (giver, taker *shelf.State, lane shelf.Lane, taken uint64) {
	order := tr.r.Perm(3)
	giver, taker = tr.shelves[order[0]], tr.shelves[order[1]]
	return giver, taker, shelf.Lane{Peer: taker.ID}, taker.Lane(shelf.Lane{Peer: giver.ID}).Taken
}

func (tr *trade) Give(t *testing.T) {
	giver, taker, _, _ := tr.pair()
	for _, key := range giver.Keys()[:min(giver.Objects.Len(), tr.r.Between(1, 2))] {
		apply(giver, give(key, taker.ID))
	}
}

func (tr *trade) Take(t *testing.T) {
	_, taker, lane, _ := tr.pair()
	for _, giver := range tr.shelves {
		for _, p := range giver.Lane(lane).Outbox {
			if p.Number == taker.Lane(shelf.Lane{Peer: giver.ID}).Taken+1 && !taker.Sealed {
				apply(taker, shelf.Change{Take: p})
			}
		}
	}
}

func (tr *trade) Confirm(t *testing.T) {
	if giver, taker, lane, taken := tr.pair(); taker.Sealed {
		apply(giver, shelf.Change{Retrieve: &shelf.Through{Lane: lane, Number: taken}})
	} else {
		apply(giver, shelf.Change{Forget: &shelf.Through{Lane: lane, Number: taken}})
	}
}

func (tr *trade) Seal(t *testing.T) {
	if tr.r.IntN(4) == 3 {
		apply(tr.shelf(3), shelf.Change{Seal: true})
	}
}

func (tr *trade) UpdateDirectory(t *testing.T) {
	s, _, _, _ := tr.pair()
	forwards := s.Forwards.Arrows()
	if len(forwards) == 0 {
		return // a change cannot be empty
	}
	apply(tr.shelf(1), shelf.Change{UpdateDirectory: forwards})
	apply(s, shelf.Change{DropForwards: forwards})
}

func (tr *trade) Restore(t *testing.T) {
	s, _, _, _ := tr.pair()
	restored, err := shelf.Restore(s.ID, s.Snapshot().Bytes())
	if err != nil || !bytes.Equal(restored.Snapshot().Bytes(), s.Snapshot().Bytes()) {
		t.Fatalf("the snapshot does not come back: %v", err)
	}
	tr.shelves[s.ID-1] = restored
}

// places lists the shelves that have an object, or are still to take it.
func (tr *trade) places(key object.Key) (places []object.Place) {
	for _, s := range tr.shelves {
		if o := s.Objects.Get(key); o != nil {
			places = append(places, object.Place{Shelf: s.ID, Moves: o.Moves})
		}
		for _, traffic := range s.Lanes {
			for _, p := range traffic.Outbox {
				if p.Objects[0].Key == key && p.Number > tr.shelf(p.Taker).Lane(shelf.Lane{Peer: s.ID}).Taken {
					places = append(places, object.Place{Shelf: p.Taker, Moves: p.Objects[0].Moves})
				}
			}
		}
	}
	return places
}

// Check finds each object once. Forwards lead there from its bucket, or else to a
// sealed shelf, whose giver has a forward for the bucket.
func (tr *trade) Check(t *testing.T) {
	for _, key := range tr.keys {
		places := tr.places(key)
		if len(places) != 1 {
			t.Fatalf("%s is at %v", key, places)
		}
		var trail object.Place
		for next, _ := tr.shelf(1).Hint(key); next.Moves > trail.Moves; next, _ = tr.shelf(trail.Shelf).Hint(key) {
			trail = next
		}
		// An object that has come back is found by the older forward that leads there.
		if trail != places[0] && tr.shelf(trail.Shelf).Objects.Get(key) == nil && (!tr.shelf(trail.Shelf).Sealed || !tr.forwarded(key, trail)) {
			t.Fatalf("%s is at %v, and its trail ends at %v", key, places[0], trail)
		}
	}
}

func (tr *trade) forwarded(key object.Key, beyond object.Place) bool {
	for _, s := range tr.shelves {
		if s.Forwards.Get(key).Moves > beyond.Moves {
			return true
		}
	}
	return false
}

func TestEveryObjectIsInOnePlaceAndCanBeFound(t *testing.T) {
	property.Check(t, func(r *property.Rand) {
		tr := &trade{r, []*shelf.State{withBuckets(), shelf.New(2), shelf.New(3)}, []object.Key{"a@osaka", "b@osaka", "c@osaka"}}
		for _, key := range tr.keys {
			apply(tr.shelf(1), shelf.Change{Allocate: key})
		}
		for range r.Between(0, 150) {
			tr.Check(t)
			property.Pick(r, tr.Give, tr.Take, tr.Confirm, tr.Seal, tr.UpdateDirectory, tr.Restore)(t)
		}
		tr.Check(t)
	})
}

func TestNamesAreThoseOfASortedList(t *testing.T) {
	property.Check(t, func(r *property.Rand) {
		text := func() (s string) {
			for range r.Between(0, 4) {
				s += property.Pick(r, "a", "b", "/")
			}
			return s
		}
		s := withBuckets()
		var allocated []object.Key
		for range r.Between(0, 40) {
			if name := object.Key("k" + text() + "@osaka"); !slices.Contains(allocated, name) {
				allocated = append(allocated, name)
				apply(s, shelf.Change{Allocate: name})
			}
		}
		draft := s.Draft()
		for _, name := range allocated {
			apply(draft, shelf.Change{Reclaim: name}) // which the state must not see
		}
		prefix, limit := "k"+text(), r.Between(1, 5)
		after := property.Pick(r, append([]object.Key{"", "ka"}, allocated...)...)
		want := slices.DeleteFunc(allocated, func(k object.Key) bool { return k <= after || !strings.HasPrefix(string(k), prefix) })
		slices.Sort(want)
		got, more := s.Names(prefix, after, limit)
		if !slices.Equal(got, want[:min(limit, len(want))]) || more != (len(want) > limit) {
			t.Fatalf("got %v and %v, want the first of %v", got, more, want)
		}
	})
}

func TestAWalkHasTheKeysOfItsBeginning(t *testing.T) {
	s := withBuckets()
	apply(s, shelf.Change{Allocate: "c@osaka"}, shelf.Change{Allocate: "b@osaka"})
	draft := s.Draft()
	apply(draft, shelf.Change{Allocate: "a@osaka"}, shelf.Change{Reclaim: "b@osaka"})
	walk := draft.Walk()
	apply(draft, shelf.Change{Allocate: "d@osaka"})
	var got []object.Key
	for !walk.Done() {
		got = append(got, walk.Next())
	}
	if !slices.Equal(got, []object.Key{"a@osaka", "c@osaka"}) || len(draft.Keys()) != 3 {
		t.Errorf("walked over %v, and left %v", got, draft.Keys())
	}
}

// BenchmarkNames has the share of one shelf in fifteen of two million names.
func BenchmarkNames(b *testing.B) {
	live := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	const count = 133_000
	before, s := live(), withBuckets()
	for i := range count {
		apply(s, shelf.Change{Allocate: object.Key(fmt.Sprintf("cart/%07d@osaka", i*7919%count))})
	}
	perName := float64(live()-before) / count
	for b.Loop() {
		s.Names("cart/", "cart/0050000", 137)
	}
	b.ReportMetric(perName, "B/object")
}

// IDs come out of order, some spills are listed and some not, and the lists are cut for their age and their number.
func TestASpillMayHaveEveryIDThatItArchives(t *testing.T) {
	s, random := withBuckets(), rand.New(rand.NewPCG(1, 2))
	apply(s, shelf.Change{Allocate: key})
	var spilled []object.OpID
	now, spared := object.Millis(100_000), 0
	for n := range uint64(300) {
		now += object.Millis(random.IntN(1 + int(n%100)*20))
		for i := range uint64(4) {
			r := receipt(now-object.Millis(random.IntN(7000)), 4*n+i)
			apply(s, record(key, r))
			spilled = append(spilled, r.ID)
		}
		apply(s, shelf.Change{Spill: &shelf.Spill{Key: key, Count: 4, Past: now, Listed: random.IntN(30) > 0}})
		mark := s.Objects.Get(key).Spills[0]
		if i := slices.IndexFunc(spilled, func(id object.OpID) bool { return !mark.MayHave(id) }); i >= 0 {
			t.Fatalf("after spill %d, %v seems not to be archived", n, spilled[i])
		}
		if len(mark.Recent) > 16 {
			t.Fatalf("the object carries the digests of %d spills", len(mark.Recent))
		}
		if !mark.MayHave(receipt(mark.Dates.Last(), 1<<40).ID) {
			spared++
		}
	}
	if spared < 150 {
		t.Errorf("only %d lookups of 300 were spared", spared)
	}
}
