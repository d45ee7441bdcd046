package tracing

import (
	"cmp"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// lengths works out how long each stage of a trace took. They add up to the origin's wait.
//
// Each proxy has timed its steps on its own monotonic clock, since wall clocks may differ by more
// than a checkout takes. So the stages at a proxy are measured, and so is the sum of the hops: it is
// what remains of the wait. Only its division among the hops is a guess, by their usual times.
func lengths(steps []wire.Step, usual func(from, to object.ProxyID) time.Duration) []time.Duration {
	lengths := make([]time.Duration, len(steps)-1)
	isHop := func(i int) bool { return steps[i].Proxy != steps[i+1].Proxy }
	var staying, hopping time.Duration
	for i := range lengths {
		if isHop(i) {
			lengths[i] = usual(cmp.Or(steps[i].Courier, steps[i].Proxy), steps[i+1].Proxy)
			hopping += lengths[i]
		} else {
			lengths[i] = max(steps[i+1].At-steps[i].At, 0)
			staying += lengths[i]
		}
	}
	wait := max(steps[len(steps)-1].At-steps[0].At, 0)
	// The stays can exceed the wait, since the time of a courier's commit is only an estimate.
	stayed := min(staying, wait)
	for i, length := range lengths {
		if isHop(i) {
			lengths[i] = part(wait-stayed, length, hopping)
		} else {
			lengths[i] = part(stayed, length, staying)
		}
	}
	return lengths
}

// part is the share of a whole that some of a sum stands for.
func part(whole, some, sum time.Duration) time.Duration {
	if whole == sum || sum == 0 {
		return some
	}
	return time.Duration(float64(whole) * float64(some) / float64(sum))
}
