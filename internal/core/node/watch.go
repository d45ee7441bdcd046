package node

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Watch makes Output.Watched carry the states of some keys, until Unwatch. It returns a refusal,
// or nil.
func (n *Node) Watch(keys []object.Key) *Answer {
	refused := n.readiness().vet(keys...)
	if refused == nil && !n.feeds.Watch(keys) {
		refused = refusal(object.Unavailable, "this proxy has too many keys watched, or a lost state of one of these; use another")
	}
	if refused != nil {
		return &Answer{Outcome: *refused, RetryAtOnce: n.readiness().elsewhere()}
	}
	return nil
}

// Unwatch undoes a Watch that was not refused.
func (n *Node) Unwatch(keys []object.Key) { n.feeds.Unwatch(keys) }

// LastVersion is that of watch.Feeds.
func (n *Node) LastVersion(key object.Key, timeout time.Duration, done func(_ object.Version, known bool)) {
	if n.readiness().vet(key) == nil {
		n.feeds.LastVersion(key, timeout, done)
	} else {
		done(0, false)
	}
}

// Resting implements watch.Node.
func (d *dispatcher) Resting(key object.Key) (version object.Version, here bool) {
	for _, s := range d.replicas.shelves {
		if s.open() {
			if version, here = s.executor.Resting(key); here {
				return version, true
			}
		}
	}
	return 0, false
}

// drainWatched passes the round's copies to the shell, on the shell's clock.
func (n *Node) drainWatched() {
	n.out.Watched = n.feeds.Drain(nil)
	for i := range n.out.Watched {
		n.out.Watched[i].AsOf -= uptime
	}
}

// onWatchAnswer has a state wait, like an answer, for its mark to reach the disk, since this proxy may be the commit's only witness.
func (n *Node) onWatchAnswer(m *wire.WatchAnswer) {
	n.witness.AfterSave(m, func() { n.gate.PassState(m, n.feeds.OnAnswer) })
}
