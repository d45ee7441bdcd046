package recovery

import (
	"maps"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// unreported is the lowest move count that a lost successor can have given to what it revived, or 0 if no
// successor was lost in this recovery.
//
// Such a successor takes its report along, and its survivor may have none of it. But what it revived has
// leapt above the ranges of all finished recoveries, and keeps that mark wherever it goes, however many
// successors are lost. A name that is created later may inherit the mark from its bucket, and is listed too.
type unreported object.Moves

func unreportedIn(view *atlas.View) unreported {
	finished, reportLost := uint32(0), false
	for i := range view.Shelves {
		if s := &view.Shelves[i]; s.Recovering() {
			reportLost = reportLost || s.LostItsReport()
		} else if s.State == atlas.Lost {
			finished++
		}
	}
	if !reportLost {
		return 0
	}
	return unreported(rangeOf(finished+1, view)) << epochShift
}

// rangeOf numbers the range into which counts leap in a recovery epoch. A restore inherits the ranges of earlier recoveries.
func rangeOf(epoch uint32, view *atlas.View) uint32 {
	return epoch + uint32(view.Restore.Floor>>epochShift)
}

func (u unreported) marks(moves object.Moves) bool { return u != 0 && moves >= object.Moves(u) }

// note adds a name to a live shelf's answer if it has the mark.
func (u unreported) note(e *inventory, key object.Key, moves object.Moves, absent bool) {
	switch {
	case !u.marks(moves):
	case absent:
		e.UnreportedAbsent = append(e.UnreportedAbsent, key)
	default:
		e.Unreported = append(e.Unreported, key)
	}
}

// listUnreported reports the names that a lost successor may have reported, and that the plan has not revived.
// Nothing tells why one of them is absent, so it counts as lost.
func (f *evidence) listUnreported(r *plan, answers map[object.ShelfID]*inventory, gone func(object.Key) bool) {
	lost := func(key object.Key) {
		if r.firstMention(key) {
			r.part(len(key)).Report.Lost.Add(key)
		}
	}
	revived := func(key object.Key) {
		if r.firstMention(key) {
			r.part(len(key)).Report.Revived.Add(key)
		}
	}
	f.eachName(func(key object.Key, _ *name) {
		if gone(key) {
			lost(key)
		}
	})
	shelves := slices.Sorted(maps.Keys(answers))
	for _, id := range shelves {
		each(&f.work, answers[id].UnreportedAbsent, lost)
	}
	for _, id := range shelves {
		each(&f.work, answers[id].Unreported, revived)
	}
}

// firstMention notes that a name is in the report, and reports whether that is news.
func (r *plan) firstMention(key object.Key) bool {
	first := !r.mentioned[key]
	r.mentioned[key] = true
	return first
}

// mentionedIn has the names in a report, which may be nil.
func mentionedIn(report *atlas.RecoveryReport) map[object.Key]bool {
	if report == nil {
		return map[object.Key]bool{}
	}
	return setOf(slices.Concat(report.Revived.Keys, report.Absent.Keys, report.Lost.Keys))
}
