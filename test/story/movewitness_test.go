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
		play := func(s *story.Stage) {
			s.HideCopies()
			d := doom(s)
			story.Intercept(s, reportsOn(d.id))
			s.MustPut(d.follower(region).Name, d.key, "1")
			d.restore()
			d.expectStopped()
		}
		t.Run(region, func(t *testing.T) { story.Run(t, play, story.Pull) })
		t.Run(region+", before logs have marks", func(t *testing.T) { story.RunAt(t, wire.LoggedMarksSince-1, play, story.Pull) })
	}
}

// The giver's commits get no witness but the taker's log, which is on the disks of some that vote in both.
func TestAParcelWaitsForNoWitnessAndItsGiverStillStops(t *testing.T) {
	for _, region := range []string{"osaka", "tokyo", "seoul"} {
		t.Run(region, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				first := s.Create("osaka-2")
				d := doom(s)
				taker := d.follower(region).Name
				story.Intercept(s, reportsOn(d.id))
				s.MustPut(taker, first, "1") // in Osaka, that makes them partners
				d.withholdWitnesses()
				parcels, began := story.Watch(s, story.Carries(d.key)), s.Now()
				write := s.Submit(taker, s.WriteOp(d.key, "1"))
				s.Await("the parcel", parcels.Any)
				if waited := s.Now() - began; waited > 300*time.Millisecond {
					t.Errorf("it has left after %v", waited)
				}
				if region == "osaka" && !parcels.Seen[0].Message.Parcel.Express {
					t.Error("it did not go by express")
				}
				s.Finish(write)
				d.restore()
				d.expectStopped()
			}, story.Pull)
		})
	}
}

// withholdWitnesses leaves the shelf's commits without one, for the half second that they wait.
func (d doomedShelf) withholdWitnesses() *story.Tap[*wire.SaveMark] {
	return story.Intercept(d.Stage, func(l story.Sent[*wire.SaveMark]) bool { return l.Message.Mark.Shelf == d.id })
}
