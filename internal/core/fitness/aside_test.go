package fitness

import (
	"testing"
	"time"
)

func TestWorkOnOtherProcessorsIsNoLoad(t *testing.T) {
	var now time.Duration
	cores := func(used float64) func() time.Duration {
		return func() time.Duration { return time.Duration(used * float64(now)) }
	}
	p := Processor{Clocks: Clocks{Ran: cores(2.25), Queued: cores(1)}}
	p.Clocks.Load = func(ran, queued time.Duration) (_, _ time.Duration) { return ran - cores(2)(), 0 }
	for ; now < time.Second; now += time.Millisecond {
		p.BeginRound(now, now)
	}
	if p.Load() != 25 || p.Pace() != 0 {
		t.Errorf("the load is %d%%, and packets are %v apart", p.Load(), p.Pace())
	}
}
