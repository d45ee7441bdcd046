package sim

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/changefeed"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/knownbug"
)

func TestTheFirstProxysClockDoesNotSetTheClustersPast(t *testing.T) {
	t.Parallel()
	for _, wrong := range []time.Duration{9 * time.Hour, -24 * time.Hour} {
		c := New(Options{Seed: 1, Regions: 3, Proxies: 2})
		c.populate()
		c.machines[0].SetWallError(wrong)
		if err := c.Settle(settleLimit); err != nil {
			t.Fatal(err)
		}
		if lag := c.Wall() - c.atlas.Past; lag < 0 || lag > object.MaxLead {
			t.Errorf("with a clock that is off by %v, it is %d ms behind", wrong, lag)
		}
	}
}

func TestSlowClocksAfterAStopMisdateNoChange(t *testing.T) { startWithSlowClocks(t, true) }

func TestSlowClocksAfterAPowerCutMisdateNoChange(t *testing.T) {
	if knownbug.Fails(t, 1486, "the consumer has 0 changes") {
		return
	}
	startWithSlowClocks(t, false)
}

func TestAStartGetsAGapIfClocksWerePlainlySlowAfterAPowerCut(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	gapsFrom := func(since object.Millis) []changefeed.Gap {
		k := s.Consume(s.feed, ConsumerOptions{Since: since})
		s.Advance(3 * time.Second)
		return k.Gaps
	}
	s.Advance(2 * time.Second)
	crashAll(s.machines)
	s.Advance(2 * time.Minute)
	for _, m := range s.machines {
		m.SetWallError(-10 * time.Minute)
		m.Restart()
	}
	s.settle()
	during := s.moment()
	s.require(len(gapsFrom(during)) == 1, "a start under slow clocks gets no gap")
	s.require(len(gapsFrom(changefeed.Now)) == 0, "a start from now gets a gap")

	for _, m := range s.machines {
		m.SetWallError(0)
	}
	s.Advance(20 * time.Second)
	s.require(len(gapsFrom(during)) == 1, "the gap has gone with the repair of the clocks")
	s.require(len(gapsFrom(s.moment())) == 0, "a start after the repair gets a gap")
}

func startWithSlowClocks(t *testing.T, stayedUp bool) {
	const slow = time.Minute / 2
	s := newFeedStory(t, time.Hour, roomyFeed)
	crashAll(s.machines)
	s.Advance(2 * time.Minute)
	for _, m := range s.machines {
		m.SetWallError(-slow)
		m.Restart()
		if stayedUp {
			m.Core().CountStop(s.Wall())
		}
	}
	s.settle()
	since, op := s.moment(), s.Write(map[object.Key]string{s.key: "1"})
	answer := await(s.Cluster, func(done func(node.Answer)) { s.Machine("seoul-1").Submit(op, Timeout, done) })
	s.require(answer.Outcome.Status == object.Succeeded, "a write gets %+v", answer.Outcome)
	s.Advance(time.Second)
	s.finish(s.Consume(s.feed, ConsumerOptions{Since: since}), 1)
}

func TestAVersionOfTheAtlasUnderSlowClocksMisdatesNoChange(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	for _, m := range s.machines {
		m.SetWallError(-time.Hour)
	}
	s.Advance(2 * time.Minute)
	since := s.moment()
	s.require(s.Command("seoul-1", atlas.Command{Erase: &atlas.Erasure{Key: "other", Through: 1}}).Status == object.Succeeded, "the atlas does not change")
	s.Advance(time.Second)
	op := s.Write(map[object.Key]string{s.key: "1"})
	op.ID = object.NewOpID(s.Wall()-object.Millis(time.Hour.Milliseconds()), 1, 2) // by the cluster's time
	answer := await(s.Cluster, func(done func(node.Answer)) { s.Machine("seoul-1").Submit(op, Timeout, done) })
	s.require(answer.Outcome.Status == object.Succeeded, "a write gets %+v", answer.Outcome)
	s.Advance(time.Second)
	s.finish(s.Consume(s.feed, ConsumerOptions{Since: since}), 1)
}
