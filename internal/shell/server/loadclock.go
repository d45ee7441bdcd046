package server

import "time"

// roundsPart says that rounds are about one part in so many of what operations cost. The rest is their sockets and the log.
const roundsPart = 2

// loadClock tells how much of the process's time is the load of its operations.
//
// Usually all of it is. But while a crowd or a flood has processors of its own, the process's clocks say nothing about
// operations. Nor can that work be timed and subtracted, since much of it is garbage, and threads that wake or wait.
// So the load is then reckoned from the time that rounds take. Many threads also wait for each other, so only
// if they wait longer than they run is the machine short of cores. Operations get their part of that excess.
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
	worked, waited := ran-c.last.ran, queued-c.last.queued
	if (aside || c.wasAside) && worked > 0 {
		own := min(roundsPart*(rounds-c.last.rounds), worked)
		worked, waited = own, time.Duration(float64(max(waited-worked, 0))*float64(own)/float64(worked))
	}
	c.ran += worked
	c.queued += waited
	c.wasAside = aside
	c.last.ran, c.last.queued, c.last.rounds = ran, queued, rounds
	return c.ran, c.queued
}
