package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/feedpage"
)

// feedStory has a feed of all keys that start with "fed". Objects move to whoever writes them, and logs are soon shortened.
type feedStory struct {
	*lostShelf
	feed atlas.Feed
	key  object.Key // its bucket is on the shelf of osaka-1
}

func newFeedStory(t *testing.T, keep time.Duration, maxBytes int64) *feedStory {
	t.Parallel()
	settings := atlas.DefaultSettings()
	settings.Placement = atlas.Pull
	c, err := Start(Options{Seed: 1, Regions: 5, Proxies: 3, Settings: settings, Segment: 512})
	if err != nil {
		t.Fatal(err)
	}
	return addFeed(&lostShelf{Cluster: c, t: t, shelf: c.atlas.Proxy(c.Machine("osaka-1").ID()).Shelf}, keep, maxBytes)
}

func addFeed(m *lostShelf, keep time.Duration, maxBytes int64) *feedStory {
	m.CheckFeeds()
	return &feedStory{m, m.CreateFeed(atlas.Feed{Name: "f", Prefix: "fed", Keep: keep, MaxBytes: maxBytes}), m.keyIn("fed", true)}
}

func (s *feedStory) write(at string, count int) {
	s.t.Helper()
	for range count {
		s.put(at, s.key, fmt.Sprintf(`"%x%x"`, s.rng.Uint64(), s.rng.Uint64()))
	}
}

// sleeper has a cursor from now, and reads no further until it is finished.
func (s *feedStory) sleeper(options ConsumerOptions) *Consumer {
	k := s.Consume(s.feed, options)
	s.finish(k, k.Changes)
	k.Paused = true
	s.Advance(time.Second)
	return k
}

func (s *feedStory) finish(k *Consumer, leastChanges int, gaps ...feedpage.Reason) {
	s.t.Helper()
	err := k.Finish()
	s.require(err == nil, "%v", err)
	s.require(k.Changes >= leastChanges, "the consumer has %d changes, and not %d", k.Changes, leastChanges)
	s.require(slices.EqualFunc(k.Gaps, gaps, func(g feedpage.Gap, r feedpage.Reason) bool { return g.Reason == r }), "the gaps are %v, and not %v", k.Gaps, gaps)
}

func (s *feedStory) settle() {
	s.t.Helper()
	err := s.Settle(3 * settleLimit)
	s.require(err == nil, "%v", err)
}

func (s *feedStory) blackout() {
	running := s.where((*Machine).Running)
	crashAll(running)
	for _, m := range running {
		m.StallFeeds(false)
		m.Restart()
	}
	s.settle()
}

func (s *feedStory) stallFeeds() {
	for _, m := range s.machines {
		m.StallFeeds(true)
	}
}

func (s *feedStory) retire() {
	s.Command("seoul-1", atlas.Command{Leave: []string{"osaka-1"}, Retire: true})
	s.require(s.Until(settleLimit, func() bool { return s.atlas.Shelf(s.shelf).Ended() }), "the shelf does not retire")
}

// wipeInTurn gives the cluster time to mend after each.
func (s *feedStory) wipeInTurn(ids []object.ProxyID) {
	for _, id := range ids {
		s.Advance(10 * time.Second)
		if m := s.MachineOf(id); m.Running() {
			m.Wipe()
			m.Restart()
			s.settle()
		}
	}
}

func TestAFeedHasEachOfTheWritesThatShareAnEntry(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	k := s.Consume(s.feed, ConsumerOptions{})
	for i := range 50 {
		op := s.Write(map[object.Key]string{s.key: fmt.Sprint(i), "unfed": fmt.Sprint(i)})
		s.Machine("osaka-1").Submit(op, Timeout, func(node.Answer) {})
	}
	s.Advance(5 * time.Second)
	s.put("tokyo-1", s.key, "")
	s.put("seoul-1", s.key, "1")
	s.finish(k, 52)
	s.require(k.Changes == 52, "it has %d changes", k.Changes)
}

// Bug 2560. The courier's message is about another object, but its copy of the feed has the whole entry.
func TestAFeedThatACourierServesIsNotAheadOfReads(t *testing.T) {
	t.Parallel()
	c, err := Start(Options{Seed: 1, Regions: 5, Proxies: 3, Settings: atlas.DefaultSettings()})
	if err != nil {
		t.Fatal(err)
	}
	holder := c.Machine("osaka-1")
	s := addFeed(&lostShelf{Cluster: c, t: t, shelf: c.atlas.Proxy(holder.ID()).Shelf}, time.Hour, roomyFeed)
	other := s.keyIn("other", true)
	s.put("osaka-1", s.key, "0")
	s.put("osaka-1", other, "0")
	s.Advance(5 * time.Second)
	k := s.sleeper(ConsumerOptions{ReadsBack: true})
	had := k.Changes

	s.Watch(func(_, to *Machine, m wire.Message) bool {
		if batch, ok := m.(*wire.CourierBatch); ok && batch.Shelf == s.shelf && k.Paused {
			k.through, k.Paused = []*Machine{to}, false
		}
		return true
	})
	hear := s.Watch(func(from, to *Machine, m wire.Message) bool {
		return to != holder || from.Region == holder.Region || !isOfGroup(m, s.shelf)
	})
	holder.Submit(s.Write(map[object.Key]string{s.key: "1"}), Timeout, func(node.Answer) {})
	s.Machine("frankfurt-1").Submit(s.Write(map[object.Key]string{other: "1"}), Timeout, func(node.Answer) {})
	s.require(s.Until(time.Second, func() bool { return k.Changes > had }), "the courier's feed lacks the change")
	s.Advance(10 * time.Millisecond)
	hear()
	s.Advance(time.Second)
}

// Bug 2560. The other voters commit without their leader's disk, and it applies nothing that it has not saved.
func TestAFeedIsNotAheadOfTheReadsOfALeaderWithASlowDisk(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	s.write("osaka-1", 1)
	var consumers []*Consumer
	for range 6 { // some will ask the leader, and wait for it
		consumers = append(consumers, s.sleeper(ConsumerOptions{Since: changefeed.Now, ReadsBack: true}))
	}
	holder := s.Machine("osaka-1")
	holder.SetDiskDelay(700 * time.Millisecond)
	holder.Submit(s.Write(map[object.Key]string{s.key: "1"}), Timeout, func(node.Answer) {})
	s.Advance(200 * time.Millisecond)
	for _, k := range consumers {
		k.through, k.Paused = s.In("tokyo"), false
	}
	s.Advance(400 * time.Millisecond)
	s.require(slices.ContainsFunc(consumers, func(k *Consumer) bool { return k.Changes > 0 }), "no follower's feed has the change")
	s.Advance(2 * time.Second)
}

func TestAFeedIsConfirmedOnlyOnceEveryShelfHasIt(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	for _, id := range s.atlas.Shelf(s.shelf).Voters {
		defer s.Watch(func(from, _ *Machine, m wire.Message) bool { return from.ID() != id || !isOfGroup(m, s.shelf) })()
	}
	result := s.Command("seoul-1", atlas.Command{PutFeed: &atlas.Feed{Name: "second", Keep: time.Hour, MaxBytes: roomyFeed}})
	s.require(result.Status == object.TimedOut, "it ends with %v", result.Status)
}

func TestACursorOutlivesARegion(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	k := s.sleeper(ConsumerOptions{})
	s.write("osaka-1", 20)
	crashAll(s.In("osaka"))
	s.require(s.Until(3*settleLimit, func() bool { return s.atlas.Shelf(s.shelf).Ended() }), "the shelf does not retire")
	s.write("seoul-1", 20)
	s.finish(k, 40)
}

func TestRecordsOutliveAllTheDisksThatTheyWereMadeOn(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	k := s.sleeper(ConsumerOptions{})
	s.write("osaka-1", 100)
	s.wipeInTurn(s.atlas.Shelf(s.shelf).Voters)
	s.finish(k, 100)
}

func TestTheRecordsOfARetiredShelfPassToItsSuccessor(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	k := s.sleeper(ConsumerOptions{})
	s.write("osaka-1", 100)
	voters := s.atlas.Shelf(s.shelf).Voters
	s.retire()
	s.Advance(time.Minute)
	keeping := s.where(func(m *Machine) bool { return s.atlas.Proxy(m.ID()).State != atlas.Removed && m.FeedBytes() > 0 })
	s.require(len(keeping) == 5, "%v keep them", keeping)
	s.wipeInTurn(voters)
	s.finish(k, 100)
}

func TestALogIsNotShortenedBeforeItsRecordsAreSynced(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	k := s.sleeper(ConsumerOptions{})
	s.stallFeeds()
	s.write("osaka-1", 200) // which no stalled feed may hold up
	s.Advance(2 * time.Second)
	s.blackout()
	s.finish(k, 200)
}

func TestARetiredShelfsLogIsNotErasedBeforeItsRecordsAreSynced(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	k := s.sleeper(ConsumerOptions{})
	s.stallFeeds()
	s.write("osaka-1", 3)
	s.retire()
	s.Advance(2 * time.Second)
	s.blackout()
	s.finish(k, 3)
}

func TestASlowConsumerGetsAGap(t *testing.T) {
	const room = 4 << 10
	s := newFeedStory(t, time.Hour, room)
	k := s.sleeper(ConsumerOptions{})
	s.write("osaka-1", 500)
	s.Advance(5 * time.Second)
	for _, m := range s.machines {
		s.require(m.FeedBytes() <= room, "%s has %d bytes", m, m.FeedBytes())
	}
	s.write("osaka-1", 1)
	s.finish(k, 1, feedpage.Dropped)
	s.require(int(k.Gaps[0].Operations)+k.Changes == 501, "it has %d changes and %v", k.Changes, k.Gaps)
}

func TestChangesLeaveTheDisksWithAgeOrWithTheirFeed(t *testing.T) {
	s := newFeedStory(t, time.Minute, roomyFeed)
	kept := func() bool {
		return slices.ContainsFunc(s.machines, func(m *Machine) bool { return m.FeedBytes() > 0 })
	}
	k := s.sleeper(ConsumerOptions{})
	s.write("osaka-1", 5)
	s.Advance(55 * time.Second)
	s.require(kept(), "they are gone too soon")
	s.Advance(15 * time.Second)
	s.require(!kept(), "they are kept too long")
	s.finish(k, 0, feedpage.Dropped)

	s.write("osaka-1", 5)
	s.Advance(5 * time.Second)
	s.Command("seoul-1", atlas.Command{RemoveFeed: "f"})
	s.Advance(5 * time.Second)
	s.require(!kept(), "they outlast their feed")
}

func TestRecordsThatAreOutOfReachAreNoGap(t *testing.T) {
	s := newFeedStory(t, time.Hour, roomyFeed)
	k := s.sleeper(ConsumerOptions{})
	s.write("osaka-1", 5)
	s.retire()
	s.Advance(time.Minute)
	heal := s.Watch(func(from, _ *Machine, m wire.Message) bool {
		return from.FeedBytes() == 0 || Kind(m) != "wire.WhoLeads"
	})
	k.through = s.where(func(m *Machine) bool { return m.Running() && m.FeedBytes() == 0 })
	k.Paused = false
	s.Advance(20 * time.Second)
	s.require(k.Changes == 0, "the keepers were in reach")
	heal()
	s.finish(k, 5)
}

func TestASnapshotHasAnObjectThatIsOnItsWayOnce(t *testing.T) {
	for _, lost := range []string{"wire.Parcel", "wire.Taken"} {
		t.Run(lost, func(t *testing.T) {
			s := newFeedStory(t, time.Hour, roomyFeed)
			s.write("osaka-1", 1)
			heal := s.Watch(func(_, _ *Machine, m wire.Message) bool { return Kind(m) != lost })
			s.Machine("seoul-1").Submit(s.Write(map[object.Key]string{s.key: "2"}), Timeout, func(node.Answer) {})
			s.Advance(2 * time.Second)
			k := s.Consume(s.feed, ConsumerOptions{Snapshot: true})
			s.Until(settleLimit, func() bool { return k.Snapshots > 0 })
			s.require(k.Changes == 1 && len(s.checker.parcelsOf(s.shelf)) == 1, "it has %d objects", k.Changes)
			heal()
			s.Advance(Timeout)
			s.finish(k, 1)
		})
	}
}

func TestARecoveryLeavesAGap(t *testing.T) {
	s := addFeed(newLostShelf(t, 1), time.Hour, roomyFeed)
	k := s.sleeper(ConsumerOptions{Snapshot: true})
	s.write("osaka-1", 3)
	crashAll(s.voters[:3])
	s.declareLost()
	s.recoveryReport()
	s.finish(k, 1, feedpage.Recovered)
	s.require(k.Snapshots == 2, "it has had %d snapshots", k.Snapshots)

	s.feed = s.CreateFeed(atlas.Feed{Name: "later", Keep: time.Hour, MaxBytes: roomyFeed})
	s.finish(s.Consume(s.feed, ConsumerOptions{Since: s.Wall()}), 0)
	s.finish(s.Consume(s.feed, ConsumerOptions{Since: 1}), 0, feedpage.Dropped) // only for the time before the feed
}

func isOfGroup(m wire.Message, id object.ShelfID) bool {
	raft, isRaft := m.(*replica.Message)
	return isRaft && raft.Group == replica.GroupID(id)
}
