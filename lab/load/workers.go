package load

import (
	"math/rand/v2"
	"time"
)

// workerPool runs each job at once, on an idle goroutine if it finds one. A new one
// would grow its stack again, under a lock of the runtime's. Idle goroutines
// wait on many channels, because a single channel is a shared lock too.
type workerPool []chan func()

func newWorkerPool() workerPool {
	c := make(workerPool, 64)
	for i := range c {
		c[i] = make(chan func())
	}
	return c
}

func (c workerPool) do(job func()) {
	door := c[rand.IntN(len(c))]
	select {
	case door <- job:
	default:
		go serve(door, job)
	}
}

func serve(door chan func(), job func()) {
	shift := time.NewTimer(10 * time.Second)
	defer shift.Stop()
	for {
		job()
		select {
		case job = <-door:
		case <-shift.C:
			return
		}
	}
}
