package followup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

// wave has many calls on one object fall due at the same time, in some seconds, and returns when that is.
func (s stage) wave(at string, calls int, in time.Duration, maker, target object.Key) (due time.Duration) {
	due = s.Now() + in
	var planned []*story.Pending
	for range calls / object.MaxFollowUps {
		planned = append(planned, s.Submit(at, s.planOp(plan{In: in.Seconds(), Write: keys(target), Times: object.MaxFollowUps}, maker, target)))
	}
	s.Finish(planned...)
	return due
}

func TestABusyObjectStaysLightWhateverIsPendingForIt(t *testing.T) {
	story.Run(t, func(base *story.Stage) {
		s := stage{base}
		s.Deploy("osaka-1", "jobs", source)
		maker, block := s.Create("osaka-2"), s.Create("osaka-2")
		s.wave("osaka-2", 1280, 8*time.Second, maker, block)
		parcels := story.Watch(base, story.Carries(block))
		s.MustPut("virginia-1", block, "0")
		if carried := parcels.Seen[0].Message.Parcel.Objects[0].FollowUps; len(carried) > 16 {
			t.Errorf("the block moves with %d follow-ups", len(carried))
		}
		s.Advance(20 * time.Second)
		s.Expect("seoul-3", block, "1280")
	}, story.Pull)
}

func TestAWaveIsPacedAndOtherCallsPassIt(t *testing.T) {
	run(t, func(s stage) {
		maker, block, other := s.Create("osaka-2"), s.Create("osaka-2"), s.Create("osaka-2")
		due := s.wave("osaka-2", 5120, 4*time.Second, maker, block)
		s.Advance(due - s.Now() + 200*time.Millisecond)
		f := s.plan("osaka-2", plan{Call: "jobs.stamp", Write: keys(other)}, maker)
		s.Advance(100 * time.Millisecond)
		if late := object.Millis(s.number(other)) - f.Due(); late < 0 || late > 60 {
			s.T.Errorf("another procedure's call has run %d ms after its time", late)
		}
		if ran, most := s.number(block), int((s.Now()-due)/(200*time.Microsecond))+200; ran == 0 || ran > most {
			s.T.Errorf("%d of the wave have run, want at most %d", ran, most)
		}
		s.Advance(3 * time.Second)
		s.Expect("seoul-3", block, "5120")
	})
}

func TestAnotherProceduresTimedCallPassesAWave(t *testing.T) {
	run(t, func(s stage) {
		maker, block, other := s.Create("osaka-2"), s.Create("osaka-2"), s.Create("osaka-2")
		due := s.wave("osaka-2", 5120, 4*time.Second, maker, block)
		s.Advance(due - s.Now() + 100*time.Millisecond)
		f := s.plan("osaka-2", plan{In: 0.1, Call: "jobs.stamp", Write: keys(other)}, maker)
		s.Advance(200 * time.Millisecond)
		if late := object.Millis(s.number(other)) - f.Due(); late < 0 || late > 60 {
			s.T.Errorf("it has run %d ms after its time", late)
		}
	})
}

// Waits that a real holder can report. Its queue drops a request after 1.5 s.
const (
	longWait    = 640 * time.Millisecond
	longestWait = 1440 * time.Millisecond
)

// reportFull makes the answers to a proxy tell of long waits, since simulated proxies are never short of time.
func (s stage) reportFull(to string, wait time.Duration) (end func()) {
	return story.Intercept(s.Stage, func(m story.Sent[*wire.Answer]) bool {
		if m.To.Name != to || m.From == m.To || m.Message.Waited > admission.Target {
			return false
		}
		answer := *m.Message
		answer.Waited = wait
		s.Inject(m.From, m.To, &answer)
		return true
	}).End
}

// crowd keeps clients of an object waiting at a proxy for some time.
func (s stage) crowd(at string, key object.Key, priority object.Priority, length time.Duration) (calls []*story.Pending) {
	for range length / time.Millisecond {
		op := s.Call("jobs", "decline", keys(key), nil, nil)
		op.Priority = priority
		calls = append(calls, s.Submit(at, op))
		s.Advance(time.Millisecond)
	}
	return calls
}

func TestAWaveYieldsWhileClientsOfItsObjectAreHeldBack(t *testing.T) {
	// A wrong choice of the window shows only with the longer wait.
	for _, wait := range []time.Duration{longWait, longestWait} {
		t.Run(wait.String(), func(t *testing.T) {
			story.Run(t, func(base *story.Stage) {
				s := stage{base}
				s.Deploy("osaka-1", "jobs", source)
				maker, block := s.Create("virginia-2"), s.Create("osaka-2")
				s.plan("virginia-2", plan{In: 1, Write: keys(block), Times: 64}, maker)
				wave := story.Watch(base, func(m story.Sent[*wire.OpRequest]) bool {
					op := m.Message.Op
					if op.RunsFollowUp() && op.Priority != object.Low {
						t.Fatalf("a request of the wave has the priority %v", op.Priority)
					}
					return op.RunsFollowUp()
				})
				relieve := s.reportFull("virginia-2", wait)
				s.crowd("virginia-2", block, object.Normal, 1500*time.Millisecond)
				ran := s.number(block)
				relieve()
				s.Advance(5 * time.Second)
				if ran == 0 || ran > 8 {
					t.Errorf("%d follow-ups have run while their proxy's clients were held up", ran)
				}
				s.Expect("seoul-3", block, "64")
				if len(wave.Seen) < 64 {
					t.Errorf("only %d of the wave's requests were seen", len(wave.Seen))
				}
			})
		})
	}
}

func TestAWaveSlowsDownForABusyHolder(t *testing.T) {
	for _, busyFor := range []time.Duration{4 * time.Second, 6 * time.Second, 8 * time.Second} {
		t.Run(busyFor.String(), func(t *testing.T) { slowAWave(t, busyFor) })
	}
}

func slowAWave(t *testing.T, busyFor time.Duration) {
	story.Run(t, func(base *story.Stage) {
		s := stage{base}
		s.Deploy("osaka-1", "jobs", source)
		maker, block := s.Create("virginia-2"), s.Create("osaka-2")
		for range 10 {
			s.plan("virginia-2", plan{In: 2, Write: keys(block), Times: 64}, maker)
		}
		relieve := s.reportFull("virginia-2", longWait)
		s.Advance(busyFor)
		if ran := s.number(block); ran == 0 || ran > 25*int(busyFor/time.Second) {
			t.Errorf("%d have run on a busy holder", ran)
		}
		relieve()
		s.Advance(3 * time.Second) // too short for calls that were refused, and are backing off
		s.Expect("seoul-3", block, "640")
	})
}

// The clients that are held back may be waiting for just these calls.
func TestPromptCallsDoNotYieldToClients(t *testing.T) {
	story.Run(t, func(base *story.Stage) {
		s := stage{base}
		s.Deploy("osaka-1", "jobs", source)
		maker, block := s.Create("virginia-2"), s.Create("osaka-2")
		story.Intercept(base, func(m story.Sent[*wire.Answer]) bool { return m.To.Name == "virginia-2" && m.From.Name != "virginia-2" })
		for range 256 { // half of what a proxy may have under way for one object
			s.Submit("virginia-2", s.Call("jobs", "decline", keys(block), nil, nil))
		}
		for range 3 {
			s.Submit("virginia-2", s.planOp(plan{Write: keys(block), Times: 64}, maker))
		}
		s.Advance(500 * time.Millisecond)
		s.Expect("seoul-3", block, "192")
	})
}

func TestPromptCallsGoBeforeTheClientsOfAFullHolder(t *testing.T) {
	// Each priority has its own line, so a call in the wrong one waits only if the clients are in that one too.
	for name, priority := range map[string]object.Priority{"normal": object.Normal, "low": object.Low} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(base *story.Stage) {
				s := stage{base}
				s.Deploy("osaka-1", "jobs", source)
				maker, block := s.Create("virginia-2"), s.Create("osaka-2")
				s.reportFull("virginia-2", 100*admission.Target)
				s.crowd("virginia-2", block, priority, time.Second)
				s.Submit("virginia-2", s.planOp(plan{Write: keys(block), Times: 4}, maker))
				s.crowd("virginia-2", block, priority, time.Second)
				s.Expect("seoul-3", block, "4")
			})
		})
	}
}

func TestCallsForAShelfThatIsOutOfReachWaitAndHoldUpNoOthers(t *testing.T) {
	run(t, func(s stage) {
		maker, near, far := s.Create("osaka-2"), s.Create("osaka-2"), s.Create("virginia-2")
		for range 4 {
			s.plan("osaka-2", plan{In: 1, Write: keys(far), Times: 64}, maker)
		}
		s.plan("osaka-2", plan{In: 1.2, Write: keys(near)}, maker)
		reconnect := story.Intercept(s.Stage, func(m story.Sent[wire.KeyRouted]) bool { return m.To.Name == "virginia-2" }).End
		s.Advance(3500 * time.Millisecond)
		s.Expect("seoul-3", near, "1")
		s.Advance(30 * time.Second)
		if late := s.list(wire.Late); len(late.Found) == 0 || late.Counts.Failed > 0 {
			s.T.Errorf("the counts are %+v", late.Counts)
		}
		reconnect()
		s.Advance(25 * time.Second)
		s.Expect("seoul-3", far, "256")
	})
}

func TestACallRunsThoughItsCarrierNeverRests(t *testing.T) {
	story.Run(t, func(base *story.Stage) {
		s := stage{base}
		s.Deploy("osaka-1", "jobs", source)
		block, counter := s.Create("osaka-2"), s.Create("osaka-2")
		f := s.plan("osaka-2", plan{In: 2, Write: keys(block, counter)}, block)
		// Sooner or later the block rests by chance, and the call must not wait for that.
		overdue := story.Watch(base, func(m story.Sent[*wire.Parcel]) bool {
			return s.Wall() > f.Due() && slices.ContainsFunc(m.Message.Parcel.Objects, func(o *object.Object) bool { return o.FollowUp(f.ID) != nil })
		})
		buyers := []string{"osaka-1", "tokyo-1", "seoul-1", "tokyo-2", "seoul-2", "osaka-3"}
		for range 1000 {
			for _, at := range buyers {
				s.Submit(at, s.Call("jobs", "count", keys(block), nil, nil))
			}
			s.Advance(5 * time.Millisecond)
		}
		s.Expect("seoul-3", counter, "1")
		if moves := len(overdue.Seen); moves > 2*len(buyers) {
			t.Errorf("the block has moved %d times with a call that was due", moves)
		}
	}, story.Pull)
}

func TestWhenMemoryIsFullFollowUpsEndAndNoMoreAreMade(t *testing.T) {
	run(t, func(s stage) {
		key := s.Create("osaka-2")
		s.plan("osaka-2", plan{In: 3, Write: keys(key), Times: 3}, key)
		s.MustPut("osaka-2", key, "0")
		limit := func(percent int) {
			for _, m := range s.Machines() {
				m.SetMemory(m.Core().Stats().Memory * percent / 100)
			}
			s.Advance(500 * time.Millisecond)
		}
		limit(130)
		if a := s.Do("osaka-2", s.planOp(plan{In: 100, Write: keys(key), Times: 10}, key)); a.Outcome.Status != object.Overloaded {
			s.T.Errorf("under pressure, a call that makes many follow-ups is answered with %s", story.Describe(a.Outcome))
		}
		limit(1)
		s.Advance(3 * time.Second)
		s.Expect("seoul-3", key, "3")
	})
}

func TestARetiringShelfHandsOnItsFollowUps(t *testing.T) {
	run(t, func(s stage) {
		maker, counter := s.Create("osaka-2"), s.Create("tokyo-2")
		s.plan("osaka-2", plan{In: 30, Write: keys(counter), Times: 20}, maker)
		shelf := s.Leave("osaka-2")
		s.Await("the shelf to retire", func() bool { return s.Atlas().Shelf(shelf).Ended() })
		s.Advance(31 * time.Second)
		s.Expect("seoul-3", counter, "20")
		if slices.Contains(s.list(wire.Pending).Unanswered, shelf) {
			s.T.Error("a listing waits for the retired shelf")
		}
	})
}
