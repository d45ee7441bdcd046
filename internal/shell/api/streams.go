package api

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/watch"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	monotonic "github.com/halden-market/fletch/internal/shell/clock"
	"github.com/halden-market/fletch/internal/shell/rawio"
	"github.com/halden-market/fletch/internal/watchcursor"
)

// streams serves all watchers from one goroutine, the writer, which runs while there are any.
// It makes passes over the streams that have something due, never waits for a client, and takes
// its turns at the throttle. The core only leaves its news in the topics.
type streams struct {
	server *Server
	// These wake the writer.
	published, arrived chan struct{}

	events, stales, dropped, evicted atomic.Uint64

	// prepaid is the writer's, and passes to the next.
	prepaid prepaidKeys

	mu       sync.Mutex
	topics   map[object.Key]*topic
	changed  []*topic              // whose latest copy the writer has not seen
	arrivals []*stream             // that the writer has not seen
	seats    admit.Ledger[*stream] // from open until forget, or until it has to give way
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
	shown    watch.Copy
	usual    usualChange
	encoded  []byte // the event of shown, or nil if nobody has needed it
	wanted   bool   // shown has gone to a stream that takes changes
	bases    []base // oldest first
	audience audience
	bytes    int  // as watchedMemory counts them
	untold   bool // its audience has not been queued since it changed
}

func (t *topic) event() []byte {
	if t.encoded == nil {
		t.encoded = encodeObject(&t.shown)
	}
	return t.encoded
}

func newStreams(s *Server) *streams {
	return &streams{server: s, published: make(chan struct{}, 1), arrived: make(chan struct{}, 1), topics: map[object.Key]*topic{}, quotas: watchQuotas{}}
}

func (ss *streams) count() int {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return ss.seats.Total()
}

// open returns a stream that has not started.
func (ss *streams) open(x *exchange, keys []object.Key, valid func(object.Millis) bool) (*stream, *problem.Problem) {
	now := monotonic.Mono()
	s := &stream{conn: x.conn, owner: x.Credential().Caller(), valid: valid, keys: make([]watched, len(keys)), began: now, paidAt: now, beatAt: now, tookAt: now}
	s.perRequest = x.PerRequest()
	s.leased, s.leaseEnds = x.Query("lease") == "true", now+watchcursor.LiveFor
	s.changes = x.Query("changes") == "true"
	ss.mu.Lock()
	defer ss.mu.Unlock()
	p := ss.quotas.check(s.owner, x.Identity != nil, keys, ss.topics)
	if p == nil && x.Identity != nil {
		p = payForNewKeys(ss.server.rates, keys, ss.topics)
	}
	if p != nil {
		ss.server.metrics.overWatched.Inc()
		return nil, p
	}
	if !ss.makeRoomFor(s.owner) {
		return nil, problem.Unavailable.Because("this proxy has too many watchers; use another")
	}
	s.seat = ss.seats.Add(s, s.owner, admit.Streaming, 1)
	for i, key := range keys {
		t := ss.topics[key]
		if t == nil {
			t = &topic{key: key}
			ss.topics[key] = t
		}
		t.users++
		keys[i] = t.key // valid keeps these, and a crowd should share them
		s.keys[i] = watched{t, watchcursor.New(now)}
	}
	ss.quotas.add(s)
	return s, nil
}

// makeRoomFor reports whether an owner may have another stream. A quarter of the connections are kept for
// requests. Beyond that, whoever has most streams loses her oldest, which the writer ends at its next turn.
func (ss *streams) makeRoomFor(o admit.Caller) bool {
	if 4*ss.seats.Total() < 3*ss.server.conns.Limit {
		return true
	}
	richer := ss.seats.RicherThan(o)
	if richer == nil {
		return false
	}
	victim := ss.seats.First(richer, admit.Anything)
	victim.seat.Remove()
	ss.server.conns.Close(&victim.conn.Connection)
	ss.evicted.Add(1)
	return true
}

// forget undoes open, and returns the stream's keys.
func (ss *streams) forget(s *stream) (keys []object.Key) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s.seat.Remove()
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
	outbox, err := rawio.NewOutbox(c.Socket.Conn, 2*ss.server.config.Limits.Write)
	if err != nil {
		ss.end(s)
		return
	}
	c.Socket.Outbox = outbox
	c.EndRequest() // so that a shutdown closes it
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.arrivals = append(ss.arrivals, s)
	if !ss.writing {
		ss.writing = true
		go (&streamWriter{streams: ss, all: map[*stream]struct{}{}}).run()
	}
	nudge(ss.arrived)
}

func (ss *streams) end(s *stream) {
	ss.server.conns.Close(&s.conn.Connection)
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
	nudge(ss.published)
}

func nudge(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
