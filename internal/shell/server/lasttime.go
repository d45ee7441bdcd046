package server

import (
	"context"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/clock"
	"github.com/halden-market/fletch/internal/shell/statefile"
)

const (
	lastTimeFile = "time"
	// lastTimeAfter is how long a new time must have lasted before it is saved. By then the atlas has the step to it.
	lastTimeAfter = 10 * time.Second
)

// lastTime ties the cluster's time to the machine's monotonic clock. So a proxy that starts again
// within the same boot notices if the clocks were set meanwhile, even if all proxies were stopped.
type lastTime struct {
	path   string
	saved  timeMark
	agreed time.Duration // when the file was last right
}

type timeMark struct {
	Boot       string        `json:"boot"`
	WallAtBoot object.Millis `json:"wall_at_boot"`
}

// readLastTime takes the boot's ID, which is empty if it is not known.
func readLastTime(path, boot string, mono time.Duration) *lastTime {
	t := &lastTime{path: path, agreed: mono}
	if found, _ := statefile.Read(path, &t.saved); !found || boot == "" || t.saved.Boot != boot {
		t.saved = timeMark{Boot: boot}
	}
	return t
}

// at is the time that an earlier run would tell now.
func (t *lastTime) at(mono time.Duration) (_ object.Millis, known bool) {
	return t.saved.WallAtBoot + object.Millis(mono.Milliseconds()), t.saved.WallAtBoot != 0
}

// note takes the cluster's time.
func (t *lastTime) note(wall object.Millis, mono time.Duration) {
	switch expected, known := t.at(mono); {
	case known && max(wall-expected, expected-wall) <= uptimeSlack/2:
		t.agreed = mono
	case !known || mono-t.agreed > lastTimeAfter:
		t.saved.WallAtBoot, t.agreed = wall-object.Millis(mono.Milliseconds()), mono
		_ = statefile.Write(t.path, t.saved) // a disk that fails stops the proxy anyway
	}
}

// keepLastTime has a goroutine of its own, since a disk may hang.
func (s *server) keepLastTime(ctx context.Context) {
	for tick := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if s.KnowsTime() {
			s.lastTime.note(s.Wall(), clock.Mono())
		}
	}
}
