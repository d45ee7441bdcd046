package api

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/watch"
	monotonic "github.com/halden-market/fletch/internal/shell/clock"
	"github.com/halden-market/fletch/internal/shell/rawio"
)

const (
	// reviewEvery is how often all streams are looked over for what is due without news.
	reviewEvery = 50 * time.Millisecond
	// A pass is given passTime for each of its writes, and longestPass at most. So a few watchers
	// get every state at once, and hundreds share the states of 100 ms in one write each.
	passTime    = 200 * time.Microsecond
	longestPass = 100 * time.Millisecond
	// turnCost is that of looking at one key of a stream, and debtLimit how much work is paid for at once.
	turnCost  = 50 * time.Nanosecond
	debtLimit = 250 * time.Microsecond
)

// PassLength is the least time from the start of a pass that made some writes to the start of the next.
func PassLength(writes int, _ float64) time.Duration {
	return min(time.Duration(writes)*passTime, longestPass)
}

// streams serves all watchers from one goroutine, the writer, which runs while there are any.
// It makes passes over the streams that have something due, never waits for a client, and takes
// its turns at the throttle like any other caller. The core only leaves its news in the topics.
type streams struct {
	server *Server
	wake   chan struct{}

	events, stales, dropped atomic.Uint64

	mu       sync.Mutex
	topics   map[object.Key]*topic
	changed  []*topic  // whose latest copy the writer has not seen
	arrivals []*stream // that the writer has not seen
	opened   int       // streams, from open until forget
	writing  bool
}

// topic is a key that is watched here.
type topic struct {
	key object.Key

	// streams.mu guards these.
	users   int
	latest  watch.Copy
	changed bool

	// These are the writer's.
	shown   watch.Copy
	encoded []byte // the event of shown, or nil if nobody has needed it
	streams map[*stream]struct{}
}

func (t *topic) event() []byte {
	if t.encoded == nil {
		t.encoded = encodeObject(&t.shown)
	}
	return t.encoded
}

func newStreams(s *Server) *streams {
	return &streams{server: s, wake: make(chan struct{}, 1), topics: map[object.Key]*topic{}}
}

func (ss *streams) count() int {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return ss.opened
}

// open returns a stream that has not started, or nil if there are too many. A quarter of
// the connections are kept for requests.
func (ss *streams) open(c *conn, keys []object.Key, valid func(object.Millis) bool) *stream {
	s := &stream{conn: c, valid: valid, keys: make([]watched, len(keys)), tookAt: monotonic.Mono()}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if 4*ss.opened >= 3*ss.server.conns.limit {
		return nil
	}
	ss.opened++
	for i, key := range keys {
		if ss.topics[key] == nil {
			ss.topics[key] = &topic{key: key, streams: map[*stream]struct{}{}}
		}
		ss.topics[key].users++
		s.keys[i] = watched{ss.topics[key], watch.NewCursor(s.tookAt)}
	}
	return s
}

// forget undoes open, and returns the stream's keys.
func (ss *streams) forget(s *stream) (keys []object.Key) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.opened--
	for _, w := range s.keys {
		keys = append(keys, w.topic.key)
		w.topic.users--
		if w.topic.users == 0 {
			delete(ss.topics, w.topic.key)
		}
	}
	return keys
}

// start hands a stream and its connection to the writer.
func (ss *streams) start(s *stream) {
	c := s.conn
	_ = c.SetDeadline(time.Time{})
	outbox, err := rawio.NewOutbox(c.socket.Conn)
	if err != nil {
		ss.end(s)
		return
	}
	c.socket.outbox = outbox
	c.state.CompareAndSwap(serving, waiting) // so that a shutdown closes it
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.arrivals = append(ss.arrivals, s)
	if !ss.writing {
		ss.writing = true
		go (&writer{streams: ss, all: map[*stream]struct{}{}}).run()
	}
	ss.nudge()
}

func (ss *streams) end(s *stream) {
	ss.server.conns.close(s.conn)
	ss.server.backend.Unwatch(ss.forget(s))
}

func (ss *streams) publish(copies []watch.Copy) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, c := range copies {
		t := ss.topics[c.Key]
		if t == nil {
			continue
		}
		t.latest = c
		if !t.changed {
			t.changed = true
			ss.changed = append(ss.changed, t)
		}
	}
	ss.nudge()
}

func (ss *streams) nudge() {
	select {
	case ss.wake <- struct{}{}:
	default:
	}
}

// writer is the state of the goroutine that writes to the streams.
type writer struct {
	*streams
	all        map[*stream]struct{}
	due        []*stream // for the next pass
	reviewedAt time.Duration
	// crowded is set while the events that blocked streams have begun exceed Limits.AnswerBytes.
	crowded bool
	debt    time.Duration // work that the throttle has yet to be told of
	scratch [writeBytes + 2*object.MaxKeyBytes]byte
}

func (w *writer) run() {
	timer := time.NewTimer(reviewEvery)
	defer timer.Stop()
	for w.stay() {
		began := monotonic.Mono()
		w.takeNews()
		if began-w.reviewedAt >= reviewEvery {
			w.review(began)
		}
		writes := w.pass()
		time.Sleep(began + PassLength(int(writes), 0) - monotonic.Mono())
		if len(w.due) == 0 {
			timer.Reset(w.reviewedAt + reviewEvery - monotonic.Mono())
			select {
			case <-w.wake:
			case <-timer.C:
			}
		}
	}
}

// stay reports whether there are streams, and otherwise makes way for another writer.
func (w *writer) stay() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.writing = len(w.all)+len(w.arrivals) > 0
	return w.writing
}

func (w *writer) takeNews() {
	w.mu.Lock()
	changed, arrivals := w.changed, w.arrivals
	w.changed, w.arrivals = nil, nil
	for _, t := range changed {
		if t.latest.Version != t.shown.Version {
			t.encoded = nil
		}
		t.shown = t.latest
		t.changed = false
	}
	w.mu.Unlock()
	for _, s := range arrivals {
		w.all[s] = struct{}{}
		for _, k := range s.keys {
			k.topic.streams[s] = struct{}{}
		}
		w.enqueue(s)
	}
	for _, t := range changed {
		for s := range t.streams {
			if !s.blocked() { // a review will try those
				w.enqueue(s)
			}
		}
	}
}

func (w *writer) enqueue(s *stream) {
	if !s.queued {
		s.queued = true
		w.due = append(w.due, s)
	}
}

// review finds the streams whose time has come.
func (w *writer) review(now time.Duration) {
	w.reviewedAt = now
	kept := 0
	begun := map[*byte]bool{} // events, by their last bytes
	for s := range w.all {
		if now >= s.wakeAt {
			w.enqueue(s)
		}
		if last := len(s.rest) - 1; last >= 0 && !begun[&s.rest[last]] {
			begun[&s.rest[last]] = true
			kept += object.MaxValueBytes
		}
	}
	w.crowded = kept > w.server.config.Limits.AnswerBytes
}

// pass gives a turn to each stream that is due, and returns how many writes that took.
func (w *writer) pass() (writes uint64) {
	due := w.due
	w.due = nil
	var count tally
	now, wall := monotonic.Mono(), object.Millis(0)
	for _, s := range due {
		if w.debt >= debtLimit {
			_ = w.server.throttle.wait(caller{token: "\x00watchers"}, w.debt, nil)
			w.debt = 0
			w.takeNews() // the rest of a long pass should not get old states
			wall = 0
		}
		if wall == 0 {
			wall = w.server.clock.now()
			now = monotonic.Mono()
		}
		w.turn(s, now, wall, &count)
	}
	w.events.Add(count.events)
	w.stales.Add(count.stales)
	return count.writes
}

func (w *writer) turn(s *stream, now time.Duration, wall object.Millis, count *tally) {
	if !s.valid(wall) {
		w.drop(s)
		return
	}
	socket := &s.conn.socket
	socket.credit = 0
	more, err := s.send(now, w.scratch[:], count)
	w.debt += turnCost*time.Duration(len(s.keys)) - socket.credit
	switch {
	case err != nil:
		w.drop(s)
	case s.blocked() && now-s.tookAt > w.patience(s):
		w.dropped.Add(1)
		w.drop(s)
	case more:
		w.due = append(w.due, s)
	default:
		s.queued = false
	}
}

// patience is how long a stream may take nothing.
func (w *writer) patience(s *stream) time.Duration {
	if w.crowded && s.rest != nil {
		return answerGrace
	}
	return w.server.config.Limits.Write
}

func (w *writer) drop(s *stream) {
	delete(w.all, s)
	for _, k := range s.keys {
		delete(k.topic.streams, s)
	}
	w.end(s)
}
