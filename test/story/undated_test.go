package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// An answer to a request without a date waits for a proof, and one with a date for none.
func TestOnlyARequestWithoutADateWaitsForAProof(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, origin := s.Create("osaka-2"), s.Machine("osaka-2")
		s.Advance(time.Second)
		voters := votersOf(s, s.Shelf(origin.Name))
		// With one voter and all pongs silent, there is no proof. The permit and the lease on the atlas last for a while.
		story.Intercept(s, func(l story.Sent[wire.Message]) bool {
			_, pongs := l.Message.(*wire.Pong)
			return l.To == origin && (pongs || l.From == voters[len(voters)-1])
		})
		s.MustPut(origin.Name, key, "1")
		s.Expect(origin.Name, key, "1")
		origin.Undated = true
		if a := s.Get(origin.Name, key); !a.Outcome.Status.Refused() {
			t.Errorf("without a proof, a read gets %s", story.Describe(a.Outcome))
		}
		if a := s.Put(origin.Name, key, "2"); a.Outcome.Status.Refused() || a.Outcome.Status.Ran() {
			t.Errorf("without a proof, a write gets %s", story.Describe(a.Outcome))
		}
	})
}

// The client should not wait out its timeout at a proxy that refuses all later requests.
func TestAWaitForAProofEndsSoonAtAProxyThatIsOutOfTouch(t *testing.T) {
	for name, size := range map[string]int{"alone": 1, "with its shelf's quorum": 3} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				origin := s.Machine("osaka-2")
				s.Isolate(votersOf(s, s.Shelf(origin.Name))[:size]...)
				failed := false
				origin.Prove(sim.Timeout, func(proved atlas.Version) { failed = proved == 0 })
				if !s.Until(3*time.Second, func() bool { return failed }) {
					t.Error("it has not given up")
				}
			})
		})
	}
}

// The client would date its later requests by that time.
func TestAThawedOriginTellsNoOldTime(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, origin := s.Create("osaka-2"), s.Machine("frankfurt-2")
		s.Expect(origin.Name, key, "0")
		thaw := origin.FreezeAllClocks()
		// It hears of no group's time afterwards.
		story.Intercept(s, func(l story.Sent[*replica.Message]) bool { return l.To == origin })
		s.Advance(20 * time.Second)
		thaw()
		sent := s.Wall()
		if a := s.Succeeded(s.Get(origin.Name, key)); a.Wall < sent-1000 || a.Wall > s.Wall()+1000 {
			t.Errorf("the answer's time is off by %d ms", a.Wall-sent)
		}
	})
}

// Either proof will do, and neither needs the atlas's leader.
func TestARequestWithoutADateIsServedWhileVotersAreMissing(t *testing.T) {
	for name, missing := range map[string]func(*story.Stage, *sim.Machine) *sim.Machine{
		"none":               func(*story.Stage, *sim.Machine) *sim.Machine { return nil },
		"one of its shelf's": func(s *story.Stage, origin *sim.Machine) *sim.Machine { return votersOf(s, s.Shelf(origin.Name))[4] },
		"the atlas's leader": func(s *story.Stage, _ *sim.Machine) *sim.Machine { return s.MachineOf(s.Status("seoul-3").Leader) },
	} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				key, origin := s.Create("frankfurt-2"), s.Machine("frankfurt-2")
				origin.Undated = true
				if dead := missing(s, origin); dead != nil {
					dead.Kill()
				} else { // its own voters are enough
					story.Intercept(s, func(l story.Sent[*wire.Pong]) bool { return l.To == origin && !l.Message.Leads })
				}
				for range 10 {
					s.MustPut(origin.Name, key, "1")
					s.Expect(origin.Name, key, "1")
					s.Advance(300 * time.Millisecond)
				}
			})
		})
	}
}
