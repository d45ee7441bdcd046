package node

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// stepToldFor is how long a proxy at least reports a step. It goes on until the next version of the atlas, which shows that there is a leader.
const stepToldFor = time.Minute

// stepWatch keeps env.Env.Steady. It compares the dates that changes get with the monotonic clock. controller/steps.go says what for.
type stepWatch struct {
	wall    replica.Epoch // the cluster's time at the last tick, or in an earlier run. It is 0 if neither knew it
	version atlas.Version // of the atlas, at the end of stepToldFor
}

// KnewTime takes the cluster's time as an earlier run knew it, counted on by a clock that has run since. It is called before the first round.
func (n *Node) KnewTime(wall object.Millis) { n.steps.wall = replica.EpochOf(wall, n.env.Now) }

func (w *stepWatch) tick(e *env.Env, clocks *clockSync) {
	if !clocks.told {
		return
	}
	past := max(e.Past(), e.PastWithStop())
	date := shelf.DateOf(clocks.wall(), past)
	switch step := date - shelf.DateOf(w.wall.At(e.Now), past); {
	case w.wall != 0 && step > env.StepTolerance:
		e.Steady = env.Steadiness{Since: e.Now, SteppedTo: date}
	case e.Steady.Since == 0 || date < e.Steady.SteppedTo-env.StepTolerance:
		e.Steady = env.Steadiness{Since: e.Now}
	case e.Now-e.Steady.Since < stepToldFor:
		w.version = e.View.Version
	case e.View.Version > w.version:
		e.Steady.SteppedTo = 0
	}
	w.wall = clocks.early
}

// justStepped is changefeed.Store.JustStepped.
func justStepped(e *env.Env) bool {
	const judgedWithin = 5 * time.Second
	return e.Steady.SteppedTo != 0 && e.Now-e.Steady.Since < judgedWithin
}
