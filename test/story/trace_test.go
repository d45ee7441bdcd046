package story_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

var stageNames = map[wire.Stage]string{
	wire.Admitting: "admits", wire.Unanswered: "unanswered", wire.Queued: "queues", wire.Routing: "routes", wire.Parked: "parks",
	wire.Sent: "sends", wire.ByCourier: "courier", wire.MovingOut: "gives", wire.MovingIn: "awaits", wire.Waiting: "waits",
	wire.Costly: "costly", wire.Running: "runs", wire.Committing: "commits", wire.Replaying: "replays", wire.Answered: "answers",
}

func traced(op *object.Operation) *object.Operation {
	op.Traced = true
	return op
}

// expectTrace demands that a trace has some steps in this order, like "osaka-2 gives 01". The digits are Step.Keys.
func expectTrace(s *story.Stage, trace *wire.Trace, want ...string) {
	s.T.Helper()
	if trace == nil {
		s.T.Fatal("there is no trace")
	}
	var steps []string
	for _, step := range trace.Steps {
		steps = append(steps, strings.TrimSuffix(fmt.Sprintf("%s %s %02b", s.MachineOf(step.Proxy).Name, stageNames[step.Stage], step.Keys), " 00"))
	}
	rest := steps
	for _, step := range want {
		at := slices.Index(rest, step)
		if at < 0 {
			s.T.Fatalf("%q is missing or out of order in\n%s", step, strings.Join(steps, "\n"))
		}
		rest = rest[at+1:]
	}
}

func TestATraceFollowsACartAbroad(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		cart, block := s.Create("frankfurt-2"), s.Create("osaka-2")
		s.Deploy("osaka-2", "m", loopSource)
		s.Advance(5 * time.Second)
		if s.Succeeded(s.Do("osaka-2", loop(s, "100", block))).Trace != nil {
			t.Error("an operation was traced unasked")
		}
		trace := s.Succeeded(s.Do("frankfurt-2", traced(loop(s, "100", cart, block)))).Trace
		expectTrace(s, trace, "frankfurt-2 admits", "frankfurt-2 gives 01", "frankfurt-2 courier",
			"osaka-2 runs", "osaka-2 commits", "osaka-2 courier", "frankfurt-2 answers")
		run := slices.IndexFunc(trace.Steps, func(step wire.Step) bool { return step.Stage == wire.Running })
		if trace.Steps[run+1].At <= trace.Steps[run].At {
			t.Error("the procedure took no time")
		}
	})
}

func TestATraceShowsEachObjectArrive(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		near, far := s.Create("tokyo-2"), s.Create("frankfurt-2")
		s.Deploy("osaka-2", "m", loopSource)
		trace := s.Succeeded(s.Do("osaka-2", traced(loop(s, "1", near, far)))).Trace
		expectTrace(s, trace, "osaka-2 awaits 11", "osaka-2 awaits 10", "osaka-2 runs", "osaka-2 commits", "osaka-2 answers")
	}, story.Pull)
}

// The first attempt is not traced, and its retry is the same request all the same.
func TestATraceShowsALostAnswer(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		op := s.WriteOp(s.Create("osaka-2"), "1")
		s.Succeeded(s.Do("osaka-3", op))
		lost := story.Intercept(s, story.All[*wire.Answer])
		again := s.Submit("osaka-3", traced(new(*op)))
		s.Await("the answer", lost.Any)
		lost.End()
		s.Finish(again)
		expectTrace(s, again.Trace, "osaka-3 unanswered", "osaka-3 sends", "osaka-2 replays", "osaka-2 sends", "osaka-3 answers")
	})
}

func TestATraceShowsACostlyCallWait(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		spin(s, "osaka-2", 4, s.Create("osaka-2"))
		s.Advance(10 * time.Millisecond)
		expectTrace(s, s.Succeeded(s.Do("osaka-2", traced(loop(s, "20000", key)))).Trace, "osaka-2 costly", "osaka-2 runs")
	})
}
