package transport

import (
	"crypto/tls"
	"time"
)

// maxQueued bounds the bytes that wait on one link. A message of any size is
// let in below it, so that none is too large ever to be sent.
const maxQueued = 16 << 20

// conn is a link to one peer. Links.mu guards all that changes.
type conn struct {
	peer        *peer
	tls         *tls.Conn
	socket      *socket
	incarnation uint64 // the peer's

	out     outbox
	dirty   bool          // it is in Links.dirty
	hurried bool          // it has bytes that must not linger
	sealed  time.Duration // when a batch that could have lingered was last closed
	lastDue time.Duration // when its last delayed batch leaves

	born, heard, spoke time.Duration
	used               time.Duration // for anything but pings
	pinged             time.Duration // the oldest unanswered ping, or 0
	ponged             time.Duration
	rtt                time.Duration
	watch              *time.Timer // runs while a ping is unanswered
	slowSince          time.Duration
	overdue            bool // until the next pong
	lags               bool // until the next prompt one
}

// prepare readies a link to take a frame for target, if it has room.
func (l *Links) prepare(c *conn, target *peer, now time.Duration) bool {
	if c.out.size()+c.socket.backlogged() >= maxQueued {
		l.counts.Dropped++
		return false
	}
	if c.peer != target && c.pinged == 0 && now-c.ponged > probeEvery {
		l.ping(c, now)
	}
	c.used = now
	l.touch(c, now)
	return true
}

// touch puts a link on the list for the next flush.
func (l *Links) touch(c *conn, now time.Duration) {
	c.spoke = now
	if !c.dirty {
		c.dirty = true
		l.dirty = append(l.dirty, c)
	}
}

// signal queues a control frame. These may exceed maxQueued, within reason, or
// a link that is merely full would pass for dead.
func (l *Links) signal(c *conn, kind frameKind, number uint64, now time.Duration) {
	if c.out.size()+c.socket.backlogged() < 2*maxQueued {
		c.out.signal(kind, number)
		c.hurried = true
		l.touch(c, now)
	}
}

// Requests that cross between regions have a long way to go anyhow, so on a link
// that has just been written they linger for company. A quiet link never waits,
// and the holder of a hot object gets a few large packets from each relay, not
// thousands of small ones. The more links are that busy, the longer they linger.
const (
	leastLinger = 8 * time.Millisecond
	mostLinger  = 20 * time.Millisecond
)

func (l *Links) flush() {
	now, lingering := l.now(), l.dirty[:0]
	linger := min(max(time.Duration(len(l.dirty))*time.Millisecond, leastLinger), mostLinger)
	for _, c := range l.dirty {
		if due := c.sealed + linger; !c.hurried && now < due {
			lingering = append(lingering, c)
			l.flushBy(due, now)
			continue
		}
		if !c.hurried {
			c.sealed = now
		}
		c.dirty, c.hurried = false, false
		if n := c.out.seal(); !l.delay(c, n) {
			l.write(c, n)
		}
	}
	clear(l.dirty[len(lingering):])
	l.dirty = lingering
}

// flushBy makes sure of another flush no later than due.
func (l *Links) flushBy(due, now time.Duration) {
	switch {
	case l.lingerUntil > now && l.lingerUntil <= due:
		return
	case l.lingerer == nil:
		l.lingerer = time.AfterFunc(due-now, l.Flush)
	default:
		l.lingerer.Reset(due - now)
	}
	l.lingerUntil = due
}

// write sends the oldest n bytes of a link's outbox.
func (l *Links) write(c *conn, n int) {
	if c.peer.conn == c && !c.peer.cut {
		if _, err := c.tls.Write(c.out.peek(n)); err != nil {
			l.hangUp(c.peer, err)
		}
	}
	c.out.discard(n)
}
