package replica

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// The clocks are read a hundred times, 50 ms apart by the monotonic one.
func TestSkipsAreWhatTheWallClockGains(t *testing.T) {
	const rounds, step = 100, 50 * time.Millisecond
	for name, c := range map[string]struct {
		gains       []object.Millis // in turn
		least, most time.Duration
	}{
		"at the same rate":       {[]object.Millis{0}, 0, 0},
		"jitter":                 {[]object.Millis{5, -5}, 0, 0},
		"a wall clock that lags": {[]object.Millis{-50}, 0, 0},
		"many short freezes":     {[]object.Millis{10}, time.Second - SkipSlack, time.Second},
		"many long ones":         {[]object.Millis{1000}, 100 * time.Second, 100 * time.Second},
		"centuries to and fro":   {[]object.Millis{1 << 45, -1 << 45}, longestSkip, rounds * longestSkip},
	} {
		var skips Skips
		wall, now := object.Millis(1<<40), time.Hour
		skips.Note(wall, now)
		for i := range rounds {
			wall += object.Millis(step.Milliseconds()) + c.gains[i%len(c.gains)]
			now += step
			skips.Note(wall, now)
		}
		if all, none := skips.Since(time.Hour+1), skips.Since(now); all < c.least || all > c.most || none != 0 {
			t.Errorf("%s: %v were skipped since the first reading, and %v since the last", name, all, none)
		}
	}
}
