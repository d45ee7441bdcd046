package story_test

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/fitness"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func slowDown(machines []*sim.Machine, by time.Duration) {
	for _, m := range machines {
		m.SetSendDelay(by)
	}
}

// stutter stops some proxies for 80 ms of every 100, for three seconds.
func stutter(s *story.Stage, machines ...*sim.Machine) {
	for range 30 {
		for _, m := range machines {
			m.Pause()
		}
		s.Advance(80 * time.Millisecond)
		for _, m := range machines {
			m.Resume()
		}
		s.Advance(20 * time.Millisecond)
	}
}

// makeAllUnfit loses the answers to every proxy's probes. A slow leader then has nobody better to hand over to.
func makeAllUnfit(s *story.Stage) (end func()) {
	return story.Intercept(s, func(l story.Sent[*wire.Pong]) bool { return l.From.Region != l.To.Region }).End
}

func handovers(s *story.Stage) (count uint64) {
	for _, m := range s.Machines() {
		count += m.Core().Stats().Handovers + m.Core().Stats().Elections
	}
	return count
}

func TestAHolderThatStuttersHandsOverToItsNeighbour(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, holder := s.Create("osaka-2"), s.Machine("osaka-2")
		stutter(s, holder)
		if stats := holder.Core().Stats(); stats.Shelves != 0 || stats.Symptom != fitness.Starved {
			t.Fatalf("it leads %d shelves, and its symptom is %q", stats.Shelves, stats.Symptom)
		}
		if successor := s.Holder(key); successor.Region != holder.Region {
			t.Errorf("%v took over", successor)
		}
		s.Await("its shelf's return", func() bool { return holder.Core().Stats().Shelves == 1 })
	})
}

// A shelf whose own load starves its holder would otherwise go round all its voters, and fail over at each.
func TestASuccessorThatIsStarvedTooKeepsTheShelfForAWhile(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, home := s.Create("osaka-2"), s.Machine("osaka-2")
		stutter(s, home)
		successor := s.Holder(key)
		stutter(s, home, successor)
		if holder := s.Holder(key); holder != successor {
			t.Fatalf("%v has passed it on to %v", successor, holder)
		}
		for range 5 {
			stutter(s, home, successor)
		}
		if holder := s.Holder(key); holder == successor || holder == home {
			t.Errorf("%v has it in the end", holder)
		}
	})
}

// crowd makes some proxies full. Whatever pauses them is then a wait for a processor.
func crowd(machines ...*sim.Machine) {
	for _, m := range machines {
		m.SetCrowding(1)
	}
}

// A shelf whose own load holds its leader up would otherwise go round all its voters, and fail over at each.
func TestASuccessorThatWaitsForAProcessorKeepsTheShelf(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, home := s.Create("osaka-2"), s.Machine("osaka-2")
		stutter(s, home)
		successor := s.Holder(key)
		crowd(successor)
		for range 6 {
			stutter(s, home, successor)
			if holder := s.Holder(key); holder != successor {
				t.Fatalf("%v has passed it on to %v", successor, holder)
			}
		}
		successor.SetCrowding(0)
		stutter(s, home, successor)
		if holder := s.Holder(key); holder == successor || holder == home {
			t.Errorf("%v has it, though it stutters", holder)
		}
	})
}

// Work would follow the shelf to its next leader. It must not hide a real stop either.
func TestAHolderWithMoreWorkThanTimeKeepsItsShelfUntilItStutters(t *testing.T) {
	t.Parallel()
	c, err := sim.Start(sim.Options{Regions: 3, Proxies: 3, Effort: 2 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	s := &story.Stage{Cluster: c, T: t}
	key, holder := s.Create("osaka-2"), s.Machine("osaka-2")
	before := handovers(s)
	flood := func(d time.Duration) {
		for range d / time.Millisecond {
			s.Inject(s.Machine("osaka-1"), holder, &wire.ServiceProbe{})
			s.Advance(time.Millisecond)
		}
	}
	flood(3 * time.Second)
	if stats := holder.Core().Stats(); stats.Fitness != fitness.Fit || !stats.Full || handovers(s) != before {
		t.Fatalf("it has the symptom %q and a delay of %v, after %d handovers", stats.Symptom, stats.Delay, handovers(s)-before)
	}
	for range 10 {
		holder.Pause()
		flood(240 * time.Millisecond)
		holder.Resume()
		flood(60 * time.Millisecond)
	}
	if s.Holder(key) == holder {
		t.Error("it stutters, and has kept its shelf")
	}
}

func TestAFleetThatIsFullStaysFitAndReady(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		before := handovers(s)
		crowd(s.Machines()...)
		slowDown(s.Machines(), 60*time.Millisecond) // what is sent waits for a processor too
		stutter(s, s.Machines()...)
		for _, m := range s.Machines() {
			if stats := m.Core().Stats(); stats.Fitness != fitness.Fit || !stats.Ready || !stats.Full {
				t.Errorf("%v has the symptom %q, the obstacle %q and a delay of %v", m, stats.Symptom, stats.Reason, stats.Delay)
			}
		}
		if got := handovers(s) - before; got != 0 {
			t.Errorf("there were %d handovers", got)
		}
	})
}

func TestAProxyDoesNotBlameItsLinksForTheLoadOfOthers(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		idle := s.Machine("osaka-2")
		others := slices.DeleteFunc(slices.Clone(s.Machines()), func(m *sim.Machine) bool { return m == idle })
		crowd(others...)
		slowDown(others, 100*time.Millisecond)
		stutter(s, others...)
		if symptom := idle.Core().Stats().Symptom; symptom != "" {
			t.Errorf("its symptom is %q", symptom)
		}
	})
}

func TestAFullProxyDoesNotBlameItsDiskForItsLongRounds(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, holder := s.Create("osaka-2"), s.Machine("osaka-2")
		crowd(holder)
		holder.SetDiskDelay(700 * time.Millisecond) // the write waits for a processor too
		for range 6 {
			s.Submit("osaka-2", s.WriteOp(key, "1"))
			s.Advance(10 * time.Millisecond)
			if holder.Core().Stats().Symptom == fitness.SlowDisk {
				t.Fatal("it blames its disk")
			}
			holder.Pause()
			s.Advance(600 * time.Millisecond)
			holder.Resume()
		}
	})
}

func TestAStutterShowsWithinASecondOnACrowdedMachine(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		victim := s.Machine("osaka-2")
		victim.SetCrowding(0.2) // all the time in which it is not stopped
		for range 10 {
			victim.Pause()
			s.Advance(80 * time.Millisecond)
			victim.Resume()
			s.Advance(20 * time.Millisecond)
		}
		if symptom := victim.Core().Stats().Symptom; symptom != fitness.Starved {
			t.Errorf("its symptom is %q", symptom)
		}
	})
}

func TestAHolderThatStuttersWaitsForAVoterWithRoom(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, holder := s.Create("osaka-2"), s.Machine("osaka-2")
		others := slices.DeleteFunc(slices.Clone(s.Machines()), func(m *sim.Machine) bool { return m == holder })
		crowd(others...)
		stutter(s, s.Machines()...)
		if s.Holder(key) != holder {
			t.Fatalf("%v took over, though it is full", s.Holder(key))
		}
		for _, m := range others {
			m.SetCrowding(0.6)
		}
		stutter(s, holder)
		if s.Holder(key) == holder {
			t.Error("it has kept the shelf")
		}
	})
}

func TestAStarvedProxyTurnsClientsAwayOnceItFallsBehind(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		victim := s.Machine("osaka-2")
		stutter(s, victim)
		if !victim.Core().Stats().Ready || victim.Diverts() {
			t.Fatal("it refuses although it keeps up")
		}
		victim.SetSendDelay(time.Second) // to itself, that looks like a backlog in its sockets
		stutter(s, victim)
		if !victim.Diverts() {
			t.Fatal("it still takes clients")
		}
		victim.SetSendDelay(0)
		s.Await("its return", func() bool { return victim.Core().Stats().Ready && !victim.Diverts() })
	})
}

func TestASlowRegionHandsEachShelfAbroadInOneStep(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		osaka := s.In(s.Machine("osaka-2").Region)
		before := handovers(s)
		slowDown(osaka, 150*time.Millisecond)
		s.Advance(4 * time.Second)
		for _, m := range osaka {
			if m.Core().Stats().Shelves != 0 {
				t.Errorf("%v still leads", m)
			}
		}
		if got := int(handovers(s) - before); got > len(osaka)+1 { // the atlas may be led there too
			t.Errorf("%d shelves took %d handovers", len(osaka), got)
		}
		s.MustPut("osaka-1", key, "1")
	})
}

func TestTheShelvesOfARegionInTroubleEndUpOnDifferentProxies(t *testing.T) {
	for name, strike := range map[string]func(s *story.Stage, region []*sim.Machine){
		"slow":    func(_ *story.Stage, region []*sim.Machine) { slowDown(region, 150*time.Millisecond) },
		"cut off": func(s *story.Stage, region []*sim.Machine) { s.Isolate(region...) },
	} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				key, holder := s.Create("osaka-2"), s.Machine("osaka-2")
				// The planned successor misses a write, and so cannot win an election.
				successor := s.MachineOf(s.Atlas().Shelf(s.Shelf("osaka-2")).Voters[2])
				heal := s.Cut([]*sim.Machine{holder}, []*sim.Machine{successor})
				s.MustPut("osaka-2", key, "1")
				strike(s, s.In(holder.Region))
				heal()
				s.Advance(6 * time.Second)
				for _, m := range s.Machines() {
					if led := m.Core().Stats().Shelves; led > 2 || led > 0 && m.Region == holder.Region {
						t.Errorf("%v leads %d shelves", m, led)
					}
				}
				if got := s.Holder(key); got != successor {
					t.Errorf("%v has the shelf that was planned for %v", got, successor)
				}
			})
		})
	}
}

// Nothing is served during a handover, and what piles up meanwhile is the successor's first work.
func TestASlowLeaderDoesNotWaitForItsCommitsBeforeItHandsOver(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const delay = 150 * time.Millisecond
		key, holder := s.Create("osaka-2"), s.Machine("osaka-2")
		slowDown(s.In(holder.Region), delay)
		invitation := story.Watch(s, func(l story.Sent[*replica.Message]) bool {
			return l.From == holder && l.Message.Group == replica.GroupID(s.Shelf("osaka-2")) && l.Message.Type == uint8(raftpb.MsgTimeoutNow)
		})
		ran, ranAt := uint64(0), s.Now()
		for !invitation.Any() {
			s.Submit("osaka-2", s.WriteOp(key, "1"))
			s.Advance(10 * time.Millisecond)
			if runs := holder.Core().Stats().Runs; runs > ran {
				ran, ranAt = runs, s.Now()
			}
		}
		if idle := s.Now() - ranAt; idle >= delay {
			t.Errorf("it served nothing for %v before it invited its successor", idle)
		}
	})
}

func TestAStarvedSuccessorKeepsTheShelfOfADeadProxyToo(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		s.Machine("osaka-2").Crash()
		s.MustPut("tokyo-1", key, "1")
		s.Await("the news of its death", func() bool { return s.Atlas().Proxy(s.Machine("osaka-2").ID()).State != atlas.Up })
		successor := s.Holder(key)
		stutter(s, successor)
		if holder := s.Holder(key); holder != successor {
			t.Errorf("%v has passed it on to %v", successor, holder)
		}
	})
}

func TestASuccessorThatWaitsForAProcessorKeepsTheShelfOfADeadProxyToo(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		s.Machine("osaka-2").Crash()
		s.MustPut("tokyo-1", key, "1")
		s.Await("the news of its death", func() bool { return s.Atlas().Proxy(s.Machine("osaka-2").ID()).State != atlas.Up })
		successor := s.Holder(key)
		crowd(successor)
		for range 6 { // longer than even a starved successor would keep it
			stutter(s, successor)
			if holder := s.Holder(key); holder != successor {
				t.Fatalf("%v has passed it on to %v", successor, holder)
			}
		}
	})
}

func TestNothingMovesWhenEveryProxyIsSlow(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		before := handovers(s)
		slowDown(s.Machines(), 60*time.Millisecond)
		s.Advance(5 * time.Second)
		if s.Machine("osaka-2").Core().Stats().Fitness != fitness.Unfit {
			t.Error("the delay was not noticed")
		}
		slowDown(s.Machines(), 0)
		s.Advance(10 * time.Second)
		if got := handovers(s) - before; got != 0 {
			t.Errorf("there were %d handovers", got)
		}
	})
}

func TestARegionThatFlapsFailsOverOnce(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		osaka := s.In(s.Machine("osaka-2").Region)
		for flap := range 4 {
			heal := s.Isolate(osaka...)
			s.Advance(3 * time.Second)
			heal()
			s.Advance(4 * time.Second)
			for _, m := range osaka {
				if m.Core().Stats().Shelves != 0 {
					t.Fatalf("%v leads after flap %d", m, flap)
				}
			}
		}
		s.MustSettle()
	})
}

func TestASlowHubIsPassedOverUntilItIsFitAgain(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		hub, next, leaf := s.Machine("osaka-1"), s.Machine("osaka-2"), s.Machine("osaka-3")
		hubIs := func(m *sim.Machine) bool { return leaf.Core().Parents()[leaf.ID()] == m.ID() }
		hub.SetSendDelay(150 * time.Millisecond)
		s.Advance(3 * time.Second)
		if !hubIs(next) {
			t.Fatal("the hub is the same")
		}
		hub.SetSendDelay(0)
		s.Await("the hub's return", func() bool { return hubIs(hub) })
	})
}

// A proxy's clock starts anew with its process, so the stamp of an earlier run can pass for a recent one.
func TestPongsForAnEarlierRunDoNotVouchForAnAtlas(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		m := s.Machine("osaka-2")
		m.Kill()
		m.Restart()
		pongs := story.Intercept(s, func(l story.Sent[*wire.Pong]) bool { return l.To == m })
		s.Advance(time.Second)
		m.Kill()
		m.Restart()
		earlier := slices.Clone(pongs.Seen)
		pings := story.Intercept(s, func(l story.Sent[*wire.Ping]) bool { return l.From == m }) // so that this run gets no answers of its own
		s.Advance(time.Second)
		pongs.End()
		for _, l := range earlier { // as if the clocks of both runs had agreed
			l.Message.Stamp = pings.Seen[len(pings.Seen)-1].Message.Stamp
		}
		pongs.Seen = earlier
		pongs.Deliver(s)
		s.Advance(300 * time.Millisecond)
		if m.Freshness() == node.CaughtUp {
			t.Error("the answers to an earlier run count")
		}
	})
}
