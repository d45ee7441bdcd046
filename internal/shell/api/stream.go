package api

import (
	"strconv"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/watch"
	"github.com/halden-market/fletch/internal/shell/api/admit"
)

const (
	heartbeatEvery = time.Second
	// A lease is renewed out of turn once it has less than renewBefore left, if that adds leastRenewal to it.
	renewBefore, leastRenewal = 600 * time.Millisecond, 100 * time.Millisecond
	// writeBytes is the most that one write has, and so the most that a connection keeps.
	writeBytes = 8 << 10
	// turnBytes is about the most that a stream is sent before the next has its turn.
	turnBytes = 64 << 10
)

// stream is one watcher's connection. It has no goroutine and no queue: its cursors say
// what it has been told, and the topics have the rest.
type stream struct {
	conn  *conn
	owner admit.Caller
	seat  admit.Entry                  // in streams.seats
	cost  admit.Entry                  // in watchedMemory.costs
	valid func(now object.Millis) bool // whether its token still is
	keys  []watched
	// first is the key to look at first, so that busy ones cannot starve the others.
	first int
	// rest is the end of an event that has been begun.
	rest []byte

	// leased is set if its client has asked for leases, and leaseEnds is when the latest ends. See watch.LiveFor.
	leased    bool
	leaseEnds time.Duration

	// epoch is the cluster's, as of this turn. Its client takes it for 0 until it is told another.
	epoch, toldEpoch object.Epoch

	// perRequest is how much of its user's rate one request takes. It is 0 for a service token.
	perRequest time.Duration

	began  time.Duration
	paidAt time.Duration // for its absent keys
	beatAt time.Duration // when it was last given a heartbeat
	tookAt time.Duration // when the connection last took something
	wakeAt time.Duration // when it needs a turn even without news
	queued bool          // for a turn
}

type watched struct {
	topic  *topic
	cursor watch.Cursor
}

// tally counts what was sent.
type tally struct {
	events, stales uint64
	// writes leaves out those with only a heartbeat. They come no oftener if passes are short, so quiet
	// streams are no reason to make others wait.
	writes uint64
}

// blocked reports whether the client has yet to take what it was last sent.
func (s *stream) blocked() bool { return !s.conn.Socket.Outbox.Empty() }

// send writes what is due, as far as the connection takes it at once. It reports whether more is due.
func (s *stream) send(now time.Duration, scratch []byte, count *tally) (more bool, err error) {
	if s.blocked() {
		s.conn.Socket.Credit -= admit.SyscallCost
		taken, err := s.conn.Socket.Outbox.Flush()
		if taken > 0 {
			s.tookAt = now
		}
		s.wakeAt = now + min(now-s.tookAt, heartbeatEvery) // ever less often, so that it costs others little
		if err != nil || s.blocked() {
			return false, err
		}
	}
	for sent := 0; sent < turnBytes; {
		b := s.fill(scratch[:0], now, count)
		if len(b) > 0 {
			count.writes++
		}
		if s.owesHeartbeat(len(b), now) {
			b = s.appendHeartbeat(b, now, s.lease(now))
		}
		if len(b) == 0 {
			s.wakeAt = s.nextEvent(now)
			return false, nil
		}
		s.tookAt = now
		s.wakeAt = now
		s.conn.Socket.Credit -= eventCost
		if _, err := s.conn.Write(b); err != nil || s.blocked() {
			return false, err
		}
		sent += len(b)
	}
	return true, nil
}

// owesHeartbeat reports whether one should follow the bytes that fill has given. A heartbeat says that
// all has been told, so it never follows a full write. It comes early if that saves it a write of its own.
func (s *stream) owesHeartbeat(filled int, now time.Duration) bool {
	switch {
	case filled >= writeBytes:
		return false
	case s.leased && now >= s.leaseEnds-renewBefore && s.lease(now) >= s.leaseEnds+leastRenewal:
		return true
	case filled == 0:
		return now-s.beatAt >= heartbeatEvery
	}
	return now-s.beatAt >= heartbeatEvery/2
}

// lease is until when its client may take its keys for live, once all has been told.
func (s *stream) lease(now time.Duration) time.Duration {
	until := now + watch.LiveFor
	for i := range s.keys {
		until = s.keys[i].cursor.Lease(&s.keys[i].topic.shown, until)
	}
	return until
}

// appendHeartbeat appends a comment with the stream's age in milliseconds. By it a client can tell a quiet stream
// from a dead one, and news from what has been waiting in buffers. The age at which its lease ends may follow.
//
// A new epoch comes before it, so that a page that only watches need not ask for that before it writes. Other readers ignore such a field.
func (s *stream) appendHeartbeat(b []byte, now, leaseEnds time.Duration) []byte {
	if s.epoch != s.toldEpoch {
		s.toldEpoch = s.epoch
		b = append(strconv.AppendUint(append(b, "epoch: "...), uint64(s.epoch), 10), "\n\n"...)
	}
	s.beatAt, s.leaseEnds = now, leaseEnds
	b = strconv.AppendInt(append(b, ": "...), (now - s.began).Milliseconds(), 10)
	if s.leased {
		b = strconv.AppendInt(append(b, ' '), max(leaseEnds-s.began, 0).Milliseconds(), 10)
	}
	return append(b, "\n\n"...)
}

// fill appends events, up to about writeBytes.
func (s *stream) fill(b []byte, now time.Duration, count *tally) []byte {
	for idle := 0; idle < len(s.keys) && len(b) < writeBytes; {
		if s.rest != nil {
			b = s.resume(b)
			continue
		}
		w := &s.keys[s.first]
		s.first = (s.first + 1) % len(s.keys)
		switch w.cursor.Next(&w.topic.shown, now) {
		case watch.Nothing:
			idle++
			continue
		case watch.Object:
			s.rest = w.topic.event()
		case watch.Stale:
			b = appendNotice(b, "stale", w.topic.key)
			count.stales++
		case watch.Live:
			if until := w.cursor.Lease(&w.topic.shown, s.leaseEnds); s.leased && until < s.leaseEnds { // it was granted without this key
				b = s.appendHeartbeat(b, now, until)
			}
			b = appendNotice(b, "live", w.topic.key)
		}
		idle = 0
		count.events++
	}
	return b
}

func (s *stream) resume(b []byte) []byte {
	n := min(len(s.rest), writeBytes-len(b))
	b = append(b, s.rest[:n]...)
	s.rest = s.rest[n:]
	if len(s.rest) == 0 {
		s.rest = nil
	}
	return b
}

func (s *stream) nextEvent(now time.Duration) time.Duration {
	next := s.beatAt + heartbeatEvery
	if renewAt := s.leaseEnds - renewBefore; s.leased && renewAt > now { // after that, only news can renew it
		next = min(next, renewAt)
	}
	for i := range s.keys {
		if at, needed := s.keys[i].cursor.Wake(&s.keys[i].topic.shown); needed {
			next = min(next, at)
		}
	}
	return next
}
