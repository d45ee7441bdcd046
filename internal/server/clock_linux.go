package server

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The system calls of a round never block, so they are raw: telling Go's scheduler
// of one would wake its monitor thread, which costs more than the call.

// mono reads the clock that leases depend on. Go's own stands still while the
// machine is suspended, which would stretch a lease.
func mono() time.Duration {
	var now unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		panic(errno)
	}
	return time.Duration(now.Nano())
}

// timer rings at a time on mono. Go's timers are up to a millisecond late in a
// process that is otherwise idle; a timerfd in Go's poller is not.
type timer struct {
	fd   uintptr
	file *os.File
}

func newTimer(ring func()) (*timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &timer{uintptr(fd), os.NewFile(uintptr(fd), "timer")}
	raw, err := t.file.SyscallConn()
	if err != nil {
		return nil, err
	}
	// The poller reports every expiry, so the timer need never be read.
	go func() { _ = raw.Read(func(uintptr) bool { ring(); return false }) }()
	return t, nil
}

func (t *timer) set(due time.Duration) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(due, 1)))} // 0 would switch it off
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, t.fd, unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&spec)), 0, 0, 0); errno != 0 {
		panic(errno)
	}
}

func (t *timer) close() { _ = t.file.Close() }
