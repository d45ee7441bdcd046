package link

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The calls here never block, so they are made behind the scheduler's back.
// Telling it would wake its monitor thread, which costs more than they do.

func sysRead(fd uintptr, p []byte) (int, error)  { return transfer(unix.SYS_READ, fd, p) }
func sysWrite(fd uintptr, p []byte) (int, error) { return transfer(unix.SYS_WRITE, fd, p) }

func transfer(call, fd uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// alarm is a timer that is good to microseconds. Go's own are late by up to a
// millisecond when the process is idle, because it sleeps in epoll_wait.
// Calls of set and close must not overlap.
type alarm struct {
	fd     uintptr
	file   *os.File
	raw    syscall.RawConn
	closed bool
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("making a timer: %w", err)
	}
	file := os.NewFile(uintptr(fd), "timer")
	raw, err := file.SyscallConn()
	return &alarm{fd: uintptr(fd), file: file, raw: raw}, err
}

// set makes the alarm ring after d, and not when it was set to before.
func (a *alarm) set(d time.Duration) {
	if !a.closed {
		spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(d, 1)))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	}
}

// run calls ring until the alarm is closed, sometimes for no reason. The timer
// is never read: the poller reports each expiry regardless.
func (a *alarm) run(ring func()) {
	_ = a.raw.Read(func(uintptr) bool {
		ring()
		return false
	})
	_ = a.file.Close()
}

func (a *alarm) close() {
	a.closed = true
	_ = a.file.SetReadDeadline(time.Unix(1, 0))
}
