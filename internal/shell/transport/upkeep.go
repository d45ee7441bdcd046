package transport

import (
	"errors"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

const (
	upkeepEvery = 500 * time.Millisecond
	// A quiet link is pinged soon if it was used lately, and otherwise often
	// enough to keep firewalls from forgetting it.
	pingBusyAfter = time.Second
	pingIdleAfter = 5 * time.Second
	// A link is redialed long before TCP, with its growing pauses, would recover.
	deadAfter = 3 * time.Second
	// A link that neither end wants is pinged by neither, and so falls silent. Both ends stop
	// using it well before either hangs up, or a frame could be on its way just then.
	retiredAfter  = 10 * time.Second
	unwantedAfter = 15 * time.Second
)

var (
	errSilent   = errors.New("it does not answer")
	errUnwanted = errors.New("the link is no longer needed")
)

func (l *Links) keepUp() {
	ticker := time.NewTicker(upkeepEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-l.nudge:
		case <-l.ctx.Done():
			return
		}
		l.upkeep()
	}
}

func (l *Links) upkeep() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.now()
	for i := range l.table.regions {
		if r := &l.table.regions[i]; atlas.RegionID(i) != l.table.home {
			l.table.reviewRelay(r, now)
		}
	}
	for _, p := range l.table.peers {
		if p.conn != nil {
			l.noteLink(now)
			l.tend(p.conn, now)
		} else if l.table.wants(p) && p.dialing == 0 && !p.cut {
			p.dialing = now
			l.spawn(func() { l.dialer.redial(p) })
		}
		if p.broken(now) {
			l.sender.seek(p, now) // even with nothing new to send: frames may be unconfirmed, and the status names the pair
		}
	}
	l.sender.retryParked(now)
	l.sender.flush()
}

// noteLink keeps this proxy from counting as an orphan, unless its links are only to proxies that are as far behind.
func (l *Links) noteLink(now time.Duration) {
	if !l.behind() {
		l.table.lastLink = now
	}
}

// tend ends a link that is dead or unwanted, and pings one that has been quiet.
func (l *Links) tend(c *conn, now time.Duration) {
	silence, quiet := now-c.heard, now-min(c.heard, c.spoke)
	busy := now-c.used < pingIdleAfter
	c.retired = silence > retiredAfter && !l.table.wants(c.peer)
	unanswered := c.unconfirmed.oldestPing()
	// Further messages would have brought a ping. Pongs bring none, and a peer that hears nothing keeps asking for those.
	lull := now-c.wrote > probeDirectEvery || now-c.pinged > 2*probeDirectEvery
	trailing := unanswered == 0 && len(c.unconfirmed.frames) > 0 && lull // no ping has followed them
	switch {
	case unanswered != 0 && min(now-unanswered, silence) > deadAfter:
		c.peer.failed = now
		l.table.hangUp(c.peer, errSilent)
	case silence > unwantedAfter:
		l.table.hangUp(c.peer, errUnwanted)
	case c.overdue, trailing, busy && quiet > pingBusyAfter, quiet > pingIdleAfter && l.table.wants(c.peer):
		l.sender.ping(c, now)
	case !busy:
		c.out.shrink(0)
		c.unconfirmed.take()
	}
}
