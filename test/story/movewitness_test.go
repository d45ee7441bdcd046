package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The write's own witness knows only of the shelf that took the object.
func TestAnObjectThatAVoterPullsLeavesAWitnessOutsideItsGiver(t *testing.T) {
	for _, region := range []string{"osaka", "tokyo", "seoul"} {
		t.Run(region, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				d := doom(s)
				story.Intercept(s, reportsOn(d.id))
				s.MustPut(d.follower(region).Name, d.key, "1")
				d.restore()
				d.expectStopped()
			}, story.Pull)
		})
	}
}

func TestAnExpressParcelWaitsOnlyForAWitnessOfWhatItRestsOn(t *testing.T) {
	for name, c := range map[string]struct{ oldPartner, writesIt, waits bool }{
		"another object was written": {oldPartner: true},
		"its object was written":     {oldPartner: true, writesIt: true, waits: true},
		"its taker became a partner": {waits: true},
	} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				first, other := s.Create("osaka-2"), s.Create("osaka-2")
				d := doom(s)
				taker := d.follower("osaka").Name
				if c.oldPartner {
					s.MustPut(taker, first, "1")
					s.Advance(time.Second)
				}
				unheard := d.withholdWitnesses()
				if c.writesIt {
					other = d.key
				}
				if c.oldPartner {
					s.Submit("osaka-2", s.WriteOp(other, "1"))
				} else {
					s.Submit(taker, s.WriteOp(first, "1"))
				}
				s.Await("that commits", unheard.Any)
				parcels := story.Watch(s, story.Carries(d.key))
				write := s.Submit(taker, s.WriteOp(d.key, "2"))
				s.Advance(300 * time.Millisecond)
				if left := parcels.Any(); left == c.waits {
					t.Fatalf("it has left: %v", left)
				}
				unheard.End()
				s.Finish(write)
				if !parcels.Seen[0].Message.Parcel.Express {
					t.Error("it did not go by express")
				}
			}, story.Pull)
		})
	}
}

// withholdWitnesses leaves the shelf's commits without one, for the half second that they wait.
func (d doomedShelf) withholdWitnesses() *story.Tap[*wire.SaveMark] {
	return story.Intercept(d.Stage, func(l story.Sent[*wire.SaveMark]) bool { return l.Message.Mark.Shelf == d.id })
}
