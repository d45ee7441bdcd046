package story_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

const clockSource = `
def note(objects, args, ctx):
    objects[0].value = ctx.now

def plan(objects, args, ctx):
    ctx.later(1, "clock.note", write=[objects[0].key])
    objects[0].value = 0

def ignore(objects, args, ctx):
    objects[0].value = ctx.id

def late(objects, args, ctx):
    for _ in range(20000):
        pass
    objects[0].value = ctx.now
`

// expectTimeTold has a call note ctx.now in an object.
func expectTimeTold(s *story.Stage, at string, key object.Key) {
	s.T.Helper()
	asked, call := s.Wall(), s.Call("clock", "note", []object.Key{key}, nil, nil)
	s.Await("the call", func() bool { return s.Do(at, call).Outcome.Status.Ran() })
	expectTimeNoted(s, at, key, asked)
}

func expectTimeNoted(s *story.Stage, at string, key object.Key, asked object.Millis) {
	s.T.Helper()
	now, err := strconv.Atoi(string(s.Succeeded(s.Get(at, key)).Outcome.Got[0].JSON))
	if told := object.Millis(now); err != nil || told < asked-2000 || told > s.Wall() {
		s.T.Errorf("ctx.now lags by %d ms (%v)", asked-told, err)
	}
}

// backdate makes the dates of a proxy's clients too old to check the time. Unlike no date at all, that needs no proof.
func backdate(s *story.Stage, at string) { s.Machine(at).Backdated = 3 * time.Second }

// silenceVoters drops what some voters of osaka-2's shelf say in its group.
func silenceVoters(s *story.Stage, voters ...*sim.Machine) (end func()) {
	group := replica.GroupID(s.Shelf("osaka-2"))
	return story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
		return l.Message.Group == group && slices.Contains(voters, l.From)
	}).End
}

// Of the first three clocks that the holder hears, two have missed the freeze. The third looks like one that has stepped.
// In the second case that is just what it did before, so that referees have denied it.
func TestOneClockThatHasSeenAFreezeHoldsBackACall(t *testing.T) {
	for name, fastBy := range map[string]time.Duration{"it was right": 0, "it was fast": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				s.Deploy("osaka-1", "clock", clockSource)
				key, others := s.Create("osaka-2"), othersVoting(s)
				right, silent := others["tokyo"][0], []*sim.Machine{others["tokyo"][1], others["seoul"][0]}
				end := silenceVoters(s, silent...)
				right.SetWallError(fastBy)
				s.Advance(1500 * time.Millisecond)
				voters := votersOf(s, s.Shelf("osaka-2"))
				for _, m := range voters {
					m.FreezeAllClocks()
				}
				s.Advance(10 * time.Second)
				for _, m := range voters {
					m.Resume()
					if m.Region != "osaka" {
						m.SetWallError(0)
					}
				}
				s.After(1500*time.Millisecond, end)
				expectTimeTold(s, "osaka-2", key)
			})
		})
	}
}

// The follow-up comes due just after the thaw, while the holder still hears nobody.
func TestAFollowUpAfterAFreezeIsToldTheTime(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		s.Deploy("osaka-1", "clock", clockSource)
		key, voters := s.Create("osaka-2"), votersOf(s, s.Shelf("osaka-2"))
		s.Succeeded(s.Do("osaka-2", s.Call("clock", "plan", []object.Key{key}, nil, nil)))
		s.Advance(900 * time.Millisecond)
		holder := s.Machine("osaka-2")
		news := story.Intercept(s, func(l story.Sent[wire.Message]) bool { return l.To == holder && l.From != holder })
		s.After(10*time.Second+300*time.Millisecond, news.End)
		for _, m := range voters {
			m.FreezeAllClocks()
		}
		s.Advance(10 * time.Second)
		thawed := s.Wall()
		for _, m := range voters {
			if m == holder {
				m.Resume()
			} else {
				s.After(300*time.Millisecond, func() { m.Resume(); m.SetWallError(0) })
			}
		}
		s.Advance(3 * time.Second)
		expectTimeNoted(s, "osaka-2", key, thawed)
	})
}

// A thousand calls a second for one object each wait a round trip to Tokyo for the time. Fast clocks there soon make it one to Seoul.
func TestCallsShareTheirCheckOfTheTime(t *testing.T) {
	for wrongBy, limit := range map[time.Duration]time.Duration{0: 26 * time.Millisecond, -time.Hour: 26 * time.Millisecond, time.Hour: 45 * time.Millisecond} {
		t.Run(wrongBy.String(), func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				s.Deploy("osaka-1", "clock", clockSource)
				key := s.Create("osaka-2")
				backdate(s, "osaka-2")
				for _, m := range othersVoting(s)["tokyo"] {
					m.SetWallError(wrongBy)
				}
				s.Advance(time.Second)
				var calls []*story.Pending
				for range 200 {
					calls = append(calls, s.Submit("osaka-2", s.Call("clock", "note", []object.Key{key}, nil, nil)))
					s.Advance(time.Millisecond)
				}
				s.Advance(200 * time.Millisecond)
				for i, call := range calls {
					if !call.Answered || call.Outcome.Status != object.Succeeded || i >= 50 && call.Gather > limit {
						t.Fatalf("call %d has waited for %v (answered: %v): %s", i, call.Gather, call.Answered, story.Describe(call.Outcome))
					}
				}
			})
		})
	}
}

func TestACallThatDoesNotUseTheTimeDoesNotWaitForIt(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		s.Deploy("osaka-1", "clock", clockSource)
		key := s.Create("osaka-2")
		backdate(s, "osaka-2")
		call := s.Submit("osaka-2", s.Call("clock", "ignore", []object.Key{key}, nil, nil))
		if s.Advance(30 * time.Millisecond); !call.Answered {
			t.Error("it takes more than the round trip of its commit")
		}
	})
}

// Each must wait for its turn, and then for the time.
func TestCostlyCallsThatUseTheTimeLastAllFinish(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		s.Deploy("osaka-1", "clock", clockSource)
		key, asked := s.Create("osaka-2"), s.Wall()
		backdate(s, "osaka-2")
		var calls []*story.Pending
		for range 20 {
			calls = append(calls, s.Submit("osaka-2", s.Call("clock", "late", []object.Key{key}, nil, nil)))
		}
		s.Finish(calls...)
		for _, call := range calls {
			s.Succeeded(call.Answer)
		}
		if s.Machine("osaka-2").Core().Stats().Deferred == 0 {
			t.Error("the story needs calls that wait for their turn")
		}
		expectTimeNoted(s, "osaka-2", key, asked)
	})
}

// timelessShelf has three proxies, of which one is down, and steps the clock of one that is left.
func timelessShelf(t *testing.T) (s *story.Stage, key object.Key) {
	t.Helper()
	s = story.Sized(t, 3, 1)
	s.Deploy("osaka-1", "clock", clockSource)
	key = s.Create("osaka-1")
	s.Machine("seoul-1").Kill()
	s.Advance(2 * time.Second)
	s.Machine("osaka-1").SetWallError(10 * time.Second)
	s.Advance(4 * time.Second)
	return s, key
}

// Nobody can tell whether one clock has stepped, or the others have missed a freeze.
func TestWithoutRefereesACallWaitsUntilTheClocksAgree(t *testing.T) {
	s, key := timelessShelf(t)
	if a := s.Do("osaka-1", s.Call("clock", "note", []object.Key{key}, nil, nil)); a.Outcome.Status.Ran() {
		t.Error("a call was told a time that nobody could know")
	}
	for _, m := range s.Machines() {
		m.SetWallError(0)
	}
	s.Succeeded(s.Do("osaka-1", s.Call("clock", "note", []object.Key{key}, nil, nil)))
}

func TestTheStatusNamesAShelfThatCannotTellTheTime(t *testing.T) {
	t.Parallel()
	s, key := timelessShelf(t)
	timeless := func() bool {
		return slices.ContainsFunc(s.Status("osaka-1").Shelves, func(shelf atlas.ShelfStatus) bool { return shelf.ID == s.Shelf("osaka-1") && shelf.Timeless })
	}
	if !timeless() {
		t.Error("the status does not say so")
	}
	s.Machine("osaka-1").SetWallError(0)
	expectTimeTold(s, "osaka-1", key)
	if s.Advance(2 * time.Second); timeless() {
		t.Error("it still says so once the clock is corrected")
	}
}

// A minority of a bare quorum's voters miss a freeze, and so do some referees. Calls must wait until those clocks are corrected.
func TestRefereesThatMissedAFreezeDoNotConfirmTheirOwnTime(t *testing.T) {
	for name, prepare := range map[string]func(t *testing.T) (s *story.Stage, frozen []*sim.Machine){
		"one of the two that were not removed": func(t *testing.T) (*story.Stage, []*sim.Machine) {
			s := story.Sized(t, 3, 1)
			s.Machine("seoul-1").Kill()
			s.Advance(6 * time.Second)
			if v := s.Command("osaka-1", atlas.Command{Remove: "seoul-1", Force: true}); v.Status != object.Succeeded {
				t.Fatal(v.Detail)
			}
			return s, s.In("osaka")
		},
		"half, in two regions": func(t *testing.T) (*story.Stage, []*sim.Machine) {
			s := story.Sized(t, 3, 2)
			voters := votersOf(s, s.Shelf("osaka-1"))
			frozen := slices.DeleteFunc(s.Machines(), func(m *sim.Machine) bool { return m.Region != "osaka" && slices.Contains(voters, m) })
			silent := slices.DeleteFunc(voters, func(m *sim.Machine) bool { return m.Region == "osaka" })[1:]
			group := replica.GroupID(s.Shelf("osaka-1"))
			story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
				return l.Message.Group == group && slices.Contains(silent, l.From)
			})
			return s, frozen
		},
		"most, in one region": func(t *testing.T) (*story.Stage, []*sim.Machine) {
			s := story.Sized(t, 3, 1)
			s.Add("osaka")
			s.Add("osaka")
			s.Advance(10 * time.Second)
			s.Machine("seoul-1").Kill()
			return s, s.In("osaka")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, frozen := prepare(t)
			s.Advance(3 * time.Second)
			s.Deploy("osaka-1", "clock", clockSource)
			key := s.Create("osaka-1")
			for _, m := range frozen {
				s.After(10*time.Second, m.FreezeAllClocks())
				s.After(25*time.Second, func() { m.SetWallError(0) })
			}
			s.Advance(15 * time.Second)
			expectTimeTold(s, "osaka-1", key)
		})
	}
}

func TestCallsThatWaitForTheTimeKeepNoObjectFromOtherWrites(t *testing.T) {
	for name, placement := range map[string]atlas.Placement{"adaptive": atlas.DefaultSettings().Placement, "pull": atlas.Pull} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settings := atlas.DefaultSettings()
			settings.Placement = placement
			c, err := sim.Start(sim.Options{Regions: 3, Proxies: 1, Settings: settings})
			if err != nil {
				t.Fatal(err)
			}
			s := &story.Stage{Cluster: c, T: t}
			s.Deploy("osaka-1", "clock", clockSource)
			a, b := s.Create("osaka-1"), s.Create("tokyo-1")
			s.Machine("seoul-1").Kill()
			s.Advance(2 * time.Second)
			s.Machine("osaka-1").SetWallError(10 * time.Second)
			s.Advance(4 * time.Second)
			calls := []*story.Pending{
				s.Submit("osaka-1", s.Call("clock", "note", []object.Key{a}, nil, nil)),
				s.Submit("tokyo-1", s.Call("clock", "note", []object.Key{b}, nil, nil)),
			}
			s.Advance(500 * time.Millisecond)
			for _, at := range []string{"tokyo-1", "osaka-1"} {
				write := s.Submit(at, s.Write(map[object.Key]string{a: "1", b: "1"}))
				if s.Advance(time.Second); !write.Answered {
					t.Fatalf("a write through %s waits", at)
				}
				s.Succeeded(write.Answer)
			}
			if calls[0].Answered || calls[1].Answered {
				t.Fatal("the story needs calls that wait")
			}
			s.Machine("osaka-1").SetWallError(0)
			s.Finish(calls...)
		})
	}
}

// The queue of costly calls is longer than their timeout, so each has its turn at its last moment.
func TestCostlyCallsThatUseTheTimeLastFinishUnderABacklog(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a thousand costly calls")
	}
	t.Parallel()
	finished := func(function string) (n int) {
		s := story.Sized(t, 3, 1)
		s.Deploy("osaka-1", "costly", `
def timed(objects, args, ctx):
    plain(objects, args)
    return ctx.now

def plain(objects, args):
    for _ in range(20000):
        pass
    objects[0].value += 1
`)
		key := s.Create("osaka-1")
		backdate(s, "osaka-1")
		for range 600 {
			s.Machine("osaka-1").Submit(s.Call("costly", function, []object.Key{key}, nil, nil), 300*time.Millisecond, func(node.Answer) {})
			s.Advance(3 * time.Millisecond)
		}
		s.Advance(2 * time.Second)
		n, _ = strconv.Atoi(string(s.Succeeded(s.Get("osaka-1", key)).Outcome.Got[0].JSON))
		return n
	}
	plain, timed := finished("plain"), finished("timed")
	if plain == 0 || plain > 500 {
		t.Fatalf("the story needs a backlog, but %d calls without a ctx have run", plain)
	}
	if timed < plain*9/10 {
		t.Errorf("%d calls that use the time have run, against %d that do not", timed, plain)
	}
}

// It waits for the check before it spends its turn, but not for one that cannot come.
func TestACostlyCallThatDoesNotUseTheTimeRunsWithoutIt(t *testing.T) {
	t.Parallel()
	s, key := timelessShelf(t)
	s.Deploy("osaka-1", "costly", "def run(objects, args, ctx):\n    for _ in range(20000):\n        pass\n    objects[0].value = ctx.id\n")
	var calls []*story.Pending
	for range 20 {
		calls = append(calls, s.Submit("osaka-1", s.Call("costly", "run", []object.Key{key}, nil, nil)))
	}
	s.Finish(calls...)
	if s.Machine("osaka-1").Core().Stats().Deferred == 0 {
		t.Error("the story needs calls that wait for their turn")
	}
}
