//go:build unix && !linux

package link

import (
	"sync"
	"syscall"
	"time"
)

func sysRead(fd uintptr, p []byte) (int, error)  { return syscall.Read(int(fd), p) }
func sysWrite(fd uintptr, p []byte) (int, error) { return syscall.Write(int(fd), p) }

// alarm is Go's own timer, which is precise where the poller is kqueue.
type alarm struct {
	timer *time.Timer
	done  chan struct{}
	close func()
}

func newAlarm() (*alarm, error) {
	a := &alarm{timer: time.NewTimer(0), done: make(chan struct{})}
	a.close = sync.OnceFunc(func() { close(a.done) })
	return a, nil
}

func (a *alarm) set(d time.Duration) { a.timer.Reset(d) }

func (a *alarm) run(ring func()) {
	for {
		select {
		case <-a.timer.C:
			ring()
		case <-a.done:
			return
		}
	}
}
