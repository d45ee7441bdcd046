package server

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/runtimetune"
)

const (
	// helperPatience is how long the core waits for one step. A step that takes longer has
	// lost its processor, and the core is quicker without it.
	helperPatience = 500 * time.Microsecond
	// helperRest is how long a helper keeps its processor without work. Taking one and
	// giving it back each stop the world for a moment.
	helperRest = time.Second
)

// helper implements timeshare.Helper with a goroutine, which lives while there is work for it.
//
// Steps take microseconds, so nobody sleeps on one. Whoever has a task's turn runs the next step:
// usually the helper, but the core if the helper is late. So the core never depends on it.
type helper struct {
	tasks chan *task // the newest that the goroutine has not seen
	awake atomic.Bool
	task  *task // the newest; only the core uses this field
}

type task struct {
	step func(procedure.Clock) bool
	turn atomic.Bool  // set while a step runs
	done atomic.Int64 // how many steps have returned true
	over atomic.Bool  // one has returned false, or the task was dropped
}

func newHelper() *helper { return &helper{tasks: make(chan *task, 1)} }

// Spare leaves one processor to the core, and one to the sockets and the log.
func (h *helper) Spare() bool { return runtimetune.Processors() > 2 }

func (h *helper) Start(step func(procedure.Clock) bool) {
	if h.task != nil {
		h.task.over.Store(true)
	}
	h.task = &task{step: step}
	select {
	case <-h.tasks:
	default:
	}
	h.tasks <- h.task
	if h.awake.CompareAndSwap(false, true) {
		go h.work()
	}
}

func (h *helper) Await(steps int) bool {
	t := h.task
	var waitingSince time.Time
	for t.done.Load() < int64(steps) && !t.over.Load() {
		switch {
		case t.advance():
			waitingSince = time.Time{}
		case waitingSince.IsZero():
			waitingSince = time.Now()
		case time.Since(waitingSince) > helperPatience:
			t.over.Store(true)
		}
	}
	return t.done.Load() >= int64(steps)
}

func (h *helper) Behind(steps int) bool {
	return h.task.done.Load() < int64(steps) && !h.task.over.Load()
}

// work may end just as a task comes. The core then runs that one itself.
func (h *helper) work() {
	for range 2 { // the second keeps the core from waiting behind the sockets, which are busy too
		runtimetune.BorrowProc()
		defer runtimetune.ReturnProc()
	}
	defer h.awake.Store(false)
	for {
		select {
		case t := <-h.tasks:
			for !t.over.Load() {
				if !t.advance() {
					runtime.Gosched()
				}
			}
		case <-time.After(helperRest):
			return
		}
	}
}

// advance runs a step, unless one is running. It reports whether it had the turn.
func (t *task) advance() bool {
	if t.turn.Load() || !t.turn.CompareAndSwap(false, true) {
		return false
	}
	defer t.turn.Store(false)
	switch {
	case t.over.Load():
	case t.step(elapsed):
		t.done.Add(1)
	default:
		t.over.Store(true)
	}
	return true
}

var started = time.Now()

// elapsed runs on while a step waits for a processor. The step then seems costly, which ends
// its task and does no other harm.
func elapsed() time.Duration { return time.Since(started) }
