package sim

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/feedpage"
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

// Bug 1486.
func TestSlowClocksAfterAPowerCutHideNoChangeFromAConsumerWithARightOne(t *testing.T) {
	startWithSlowClocks(t, false)
}

func TestAStartGetsAGapIfClocksWerePlainlySlowAfterAPowerCut(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	gapsFrom := func(since object.Millis) []feedpage.Gap {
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

const slowBy = time.Minute / 2

func startWithSlowClocks(t *testing.T, stayedUp bool) {
	s, since := changeUnderSlowClocks(t, stayedUp)
	if !stayedUp {
		since = feedpage.StartFor(since, object.Millis(slowBy.Milliseconds()))
	}
	s.finish(s.Consume(s.feed, ConsumerOptions{Since: since}), 1)
}

// changeUnderSlowClocks returns a true time from just before the change.
func changeUnderSlowClocks(t *testing.T, stayedUp bool) (*feedStory, object.Millis) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	s.stopAll(2*time.Minute, -slowBy, func(m *Machine) {
		if stayedUp {
			m.Core().CountStop(s.Wall())
		}
	})
	since, op := s.moment(), s.Write(map[object.Key]string{s.key: "1"})
	answer := await(s.Cluster, func(done func(node.Answer)) { s.Machine("seoul-1").Submit(op, Timeout, done) })
	s.require(answer.Outcome.Status == object.Succeeded, "a write gets %+v", answer.Outcome)
	s.Advance(time.Second)
	return s, since
}

// stopAll stops all proxies for some time, and starts them with their clocks off by some error.
func (s *feedStory) stopAll(length, wrong time.Duration, started func(*Machine)) {
	crashAll(s.machines)
	s.Advance(length)
	for _, m := range s.machines {
		m.SetWallError(wrong)
		m.Restart()
		started(m)
	}
	s.settle()
}

func TestAStartFromBeforeTheRepairOfSlowClocksGetsAGap(t *testing.T) {
	for name, repair := range map[string]func(*feedStory){
		"while they run": func(s *feedStory) {
			for _, m := range s.machines {
				m.SetWallError(0)
			}
		},
		"as each restarts": func(s *feedStory) {
			for _, m := range s.machines {
				crashAll([]*Machine{m})
				m.SetWallError(0)
				m.Restart()
				s.settle()
			}
		},
		"while all are stopped, and one machine stays up": func(s *feedStory) {
			s.stopAll(time.Minute, 0, func(m *Machine) {
				if m == s.machines[3] {
					m.Core().KnewTime(s.Wall() - object.Millis(slowBy.Milliseconds()))
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, since := changeUnderSlowClocks(t, false)
			repair(s)
			s.Advance(5 * time.Second)
			s.finish(s.Consume(s.feed, ConsumerOptions{Since: since}), 0, feedpage.Dropped)
			s.finish(s.Consume(s.feed, ConsumerOptions{Since: s.moment()}), 0)
		})
	}
}

func TestSmallStepsThatRepairSlowClocksAreAddedUp(t *testing.T) {
	for _, step := range []time.Duration{500 * time.Millisecond, 2500 * time.Millisecond} {
		t.Run(step.String(), func(t *testing.T) {
			s, since := changeUnderSlowClocks(t, false)
			for slow := slowBy - step; slow >= 0; slow -= step {
				for _, m := range s.machines {
					m.SetWallError(-slow)
				}
				s.Advance(2 * time.Second)
			}
			s.Advance(5 * time.Second)
			s.finish(s.Consume(s.feed, ConsumerOptions{Since: since}), 0, feedpage.Dropped)
			s.finish(s.Consume(s.feed, ConsumerOptions{Since: s.moment()}), 0)
		})
	}
}

// The first step makes the dates worse, since clocks that are only a little slow are believed.
func TestTheLastStepOfARepairInTwoGetsAGap(t *testing.T) {
	s, _ := changeUnderSlowClocks(t, true)
	repairTo := func(wrong time.Duration) {
		for _, m := range s.machines {
			m.SetWallError(wrong)
		}
		s.Advance(5 * time.Second)
	}
	repairTo(-9 * time.Second)
	since := s.moment()
	s.write("seoul-1", 1)
	repairTo(0)
	s.finish(s.Consume(s.feed, ConsumerOptions{Since: since}), 0, feedpage.Dropped)
}

func TestClocksThatSwayAreNoStepOfTheClustersTime(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	since := s.moment()
	s.write("osaka-1", 1)
	for i := range 20 {
		for _, m := range s.machines {
			m.SetWallError(time.Duration(i%2) * 2 * time.Second)
		}
		s.Advance(3 * time.Second)
	}
	s.finish(s.Consume(s.feed, ConsumerOptions{Since: since}), 1)
}

func TestAFrozenProxyIsNoStepOfTheClustersTime(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	since := s.moment()
	s.write("osaka-1", 1)
	for _, m := range s.machines {
		thaw := m.Freeze()
		s.Advance(15 * time.Second)
		thaw()
		s.settle()
		s.Advance(5 * time.Second)
	}
	s.finish(s.Consume(s.feed, ConsumerOptions{Since: since}), 1)
}

// This pins the bound of docs/guarantees.md. The two runs differ only in how long the machines were off each time,
// so the clocks show the same throughout both. A gap in the first would be one after every power cut.
func TestSlowClocksThatAreRepairedWhileAllMachinesAreOffLookLikeRightOnes(t *testing.T) {
	var changes [2]int
	var past [2]object.Millis
	t.Run("both", func(t *testing.T) {
		for i, slow := range []time.Duration{0, slowBy} {
			t.Run(slow.String(), func(t *testing.T) {
				s := newFeedStory(t, time.Hour, roomyFeed)
				s.stopAll(90*time.Second+slow, -slow, func(*Machine) {})
				since, op := s.moment(), s.Write(map[object.Key]string{s.key: "1"})
				answer := await(s.Cluster, func(done func(node.Answer)) { s.Machine("seoul-1").Submit(op, Timeout, done) })
				s.require(answer.Outcome.Status == object.Succeeded, "a write gets %+v", answer.Outcome)
				s.stopAll(time.Minute-slow, 0, func(*Machine) {})
				s.Advance(5 * time.Second)
				k := s.Consume(s.feed, ConsumerOptions{Since: since})
				s.finish(k, 0)
				changes[i], past[i] = k.Changes, s.atlas.Past
			})
		}
	})
	if apart := past[0] - past[1]; changes != [2]int{1, 0} || max(apart, -apart) > 2000 {
		t.Errorf("the consumers have %v changes, and the clusters' times are %d ms apart", changes, apart)
	}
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
