package env

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// StepTolerance is how far the cluster's time may move against a monotonic clock without that being a step. Right clocks may seem 2 s apart.
const StepTolerance object.Millis = 3000

// Steadiness is what a proxy has seen of steps of the cluster's time. To it alone, a freeze of its own machine looks like one.
type Steadiness struct {
	// Since is when it last saw a step, or else first knew the time. It is 0 until then.
	Since time.Duration
	// SteppedTo is the date after that step, if it was forward. It is 0 again once the atlas's leader has had time to judge it.
	SteppedTo object.Millis
}
