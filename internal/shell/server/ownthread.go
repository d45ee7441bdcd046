package server

import "runtime"

// ownThreadFrom is the processors that leave one to a worker and one to the sockets, when the loop keeps its own.
const ownThreadFrom = 3

// ownThread keeps the loop's goroutine on one thread, which the kernel then tends to leave on one core.
//
// Go otherwise resumes it on whichever thread is free, whose caches have none of the core's tables. But waking
// a thread that is kept takes a system call, so this pays only on a swamped holder (journal/the-holders-other-work.md).
type ownThread struct{ kept bool }

func (t *ownThread) keep(wanted bool) {
	switch {
	case wanted && !t.kept:
		runtime.LockOSThread()
	case !wanted && t.kept:
		runtime.UnlockOSThread()
	}
	t.kept = wanted
}
