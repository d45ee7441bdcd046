package merge

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// A salvage makes a backup of the replicas that are left of a cluster. Unlike a cut it is not one moment, and may
// lack anything. So it takes each name's copy with most moves, whatever the buckets say: one of those may be
// older than the name. A deletion that only the lost disks knew of is then a lost write like any other.

// Salvaged makes a part of all that a replica's disk has. Its last entries may not have committed,
// but may as well have been confirmed. Past is the atlas's. The remnant has no reader yet.
func Salvaged(saved *replica.Saved, past object.Millis) (*backup.Part, *Remnant, error) {
	id := object.ShelfID(saved.Group)
	state, decoded := saved.Snapshot.Decoded.(*shelf.State)
	if !decoded {
		var err error
		if state, err = shelf.Restore(id, saved.Snapshot.Bytes()); err != nil {
			return nil, nil, fmt.Errorf("the snapshot of shelf %d: %w", id, err)
		}
	}
	for _, e := range saved.Entries {
		if e.Config || len(e.Data) == 0 {
			continue
		}
		if err := state.Replay(e.Data); err != nil {
			return nil, nil, fmt.Errorf("entry %d of shelf %d: %w", e.Index, id, err)
		}
	}
	part := backup.SalvagedPart(state, past)
	remnant := &Remnant{Log: LogOf(saved), Summary: new(*part.Summary()), unserved: state.OnlyPlanned()} // a copy, or it would keep the part in memory
	if remnant.unserved {
		remnant.plannedFrom = state.Recovery.Sources
	}
	if !remnant.unserved || state.Recovery.Complete() { // half a plan has its buckets, and not yet their names
		remnant.highWater = map[backup.BucketCopy]object.Moves{}
		for id, b := range state.Buckets {
			remnant.highWater[backup.BucketCopy{ID: id, Rank: backup.RankOf(b.Moves, true)}] = b.HighWater.Moves
		}
	}
	return part, remnant, nil
}

// LogOf names the last entry of a replica that has a snapshot.
func LogOf(saved *replica.Saved) atlas.Source {
	last := atlas.Source{Shelf: object.ShelfID(saved.Group), Term: saved.Snapshot.Term, Index: saved.Snapshot.Index}
	if n := len(saved.Entries); n > 0 {
		last.Term, last.Index = saved.Entries[n-1].Term, saved.Entries[n-1].Index
	}
	return last
}

// Remnant is the best replica that is left of a shelf.
type Remnant struct {
	Log     atlas.Source
	Summary *backup.Summary
	Read    Reader
	// unserved is set for a successor that has logged nothing but its plan. plannedFrom is empty until that is whole.
	unserved    bool
	plannedFrom []atlas.Source
	highWater   map[backup.BucketCopy]object.Moves
}

// role is what a part's copies are worth to a salvage.
type role uint8

const (
	bystander role = iota
	planned        // it is a plan that has not been published
	source         // it is a lost shelf's log, and no plan has seen a better one
	ended          // its shelf has retired or been recovered, but the folders may lack what came after
)

// Salvage merges remnants.
//
// A plan's counts have leapt, so its copies would outrank all others. But nobody has seen one that was never published.
// It is left out if the remnants have as good logs as it was made from. Otherwise it has the only copy
// of some log, and counts for the names of which no such log has as late a copy.
//
// A shelf that has ended may be long out of date. Its copy counts unless the name's bucket shows that it was deleted later.
type Salvage struct {
	Whole
	highWater map[backup.BucketCopy]object.Moves
	sources   []*cursor
}

// NewSalvage takes the newest atlas, and the remnants of the shelves that may have anything by it.
func NewSalvage(a *atlas.Atlas, remnants []*Remnant) *Salvage {
	var logs atlas.Inputs
	var seen []atlas.Source
	for _, r := range remnants {
		logs.Sources = append(logs.Sources, r.Log)
		seen = append(seen, r.plannedFrom...)
	}
	s := &Salvage{highWater: map[backup.BucketCopy]object.Moves{}}
	for _, r := range remnants {
		part, summary, listed := &cursor{read: r.Read}, *r.Summary, a.Shelf(r.Log.Shelf)
		outranks := func(other atlas.Source) bool { return other.Shelf == r.Log.Shelf && other.Outranks(r.Log) }
		over := listed != nil && listed.Ended() && !listed.Recovering()
		switch unpublished := r.unserved && (listed == nil || listed.State == atlas.Creating || !listed.Recovery.Complete()); {
		case unpublished && (over || logs.Supersede(r.plannedFrom)):
			continue
		case over:
			part.role = ended
		case unpublished:
			part.role = planned
			summary.Buckets = nil
		case a.IsLost(r.Log.Shelf) && !slices.ContainsFunc(seen, outranks):
			part.role = source
		}
		s.Add(&summary)
		maps.Copy(s.highWater, r.highWater)
		s.sources = append(s.sources, part)
	}
	return s
}

// Merge yields the objects in the order of their keys. Lost is told each name that was in use, and of which no copy is left.
func (s *Salvage) Merge(yield func(*backup.Entry) error, lost func(object.Key)) (err error) {
	var cursors cursors
	for _, part := range s.sources {
		err = errors.Join(err, cursors.add(part))
	}
	for err == nil && len(cursors) > 0 {
		var found copies
		found, err = s.next(&cursors)
		if s.reclaimed(found.newest[ended], &found) {
			found.newest[ended] = nil
		}
		switch best := found.superseded(found.salvaged()); {
		case err != nil:
		case found.isLost(best):
			lost(found.key)
		case carries(best):
			best.FollowUps = object.FailCalls(best.FollowUps, "its cluster was lost and has been salvaged, so it may have run already")
			err = yield(best)
		}
	}
	return err
}

// reclaimed reports whether a copy's name was given up later. A name starts above its bucket's
// high water, so a bucket whose high water has reached the copy's count is not from before its creation.
func (s *Salvage) reclaimed(e *backup.Entry, found *copies) bool {
	bucket := found.key.Bucket()
	return e != nil && !found.inUse && s.highWater[backup.BucketCopy{ID: bucket, Rank: s.buckets[bucket]}] >= object.Moves(e.Rank>>1)
}

// BlankBuckets counts the cluster's buckets of which no remnant has a copy. Nothing tells which names those had.
func (s *Salvage) BlankBuckets(a *atlas.Atlas) (blank int) {
	left := s.bucketCounts()
	for region := range a.BucketCreators {
		blank += object.BucketCount(region) - left[region]
	}
	return blank
}

// salvaged is the copy to keep, or nil.
func (c *copies) salvaged() *backup.Entry {
	plan, log := c.newest[planned], c.newest[source]
	if plan != nil && log != nil && unleapt(log.Rank) >= unleapt(plan.Rank) {
		plan = nil
	}
	return newer(newer(plan, log), newer(c.newest[bystander], c.newest[ended]))
}

// superseded brings the copy to keep, which may be nil, up to date with the replies to its guests.
func (c *copies) superseded(best *backup.Entry) *backup.Entry {
	if best != nil && c.replied != nil {
		o := object.Object{Value: best.Value, Version: best.Version, FollowUps: best.FollowUps}
		shelf.Supersede(&o, c.replied)
		best.Value, best.Version, best.FollowUps = o.Value, o.Version, o.FollowUps
	}
	return best
}

// isLost reports whether a name must be reported, given the copy to keep. A plan has a stub for each name that it
// has lost, and the stub of a shelf that has ended may be from before the name was used again.
func (c *copies) isLost(best *backup.Entry) bool {
	if best == nil {
		return c.inUse
	}
	return !carries(best) && (best == c.newest[planned] || best == c.newest[ended] && c.inUse)
}

func unleapt(r backup.Rank) backup.Rank { return backup.RankOf(object.Moves(r>>1).Unleapt(), r&1 == 1) }
