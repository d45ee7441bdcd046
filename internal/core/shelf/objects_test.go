package shelf_test

import (
	"bytes"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// rest gives the objects of some states a minute in which to fall idle.
func rest(states ...*shelf.State) {
	for range 1200 {
		for _, s := range states {
			s.Objects.Pack()
		}
	}
}

// isPacked goes by Peek, which makes a packed object anew each time.
func isPacked(s *shelf.State, key object.Key) bool {
	first, second := s.Objects.Peek(key), s.Objects.Peek(key)
	return first != second
}

func arrive(s *shelf.State, objects ...*object.Object) {
	number := s.Lane(shelf.Lane{}).Taken + 1
	apply(s, shelf.Change{Take: &shelf.Parcel{Taker: s.ID, Number: number, Objects: objects}})
}

func write(key object.Key, value []byte, version object.Version) shelf.Change {
	return shelf.Change{Write: &shelf.Write{Key: key, Value: value, Version: version}}
}

func TestPackingLosesNothingOfAnObject(t *testing.T) {
	dates := object.Dates{Through: 5, Later: []object.Span{{First: 1 << 40, Last: 1 << 41}}}
	full := &object.Object{
		Key: key, Value: []byte("1"), Version: 1 << 60, Moves: 3, Dropped: dates,
		Receipts: []object.Receipt{receipt(1, 1), {ID: object.OpID{15: 1}, Fingerprint: 1 << 63}},
		Spills:   []object.Spill{{Shelf: 2, Dates: dates, Serial: 1}, {Shelf: 3, Serial: 2}},
	}
	for _, o := range []*object.Object{full, {Key: key}} {
		s := shelf.New(1)
		arrive(s, o)
		before := s.Snapshot().Bytes()
		rest(s)
		if !isPacked(s, key) || !bytes.Equal(s.Snapshot().Bytes(), before) || !reflect.DeepEqual(s.Objects.Get(key), o) {
			t.Errorf("%+v has become %+v", o, s.Objects.Get(key))
		}
	}
}

func TestAChangeOutlastsPacking(t *testing.T) {
	s := withBuckets()
	apply(s, shelf.Change{Allocate: key}, write(key, []byte("1"), 1))
	rest(s)
	draft, captured := s.Draft(), s.Snapshot()
	before := captured.Bytes()
	apply(s, write(key, []byte("2"), 2))
	apply(draft, write(key, []byte("3"), 2))
	rest(s, draft)
	if committed, drafted := s.Objects.Get(key).Value, draft.Objects.Get(key).Value; string(committed) != "2" || string(drafted) != "3" {
		t.Errorf("the state has %s, and its draft %s", committed, drafted)
	}
	if !bytes.Equal(captured.Bytes(), before) {
		t.Error("a snapshot has changed")
	}
}

func TestWhatALeaderMustFindIsNotPacked(t *testing.T) {
	s, followUp := shelf.New(1), &object.FollowUp{Call: &object.Call{}}
	arrive(s, &object.Object{Key: "visitor", Home: 2}, &object.Object{Key: "carrier", FollowUps: []*object.FollowUp{followUp}})
	rest(s)
	if visitors := s.Objects.Visitors(); !slices.Equal(visitors, []object.Key{"visitor"}) {
		t.Errorf("the visitors are %v", visitors)
	}
	if carried := s.Objects.Get("carrier").FollowUps; !slices.Equal(carried, []*object.FollowUp{followUp}) {
		t.Errorf("the carrier has %v", carried)
	}
}

func TestAnObjectInUseIsNotPacked(t *testing.T) {
	s := withBuckets()
	apply(s, shelf.Change{Allocate: key}, shelf.Change{Allocate: "idle@osaka"})
	first := s.Objects.Get(key)
	for range 100 {
		s.Objects.Pack()
		if s.Objects.Get(key) != first {
			t.Fatal("it has been packed")
		}
	}
	if !isPacked(s, "idle@osaka") {
		t.Error("its idle neighbour has not")
	}
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestTheBudgetCountsWhatIdleObjectsTakeEvenWithADraft(t *testing.T) {
	const count, size = 20_000, 220
	empty, s := liveHeap(), withBuckets()
	draft := s.Draft()
	for n := range count {
		name := object.Key(fmt.Sprintf("cart/%d@osaka", 1_000_000+n))
		for _, state := range []*shelf.State{s, draft} {
			apply(state, shelf.Change{Allocate: name}, write(name, make([]byte, size), 1), record(name, receipt(1000, 1)))
		}
	}
	rest(s, draft)
	// A draft has its own index, directory and order of keys. Only one replica in five has a draft.
	const draftBytes = 150
	if took := liveHeap() - empty; took > s.Size()+count*draftBytes {
		t.Errorf("an object takes %d bytes, and counts as %d", took/count, s.Size()/count)
	}
	runtime.KeepAlive(draft)
}

func TestLookingForAPackedObjectCopiesNothing(t *testing.T) {
	s := withBuckets()
	apply(s, shelf.Change{Allocate: key}, write(key, make([]byte, 1000), 1))
	rest(s)
	if made := testing.AllocsPerRun(10, func() { s.Objects.Has(key) }); made > 0 {
		t.Errorf("%v allocations", made)
	}
}
