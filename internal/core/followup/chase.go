package followup

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Shelves take the steps of a bulk drop at different moments, so a follow-up could move from one that has yet to drop it
// to one that has passed its ID. The shelf that it has left therefore lists it too. Once it is named, that shelf
// chases it: it drops it by an operation on its carrier, which finds that anywhere.
// A shelf also tells how far back it recalls them all, and a drop that had begun earlier goes through the shelves again.

const (
	// chaseAtOnce bounds a shelf's operations under way.
	chaseAtOnce = 256
	// chasePatience is how long one may take before its follow-up counts as missed.
	chasePatience = 2 * time.Second
)

// chosenAway lists, by ID, the follow-ups of a choice that are leaving, or have lately left. Their states may have changed since.
func (s *Schedule) chosenAway(choice wire.FollowUpChoice) []wire.Carried {
	away := slices.Collect(s.leaving)
	for _, d := range slices.Concat(s.departed.calls, s.departedOthers.calls) {
		away = append(away, d.Carried)
	}
	wall, _ := s.leader.Clock.Wall()
	away = slices.DeleteFunc(away, func(c wire.Carried) bool {
		e := entry{FollowUp: c.FollowUp}
		return e.Progress.Failed != (choice.State == wire.Failed) || choice.State == wire.Late && !e.late(wall) || choice.For != "" && !e.IsFor(choice.For)
	})
	slices.SortStableFunc(away, byID)
	return slices.CompactFunc(away, func(a, b wire.Carried) bool { return byID(a, b) == 0 })
}

// recall is DropResponse.Recall.
func (s *Schedule) recall() time.Duration {
	return max(min(s.departed.recall(s.env.Now), s.departedOthers.recall(s.env.Now)), 1)
}

// chase drops some follow-ups wherever they are, unless they have failed or been retried since they left. It adds the result to a response.
func (s *Schedule) chase(away []wire.Carried, response *wire.DropResponse, done func()) {
	if len(away) == 0 || response.Missed || s.closed {
		done()
		return
	}
	batch := away[:min(len(away), s.env.Scale.Of(chaseAtOnce))]
	settled, awaited := map[object.OpID]bool{}, len(batch)
	for _, c := range batch {
		s.proxy.Submit(s.dropOf(c), chasePatience, func(outcome object.Outcome) {
			if outcome.Status == object.Succeeded {
				response.Dropped++
			}
			if outcome.Status == object.Succeeded || outcome.Status == object.ConditionFailed {
				settled[c.FollowUp.ID] = c.FollowUp.Progress.Failed
			} else {
				response.Missed = true
			}
			awaited--
			if awaited == 0 {
				s.departed.forget(settled)
				s.departedOthers.forget(settled)
				s.chase(away[len(batch):], response, done)
			}
		})
	}
}

// chaseID has the halves of the follow-up's ID in the other order than an attempt to run it.
// The shelf is mixed in, or two that chase it in the same millisecond would share one success, and both count it.
func chaseID(followUp object.OpID, by object.ShelfID, now object.Millis) object.OpID {
	return object.NewOpID(now, binary.BigEndian.Uint64(followUp[8:]), binary.BigEndian.Uint64(followUp[:8])^uint64(by)<<16)
}

func (s *Schedule) dropOf(c wire.Carried) *object.Operation {
	f, now := c.FollowUp, s.env.WallAtZero+s.mono()
	return &object.Operation{
		ID: chaseID(f.ID, s.leader.ID(), now), Epoch: s.env.View.Epoch(),
		Keys: []object.Key{c.Carrier}, Writes: 1,
		Step: &object.Step{Action: object.DropFollowUp, FollowUp: f.ID, IfPending: !f.Progress.Failed, IfFailed: f.Progress.Failed},
	}
}
