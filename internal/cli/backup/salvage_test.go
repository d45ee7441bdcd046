package backup

import (
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// replicaWith is one whose log ends at some index.
func replicaWith(id object.ShelfID, index uint64, plannedFrom []atlas.Source, objects ...*object.Object) replica.Saved {
	state := shelf.New(id)
	state.Apply(&shelf.Change{Revive: &shelf.Revival{Objects: objects, Report: atlas.RecoveryReport{Sources: plannedFrom}}})
	if plannedFrom == nil {
		state.Recovery = nil
	}
	return replica.Saved{Group: replica.GroupID(id), Snapshot: &replica.Snapshot{Index: index, Decoded: state}}
}

func salvageOf(t *testing.T, a *atlas.Atlas, replicas ...replica.Saved) (*Source, map[string]int) {
	t.Helper()
	dir := t.TempDir()
	dest, err := Open(dir)
	must(t, err)
	_, _, err = Salvage(t.Context(), []string{"folder"}, func(string) (*atlas.Atlas, []replica.Saved, error) { return a, replicas, nil }, dest)
	must(t, err)
	source, err := Verify(t.Context(), dir, nil)
	must(t, err)
	values := map[string]int{}
	must(t, source.eachLine(t.Context(), func(line []byte) error {
		var o struct {
			Key   string
			Value int
		}
		err := json.Unmarshal(line, &o)
		values[o.Key] = o.Value
		return err
	}))
	return source, values
}

// Bug 1028. Shelf 3 has a plan for shelves 1 and 2, from their logs up to entry 5. Each value is the index that it was read at.
func TestASalvageUsesAnUnpublishedPlanOnlyForWhatNoDiskHas(t *testing.T) {
	const leap = 2 << 40
	copyOf := func(key object.Key, value string, moves object.Moves) *object.Object {
		return &object.Object{Key: key, Value: []byte(value), Version: 1, Moves: moves}
	}
	for name, c := range map[string]struct {
		first replica.Saved
		want  map[string]int
	}{
		"a better log":                   {replicaWith(1, 9, nil, copyOf("first", "9", 1)), map[string]int{"first": 9, "second": 5}},
		"a worse log":                    {replicaWith(1, 2, nil, copyOf("first", "2", 1)), map[string]int{"first": 5, "second": 5}},
		"a better log that lacks a move": {replicaWith(1, 9, nil, copyOf("first", "9", 1), copyOf("second", "0", 3)), map[string]int{"first": 9, "second": 5}},
	} {
		a := &atlas.Atlas{Format: format.At(2), Shelves: []atlas.Shelf{
			{ID: 1, State: atlas.Lost, Stranded: true, Successor: 3}, {ID: 2, State: atlas.Lost, Stranded: true, Successor: 3}, {ID: 3},
		}}
		plan := replicaWith(3, 1, []atlas.Source{{Shelf: 1, Index: 5}, {Shelf: 2, Index: 5}}, copyOf("first", "5", leap+1), copyOf("second", "5", leap+4))
		if _, got := salvageOf(t, a, plan, c.first); !maps.Equal(got, c.want) {
			t.Errorf("with %s, it has %v", name, got)
		}
	}
}

// Bug 1045.
func TestASalvageIsOfAVersionThatHasEpochs(t *testing.T) {
	source, _ := salvageOf(t, &atlas.Atlas{Format: format.At(1)})
	if source.UsedIDs.Epoch == 0 || source.ClusterVersion != int(format.Oldest) {
		t.Errorf("it is of version %d, with epoch %d", source.ClusterVersion, source.UsedIDs.Epoch)
	}
}

// Bug 1120. Shelf 1 had the key after five moves, and has retired to shelf 2. Shelf 3 is a plan that was discarded.
func TestASalvageKeepsARetiredShelfsObjectUnlessSomethingLaterIsKnown(t *testing.T) {
	const key = object.Key("k")
	valued := func(value string, moves object.Moves) *object.Object {
		return &object.Object{Key: key, Value: []byte(value), Version: 1, Moves: moves}
	}
	reclaimedTo := func(moves object.Moves) replica.Saved {
		saved := replicaWith(2, 1, nil)
		saved.Snapshot.Decoded.(*shelf.State).Buckets[key.Bucket()] = &shelf.Bucket{HighWater: shelf.HighWater{Moves: moves}}
		return saved
	}
	for name, c := range map[string]struct {
		heir replica.Saved
		want int
	}{
		"is from before":        {replicaWith(2, 1, nil), 1},
		"has written it":        {replicaWith(2, 1, nil, valued("2", 6)), 2},
		"has deleted it":        {reclaimedTo(6), 0},
		"is older than the key": {reclaimedTo(0), 1},
	} {
		a := &atlas.Atlas{Format: format.At(2), Shelves: []atlas.Shelf{{ID: 1, State: atlas.Retired, Successor: 2}, {ID: 2, State: atlas.Open}, {ID: 3, State: atlas.Retired}}}
		discarded := replicaWith(3, 1, []atlas.Source{{Shelf: 9, Index: 1}}, valued("3", 1<<40+9))
		if _, got := salvageOf(t, a, replicaWith(1, 1, nil, valued("1", 5)), c.heir, discarded); got["k"] != c.want {
			t.Errorf("if the heir's replica %s, the salvage has %v", name, got)
		}
	}
}

// Bug 1314. A quiet atlas's time is older than the shelves' last writes.
func TestASalvageClaimsNoMoment(t *testing.T) {
	a := &atlas.Atlas{Format: format.At(2), Past: 1_700_000_000_000, Shelves: []atlas.Shelf{{ID: 1, State: atlas.Open}}}
	source, values := salvageOf(t, a, replicaWith(1, 1, nil, &object.Object{Key: "k", Value: []byte("1"), Version: 1}))
	if !source.At.IsZero() || values["k"] != 1 {
		t.Errorf("it has %v, as of %v", values, source.At)
	}
}

// Bugs 1261 and 1263. Shelf 1 had the key last, and has no replica. Shelf 2 has its bucket, and shelf 3 a stub.
func TestAStubThatProvesNothingHidesNoLossFromASalvage(t *testing.T) {
	const key = object.Key("k")
	for name, c := range map[string]struct {
		listed atlas.Shelf
		stub   replica.Saved
	}{
		"an unpublished plan": {atlas.Shelf{ID: 3}, replicaWith(3, 1, []atlas.Source{{Shelf: 1}}, &object.Object{Key: key, Moves: 1<<40 + 5})},
		"a retired shelf":     {atlas.Shelf{ID: 3, State: atlas.Retired, Successor: 1}, replicaWith(3, 1, nil, &object.Object{Key: key, Moves: 4})},
	} {
		a := &atlas.Atlas{Format: format.At(2), Shelves: []atlas.Shelf{{ID: 1, State: atlas.Lost, Stranded: true}, {ID: 2, State: atlas.Open}, c.listed}}
		listing := replicaWith(2, 1, nil)
		state := listing.Snapshot.Decoded.(*shelf.State)
		state.Apply(&shelf.Change{Revive: &shelf.Revival{
			Buckets: []shelf.PackedBucket{{ID: key.Bucket()}}, Names: []object.Arrow{{Key: key, Place: object.Place{Shelf: 1, Moves: 5}}},
		}})
		state.Recovery = nil
		dest, err := Open(t.TempDir())
		must(t, err)
		replicas := []replica.Saved{listing, c.stub}
		_, losses, err := Salvage(t.Context(), []string{"folder"}, func(string) (*atlas.Atlas, []replica.Saved, error) { return a, replicas, nil }, dest)
		must(t, err)
		if losses.NameCount != 1 || losses.Names[0] != key {
			t.Errorf("beside %s, the losses are %+v", name, losses)
		}
	}
}

// Bug 1442. Shelf 1 is only in the folder that stopped early. Shelf 2 is in both, and has been idle since.
func TestAFolderThatStoppedEarlyHidesNoLossFromASalvage(t *testing.T) {
	read := func(dir string) (*atlas.Atlas, []replica.Saved, error) {
		a := &atlas.Atlas{
			Version: 9, Format: format.At(2), Proxies: []atlas.Proxy{{ID: 1}},
			Shelves: []atlas.Shelf{{ID: 1, State: atlas.Open}, {ID: 2, State: atlas.Open}, {ID: 3, State: atlas.Open}},
		}
		if dir == "late" {
			return a, []replica.Saved{replicaWith(2, 1, nil)}, nil
		}
		a.Version = 5
		return a, []replica.Saved{replicaWith(1, 1, nil), replicaWith(2, 1, nil)}, nil
	}
	for _, dirs := range [][]string{{"early", "late"}, {"late", "early"}} {
		dest, err := Open(t.TempDir())
		must(t, err)
		_, losses, err := Salvage(t.Context(), dirs, read, dest)
		must(t, err)
		if !slices.Equal(losses.Outdated, []object.ShelfID{1}) || !slices.Equal(losses.Shelves, []object.ShelfID{3}) {
			t.Errorf("of %v, the losses are %+v", dirs, losses)
		}
	}
}

func TestASalvageHasNoValueThatIsBeingErased(t *testing.T) {
	a := &atlas.Atlas{Format: format.At(2), Shelves: []atlas.Shelf{{ID: 1, State: atlas.Open}}}
	a.Erasures = []atlas.Erasure{{Key: "erased", Through: 5}, {Key: "again", Through: 4}}
	stale := replicaWith(1, 1, nil, &object.Object{Key: "again", Value: []byte("1"), Version: 5}, &object.Object{Key: "erased", Value: []byte("1"), Version: 5})
	if _, values := salvageOf(t, a, stale); !maps.Equal(values, map[string]int{"again": 1}) {
		t.Errorf("it has %v", values)
	}
}
