package server

import (
	"time"

	"golang.org/x/sys/unix"
)

// On macOS this clock counts sleep.
const monoClock = unix.CLOCK_MONOTONIC_RAW

// timer is Go's own, which is precise where the poller is kqueue.
type timer struct{ *time.Timer }

func newTimer(ring func()) (*timer, error) { return &timer{time.AfterFunc(time.Hour, ring)}, nil }

func (t *timer) set(due time.Duration) { t.Reset(due - mono()) }

func (t *timer) close() { t.Stop() }
