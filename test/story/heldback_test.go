package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/internal/sim/story"
)

// A proxy is paused while one answer from a queue is on its way. Long after that, its request to an idle neighbour of that holder is lost.
func TestAProxysOwnPauseHoldsNoRetryBack(t *testing.T) {
	for name, pause := range map[string]time.Duration{"without a pause": 0, "with one": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			if pause > 0 && knownbug.Fails(t, 2930, `the lost write has no answer`) {
				return
			}
			s := story.Sized(t, 3, 3)
			origin, busy, idle := s.Machine("osaka-1"), s.Create(venue), s.Create("osaka-3")
			s.Expect(origin.Name, idle, "0")
			answers := story.Intercept(s, func(l story.Sent[*wire.Answer]) bool { return l.To == origin })
			s.Submit(origin.Name, s.WriteOp(busy, "1"))
			s.Await("the answer", answers.Any)
			answers.End()
			queued := *answers.Seen[0].Message
			queued.Waited = 2 * admission.Target // simulated proxies are never short of time
			s.Advance(queued.Waited)
			origin.Pause()
			s.Inject(answers.Seen[0].From, origin, &queued)
			s.Advance(pause)
			origin.Resume()
			s.Advance(10 * time.Second)
			s.MustPut(origin.Name, idle, "1")

			lost := story.Intercept(s, func(l story.Sent[*wire.OpRequest]) bool { return l.From == origin })
			write := s.Submit(origin.Name, s.WriteOp(idle, "2"))
			s.Await("the request", lost.Any)
			lost.End()
			if s.Advance(3 * time.Second); !write.Answered {
				t.Fatal("the lost write has no answer after 3 s")
			}
			s.Finish(write)
		})
	}
}
