package load

import (
	"slices"
	"sync/atomic"
	"time"
)

// inbox collects jobs without ever blocking. That matters on a busy machine: a
// lock that every operation takes is soon held by a thread that is not running,
// and all the load queues up behind it.
type inbox struct{ newest atomic.Pointer[job] }

type job struct {
	run   func()
	older *job
}

func (in *inbox) put(run func()) {
	j := &job{run, in.newest.Load()}
	for !in.newest.CompareAndSwap(j.older, j) {
		j.older = in.newest.Load()
	}
}

// takeAll returns the jobs, oldest first.
func (in *inbox) takeAll() (jobs []func()) {
	for j := in.newest.Swap(nil); j != nil; j = j.older {
		jobs = append(jobs, j.run)
	}
	slices.Reverse(jobs)
	return jobs
}

// jobQueue runs jobs one at a time, in order, on a goroutine that exists while there
// are any.
type jobQueue struct {
	inbox
	// pace is how many jobs to run each millisecond; nil means all.
	pace func() int
	busy atomic.Bool
}

func (c *jobQueue) add(run func()) {
	c.put(run)
	if c.busy.CompareAndSwap(false, true) {
		go c.work()
	}
}

func (c *jobQueue) work() {
	for {
		for jobs := c.takeAll(); len(jobs) > 0; jobs = c.takeAll() {
			c.run(jobs)
		}
		c.busy.Store(false)
		if c.newest.Load() == nil || !c.busy.CompareAndSwap(false, true) {
			return
		}
	}
}

func (c *jobQueue) run(jobs []func()) {
	for len(jobs) > 0 {
		n := len(jobs)
		if c.pace != nil {
			n = min(n, c.pace())
		}
		for _, run := range jobs[:n] {
			run()
		}
		jobs = jobs[n:]
		time.Sleep(time.Millisecond)
	}
}
