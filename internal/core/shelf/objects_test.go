package shelf_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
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

func TestObjectsArePackedAsFastAsTheyCome(t *testing.T) {
	const count, eachTick, mostUnpacked = 100_000, 5000, 30_000
	name := func(n int) object.Key { return object.Key(fmt.Sprintf("%x@osaka", n)) }
	s, unpacked := withBuckets(), 0
	for n := range count {
		arrive(s, &object.Object{Key: name(n), Value: []byte("1")})
		if (n+1)%eachTick == 0 {
			s.Objects.Pack()
		}
	}
	for n := range count {
		if !isPacked(s, name(n)) {
			unpacked++
		}
	}
	if unpacked > mostUnpacked {
		t.Errorf("%d of %d are unpacked", unpacked, count)
	}
}

func TestLookingForAPackedObjectCopiesNothing(t *testing.T) {
	s := withBuckets()
	apply(s, shelf.Change{Allocate: key}, write(key, make([]byte, 1000), 1))
	rest(s)
	if made := testing.AllocsPerRun(10, func() { s.Objects.Has(key) }); made > 0 {
		t.Errorf("%v allocations", made)
	}
}

// Enough objects come and go to split pages and to empty them, while older copies still share those.
func TestCopiesKeepTheirObjectsInOrderWhateverIsPacked(t *testing.T) {
	r, s, held := rand.New(rand.NewPCG(1, 2)), withBuckets(), map[object.Key]bool{}
	var checks []func()
	for _, share := range []float64{0.9, 0.5, 0.01, 0, 0.7} {
		for _, n := range r.Perm(1500) {
			name, wanted := object.Key(fmt.Sprintf("%d@osaka", n)), r.Float64() < share
			switch {
			case wanted && !held[name]:
				apply(s, shelf.Change{Allocate: name})
				held[name] = true
			case !wanted && held[name]:
				apply(s, shelf.Change{Reclaim: name})
				delete(held, name)
			}
			if n%4 == 0 {
				s.Objects.Pack()
			}
		}
		want, draft, walk, contents := slices.Sorted(maps.Keys(held)), s.Draft(), s.Walk(), s.Contents()
		checks = append(checks, func() {
			var walked, captured []object.Key
			for !walk.Done() {
				walked = append(walked, walk.Next())
			}
			for o := range contents.Objects.All {
				captured = append(captured, o.Key)
			}
			lost := slices.ContainsFunc(want, func(key object.Key) bool { return draft.Objects.Get(key) == nil })
			if lost || draft.Objects.Len() != len(want) || !slices.Equal(walked, want) || !slices.Equal(captured, want) {
				t.Errorf("of %d objects, a draft has %d, a walk %d and a capture %d, or they differ", len(want), draft.Objects.Len(), len(walked), len(captured))
			}
		})
	}
	for _, check := range checks {
		check()
	}
}

func TestAShelfIsVacantExactlyWhileNoObjectHasAValue(t *testing.T) {
	s := withBuckets()
	apply(s, shelf.Change{Allocate: key})
	for version, value := range []string{"1", "2", "", "", "3", ""} {
		apply(s, write(key, []byte(value), object.Version(version+1)))
		restored, _ := shelf.Restore(s.ID, s.Snapshot().Bytes())
		if want := value == ""; s.Vacant() != want || s.Draft().Vacant() != want || restored.Vacant() != want {
			t.Errorf("with the value %q, vacant is not %v", value, want)
		}
	}
	arrive(s, &object.Object{Key: "guest", Value: []byte("1")})
	occupied, lane := !s.Vacant(), shelf.Lane{Peer: 2}
	apply(s, shelf.Change{Give: &shelf.Give{Lane: lane, Objects: []shelf.Transfer{{Key: "guest"}}}})
	apply(s, shelf.Change{Forget: &shelf.Through{Lane: lane, Number: 1}})
	if !occupied || !s.Vacant() {
		t.Errorf("occupied with a guest: %v; vacant after it: %v", occupied, s.Vacant())
	}
}
