package sim

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// checkTrace demands that an operation's trace, if it has one, tells its whole story.
func checkTrace(origin object.ProxyID, a node.Answer) {
	if a.Trace == nil || len(a.Trace.Steps) == wire.MaxSteps {
		return
	}
	steps := a.Trace.Steps
	if steps[0].Proxy != origin || steps[len(steps)-1].Proxy != origin {
		violate("a trace does not begin and end at its origin p%d: %v", origin, steps)
	}
	for i, step := range steps[:len(steps)-1] {
		if leaves := step.Stage == wire.Sent || step.Stage == wire.ByCourier; !leaves && steps[i+1].Proxy != step.Proxy {
			violate("a request left p%d without a note in its trace: %v", step.Proxy, steps)
		}
	}
	gaveOutcome := func(s wire.Step) bool {
		return s.Proxy == a.Holder && (s.Stage == wire.Running || s.Stage == wire.Replaying)
	}
	if a.Outcome.Status.Ran() && !slices.ContainsFunc(steps, gaveOutcome) {
		violate("the outcome from p%d is not in its trace: %v", a.Holder, steps)
	}
}
