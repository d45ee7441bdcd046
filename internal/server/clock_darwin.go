package server

import (
	"time"

	"golang.org/x/sys/unix"
)

// mono reads the clock that leases depend on. On macOS this one counts sleep.
func mono() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &now); err != nil {
		panic(err)
	}
	return time.Duration(now.Nano())
}

// timer is Go's own, which is precise where the poller is kqueue.
type timer struct{ *time.Timer }

func newTimer(ring func()) (*timer, error) { return &timer{time.AfterFunc(time.Hour, ring)}, nil }

func (t *timer) set(due time.Duration) { t.Reset(due - mono()) }

func (t *timer) close() { t.Stop() }
