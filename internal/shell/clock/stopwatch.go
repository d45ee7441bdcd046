package clock

import (
	"runtime"
	"time"
)

// grain is how long a stopwatch goes by elapsed time before it asks the kernel again.
const grain = time.Millisecond

// Stopwatch measures the processor time of one goroutine, to within grain. It
// stands still while the process is stopped or waits for a processor.
//
// Only a system call can tell a thread's time, and that costs ten times as much as
// Go's monotonic clock. So most readings add the latter to the last of the former.
type Stopwatch struct {
	running bool
	origin  time.Duration // the thread's time at the start
	used    time.Duration // since then, when the kernel was last asked
	askedAt time.Time
	shown   time.Duration // the last reading
}

// Read returns the time since the first reading. That one ties the goroutine to
// its thread, until Stop.
func (s *Stopwatch) Read() time.Duration {
	if !s.running {
		runtime.LockOSThread()
		*s = Stopwatch{running: true, origin: threadTime(), askedAt: time.Now()}
		return 0
	}
	since := time.Since(s.askedAt)
	if since >= grain {
		s.used = threadTime() - s.origin
		s.askedAt = s.askedAt.Add(since)
		since = 0
	}
	s.shown = max(s.shown, s.used+since)
	return s.shown
}

// Stop ends a measurement, if there is one.
func (s *Stopwatch) Stop() {
	if s.running {
		s.running = false
		runtime.UnlockOSThread()
	}
}
