package server

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const monoClock = unix.CLOCK_BOOTTIME

// timer rings at a time on mono. Go's timers are up to a millisecond late in a
// process that is otherwise idle; a timerfd in Go's poller is not.
type timer struct {
	fd   int
	file *os.File
}

func newTimer(ring func()) (*timer, error) {
	fd, err := unix.TimerfdCreate(monoClock, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &timer{fd, os.NewFile(uintptr(fd), "timer")}
	go func() {
		for rings := make([]byte, 8); ; ring() {
			if _, err := t.file.Read(rings); err != nil {
				return
			}
		}
	}()
	return t, nil
}

func (t *timer) set(due time.Duration) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(due, 1)))} // 0 would switch it off
	if err := unix.TimerfdSettime(t.fd, unix.TFD_TIMER_ABSTIME, &spec, nil); err != nil {
		panic(err)
	}
}

func (t *timer) close() { _ = t.file.Close() }
