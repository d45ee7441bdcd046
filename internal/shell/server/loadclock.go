package server

import "time"

// loadClock tells how much of the process's time is the load of its operations.
//
// Usually all of it is. But while a crowd or a flood has processors of its own, the process's clocks say nothing about
// operations. Nor can that work be timed and subtracted, since much of it is garbage, and threads that wake or wait.
// So the load is then the time that rounds take, since the sockets have other processors. Many threads also wait for each
// other, so the machine is short of cores only if they wait longer than they run. Rounds get their part of that excess.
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
		own := min(rounds-c.last.rounds, worked)
		worked, waited = own, time.Duration(float64(max(waited-worked, 0))*float64(own)/float64(worked))
	}
	c.ran += worked
	c.queued += waited
	c.wasAside = aside
	c.last.ran, c.last.queued, c.last.rounds = ran, queued, rounds
	return c.ran, c.queued
}
