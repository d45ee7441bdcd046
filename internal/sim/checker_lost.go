package sim

import (
	"maps"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// losses is what the checker knows of recoveries. It has the lost shelves' true
// logs, so it can check a recovery plan against what the successor could only guess at.
type losses struct {
	atlas *atlas.Atlas // the newest
	// void has the lost shelves that have been recovered. Voters that are cut off
	// from that news may go on, but nothing that they commit counts.
	void    map[object.ShelfID]bool
	zombies bool // some did
	// unproved has the keys that a recovery may have set back.
	unproved map[object.Key]bool
	horizon  object.Millis                // the latest of any recovery
	epochs   map[object.OpID]object.Epoch // of the IDs that have one
	shutOut  object.Epoch                 // the latest of any recovery
}

func (l *losses) noteEpoch(op *object.Operation) {
	if op.Epoch != 0 {
		l.epochs[op.ID] = op.Epoch
	}
}

func (l *losses) isUnproved(key object.Key) bool { return l.unproved[key] }

// forgot reports whether a recovery may have taken an operation's receipt with it.
func (c *Cluster) forgot(id object.OpID) bool {
	return id.Time() <= c.checker.horizon || c.checker.epochs[id] < c.checker.shutOut || slices.ContainsFunc(c.atlas.Shelves, func(s atlas.Shelf) bool { return s.Recovering() })
}

// forked reports whether voters have served on that an operator said were stopped. Nothing
// is promised of their answers.
func (c *Cluster) forked() bool {
	return c.checker.zombies && slices.ContainsFunc(c.atlas.Shelves, func(s atlas.Shelf) bool { return s.AssumedStopped })
}

// alive reports whether an object's current state is on a shelf that is not lost,
// or on its way from one such to another.
func (w *checker) alive(key object.Key) bool {
	now, allocated := w.current[key]
	if !allocated || w.atlas.IsLost(now.shelf) {
		return false
	}
	return w.log(now.shelf).state.Objects.Has(key) || w.underWay(w.log(now.shelf).state, func(p *shelf.Parcel) bool {
		return slices.ContainsFunc(p.Objects, func(o *object.Object) bool { return o.Key == key && o.Moves > now.Moves })
	})
}

// underWay looks for a parcel that a shelf which is not lost has yet to take.
func (w *checker) underWay(s *shelf.State, wanted func(*shelf.Parcel) bool) bool {
	return slices.ContainsFunc(s.BusyLanes(), func(lane shelf.Lane) bool {
		return !w.atlas.IsLost(lane.Peer) && slices.ContainsFunc(s.Lane(lane).Outbox, func(p *shelf.Parcel) bool {
			return p.Number > w.taken(s.ID, lane) && wanted(p)
		})
	})
}

// checkPublications takes a new atlas, before anybody has acted on it.
func (c *Cluster) checkPublications() {
	c.checker.atlas = c.atlas
	for i := range c.atlas.Shelves {
		s := &c.atlas.Shelves[i]
		if !s.Recovery.Complete() || s.State == atlas.Creating || c.checker.void[s.Recovery.Sources[0].Shelf] {
			continue
		}
		objects := c.checker.publish(c.checker.log(s.ID).state)
		c.followUps.revive(objects, c.now)
	}
}

// publish checks a successor's whole plan, whose objects are the current ones from now on. It returns those.
func (w *checker) publish(s *shelf.State) (objects []*object.Object) {
	found := s.Recovery
	if !found.Complete() {
		violate("shelf %d is published with half a plan", s.ID)
	}
	revived, absent := found.Revived, slices.Concat(found.Absent.Keys, found.Lost.Keys)
	for _, key := range s.Keys() {
		o := s.Objects.Get(key)
		if w.alive(key) {
			violate("shelf %d revived %s, which lives as %s", s.ID, key, brief(w.current[key]))
		}
		if len(revived.Keys) == revived.Count && (o.Exists() != slices.Contains(revived.Keys, key) || o.Exists() == slices.Contains(absent, key)) {
			violate("shelf %d revived %s, and its report is %s", s.ID, brief(o), brief(found))
		}
		w.mustOutdo(shelf.HighWater{Version: o.Version, Moves: o.Moves, Dropped: o.Dropped}, key)
		w.mustRemember(o)
		w.mustHaveReply(o)
		w.hold(s, key)
		w.note(o, o.Version-1)
		w.unproved[key] = true
		objects = append(objects, o)
	}
	for _, id := range s.BucketIDs() {
		w.mustBeGone(id, s.ID)
	}
	w.writeOff(s)
	w.horizon = max(w.horizon, found.Horizon)
	w.shutOut = w.atlas.Epoch()
	for _, source := range found.Sources {
		w.void[source.Shelf] = true
	}
	maps.DeleteFunc(w.early, func(id parcelID, _ []object.Key) bool { return w.void[id.giver] || w.void[id.taker] })
	maps.DeleteFunc(w.pins.byKey, func(_ object.Key, p *pinned) bool { return w.void[p.party.home] })
	maps.DeleteFunc(w.skipped, func(stop stopover, _ bool) bool { return w.void[stop.at] })
	return objects
}

// load checks that a plan goes only to a shelf that has never had anything else.
func (w *checker) load(s *shelf.State, c *shelf.Change) {
	if s.Recovery.Complete() || len(s.Lanes) > 0 {
		violate("shelf %d has got a part of a plan, and is no hidden successor", s.ID)
	}
	s.Apply(c)
}

// mustOutdo checks that a name continues from higher counts than it has ever had.
func (w *checker) mustOutdo(next shelf.HighWater, key object.Key) {
	for _, last := range []*object.Object{w.current[key].Object, w.retired[key]} {
		if last != nil && (next.Version <= last.Version || next.Moves <= last.Moves+1 || !covers(next.Dropped, last.Dropped)) {
			violate("%s goes on from %s after %s", key, brief(next), brief(last))
		}
	}
}

// covers reports whether a name still shuts out the IDs that it did. A later epoch shuts out all that have run.
func covers(next, last object.Dates) bool { return next.Epoch > last.Epoch || next.Covers(last) }

// mustRemember checks that no operation that truly ran on an object can run on its revival.
func (w *checker) mustRemember(next *object.Object) {
	last := w.current[next.Key].Object
	if last == nil {
		return
	}
	for _, r := range last.Receipts {
		if _, has := next.Receipt(r.ID); !has && w.epochs[r.ID] >= next.Dropped.Epoch {
			violate("%s was recovered without a trace of operation %v of epoch %d, which could run again", next.Key, r.ID, w.epochs[r.ID])
		}
	}
}

func (w *checker) mustBeGone(id object.BucketID, successor object.ShelfID) {
	for _, at := range slices.Sorted(maps.Keys(w.logs)) {
		s := w.logs[at].state
		if at != successor && !w.atlas.Shelf(at).Ended() && (s.Buckets[id] != nil || w.underWay(s, func(p *shelf.Parcel) bool {
			return slices.ContainsFunc(p.Buckets, func(b shelf.PackedBucket) bool { return b.ID == id })
		})) {
			violate("bucket %v was rebuilt, and shelf %d has it", id, at)
		}
	}
}

// writeOff forgets the names that rebuilt buckets do not know, which must be dead.
func (w *checker) writeOff(s *shelf.State) {
	for id := range s.Buckets {
		w.createdBuckets[id.Region] = true
	}
	for _, key := range slices.Sorted(maps.Keys(w.current)) {
		if s.Buckets[key.Bucket()] == nil {
			continue
		}
		if _, unused := s.Hint(key); unused && w.alive(key) {
			violate("a rebuilt bucket does not know %s, which lives as %s", key, brief(w.current[key]))
		} else if unused {
			floor := s.Buckets[key.Bucket()].HighWater
			w.mustOutdo(floor, key)
			w.mustRemember(&object.Object{Key: key, Dropped: floor.Dropped})
			w.retired[key] = w.current[key].Object
			w.unproved[key] = true
			delete(w.current, key)
		}
	}
}

// dropPassed checks that no parcel from a live shelf still has a passed object.
func (w *checker) dropPassed(s *shelf.State, c *shelf.Change) {
	for _, passed := range c.DropPassed {
		for _, at := range slices.Sorted(maps.Keys(w.logs)) {
			if !w.atlas.IsLost(at) && w.underWay(w.logs[at].state, func(p *shelf.Parcel) bool {
				return slices.ContainsFunc(p.Objects, func(o *object.Object) bool { return passed == shelf.Copy{Key: o.Key, Moves: o.Moves} })
			}) {
				violate("shelf %d dropped %s, which shelf %d is still sending", s.ID, brief(passed), at)
			}
		}
		delete(w.skipped, stopover{s.ID, passed})
	}
	s.Apply(c)
}
