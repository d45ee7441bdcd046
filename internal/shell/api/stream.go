package api

import (
	"strconv"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/watch"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/watchcursor"
)

const (
	heartbeatEvery = time.Second
	// A lease is renewed out of turn once it has less than renewBefore left, if that adds leastRenewal to it.
	renewBefore, leastRenewal = 600 * time.Millisecond, 100 * time.Millisecond
	// writeBytes is the most that one write has, and so the most that a connection keeps.
	writeBytes = 8 << 10
	// turnBytes is about the most that a stream is sent before the next has its turn.
	// One with many keys may have keyTurnBytes for each, or it would never be told all, and get no heartbeat.
	turnBytes, keyTurnBytes = 64 << 10, 1 << 10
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
	// changes is set if its client has asked for those.
	changes bool
	// staleAt is when the first of its live keys goes stale without news, as of the last time that all was told.
	staleAt time.Duration

	// leased is set if its client has asked for leases, and leaseEnds is when the latest ends. See watchcursor.LiveFor.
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
	queued bool          // for a turn. It stays set once the stream has ended
	broken bool          // its connection has failed
	ended  bool
}

type watched struct {
	topic  *topic
	cursor watchcursor.Cursor
}

// tally counts what was sent.
type tally struct {
	events, stales uint64
	// writes leaves out those with only a heartbeat. They come no oftener if passes are short, so quiet
	// streams are no reason to make others wait.
	writes uint64
	// compared is the bytes of the values that patches were made of.
	compared int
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
	for sent := 0; sent < max(turnBytes, keyTurnBytes*len(s.keys)); {
		b := s.fill(scratch[:0], now, count)
		if len(b) > 0 {
			count.writes++
		}
		told := len(b) < writeBytes
		if s.owesHeartbeat(len(b), now) {
			b = s.appendHeartbeat(b, now, s.lease())
		}
		if len(b) != 0 {
			s.tookAt = now
			s.wakeAt = now
			s.conn.Socket.Credit -= eventCost
			if _, err := s.conn.Write(b); err != nil || s.blocked() {
				return false, err
			}
		}
		if told {
			s.wakeAt = s.nextEvent(now)
			return false, nil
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
	case s.leased && now >= s.leaseEnds-renewBefore && s.lease() >= s.leaseEnds+leastRenewal:
		return true
	case filled == 0:
		return now-s.beatAt >= heartbeatEvery
	}
	return now-s.beatAt >= heartbeatEvery/2
}

// lease is until when its client may take its keys for live, once all has been told.
func (s *stream) lease() time.Duration { return s.staleAt - watch.StaleAfter + watchcursor.LiveFor }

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

// fill appends events, up to about writeBytes. If it appends less, all has been told.
//
// A crowd goes through this loop ten million times a second, so it calls nothing for a key that stays live, but to copy its change.
func (s *stream) fill(b []byte, now time.Duration, count *tally) []byte {
	b = s.resume(b)
	staleAt := now + watch.StaleAfter
	key, changed := s.first, -1 // b ends with a change of the latter
	for left := len(s.keys); left > 0 && len(b) < writeBytes; left-- {
		w := &s.keys[key]
		t, had := w.topic, w.cursor.Version()
		switch live := w.cursor.StaysLive(&t.shown, now); {
		case live && had == t.shown.Version:
		case live && s.changes && had == t.usual.version && len(t.usual.change) > 0 && len(b)+changeHeadBytes+len(t.usual.change) < writeBytes:
			w.cursor.Take(&t.shown)
			count.events++
			b, changed = append(appendChange(b, changed, key), t.usual.change...), key
		default:
			b, changed = s.appendEvents(b, changed, key, now, count)
		}
		if at, needed := w.cursor.Wake(&t.shown); needed {
			staleAt = min(staleAt, at)
		}
		key++
		if key == len(s.keys) {
			key, changed = 0, -1
		}
	}
	s.first = key
	if len(b) < writeBytes {
		s.first, s.staleAt = 0, staleAt
	}
	return b
}

// appendEvents appends what is due of one key. It takes and returns the key with whose change b ends, or -1.
func (s *stream) appendEvents(b []byte, changed, key int, now time.Duration, count *tally) (_ []byte, _ int) {
	w := &s.keys[key]
	for len(b) < writeBytes {
		had := w.cursor.Version()
		event := w.cursor.Next(&w.topic.shown, now)
		if event == watchcursor.Nothing {
			break
		}
		count.events++
		if event == watchcursor.Object && s.changes {
			w.topic.wanted = true
			if s.rest = w.topic.changeFrom(had, count); len(s.rest) > 0 {
				b, changed = s.resume(appendChange(b, changed, key)), key
				continue
			}
		}
		b, changed = s.appendEvent(b, w, event, now, count), -1
	}
	return b, changed
}

func (s *stream) appendEvent(b []byte, w *watched, event watchcursor.Event, now time.Duration, count *tally) []byte {
	switch event {
	case watchcursor.Stale:
		count.stales++
		return appendNotice(b, "stale", w.topic.key)
	case watchcursor.Live:
		if until := w.cursor.Lease(&w.topic.shown, s.leaseEnds); s.leased && until < s.leaseEnds { // it was granted without this key
			b = s.appendHeartbeat(b, now, until)
		}
		return appendNotice(b, "live", w.topic.key)
	default:
		s.rest = w.topic.event()
		return s.resume(b)
	}
}

func (s *stream) resume(b []byte) []byte {
	n := min(len(s.rest), max(writeBytes-len(b), 0))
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
	return min(next, s.staleAt)
}
