package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/watch"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/internal/watchcursor"
)

// watchers are the clients that watch. Each keeps a stream open, and now and then stalls, or
// starts again at another proxy.
type watchers struct {
	cluster *Cluster
	rng     rng
	clients *clients
	all     []*watcher
	stopped bool
	// reads has the states that were shown, for the history. Each must be a right answer to
	// a read that lasts from the start of its stream.
	reads []history.Record
}

type watcher struct {
	keys   []object.Key
	stream *Stream
	seen   map[object.Key]object.Version // over all its streams
}

// maxWatchedReads keeps the history's check quick.
const maxWatchedReads = 2000

func newWatchers(c *Cluster, cs *clients) *watchers {
	return &watchers{cluster: c, clients: cs, rng: newRng(c.options.Seed, watcherStream)}
}

func (ws *watchers) start(count int, length time.Duration) {
	for range count {
		w := &watcher{seen: map[object.Key]object.Version{}}
		for range ws.rng.count(1, 4) {
			if key := pick(ws.rng, ws.clients.keys[:pick(ws.rng, 2, len(ws.clients.keys))]...); !slices.Contains(w.keys, key) {
				w.keys = append(w.keys, key)
			}
		}
		ws.all = append(ws.all, w)
		ws.cluster.After(ws.rng.between(0, length/2), func() { ws.act(w) })
	}
	if count > 0 {
		ws.clients.answer = ws.chase
	}
}

// act is a watcher's next move.
func (ws *watchers) act(w *watcher) {
	if ws.stopped {
		return
	}
	stormy := !ws.clients.stopped
	if w.stream == nil || w.stream.Ended || stormy && ws.rng.chance(0.05) {
		ws.reopen(w)
	}
	w.stream.Stalled = stormy && ws.rng.chance(0.1)
	ws.cluster.After(ws.rng.scale(50*time.Millisecond, 2*time.Second), func() { ws.act(w) })
}

// chase may start a watch the instant that a write has been answered, when its holder may not yet know of the commit.
func (ws *watchers) chase(op *object.Operation) {
	w := pick(ws.rng, ws.all...)
	if !ws.clients.stopped && w.stream != nil && slices.Contains(w.keys, op.Keys[0]) && ws.rng.chance(0.03) {
		ws.reopen(w)
	}
}

func (ws *watchers) reopen(w *watcher) {
	if w.stream != nil {
		w.stream.Close()
	}
	s := pick(ws.rng, ws.cluster.machines...).Watch(w.keys...)
	w.stream = s
	s.hear = func(e WatchEvent) {
		if e.Kind != watchcursor.Object {
			return
		}
		if e.Version < w.seen[e.Key] && !ws.cluster.forked() {
			violate("a watcher that had seen version %d reconnects, and is shown %s", w.seen[e.Key], brief(e.Copy))
		}
		w.seen[e.Key] = e.Version
		if len(ws.reads) < maxWatchedReads {
			read := history.BeginRead(e.Key, s.began)
			read.Answer(object.Outcome{Got: []object.Value{e.Visible()}}, e.At)
			ws.reads = append(ws.reads, read)
		}
	}
}

// catchUp waits until the watchers at some machines are live, and have the newest states.
func (ws *watchers) catchUp(at func(*Machine) bool) (err error) {
	ws.cluster.Until(settleLimit, func() bool {
		err = nil
		for _, w := range ws.all {
			if s := w.stream; s != nil && !s.Ended && at(s.machine) && err == nil {
				err = ws.behind(s)
			}
		}
		return err == nil
	})
	return err
}

func (ws *watchers) behind(s *Stream) error {
	for i, key := range s.keys {
		var newest watch.Copy
		if o := ws.cluster.checker.current[key].Object; o != nil {
			newest = watch.Copy{Version: o.Version, Value: o.Value}
		}
		if t := s.told[i]; (!t.known || t.stale || t.state.Visible().Version != newest.Visible().Version) && !ws.cluster.forked() {
			return fmt.Errorf("a watcher of %s at %s stays at %s, and the newest is %s", key, s.machine, brief(t), brief(newest))
		}
	}
	return nil
}

// finish has all watchers catch up, and leave.
func (ws *watchers) finish() error {
	err := ws.catchUp(ws.cluster.member)
	ws.stopped = true
	for _, w := range ws.all {
		if w.stream != nil {
			w.stream.Close()
		}
	}
	return err
}
