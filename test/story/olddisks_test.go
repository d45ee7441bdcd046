package story_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// expectNeverOlder reads for some time. A refusal is right, and so is a count of at least the acknowledged one.
func expectNeverOlder(s *story.Stage, at string, key object.Key, acknowledged int, d time.Duration) {
	s.T.Helper()
	for end := s.Now() + d; s.Now() < end; s.Advance(200 * time.Millisecond) {
		if a := s.Get(at, key); a.Outcome.Status == object.Succeeded {
			if got, _ := strconv.Atoi(string(a.Outcome.Got[0].JSON)); got < acknowledged {
				s.T.Fatalf("%s is read as %d, though %d was acknowledged", key, got, acknowledged)
			}
		}
	}
}

// writeToBareQuorum writes 1, 2, 3 and so on at osaka-2, and returns just as a write is acknowledged that has been sent to only
// two followers. That is usual, since entries reach the two slowest in batches, every 60 ms. No message is held up.
func writeToBareQuorum(s *story.Stage, key object.Key) (last int, neighbour, abroad *sim.Machine) {
	group, sent := replica.GroupID(s.Shelf("osaka-2")), map[*sim.Machine]uint64{}
	var newest uint64
	defer story.Watch(s, func(l story.Sent[*replica.Message]) bool {
		if m := l.Message; m.Group == group && len(m.Entries) > 0 {
			sent[l.To] = m.Entries[len(m.Entries)-1].Index
			newest = max(newest, sent[l.To])
		}
		return false
	}).End()
	for last = 1; last < 1000; last++ {
		s.MustPut("osaka-2", key, strconv.Itoa(last))
		have := slices.DeleteFunc(votersOf(s, s.Shelf("osaka-2")), func(m *sim.Machine) bool { return sent[m] != newest })
		if len(have) == 2 && have[0].Region == "osaka" {
			return last, have[0], have[1]
		}
	}
	s.T.Fatal("every write went to three followers or more")
	return 0, nil, nil
}

// copyDisksAndDeploy copies all disks, and then has a deploy answered. So every proxy has reported a newer atlas as saved than its copy has.
func copyDisksAndDeploy(s *story.Stage) (rollBack map[*sim.Machine]func()) {
	rollBack = map[*sim.Machine]func(){}
	for _, m := range s.Machines() {
		rollBack[m] = m.Backup()
	}
	s.Deploy("seoul-1", "timer", timerSource)
	return rollBack
}

// One region crashes and returns from copies of its disks, while one proxy of the next is paused for five seconds.
// Had the region stayed away, or come back empty, the shelf would have refused for that long and lost nothing.
func TestARegionThatReturnsWithOldDisksCatchesUpBeforeItVotes(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		rollBack := copyDisksAndDeploy(s)
		last, _, paused := writeToBareQuorum(s, key)
		paused.Pause()
		for _, m := range s.In("osaka") {
			m.Kill()
			rollBack[m]()
			m.Restart()
		}
		expectNeverOlder(s, "frankfurt-1", key, last, 5*time.Second)
		paused.Resume()
		s.MustSettle()
		s.Expect("frankfurt-1", key, strconv.Itoa(last))
	})
}

// The holder keeps its disk and never crashes. It is paused for five seconds, and two followers come back with old disks.
func TestTwoOldDisksDoNotOutvoteAPausedHolder(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, holder := s.Create("osaka-2"), s.Machine("osaka-2")
		rollBack := copyDisksAndDeploy(s)
		last, neighbour, abroad := writeToBareQuorum(s, key)
		holder.Pause()
		for _, m := range []*sim.Machine{neighbour, abroad} {
			m.Kill()
			rollBack[m]()
			m.Restart()
		}
		expectNeverOlder(s, "frankfurt-1", key, last, 5*time.Second)
		holder.Resume()
		s.MustSettle()
		s.Expect("frankfurt-1", key, strconv.Itoa(last))
	})
}

// After a power cut all five start together, and the one with the last write answers every message within a second.
func TestFiveVotersThatAnswerWithinASecondOutvoteTwoOldDisks(t *testing.T) {
	for _, delay := range []time.Duration{0, 300, 450, 600, 700, 800, 900} {
		delay *= time.Millisecond
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				key, holder := s.Create("osaka-2"), s.Machine("osaka-2")
				voters, rollBack := votersOf(s, s.Shelf("osaka-2")), copyDisksAndDeploy(s)
				last, neighbour, abroad := writeToBareQuorum(s, key)
				for _, m := range voters {
					m.Crash()
				}
				rollBack[neighbour]()
				rollBack[abroad]()
				holder.SetSendDelay(delay)
				for _, m := range voters {
					m.Restart()
				}
				expectNeverOlder(s, "frankfurt-1", key, last, 20*time.Second)
				holder.SetSendDelay(0)
				s.MustSettle()
				s.Expect("frankfurt-1", key, strconv.Itoa(last))
			})
		})
	}
}

// A shelf opens without one first voter. That one catches up, acknowledges
// a write, and is rolled back to before the shelf while the atlas still awaits it. So is another, to just after the opening.
func TestAnAwaitedFirstVoterAndAnotherOldDiskLoseNoWrite(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		beforeShelf := map[*sim.Machine]func(){}
		for _, m := range s.Machines() {
			beforeShelf[m] = m.Backup()
		}
		id := object.ShelfID(len(s.Atlas().Shelves) + 1)
		group := replica.GroupID(id)
		home := s.Add("osaka")
		s.Await("the shelf", func() bool { return s.Atlas().Shelf(id) != nil })
		voters := votersOf(s, id)
		i := 2 + slices.IndexFunc(voters[2:], func(m *sim.Machine) bool { return !slices.Contains(s.Atlas().Voters, m.ID()) })
		voters[i], voters[4] = voters[4], voters[i]
		other, behind, awaited := voters[1], voters[2:4], voters[4]
		heal := s.Watch(func(_, to *sim.Machine, m wire.Message) bool {
			raft, isRaft := m.(*replica.Message)
			return to != awaited || !isRaft || raft.Group != group
		})
		s.Await("it to open", func() bool { return s.Atlas().Shelf(id).State == atlas.Open })
		s.Advance(3 * time.Second)
		key := s.UnusedKey("osaka-1")
		s.MustPut(home.Name, key, "0")
		s.Advance(time.Second)
		afterOpening := other.Backup()

		slow := story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
			return l.Message.Group == group && slices.Contains(behind, l.To)
		})
		heal()
		s.MustPut(home.Name, key, "1")
		home.Pause()
		beforeShelf[awaited]()
		afterOpening()
		awaited.Restart()
		other.Restart()
		slow.End()
		expectNeverOlder(s, "frankfurt-1", key, 1, 5*time.Second)
		home.Resume()
		s.MustSettle()
		s.Expect("frankfurt-1", key, "1")
	}, story.Pull)
}

// An object moves on, and is written at its new shelf, whose disks are all right. Then the disks of its
// old shelf go back to before the give, all but one. That one is no help while it is silent, but it may not be outvoted.
func TestAGiverThatIsRolledBackDoesNotServeWhatItGave(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, voters := s.Create("osaka-2"), votersOf(s, s.Shelf("osaka-2"))
		rollBack := copyDisks(s)
		s.MustPut("frankfurt-2", key, "1")
		s.Advance(5 * time.Second)
		voters[4].Pause()
		for _, m := range voters[:4] {
			rollBack[m]()
			m.Restart()
		}
		expectNeverStale(s, "osaka-2", key, 15*time.Second)
		voters[4].Resume()
		s.MustSettle()
		s.Expect("osaka-2", key, "1")
	}, story.Pull)
}

// Of the three voters that have a write, one goes back to before it, and two to before their shelf. It is on no disk, and the shelf must not hide that.
func TestDisksFromBeforeAShelfDoNotVoteAWriteAway(t *testing.T) {
	story.RunAtEachVersion(t, func(s *story.Stage) {
		rollBack := copyDisks(s)
		home := s.Add("osaka")
		s.MustSettle()
		key, voters := s.UnusedKey("osaka-1"), votersOf(s, s.Shelf(home.Name))
		s.MustPut(home.Name, key, "0")
		s.Advance(10 * time.Second)
		rollBack[home] = home.Backup()
		heal := s.Cut([]*sim.Machine{home}, voters[3:])
		s.MustPut(home.Name, key, "1")
		for _, m := range voters[:3] {
			rollBack[m]()
			m.Restart()
		}
		heal()
		expectNeverStale(s, "frankfurt-1", key, 30*time.Second)
	}, story.Pull)
}

// The operator's word for the other disks must be enough.
func TestAPowerCutEndsThoughOneDiskIsOlderThanItsShelf(t *testing.T) {
	powerCutWithDisksFromBeforeAShelf(t, 1, confirmDisks)
}

func TestAPowerCutEndsThoughTwoDisksAreOlderThanTheirShelf(t *testing.T) {
	powerCutWithDisksFromBeforeAShelf(t, 2, confirmDisks)
}

func confirmDisks(machines []*sim.Machine) {
	for _, m := range machines {
		m.ConfirmDisk()
	}
}

func TestAPowerCutEndsByItselfThoughOneDiskIsOlderThanItsShelf(t *testing.T) {
	powerCutWithDisksFromBeforeAShelf(t, 1, func([]*sim.Machine) {})
}

// After a power cut every proxy is back. Some disks are copies from before a shelf that their proxies now vote in.
func powerCutWithDisksFromBeforeAShelf(t *testing.T, old int, operate func(others []*sim.Machine)) {
	story.Run(t, func(s *story.Stage) {
		rollBack := copyDisks(s)
		home := s.Add("osaka")
		s.MustSettle()
		key, voters := s.UnusedKey("osaka-1"), votersOf(s, s.Shelf(home.Name))
		s.MustPut(home.Name, key, "1")
		s.Advance(10 * time.Second)
		for _, m := range s.Machines() {
			m.Crash()
		}
		for _, m := range voters[5-old:] {
			rollBack[m]()
		}
		for _, m := range s.Machines() {
			m.Restart()
		}
		expectNeverStale(s, "frankfurt-1", key, time.Minute)
		operate(voters[:5-old])
		s.Advance(10 * time.Second)
		s.Expect("frankfurt-1", key, "1")
	}, story.Pull)
}
