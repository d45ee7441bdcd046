package api

import (
	"runtime"
	"sync"
)

// idleHands is the most goroutines that a crew keeps without work. They save those who wait for a throttle from growing a new stack each.
const idleHands = 256

// crew does jobs in the order of their coming, on as few goroutines as it can. One that runs many jobs in a row
// has its stack and its buffers in the processor's cache, where a goroutine for each connection would miss on every line.
//
// A job may block. The zero value is ready.
//
// Invariant: while jobs wait, a hand has been summoned and has not yet begun. Go runs it when a processor is free, which on
// one processor is when the hand at work blocks or is done. So no job waits for another's wait.
type crew struct {
	mu        sync.Mutex
	jobs      []func()
	next      int // of jobs
	summoned  bool
	working   int             // hands
	idle      []chan struct{} // the most recently busy last
	dismissed bool
}

func (c *crew) Do(job func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next > len(c.jobs)/2 {
		left := copy(c.jobs, c.jobs[c.next:])
		clear(c.jobs[left:])
		c.jobs, c.next = c.jobs[:left], 0
	}
	c.jobs = append(c.jobs, job)
	c.summon()
}

// CatchUp returns once all the jobs so far have begun.
func (c *crew) CatchUp() {
	reached := make(chan struct{})
	c.Do(func() { close(reached) })
	<-reached
}

func (c *crew) summon() {
	if c.summoned || c.next == len(c.jobs) {
		return
	}
	c.summoned = true
	if last := len(c.idle) - 1; last >= 0 {
		c.idle[last] <- struct{}{}
		c.idle = c.idle[:last]
	} else {
		go c.work()
	}
}

func (c *crew) work() {
	call := make(chan struct{}, 1)
	for called := true; called; _, called = <-call {
		c.mu.Lock()
		if c.working > 0 && c.next < len(c.jobs) {
			// Go may have interrupted that hand to give others a turn, and would run this one first. A backlog
			// would then pass from hand to hand for most of a second, while the core and the peers waited.
			c.mu.Unlock()
			runtime.Gosched()
			c.mu.Lock()
		}
		c.summoned = false
		c.working++
		for c.next < len(c.jobs) {
			job := c.jobs[c.next]
			c.next++
			c.summon()
			c.mu.Unlock()
			job()
			c.mu.Lock()
		}
		c.working--
		if c.dismissed || len(c.idle) == idleHands {
			close(call)
		} else {
			c.idle = append(c.idle, call)
		}
		c.mu.Unlock()
	}
}

// dismiss ends the idle hands. Later jobs are still done.
func (c *crew) dismiss() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, call := range c.idle {
		close(call)
	}
	c.idle, c.dismissed = nil, true
}
