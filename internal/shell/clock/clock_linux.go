package clock

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The system calls here never block, so they are raw: telling Go's scheduler of
// one would wake its monitor thread, which costs more than the call.

// Mono reads the clock that times permits and timeouts. Go's own stands still while the
// machine is suspended, which would stretch them.
func Mono() time.Duration { return read(unix.CLOCK_BOOTTIME) }

// ProcessTime is the processor time that all threads of the process have used.
func ProcessTime() time.Duration { return read(unix.CLOCK_PROCESS_CPUTIME_ID) }

func threadTime() time.Duration { return read(unix.CLOCK_THREAD_CPUTIME_ID) }

func read(clock uintptr) time.Duration {
	var now unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clock, uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		panic(errno)
	}
	return time.Duration(now.Nano())
}

// Alarm rings at the time that it was last set to. Go's timers are up to a
// millisecond late in a process that is otherwise idle; a timerfd in Go's poller
// is not. Calls of At, After and Close must not overlap.
type Alarm struct {
	fd     uintptr
	file   *os.File
	raw    syscall.RawConn
	closed bool
}

// NewAlarm returns an alarm, which holds a file until its Run returns.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "timer")
	raw, err := file.SyscallConn()
	return &Alarm{fd: uintptr(fd), file: file, raw: raw}, err
}

// At sets the alarm to a time on Mono.
func (a *Alarm) At(due time.Duration) { a.set(unix.TFD_TIMER_ABSTIME, due) }

// After sets the alarm to a time from now.
func (a *Alarm) After(d time.Duration) { a.set(0, d) }

func (a *Alarm) set(flags uintptr, d time.Duration) {
	if a.closed {
		return
	}
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(d, 1)))} // 0 would switch it off
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.fd, flags, uintptr(unsafe.Pointer(&spec)), 0, 0, 0); errno != 0 {
		panic(errno)
	}
}

// Run calls ring until the alarm is closed, sometimes for no reason. The timer
// is never read: the poller reports each expiry regardless.
func (a *Alarm) Run(ring func()) {
	_ = a.raw.Read(func(uintptr) bool {
		ring()
		return false
	})
	_ = a.file.Close()
}

// Close makes Run return.
func (a *Alarm) Close() {
	a.closed = true
	_ = a.file.SetReadDeadline(time.Unix(1, 0))
}

// Sleeper lets one goroutine sleep as precisely as an Alarm rings.
type Sleeper struct{ alarm *Alarm }

// NewSleeper returns a sleeper, which holds a file until it is closed.
func NewSleeper() (Sleeper, error) {
	alarm, err := NewAlarm()
	return Sleeper{alarm}, err
}

// Sleep returns once d has passed.
func (s Sleeper) Sleep(d time.Duration) {
	due := Mono() + d
	s.alarm.At(due)
	_ = s.alarm.raw.Read(func(uintptr) bool { return Mono() >= due }) // fails only after Close
}

// Close must not overlap a sleep.
func (s Sleeper) Close() {
	s.alarm.Close()
	_ = s.alarm.file.Close()
}

// HoldUntil sleeps until a time on Mono, or a signal, without giving Go's processor to any other goroutine.
func HoldUntil(due time.Duration) {
	at := unix.NsecToTimespec(int64(due))
	_, _, _ = unix.RawSyscall6(unix.SYS_CLOCK_NANOSLEEP, unix.CLOCK_BOOTTIME, unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&at)), 0, 0, 0)
}

// Boot names the span in which readings of Mono can be compared. It is empty if the system does not tell.
func Boot() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}
