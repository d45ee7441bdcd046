package replica

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// Every 100 ms by the leader's clock, an answer brings a wall clock after 200 ms on its way.
func TestAClockJumpsOnlyIfItPartsFromTheLeaders(t *testing.T) {
	for name, c := range map[string]struct {
		step  time.Duration // of the wall clock
		jumps bool
	}{
		"at the same rate":       {100 * time.Millisecond, false},
		"a twentieth faster":     {105 * time.Millisecond, false},
		"a twentieth slower":     {95 * time.Millisecond, false},
		"many short freezes":     {200 * time.Millisecond, true},
		"a wall clock that lags": {0, true},
	} {
		wall, now := 50*365*24*time.Hour, time.Hour
		read := func() offset { return offsetOf(object.Millis(wall.Milliseconds()), now-200*time.Millisecond, now) }
		known, jumped := read(), false
		for range 100 {
			wall += c.step
			now += 100 * time.Millisecond
			jumped = !known.narrow(read()) || jumped
		}
		if jumped != c.jumps {
			t.Errorf("%s: jumped is %t", name, jumped)
		}
	}
}
