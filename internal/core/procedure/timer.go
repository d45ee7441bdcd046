package procedure

import (
	"fmt"
	"time"
)

const (
	// MaxTime is the processor time that one call may use. It stops a call whose
	// steps are much slower than the meter charges for.
	MaxTime = 50 * time.Millisecond
	// StepTime is about what a correctly priced step takes.
	StepTime = 10 * time.Nanosecond
	// lapSteps is how many steps pass between readings of the clock.
	lapSteps = 256
)

var errTime = fmt.Errorf("the limit of %v of processor time is used up", MaxTime)

// Clock reads the processor time used so far. It should stand still while the
// process is stopped or waits for a processor.
type Clock func() time.Duration

// timer adds up the time of one call, lap by lap.
//
// A clock can jump through no fault of the call: a hypervisor may freeze the
// machine unseen, or the collector may make the call work for it. So one lap
// counts for two fifths of the limit at most, and it takes three slow laps to pass it.
type timer struct {
	clock       Clock // nil if only steps count
	limit, used time.Duration
	extra       time.Duration // beyond the limit, for reading objects
	last        time.Duration // the clock's last reading
}

func startTimer(clock Clock, limit time.Duration) timer {
	t := timer{clock: clock, limit: limit}
	if clock != nil {
		t.last = clock()
	}
	return t
}

func (t *timer) lap() {
	if t.clock == nil {
		return
	}
	now := t.clock()
	t.used += min(now-t.last, t.limit*2/5)
	t.last = now
}

func (t *timer) expired() bool { return t.used > t.limit+t.extra }
