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

// streams serves all watchers from one goroutine, the writer, which runs while there are any.
// It makes passes over the streams that have something due, never waits for a client, and takes
// its turns at the throttle. The core only leaves its news in the topics.
type streams struct {
	server *Server
	wake   chan struct{}

	events, stales, dropped atomic.Uint64

	mu       sync.Mutex
	topics   map[object.Key]*topic
	changed  []*topic  // whose latest copy the writer has not seen
	arrivals []*stream // that the writer has not seen
	opened   int       // streams, from open until forget
	quotas   watchQuotas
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
	return &streams{server: s, wake: make(chan struct{}, 1), topics: map[object.Key]*topic{}, quotas: watchQuotas{}}
}

func (ss *streams) count() int {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return ss.opened
}

// open returns a stream that has not started. A quarter of the connections are kept for requests.
func (ss *streams) open(x *exchange, keys []object.Key, valid func(object.Millis) bool) (*stream, *problem) {
	now := monotonic.Mono()
	s := &stream{conn: x.conn, owner: x.token.Name, valid: valid, keys: make([]watched, len(keys)), began: now, beatAt: now, tookAt: now}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if 4*ss.opened >= 3*ss.server.conns.limit {
		return nil, unavailable.because("this proxy has too many watchers; use another")
	}
	if p := ss.quotas.check(s.owner, x.identity != nil, keys, ss.topics); p != nil {
		ss.server.metrics.overWatched.Inc()
		return nil, p
	}
	ss.opened++
	for i, key := range keys {
		if ss.topics[key] == nil {
			ss.topics[key] = &topic{key: key, streams: map[*stream]struct{}{}}
		}
		ss.topics[key].users++
		s.keys[i] = watched{ss.topics[key], watch.NewCursor(now)}
	}
	ss.quotas.add(s)
	return s, nil
}

// forget undoes open, and returns the stream's keys.
func (ss *streams) forget(s *stream) (keys []object.Key) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.opened--
	ss.quotas.remove(s)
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
	outbox, err := rawio.NewOutbox(c.socket.Conn, 2*ss.server.config.Limits.Write)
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
		go (&streamWriter{streams: ss, all: map[*stream]struct{}{}}).run()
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
