package recovery

import (
	"bytes"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

var planSeeds = flag.Uint64("plan.seeds", 300, "how many random losses to plan for")

const successor = 99

// fixed is the inputs of a recovery, with the inventories that they name.
type fixed struct {
	atlas.Inputs
	inventories map[object.ShelfID]*shelf.Inventory
}

func newFixed() *fixed {
	return &fixed{
		atlas.Inputs{Cut: 7, Newest: successor, Floor: 1 << 40, ShutOut: object.Dates{Through: 1000, Epoch: 3}, Regions: []atlas.BucketRegion{{Name: region, Creator: 1}}},
		map[object.ShelfID]*shelf.Inventory{},
	}
}

func (f *fixed) addLive(s *shelf.State) {
	f.Live = append(f.Live, s.ID)
	f.inventories[s.ID] = shelf.NewInventory(s, false)
}

func (f *fixed) addSurvivor(applied *shelf.State, unapplied ...[]byte) {
	a := &atlas.Atlas{Shelves: make([]atlas.Shelf, successor)}
	for _, id := range f.Unreported {
		a.Shelf(id).Recovery = &atlas.RecoveryReport{}
	}
	kept := NewInventories(&env.Env{Self: 1, View: &atlas.View{Atlas: a}})
	kept.Freeze(tail(unapplied), applied)
	f.Sources = append(f.Sources, kept.frozen[0].source)
	f.inventories[applied.ID] = kept.frozen[0].Inventory
}

// tail is a group whose log ends in entries that have not been applied.
type tail [][]byte

func (tail) Freeze()                               {}
func (tail) Frozen() bool                          { return true }
func (tail) Drop()                                 {}
func (t tail) Remains() (uint64, uint64, [][]byte) { return 2, 9, t }

// term is one leader's work on a successor. Its pages come at once, and twice.
type term struct {
	*reader
	plan *planner
}

func (f *fixed) newTerm(loaded *shelf.State, pageBytes int) *term {
	a := &atlas.Atlas{Proxies: []atlas.Proxy{{ID: 1}}, Regions: []atlas.Region{{Name: region}}}
	for id := range object.ShelfID(successor) {
		a.Shelves = append(a.Shelves, atlas.Shelf{ID: id + 1, Home: 1, Voters: []object.ProxyID{1}})
	}
	t := &term{}
	e := env.New(1, atlas.NewView(a), time.Hour, slog.New(slog.DiscardHandler), func(_ object.ProxyID, m wire.Message) {
		asked := m.(*wire.ReadInventory)
		page := &wire.Inventory{Shelf: asked.Source.Shelf, After: asked.After, Summary: f.inventories[asked.Source.Shelf].Summary()}
		page.Items, page.Through = f.inventories[asked.Source.Shelf].Page(asked.After, pageBytes)
		t.onPage(page)
		t.onPage(page)
	})
	t.reader = newReader(e, successor, &f.Inputs, loaded.Recovery.Reached())
	for t.summaries() == nil {
		t.ask()
	}
	var err error
	if t.plan, err = newPlanner(successor, &f.Inputs, t.summaries()); err != nil {
		panic(err)
	}
	return t
}

func (t *term) step(loaded *shelf.State, partBytes int) {
	if part := nextPart(loaded, t.plan, t.reader, partBytes); part != nil {
		loaded.Apply(&shelf.Change{Revive: part})
	}
	t.ask()
}

// load makes a successor, whose leader changes after so many steps.
func (f *fixed) load(pageBytes, partBytes, steps int) *shelf.State {
	loaded := shelf.New(successor)
	for !loaded.Recovery.Complete() {
		t := f.newTerm(loaded, pageBytes)
		for i := 0; i < steps && !loaded.Recovery.Complete(); i++ {
			t.step(loaded, partBytes)
		}
	}
	return loaded
}

func (f *fixed) loadAtOnce() *shelf.State { return f.load(1<<30, 1<<30, 100) }

func replay(id object.ShelfID, log ...[]byte) *shelf.State {
	s := shelf.New(id)
	for _, data := range log {
		if err := s.Replay(data); err != nil {
			panic(err)
		}
	}
	return s
}

// survive draws what is left of each lost shelf: its whole log, the start of that, or nothing.
func (w *world) survive(whole bool) *fixed {
	f := newFixed()
	for _, id := range w.ids {
		log := w.logs[id]
		switch {
		case !w.lost[id]:
			f.addLive(w.cut[id])
			continue
		case !whole && w.IntN(4) == 0:
			f.Sources = append(f.Sources, atlas.Source{Shelf: id})
			continue
		case !whole:
			log = log[:w.IntN(len(log)+1)]
		}
		applied := len(log)
		if !whole { // a reclaim that is not known to be committed proves nothing
			applied -= w.IntN(min(len(log), 5) + 1)
		}
		f.addSurvivor(replay(id, log[:applied]...), log[applied:]...)
	}
	return f
}

func TestAPlanHasItsPropertiesWhateverSurvives(t *testing.T) {
	seen := map[string]int{}
	for seed := range *planSeeds {
		w := newWorld(seed)
		w.run(w.IntN(3000))
		w.lose()
		whole := seed%3 == 0
		f := w.survive(whole)
		s := f.loadAtOnce()
		if piecemeal := f.load(1+w.IntN(500), 1+w.IntN(200), 1+w.IntN(3)); !bytes.Equal(piecemeal.Snapshot().Bytes(), s.Snapshot().Bytes()) {
			t.Fatalf("seed %d: the plan depends on its pages, parts or leaders", seed)
		}
		w.deliver()
		if err := w.checkBuckets(s); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, key := range w.keys {
			if err := w.checkName(s, key, whole); err != nil {
				t.Fatalf("seed %d: %s %v", seed, key, err)
			}
		}
		r := s.Recovery
		if r.Revived.Count+r.Absent.Count+r.Lost.Count != s.Objects.Len() || r.Buckets != len(s.Buckets) {
			t.Fatalf("seed %d: %d objects and %d buckets have the report %+v", seed, s.Objects.Len(), len(s.Buckets), r)
		}
		for kind, count := range map[string]int{"revived": r.Revived.Count, "absent": r.Absent.Count, "lost": r.Lost.Count, "buckets": r.Buckets} {
			seen[kind] += count
		}
	}
	for kind, count := range seen {
		if t.Log(count, kind); count == 0 {
			t.Errorf("no seed has had any %s", kind)
		}
	}
}

// having lists the shelves that serve after a recovery, and have something.
func (w *world) having(s *shelf.State, has func(*shelf.State) bool) (found []*shelf.State) {
	for _, id := range w.live() {
		found = append(found, w.states[id])
	}
	return slices.DeleteFunc(append(found, s), func(s *shelf.State) bool { return !has(s) })
}

func (w *world) checkBuckets(s *shelf.State) error {
	for n := range object.BucketCount(region) {
		id := object.BucketID{Region: region, Number: uint16(n)}
		if copies := w.having(s, func(s *shelf.State) bool { return s.Buckets[id] != nil }); len(copies) != 1 {
			return fmt.Errorf("there are %d of bucket %v", len(copies), id)
		}
	}
	return nil
}

// checkName checks a key once the successor is published. With whole logs for survivors, nothing may be lost.
func (w *world) checkName(s *shelf.State, key object.Key, whole bool) error {
	holders := w.having(s, func(s *shelf.State) bool { return s.Objects.Has(key) })
	bucket := w.having(s, func(s *shelf.State) bool { return s.Buckets[key.Bucket()] != nil })[0]
	_, unused := bucket.Hint(key)
	last, o, r := w.last(key), s.Objects.Peek(key), s.Recovery
	exists := last != nil && last.Exists()
	switch {
	case len(holders) > 1 || unused != (len(holders) == 0):
		return fmt.Errorf("is on %d shelves, and its bucket calls it unused: %t", len(holders), unused)
	case unused && exists && (whole || bucket != s):
		return fmt.Errorf("is gone without a word, and was %+v", last)
	case unused && bucket == s:
		return w.checkCounts(key, s.Buckets[key.Bucket()].HighWater)
	case unused:
		return nil
	case !w.leadsTo(s, bucket, holders[0], key):
		return fmt.Errorf("cannot be found on shelf %d", holders[0].ID)
	case o == nil:
		return nil
	case o.Exists() != slices.Contains(r.Revived.Keys, key) || o.Exists() == slices.Contains(slices.Concat(r.Absent.Keys, r.Lost.Keys), key):
		return fmt.Errorf("is revived as %+v, and the report is %+v", o, r)
	case whole && (exists != o.Exists() || exists && !bytes.Equal(o.Value, last.Value)):
		return fmt.Errorf("is revived as %+v, and was %+v", o, last)
	}
	return w.checkCounts(key, shelf.HighWater{Version: o.Version, Moves: o.Moves, Dropped: o.Dropped})
}

func (w *world) checkCounts(key object.Key, next shelf.HighWater) error {
	if had := w.highest[key]; next.Version <= had.Version || next.Moves <= had.Moves+1 || next.Version < 1<<40 || next.Moves < 1<<40 ||
		!next.Dropped.Equal(object.Dates{Through: 1000, Epoch: 3}) {
		return fmt.Errorf("goes on from %+v after %+v", next, had)
	}
	return nil
}

// leadsTo reports whether a bucket will come to point to a key's holder: its own entry does, or some forward that is yet to reach it.
func (w *world) leadsTo(s, bucket, holder *shelf.State, key object.Key) bool {
	newest, _ := bucket.Hint(key)
	for _, other := range w.having(s, func(*shelf.State) bool { return true }) {
		if forward := other.Forwards.Get(key); forward.Moves > newest.Moves {
			newest = forward
		}
	}
	return newest.Shelf == holder.ID
}
