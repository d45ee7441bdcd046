package transport

import (
	"runtime"
	"time"
)

const (
	// A link that carries frames for others is pinged along with them, at most
	// every probeEvery, and bypassed once the pong is late by grace. So an idle
	// relay costs nothing, and a busy one is never trusted for long.
	probeEvery = 100 * time.Millisecond
	grace      = 200 * time.Millisecond
	// A relay lags once all its pongs for lagFor have been slower, by lagBy, than
	// the best from its region. A passing burst is no reason to change relays.
	lagBy  = 50 * time.Millisecond
	lagFor = 3 * time.Second
	// assumedRTT stands in until the first pong.
	assumedRTT = 300 * time.Millisecond
)

// SetPoorRelay says whether other regions should prefer another relay to this proxy. One that
// stutters answers some pings promptly, so they could not tell for themselves.
func (l *Links) SetPoorRelay(poor bool) { l.poorRelay.Store(poor) }

// SetPace sets the least time between two writes on any link, at both ends.
func (l *Links) SetPace(pace time.Duration) { l.sender.pace.Store(int64(pace)) }

func (l *Links) pongKind() frameKind {
	if l.poorRelay.Load() {
		return framePoorPong
	}
	return framePong
}

func (s *sender) ping(c *conn, now time.Duration) {
	if c.pinged == 0 {
		c.pinged = now
		if c.watch == nil {
			c.watch = time.AfterFunc(c.rtt+grace/2, func() { s.checkOverdue(c) })
		} else {
			c.watch.Reset(c.rtt + grace/2)
		}
	}
	s.signal(c, framePing, uint64(now), now)
}

// pong lets the estimate of the round trip fall at once but rise only slowly,
// so that one stall does not blunt the detection of the next.
func (s *sender) pong(c *conn, sent, now time.Duration) {
	if c.pinged == 0 {
		return
	}
	c.watch.Stop()
	sample, r := max(1, now-sent), &s.table.regions[c.peer.region]
	r.observe(sample, now)
	if sample <= r.best+lagBy {
		c.slowSince = 0
		c.lags = false
	} else if c.slowSince == 0 {
		c.slowSince = now
	} else if now-c.slowSince > lagFor {
		c.lags = true
	}
	c.rtt = min(sample, c.rtt+grace/8)
	c.pinged = 0
	c.ponged = now
	c.overdue = false
}

// checkOverdue spends the second half of the grace making sure that this proxy would
// have heard the pong. One that is short of CPU must not blame its relays: going
// around them would reorder its messages and add to everybody's work.
func (s *sender) checkOverdue(c *conn) {
	for settled := false; !settled; {
		began := s.now()
		attentive := s.attentiveFor(grace / 2)
		s.mu.Lock()
		settled = c.peer.conn != c || c.pinged == 0 || c.pinged > began
		if !settled && attentive {
			settled = true
			c.overdue = true
			c.lags = true
			s.wake()
		}
		s.mu.Unlock()
	}
}

// attentiveFor waits, and reports whether goroutines ran promptly all the while.
func (s *sender) attentiveFor(d time.Duration) bool {
	const naps = 10
	began := s.now()
	for range naps {
		time.Sleep(d / naps)
		runtime.Gosched() // to the back of the queue, where readers wait too
	}
	return s.now()-began < d*3/2
}
