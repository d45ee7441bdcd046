package server

import (
	"runtime"
	"syscall"
	"testing"
	"time"
)

func TestASwampedCoresRoundsRunOnOneThread(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(ownThreadFrom))
	l, p := startLoop(t)
	ask(l, unlimited, func(done func(bool)) { p.swamped, p.gap = true, 100*time.Microsecond; done(true) })
	// Whichever thread the loop lets go of is soon taken for good.
	over := make(chan struct{})
	defer close(over)
	threads := map[int]bool{}
	for range 50 {
		id, _ := ask(l, unlimited, func(done func(int)) { done(syscall.Gettid()) })
		threads[id] = true
		go func() { runtime.LockOSThread(); <-over; runtime.UnlockOSThread() }()
		time.Sleep(time.Millisecond)
	}
	if len(threads) != 1 {
		t.Errorf("they ran on %d", len(threads))
	}
}
