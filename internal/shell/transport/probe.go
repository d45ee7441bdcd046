package transport

import (
	"runtime"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// A ping rides along with a link's frames, and the link is overdue once the pong is late by grace. So an idle link
	// costs nothing, and a busy one is never trusted for long. A relay is pinged more often, because proxies fail
	// far more often than the ways between them, and the retries of a failover must not go through the one that failed.
	probeEvery       = 100 * time.Millisecond
	probeDirectEvery = 300 * time.Millisecond
	grace            = 120 * time.Millisecond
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

func (l *Links) pongKind() frameKind {
	if l.poorRelay.Load() {
		return framePoorPong
	}
	return framePong
}

// ping sends one with the next flush.
func (s *sender) ping(c *conn, now time.Duration) {
	c.pingDue = true
	c.hurried = true
	s.touch(c, now)
}

// track keeps a batch that is about to be sealed, and ends it with a ping if one is due.
func (s *sender) track(c *conn, now time.Duration) {
	c.unconfirmed.keep(c.out.unsealed())
	if !c.pingDue {
		return
	}
	c.pingDue = false
	c.pinged = now
	if c.unconfirmed.oldestPing() == 0 {
		s.expectPong(c, c.rtt)
	}
	c.unconfirmed.pinged(now)
	c.out.signal(framePing, uint64(now))
}

func (s *sender) expectPong(c *conn, within time.Duration) {
	if c.watch == nil {
		c.watch = time.AfterFunc(within+grace/2, func() { s.checkOverdue(c) })
	} else {
		c.watch.Reset(within + grace/2)
	}
}

// largestPacket is that of a network with jumbo frames.
const largestPacket = 9000

// pad fills a packet, unless that was done lately. Where only large packets vanish, what follows then fails
// as real traffic would. A small ping or search by itself would pass.
func (s *sender) pad(c *conn, now time.Duration) {
	if (c.padded == 0 || now-c.padded > deadAfter) && s.prepareControl(c, now) {
		c.padded = now
		c.pingDue = true
		c.out.frame(frame{kind: framePadding, body: make([]byte, largestPacket)})
	}
}

// pong lets the estimate of the round trip fall at once but rise only slowly,
// so that one stall does not blunt the detection of the next.
func (s *sender) pong(c *conn, sent, now time.Duration) {
	if c.unconfirmed.oldestPing() == 0 {
		return
	}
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
	c.ponged = now
	c.overdue = false
	c.unconfirmed.confirm(sent)
	if next := c.unconfirmed.oldestPing(); next != 0 {
		s.expectPong(c, next-sent) // a link that keeps up with its pings is only slow
	} else {
		c.watch.Stop()
	}
}

// checkOverdue spends the second half of the grace making sure that this proxy would
// have heard the pong. One that is short of CPU must not blame its relays: going
// around them would reorder its messages and add to everybody's work.
func (s *sender) checkOverdue(c *conn) {
	began := s.now()
	for settled := false; !settled; {
		attentive := s.attentiveFor(grace / 2)
		s.mu.Lock()
		settled = c.peer.conn != c || c.unconfirmed.oldestPing() == 0 || c.ponged > began
		if !settled && attentive {
			settled = true
			c.lags = true
			s.bypass(c, s.now())
			s.wake()
		}
		s.mu.Unlock()
	}
}

// Doubt has nothing more go through a proxy until it has answered a ping. It is for
// a proxy that has just lost its shelves, which may be known before its links are overdue.
func (l *Links) Doubt(id object.ProxyID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p := l.table.peer(id); p != nil && p.healthy() {
		l.sender.ping(p.conn, l.now())
		l.sender.bypass(p.conn, l.now())
	}
}

// bypass makes a link overdue. If the other end has lost a large packet, the padding fails this direction too.
// Small heartbeats would otherwise keep a leader in office that hears nobody.
func (s *sender) bypass(c *conn, now time.Duration) {
	c.overdue = true
	s.pad(c, now)
	s.reroute(c, now)
	s.flush()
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
