package clock

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Mono reads the clock that times permits and timeouts. On macOS this one counts sleep.
func Mono() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &now); err != nil {
		panic(err)
	}
	return time.Duration(now.Nano())
}

// Alarm is Go's own timer, which is precise where the poller is kqueue.
type Alarm struct {
	timer *time.Timer
	done  chan struct{}
	once  sync.Once
}

// NewAlarm returns an alarm.
func NewAlarm() (*Alarm, error) {
	return &Alarm{timer: time.NewTimer(0), done: make(chan struct{})}, nil
}

// At sets the alarm to a time on Mono.
func (a *Alarm) At(due time.Duration) { a.After(due - Mono()) }

// After sets the alarm to a time from now.
func (a *Alarm) After(d time.Duration) { a.timer.Reset(d) }

// Run calls ring until the alarm is closed, sometimes for no reason.
func (a *Alarm) Run(ring func()) {
	for {
		select {
		case <-a.timer.C:
			ring()
		case <-a.done:
			return
		}
	}
}

// Close makes Run return.
func (a *Alarm) Close() { a.once.Do(func() { close(a.done) }) }

// Sleeper is Go's own sleep.
type Sleeper struct{}

// NewSleeper returns a sleeper.
func NewSleeper() (Sleeper, error) { return Sleeper{}, nil }

// Sleep returns once d has passed.
func (Sleeper) Sleep(d time.Duration) { time.Sleep(d) }

// Close does nothing.
func (Sleeper) Close() {}

// ProcessTime is the processor time that all threads of the process have used.
func ProcessTime() time.Duration { return usedTime(unix.CLOCK_PROCESS_CPUTIME_ID) }

func threadTime() time.Duration { return usedTime(unix.CLOCK_THREAD_CPUTIME_ID) }

func usedTime(clock int32) time.Duration {
	var used unix.Timespec
	if err := unix.ClockGettime(clock, &used); err != nil {
		panic(err)
	}
	return time.Duration(used.Nano())
}

// RunQueue measures nothing on macOS, so a wait for a processor looks like a stop there.
type RunQueue struct{}

// Read returns 0.
func (*RunQueue) Read() time.Duration { return 0 }

// Close does nothing.
func (*RunQueue) Close() {}

// HoldUntil sleeps until a time on Mono. Here other goroutines run meanwhile.
func HoldUntil(due time.Duration) { time.Sleep(due - Mono()) }

// Boot names the span in which readings of Mono can be compared. It is empty if the system does not tell.
func Boot() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
