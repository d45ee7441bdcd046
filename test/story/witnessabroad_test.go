package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
	"github.com/halden-market/fletch/internal/world"
)

// inPairs plays a story on regions of two proxies, so that no witness is near, once for a client of each proxy in the shelf's region.
func inPairs(t *testing.T, play func(d doomedShelf, origin string)) {
	for _, origin := range []string{"osaka-1", "osaka-2"} {
		t.Run("at "+origin, func(t *testing.T) {
			t.Parallel()
			s := story.Sized(t, 5, 2)
			s.Advance(10 * time.Second) // the leaders measure their followers
			play(doom(s), origin)
		})
	}
}

func (d doomedShelf) timePut(origin, value string) time.Duration {
	began := d.Now()
	d.MustPut(origin, d.key, value)
	return d.Now() - began
}

func TestAWriteInARegionOfTwoProxiesGoesAbroadOnce(t *testing.T) {
	inPairs(t, func(d doomedShelf, origin string) {
		roundTrip := world.Between("osaka", "tokyo")
		d.MustPut(origin, d.key, "1")
		asked := story.Watch(d.Stage, func(l story.Sent[*wire.SaveMark]) bool { return l.Message.Mark.Shelf == d.id })
		if took := d.timePut(origin, "2"); took >= 2*roundTrip || len(asked.Seen) != 1 {
			d.T.Errorf("it took %v, and %d requests to witnesses", took, len(asked.Seen))
		}
	})
}

func TestAWriteWhoseWitnessACourierAsksOutlastsOldDisks(t *testing.T) {
	for name, lose := range map[string]func(d doomedShelf){
		"as usual": func(doomedShelf) {},
		"though that witness is cut off": func(d doomedShelf) {
			story.Intercept(d.Stage, func(l story.Sent[*wire.SaveMark]) bool { return l.To.Region == "tokyo" })
		},
		"though the courier is not told": func(d doomedShelf) { story.Intercept(d.Stage, story.All[*wire.CourierBatch]) },
	} {
		t.Run(name, func(t *testing.T) {
			inPairs(t, func(d doomedShelf, origin string) {
				story.Intercept(d.Stage, reportsOn(d.id))
				lose(d)
				if took := d.timePut(origin, "1"); took > 400*time.Millisecond {
					d.T.Errorf("it has waited %v for another witness", took)
				}
				d.cutPowerAndRestore()
				d.expectStopped()
			})
		})
	}
}

// The holder passes on no word that it has not got. The origin then finds a witness itself.
func TestAVoterFindsAWitnessIfItsHolderCanReachNone(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 5, 2)
	s.Advance(10 * time.Second)
	d := doom(s)
	story.Intercept(s, reportsOn(d.id))
	story.Intercept(s, func(l story.Sent[*wire.SaveMark]) bool { return l.From.Name == "osaka-2" })
	if took := d.timePut("osaka-1", "1"); took > 400*time.Millisecond {
		t.Errorf("it has waited %v for the holder's witness", took)
	}
	d.cutPowerAndRestore()
	d.expectStopped()
}

// An earlier write is late for its witness, so the leader asks more of them while a courier has the next one's mark.
func TestNoWitnessHearsOfAnEntryThatACourierHasNotCommitted(t *testing.T) {
	inPairs(t, func(d doomedShelf, origin string) {
		story.Intercept(d.Stage, story.All[*wire.MarkSaved])
		handed := story.Watch(d.Stage, func(l story.Sent[*wire.CourierBatch]) bool { return l.Message.Shelf == d.id })
		d.Submit(origin, d.WriteOp(d.key, "1"))
		d.Await("the first batch", handed.Any)
		d.Advance(25 * time.Millisecond)
		story.Intercept(d.Stage, func(l story.Sent[*replica.Message]) bool {
			return object.ShelfID(l.Message.Group) == d.id && l.To.Region != "osaka" && len(l.Message.Entries) > 0
		})
		asked := story.Watch(d.Stage, func(l story.Sent[*wire.SaveMark]) bool { return l.Message.Mark.Shelf == d.id })
		committed := len(handed.Seen)
		d.Submit("osaka-2", d.WriteOp(d.key, "2"))
		d.Advance(300 * time.Millisecond)
		if len(handed.Seen) == committed || !asked.Any() {
			d.T.Fatalf("%d batches have left, and %d requests", len(handed.Seen), len(asked.Seen))
		}
		uncommitted := handed.Seen[committed].Message.Index
		if slices.ContainsFunc(asked.Seen, func(l story.Sent[*wire.SaveMark]) bool { return l.Message.Mark.Index >= uncommitted }) {
			d.T.Errorf("a witness was told of entry %d", uncommitted)
		}
	})
}
