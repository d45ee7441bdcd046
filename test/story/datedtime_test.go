package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestADatedCallThatUsesTheTimeTakesOneRoundTrip(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		s.Deploy("osaka-1", "clock", clockSource)
		key := s.Create("osaka-2")
		asked, call := s.Wall(), s.Submit("osaka-2", s.Call("clock", "note", []object.Key{key}, nil, nil))
		if s.Advance(30 * time.Millisecond); !call.Answered {
			t.Error("it takes more than the round trip of its commit")
		}
		expectTimeNoted(s, "osaka-2", key, asked)
	})
}

// The holder has missed a freeze, and hears no voter before the call comes.
func TestADateThatShowsNothingDoesNotCheckTheTime(t *testing.T) {
	for name, c := range map[string]struct {
		origin string
		freeze time.Duration
		date   func(*sim.Machine)
	}{
		"none":                   {"osaka-2", 10 * time.Second, func(m *sim.Machine) { m.Undated = true }},
		"from before the freeze": {"osaka-2", 10 * time.Second, func(m *sim.Machine) { m.Backdated = time.Minute }},
		"frozen with the holder": {"virginia-2", 2600 * time.Millisecond, func(m *sim.Machine) { m.Backdated = 1900 * time.Millisecond }},
	} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				s.Deploy("osaka-1", "clock", clockSource)
				key, holder, voters := s.Create("osaka-2"), s.Machine("osaka-2"), votersOf(s, s.Shelf("osaka-2"))
				s.Succeeded(s.Get(c.origin, key))
				deaf := story.Intercept(s, func(l story.Sent[*replica.Message]) bool { return l.To == holder })
				for _, m := range voters {
					m.FreezeAllClocks()
				}
				s.Advance(c.freeze)
				for _, m := range voters {
					if m.Resume(); m != holder {
						m.SetWallError(0)
					}
				}
				s.After(400*time.Millisecond, deaf.End)
				c.date(s.Machine(c.origin))
				expectTimeTold(s, c.origin, key)
			})
		})
	}
}

func TestADateInTheFutureMovesNoTimeAhead(t *testing.T) {
	for _, ahead := range []time.Duration{900 * time.Millisecond, time.Hour} {
		t.Run(ahead.String(), func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				s.Deploy("osaka-1", "clock", clockSource)
				key := s.Create("osaka-2")
				s.Machine("osaka-2").Backdated = -ahead
				expectTimeTold(s, "osaka-2", key)
			})
		})
	}
}

func TestAnOriginCorrectsADateThatIsALittleOld(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		s.Machine("virginia-2").Backdated = 1500 * time.Millisecond
		asked, requests := s.Wall(), story.Watch(s, story.All[*wire.OpRequest])
		s.MustPut("virginia-2", key, "1")
		if lag := asked - requests.Seen[0].Message.Sent; lag > 500 {
			t.Errorf("the date that it passes on lags by %d ms", lag)
		}
	})
}
