package feedpage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/merge"
)

// A snapshot is each shelf at its marker for one cut. Each stream goes on from its length at that marker, so
// every change is either in the snapshot or after it.
//
// A backup merges all parts by key to find each object's one true copy. That takes a spool, and a consumer
// has only a cursor. So here the shelves are first surveyed, and each is then read by itself. The survey compares what
// each lane's giver had given with what its taker had taken:
//
//   - If the taker is behind, the parcels in between are the only copies of their objects. They are read with their giver.
//   - Other parcels in an outbox have been taken, and are left out.
//   - If the taker is ahead, a failover has lost an express give, and the giver has a stale copy that looks like any
//     other. So it is if a shelf has passed on an object that it has yet to take. Both last only moments, and spoil the cut.

// ErrExpired spoils a snapshot whose cut is no longer kept.
var ErrExpired = errors.New("the snapshot has expired")

// beginSnapshot reports whether the cursor's cut is still there.
func (r *Read) beginSnapshot(kind changefeed.Kind) bool {
	snapshot := r.page.Cursor.Snapshot
	r.question.Kind, r.question.Cut = kind, snapshot.Cut
	r.page.Snapshot = true
	if cut := r.Atlas.Cut(snapshot.ID); r.Atlas.Version >= snapshot.Cut && (cut == nil || cut.Number != snapshot.Cut) {
		r.page.Spoiled = ErrExpired
	}
	return r.page.Spoiled == nil
}

func (r *Read) planSurvey() {
	if !r.beginSnapshot(changefeed.Surveys) {
		return
	}
	var ids []object.ShelfID
	ids, r.page.Spoiled = merge.Shelves(r.Atlas, r.question.Cut)
	for _, id := range ids {
		r.add(changefeed.Want{Shelf: id})
	}
}

// endSurvey takes the cursor to the cut, given a survey of every shelf that this atlas calls open.
func (r *Read) endSurvey() error {
	given, taken := map[changefeed.Parcels]uint64{}, map[changefeed.Parcels]uint64{}
	surveyed := map[object.ShelfID]bool{}
	var whole merge.Whole
	for _, t := range r.tasks {
		survey := t.heard[0].Survey
		if survey.Unsettled {
			return fmt.Errorf("%w: shelf %d was in a failover", merge.ErrSpoiled, t.Shelf)
		}
		summary := backup.Summary{Shelf: t.Shelf, Heard: survey.Heard}
		if !survey.Empty {
			summary.Entries = 1
		}
		whole.Add(&summary)
		surveyed[t.Shelf] = true
		for _, l := range survey.Lanes {
			given[changefeed.Parcels{Giver: t.Shelf, Taker: l.Peer, Express: l.Express}] = l.Given
			taken[changefeed.Parcels{Giver: l.Peer, Taker: t.Shelf, Express: l.Express}] = l.Taken
		}
	}
	snapshot := r.page.Cursor.Snapshot
	for _, t := range r.tasks {
		t.At, t.Copying = t.heard[0].To, true
		for _, l := range t.heard[0].Survey.Lanes {
			out, in := changefeed.Parcels{Giver: t.Shelf, Taker: l.Peer, Express: l.Express}, changefeed.Parcels{Giver: l.Peer, Taker: t.Shelf, Express: l.Express}
			switch peer := r.Atlas.Shelf(l.Peer); {
			case peer != nil && peer.Ended() && l.Outbox == 0:
			case !surveyed[l.Peer] && l.Given+l.Taken > 0:
				return fmt.Errorf("%w: shelf %d has just opened or ended", merge.ErrSpoiled, l.Peer)
			case l.Taken > given[in]:
				return fmt.Errorf("%w: shelf %d was in a failover", merge.ErrSpoiled, l.Peer)
			case l.Given > taken[out]:
				out.After = taken[out]
				snapshot.Untaken = append(slices.Clip(snapshot.Untaken), out)
			}
		}
	}
	for i := range r.Atlas.Shelves {
		r.page.Cursor.Shelves[i].Over = r.Atlas.Shelves[i].Ended()
	}
	snapshot.Surveyed = true
	return whole.CheckMoment()
}

// SurveyHolds reports whether a survey that went by one atlas has had all the shelves of its cut. Only an atlas
// that was the newest after the survey can tell: see merge.Shelves. Otherwise its page must be made again.
func SurveyHolds(used, newest *atlas.Atlas, cut atlas.Version) bool {
	surveyed, _ := merge.Shelves(used, cut)
	needed, err := merge.Shelves(newest, cut)
	return err == nil && slices.Equal(surveyed, needed)
}

func (r *Read) planObjects() {
	if !r.beginSnapshot(changefeed.Objects) {
		return
	}
	for i, p := range r.page.Cursor.Shelves[:len(r.Atlas.Shelves)] {
		if !p.Copying {
			continue
		}
		w := changefeed.Want{Shelf: object.ShelfID(i + 1), From: changefeed.Position{Next: p.Copied}}
		for _, parcels := range r.page.Cursor.Snapshot.Untaken {
			if parcels.Giver == w.Shelf {
				w.Untaken = append(w.Untaken, parcels)
			}
		}
		r.add(w)
	}
}
