package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/recording"
	"github.com/halden-market/fletch/internal/core/traffic"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/feedpage"
)

func (s *feedStory) keepers() []*Machine {
	return s.where(func(m *Machine) bool { return slices.Contains(s.atlas.Shelf(s.shelf).Voters, m.ID()) })
}

func (s *feedStory) requireCopies() {
	s.t.Helper()
	s.settle()
	err := s.checkCopies(&s.feed)
	s.require(err == nil, "%v", err)
}

func (s *feedStory) requireTrouble(want traffic.FeedTrouble) {
	s.t.Helper()
	told := s.Status("osaka-1").Fullness
	s.require(slices.ContainsFunc(told, func(f traffic.Fullness) bool { return f.Feeds == want }), "the status has %+v", told)
}

// moment is a time that is clear of the writes before and after it.
func (s *feedStory) moment() object.Millis {
	s.Advance(time.Second)
	defer s.Advance(time.Second)
	return s.Wall()
}

// Each write adds a few bytes to the log, and a large value to the feed.
func TestNoRecordIsDroppedForAFullBuffer(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for name, then := range map[string]func(*feedStory){
		"while it runs": func(s *feedStory) {
			for _, m := range s.machines {
				m.StallFeeds(false)
			}
		},
		"as its log is replayed": (*feedStory).blackout,
	} {
		t.Run(name, func(t *testing.T) {
			const writes = 140
			s, seats := newFeedStory(t, time.Hour, roomyFeed), strings.Repeat(".", 512<<10)
			k := s.sleeper(ConsumerOptions{})
			s.stallFeeds()
			for i := range writes {
				s.put("osaka-1", s.key, fmt.Sprintf(`"%s%d"`, seats, i))
			}
			then(s)
			s.finish(k, writes)
		})
	}
}

func TestALogOutlastsTheRecordsThatNoDiskCouldTake(t *testing.T) {
	t.Run("though the keepers have vouched for each other", func(t *testing.T) { breakAllFeeds(t, true) })
	t.Run("while they do not hear each other", func(t *testing.T) { breakAllFeeds(t, false) })
}

func breakAllFeeds(t *testing.T, offers bool) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	k := s.sleeper(ConsumerOptions{})
	mends := []func(){s.Watch(func(_, _ *Machine, m wire.Message) bool { return offers || Kind(m) != "wire.WhoLeads" })}
	for _, m := range s.machines {
		mends = append(mends, m.BreakFeeds())
	}
	s.write("osaka-1", 3)
	s.Advance(time.Second)
	for _, m := range s.machines {
		m.process.accept(input{call: func(core *node.Node) { core.Scrub() }})
	}
	s.Advance(5 * time.Second)
	for _, mend := range mends {
		mend()
	}
	s.blackout()
	s.finish(k, 3)
}

func TestLowDisksInTurnLoseNoRecord(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	k := s.sleeper(ConsumerOptions{})
	s.write("osaka-1", 20)
	for _, m := range s.keepers() {
		m.SetFeedsLack(1 << 20)
		s.Advance(10 * time.Second)
		s.require(m.FeedBytes() == 0, "%s gives up nothing", m)
		s.require(s.unsettled() != nil, "the cluster is settled without the copy of %s", m)
		m.SetFeedsLack(0)
		s.requireCopies()
	}
	s.finish(k, 20)
}

func TestDisksThatAreAllLowRefuseWritesAndKeepTheRecords(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	k := s.sleeper(ConsumerOptions{})
	lack := func(bytes int64) {
		for _, m := range s.machines {
			if m.Name != "osaka-1" { // the leader must hear of it
				m.SetFeedsLack(bytes)
			}
		}
		s.Advance(10 * time.Second)
	}
	s.write("osaka-1", 20)
	lack(0)
	lack(1 << 20)
	s.write("osaka-1", 1)
	for _, m := range s.keepers() {
		has, _ := m.process.records(&s.feed, s.shelf)
		s.require(has >= 20, "%s has %d records", m, has)
	}
	lack(400 << 20)
	answer := await(s.Cluster, func(done func(node.Answer)) {
		s.Machine("osaka-1").Submit(s.Write(map[object.Key]string{s.key: "1"}), Timeout, done)
	})
	s.require(answer.Outcome.Status == object.Overloaded && answer.Outcome.Detail == recording.Refusal, "a write gets %+v", answer.Outcome)
	s.requireTrouble(traffic.FeedTrouble{Uncopied: true, NoRoom: true, Refusing: true})
	s.put("osaka-1", s.keyIn("unfed", true), "1")
	lack(0)
	s.write("osaka-1", 1)
	s.finish(k, 22)
}

func TestProxiesLeaveOnlyOnceTheirRecordsAreCopied(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	k := s.sleeper(ConsumerOptions{})
	s.write("osaka-1", 100)
	s.Advance(5 * time.Second)
	leavers := s.keepers()
	var names []string
	for _, m := range leavers {
		names = append(names, m.Name)
	}
	heal := s.Watch(func(from, _ *Machine, m wire.Message) bool { // as if copying took long
		return !slices.Contains(leavers, from) || Kind(m) != "wire.WhoLeads"
	})
	s.Command("seoul-1", atlas.Command{Leave: names, Retire: true})
	s.Advance(30 * time.Second)
	k.Paused, k.through = false, s.where(func(m *Machine) bool { return !slices.Contains(leavers, m) })
	s.Advance(90 * time.Second)
	stays := func(m *Machine) bool { return s.atlas.Proxy(m.ID()).State == atlas.Leaving }
	s.require(len(s.where(stays)) == len(leavers), "only %v have stayed", s.where(stays))
	s.requireTrouble(traffic.FeedTrouble{Uncopied: true})
	heal()
	s.requireCopies()
	s.finish(k, 100)
}

func TestNoClusterIsSettledWhileANewKeeperLacksRecords(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	s.write("osaka-1", 100)
	s.Advance(10 * time.Second)
	for _, m := range s.keepers() {
		m.Wipe()
		m.StallFeeds(true)
		m.Restart()
		s.Advance(30 * time.Second)
		s.require(!slices.Contains(s.keepers(), m) || s.unsettled() != nil, "it is settled, and %s has synced nothing", m)
		m.StallFeeds(false)
		s.requireCopies()
	}
}

func TestWrongClocksEndNoRecord(t *testing.T) {
	for _, wrong := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		t.Run(wrong.String(), func(t *testing.T) {
			s := newFeedStory(t, time.Hour, roomyFeed)
			since := s.moment()
			s.write("osaka-1", 5)
			op := s.Write(map[object.Key]string{s.key: "1"})
			op.ID = object.NewOpID(s.Wall()+object.Millis(wrong.Milliseconds()), 1, 1)
			set := func(d time.Duration) {
				for _, m := range s.machines {
					m.SetWallError(d)
				}
				s.Advance(10 * time.Second)
			}
			set(wrong)
			answer := await(s.Cluster, func(done func(node.Answer)) { s.Machine("seoul-1").Submit(op, Timeout, done) })
			s.require(answer.Outcome.Status == object.Succeeded, "a write gets %+v", answer.Outcome)
			set(0)
			s.finish(s.Consume(s.feed, ConsumerOptions{Since: since}), 6)
		})
	}
}

func TestAStartAtSomeTimeHasAGapJustIfRecordsSinceAreGone(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	s := newFeedStory(t, time.Minute, roomyFeed)
	before := s.moment()
	s.write("osaka-1", 3)
	between := s.moment()
	s.Advance(75 * time.Second)
	s.write("osaka-1", 1)
	s.feed = s.CreateFeed(atlas.Feed{Name: s.feed.Name, Prefix: s.feed.Prefix, Keep: time.Hour, MaxBytes: roomyFeed})
	for _, m := range s.machines { // or a restart would make the records again
		m.process.accept(input{call: func(core *node.Node) { core.Scrub() }})
	}
	for _, event := range []func(){func() {}, s.blackout, func() { s.wipeInTurn(s.atlas.Shelf(s.shelf).Voters) }, s.retire} {
		event()
		s.Advance(time.Minute)
		s.finish(s.Consume(s.feed, ConsumerOptions{Since: before}), 1, feedpage.Dropped)
		s.finish(s.Consume(s.feed, ConsumerOptions{Since: between}), 1)
	}
}

func TestAStartAtSomeTimeHasAGapForARetiredShelfWhoseRecordsAreGone(t *testing.T) {
	s := newFeedStory(t, time.Minute, roomyFeed)
	before := s.moment()
	s.write("osaka-1", 3)
	after := s.moment()
	s.retire()
	s.Advance(75 * time.Second)
	s.finish(s.Consume(s.feed, ConsumerOptions{Since: before}), 0, feedpage.Dropped)
	s.finish(s.Consume(s.feed, ConsumerOptions{Since: after}), 0)
	s.finish(s.Consume(s.feed, ConsumerOptions{Since: changefeed.Oldest}), 0)
}

func TestAStartFromBeforeItsFeedHasAGap(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	before := s.moment()
	s.write("osaka-1", 1)
	s.feed = s.CreateFeed(atlas.Feed{Name: "later", Keep: time.Hour, MaxBytes: roomyFeed})
	atOnce := s.Consume(s.feed, ConsumerOptions{Since: s.Wall()})
	s.Advance(time.Second)
	s.write("osaka-1", 1)
	s.finish(atOnce, 1)
	s.finish(s.Consume(s.feed, ConsumerOptions{Since: before}), 1, feedpage.Dropped)
}

func TestARecoveryIsAGapJustForStartsBeforeIt(t *testing.T) {
	s := addFeed(newLostShelf(t, 1), time.Minute, roomyFeed)
	before := s.moment()
	s.write("osaka-1", 3)
	crashAll(s.voters[:3])
	s.declareLost()
	s.recoveryReport()
	s.Advance(2 * changefeed.OfferEvery)
	after := s.moment()
	s.write("seoul-3", 1)
	s.finish(s.Consume(s.feed, ConsumerOptions{Since: before}), 1, feedpage.Recovered)
	t.Run("from the oldest", func(t *testing.T) {
		s.t = t
		s.finish(s.Consume(s.feed, ConsumerOptions{Since: changefeed.Oldest}), 1, feedpage.Recovered)
	})
	t.Run("from a later time", func(t *testing.T) {
		s.t = t
		s.finish(s.Consume(s.feed, ConsumerOptions{Since: after}), 1)
	})
	t.Run("from the oldest, once its changes would have expired", func(t *testing.T) {
		s.t = t
		s.Advance(65 * time.Second)
		s.finish(s.Consume(s.feed, ConsumerOptions{Since: changefeed.Oldest}), 0)
	})
}

func TestACursorBeyondARewoundShelfHasAGapAtOnce(t *testing.T) {
	for _, since := range []int{0, 5} {
		t.Run(fmt.Sprint(since, " writes since"), func(t *testing.T) {
			s := newFeedStory(t, time.Hour, roomyFeed)
			s.write("osaka-1", 3)
			k := s.sleeper(ConsumerOptions{})
			k.cursor.Shelves[s.shelf-1].At = changefeed.Position{Next: 8, Sum: 1} // as after five that are lost
			s.write("osaka-1", since)
			s.Advance(time.Second)
			s.finish(k, 3, feedpage.Rewound)
		})
	}
}

func TestADeadProxyThatLeavesHoldsUpNoConsumer(t *testing.T) {
	s := newFeedStory(t, time.Minute, roomyFeed)
	k := s.sleeper(ConsumerOptions{})
	s.write("osaka-1", 3)
	s.Advance(75 * time.Second)
	dead := s.where(func(m *Machine) bool { return !slices.Contains(s.keepers(), m) })[0]
	crashAll([]*Machine{dead})
	s.Advance(15 * time.Second)
	s.Command("osaka-1", atlas.Command{Leave: []string{dead.Name}})
	s.Advance(time.Second)
	k.Paused, k.through = false, s.keepers()
	s.Advance(20 * time.Second)
	s.require(len(k.Gaps) > 0, "the consumer waits at its gap for %s", dead)
}

// One machine stays up, and so can tell how long its proxy has been stopped.
func TestAStopOfAllProxiesCountsTowardAFeedsKeep(t *testing.T) {
	for stop, keeps := range map[time.Duration]bool{10 * time.Minute: false, 20 * time.Second: true} {
		t.Run(stop.String(), func(t *testing.T) {
			s := newFeedStory(t, time.Minute, roomyFeed)
			s.write("osaka-1", 3)
			crashAll(s.machines)
			s.Advance(stop)
			for _, m := range s.machines {
				if keeps {
					m.SetWallError(time.Hour)
				}
				m.Restart()
			}
			stayedUp := s.where(func(m *Machine) bool { return !slices.Contains(s.atlas.Voters, m.ID()) })[0]
			stayedUp.Core().CountStop(s.Wall())
			s.Advance(20 * time.Second)
			for _, m := range s.keepers() {
				s.require(m.FeedBytes() > 0 == keeps, "%s has %d bytes of changes", m, m.FeedBytes())
			}
		})
	}
}

func TestAPowerCutProlongsNoLaterChange(t *testing.T) {
	s := newFeedStory(t, 20*time.Second, roomyFeed)
	crashAll(s.machines)
	s.Advance(time.Hour)
	for _, m := range s.machines {
		m.Restart()
	}
	s.settle()
	s.write("osaka-1", 3)
	s.Advance(30 * time.Second)
	for _, m := range s.keepers() {
		s.require(m.FeedBytes() == 0, "%s still has the changes", m)
	}
}
