package recovery

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

const region = "west"

// world is some shelves that make random changes by the rules of custody, with nothing between them but lanes.
// It knows the truth that a planner has to work out.
type world struct {
	*rand.Rand
	ids    []object.ShelfID
	states map[object.ShelfID]*shelf.State
	logs   map[object.ShelfID][][]byte
	keys   []object.Key
	writes int
	// highest has the highest counts that each key has ever had.
	highest map[object.Key]shelf.HighWater

	lost map[object.ShelfID]bool
	// cut has the live shelves that have passed their markers, as they were there. It is nil until the cut is announced.
	cut map[object.ShelfID]*shelf.State
}

func newWorld(seed uint64) *world {
	w := &world{
		Rand: rand.New(rand.NewPCG(seed, 0)), states: map[object.ShelfID]*shelf.State{}, logs: map[object.ShelfID][][]byte{},
		highest: map[object.Key]shelf.HighWater{}, lost: map[object.ShelfID]bool{},
	}
	for id := range object.ShelfID(3 + w.IntN(4)) {
		w.ids = append(w.ids, id+1)
		w.states[id+1] = shelf.New(id + 1)
	}
	// Few buckets, so that names share them, and their high waters.
	for n, count := 0, 2+w.IntN(30); len(w.keys) < count; n++ {
		if key := object.Key(fmt.Sprintf("k%d@%s", n, region)); key.Bucket().Number < 4 {
			w.keys = append(w.keys, key)
		}
	}
	w.do(w.states[1], shelf.Change{CreateBuckets: new(region)})
	return w
}

func pick[T any](w *world, from []T) T { return from[w.IntN(len(from))] }

func (w *world) do(s *shelf.State, change shelf.Change) {
	data, _ := shelf.Entry{change}.MarshalMsg(nil)
	if err := s.Replay(data); err != nil {
		panic(err)
	}
	w.logs[s.ID] = append(w.logs[s.ID], data)
	for o := range s.Objects.All {
		w.highest[o.Key] = w.highest[o.Key].Max(shelf.HighWater{Version: o.Version, Moves: o.Moves})
	}
}

func (w *world) live() []object.ShelfID {
	return slices.DeleteFunc(slices.Clone(w.ids), func(id object.ShelfID) bool { return w.lost[id] })
}

func (w *world) run(steps int) {
	for range steps {
		w.step(w.states[pick(w, w.live())], w.states[pick(w, w.live())], pick(w, w.keys))
	}
}

func (w *world) step(s, peer *shelf.State, key object.Key) {
	o, bucket := s.Objects.Peek(key), s.Buckets[key.Bucket()]
	_, unused := s.Hint(key)
	out, in := shelf.Lane{Peer: peer.ID}, shelf.Lane{Peer: s.ID}
	taken := peer.Lane(in).Taken
	next := slices.IndexFunc(s.Lane(out).Outbox, func(p *shelf.Parcel) bool { return p.Number == taken+1 })
	switch action := w.IntN(12); {
	case action == 0 && unused:
		w.do(s, shelf.Change{Allocate: key})
	case action <= 2 && o != nil:
		w.writes++
		w.do(s, shelf.Change{Write: &shelf.Write{Key: key, Value: fmt.Append(nil, w.writes), Version: o.Version + 1}})
	case action == 3 && o != nil && o.Exists():
		w.do(s, shelf.Change{Write: &shelf.Write{Key: key, Version: o.Version + 1}})
	case action <= 4 && o != nil && !o.Exists() && bucket != nil:
		w.do(s, shelf.Change{Reclaim: key})
	case action <= 6 && o != nil && s != peer:
		w.do(s, shelf.Change{Give: &shelf.Give{Lane: out, Objects: []shelf.Transfer{{Key: key}}}})
	case action == 7 && bucket != nil && s != peer && w.IntN(3) == 0:
		w.do(s, shelf.Change{Give: &shelf.Give{Lane: out, Buckets: []object.BucketID{key.Bucket()}}})
	case action <= 8 && next >= 0:
		w.markAfter(s, peer)
		w.do(peer, shelf.Change{Take: s.Lane(out).Outbox[next]})
	case action == 9 && len(s.Lane(out).Outbox) > 0:
		w.markAfter(peer, s)
		w.do(s, shelf.Change{Forget: &shelf.Through{Lane: out, Number: taken}})
	case action >= 10 && s.Forwards.Get(key).Shelf != 0 && peer.Buckets[key.Bucket()] != nil && !slices.Contains(inOutbox(s), key):
		// These two messages carry no marker.
		arrows := []object.Arrow{{Key: key, Place: s.Forwards.Get(key)}}
		w.do(peer, shelf.Change{UpdateDirectory: arrows})
		if w.IntN(4) > 0 {
			w.do(s, shelf.Change{DropForwards: arrows})
		}
	}
	if w.cut != nil && w.IntN(50) == 0 {
		w.mark(s)
	}
}

func inOutbox(s *shelf.State) (keys []object.Key) {
	for _, lane := range s.Lanes {
		for _, parcel := range lane.Outbox {
			keys = append(keys, parcel.Keys()...)
		}
	}
	return keys
}

func (w *world) markAfter(sender, receiver *shelf.State) {
	if w.cut[sender.ID] != nil {
		w.mark(receiver)
	}
}

func (w *world) mark(s *shelf.State) {
	if w.cut[s.ID] == nil {
		w.cut[s.ID] = s.Draft()
	}
}

// lose gives up some shelves, and fences them. The others then work on, before, during and after a cut.
func (w *world) lose() {
	for range 1 + w.IntN(len(w.ids)-2) {
		w.lost[pick(w, w.ids)] = true
	}
	for _, id := range w.live() {
		for _, lost := range slices.Sorted(maps.Keys(w.lost)) {
			w.do(w.states[id], shelf.FenceLost(lost))
		}
	}
	w.run(w.IntN(200))
	w.cut = map[object.ShelfID]*shelf.State{}
	w.run(w.IntN(1000))
	for _, id := range w.live() {
		w.mark(w.states[id])
	}
	w.run(w.IntN(200))
}

// deliver has all parcels between live shelves taken.
func (w *world) deliver() {
	for _, from := range w.live() {
		for _, to := range w.live() {
			for _, parcel := range w.states[from].Lane(shelf.Lane{Peer: to}).Outbox {
				if parcel.Number > w.states[to].Lane(shelf.Lane{Peer: from}).Taken {
					w.do(w.states[to], shelf.Change{Take: parcel})
				}
			}
		}
	}
}

// last finds the state that a key truly had last, wherever that is, or returns nil if its name is not in use.
func (w *world) last(key object.Key) *object.Object {
	for _, s := range w.states {
		if o := s.Objects.Peek(key); o != nil {
			return o
		}
		for lane, state := range s.Lanes {
			for _, parcel := range state.Outbox {
				if i := slices.Index(parcel.Keys(), key); i >= 0 && parcel.Number > w.states[lane.Peer].Lane(shelf.Lane{Peer: s.ID}).Taken {
					return parcel.Objects[i]
				}
			}
		}
	}
	return nil
}
