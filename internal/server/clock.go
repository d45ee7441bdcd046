package server

import (
	"math"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halden-market/fletch/internal/object"
)

// mono reads the clock that leases depend on. Go's own stands still while the
// machine is suspended, which would stretch a lease.
func mono() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(err)
	}
	return time.Duration(now.Nano())
}

// wallClock is the system's, but for the skew that an emulation puts on it.
type wallClock struct{ skew atomic.Int64 }

func (w *wallClock) now() object.Millis { return object.Millis(time.Now().UnixMilli() + w.skew.Load()) }

// alarm rings at a time on mono. Go's timers are up to a millisecond late in a
// process that is otherwise idle; a timerfd in Go's poller is not.
type alarm struct {
	fd   int
	file *os.File
	due  time.Duration // what it was last set to
}

func newAlarm(ring func()) (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarm{fd: fd, file: os.NewFile(uintptr(fd), "alarm")}
	go func() {
		for rings := make([]byte, 8); ; ring() {
			if _, err := a.file.Read(rings); err != nil {
				return
			}
		}
	}()
	return a, nil
}

// ringBy makes sure of a ring no later than due. One that comes too soon costs
// an empty round, which is cheaper than a system call in every round.
func (a *alarm) ringBy(due, now time.Duration) {
	if now < a.due && a.due <= due {
		return
	}
	a.due = max(due, 1) // 0 would switch it off
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(a.due))}
	if err := unix.TimerfdSettime(a.fd, unix.TFD_TIMER_ABSTIME, &spec, nil); err != nil {
		panic(err)
	}
}

func (a *alarm) close() { _ = a.file.Close() }

// busyMeter is the share of about the last 100 ms that was spent inside rounds.
type busyMeter struct {
	share float64
	at    time.Duration
}

// advance accounts for the time up to now, all of which was busy (1) or idle (0).
func (m *busyMeter) advance(now time.Duration, busy float64) float64 {
	const memory = 100 * time.Millisecond
	m.share = busy + (m.share-busy)*math.Exp(-float64(now-m.at)/float64(memory))
	m.at = now
	return m.share
}
