package walltime

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
)

const (
	// stepToldFor is how long a proxy at least reports a step. It goes on until the next version of the atlas, which shows that there is a leader.
	stepToldFor = time.Minute
	// A monotonic clock may lose one part in driftShare against a right wall clock.
	driftShare = 10
)

// stepWatch keeps env.Env.Steady. It compares the dates that changes get with the monotonic clock. controller/steps.go says what for.
// Small steps add up: what the cluster's time has gained is forgotten only as fast as drift could explain it.
type stepWatch struct {
	wall    replica.Epoch // the cluster's time without those gains, as this run or an earlier one knew it. It is 0 if neither did
	at      time.Duration // of the last tick
	version atlas.Version // of the atlas, at the end of stepToldFor
}

// Knew takes the cluster's time as an earlier run knew it, counted on by a clock that has run since.
func (c *Clock) Knew(wall object.Millis) {
	c.steps.wall, c.steps.at = replica.EpochOf(wall, c.env.Now), c.env.Now
}

func (w *stepWatch) tick(e *env.Env, clocks *Clock) {
	if !clocks.told {
		return
	}
	past := max(e.Past(), e.PastWithStop())
	date := shelf.DateOf(clocks.Wall(), past)
	before := w.wall.At(e.Now)
	stepped := w.wall != 0 && date-shelf.DateOf(before, past) > env.StepTolerance
	switch {
	case stepped:
		e.Steady = env.Steadiness{Since: e.Now, SteppedTo: date}
	case e.Steady.Since == 0 || date < e.Steady.SteppedTo-env.StepTolerance:
		e.Steady = env.Steadiness{Since: e.Now}
	case e.Now-e.Steady.Since < stepToldFor:
		w.version = e.View.Version
	case e.View.Version > w.version:
		e.Steady.SteppedTo = 0
	}
	// A time that is too slow to date anything stands for Past. Keeping it would hide the steps of clocks that are less slow.
	believed := w.wall != 0 && shelf.DateOf(before, past) == before
	if drift := replica.Epoch((e.Now - w.at).Milliseconds() / driftShare); believed && !stepped {
		w.wall = min(clocks.early, w.wall+drift)
	} else {
		w.wall = clocks.early
	}
	w.at = e.Now
}

// JustStepped is changefeed.Store.JustStepped.
func JustStepped(e *env.Env) bool {
	const judgedWithin = 5 * time.Second
	return e.Steady.SteppedTo != 0 && e.Now-e.Steady.Since < judgedWithin
}
