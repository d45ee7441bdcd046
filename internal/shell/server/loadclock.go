package server

import "time"

// roundsPart says that rounds are about one part in so many of what operations cost. The rest is their sockets and the log.
const roundsPart = 2

// loadClock tells how much of the process's time is the load of its operations.
//
// Usually all of it is. But while a crowd or a flood has processors of its own, the process's clocks say nothing about
// operations. Nor can that work be timed and subtracted, since much of it is garbage, and threads that wake or wait.
// So the load is then reckoned from the time that rounds take, which includes their waits for a processor.
type loadClock struct {
	aside  func() bool
	rounds func() time.Duration

	wasAside    bool
	last        struct{ ran, queued, rounds time.Duration } // the readings
	ran, queued time.Duration                               // the load's parts of them
}

// read is fitness.Clocks.Load.
func (c *loadClock) read(ran, queued time.Duration) (_, _ time.Duration) {
	aside, rounds := c.aside(), c.rounds()
	if aside || c.wasAside {
		c.ran += roundsPart * (rounds - c.last.rounds)
	} else {
		c.ran += ran - c.last.ran
		c.queued += queued - c.last.queued
	}
	c.wasAside = aside
	c.last.ran, c.last.queued, c.last.rounds = ran, queued, rounds
	return c.ran, c.queued
}
