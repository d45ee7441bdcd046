package sim

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A courier knows of a commit half a round trip before its holder, and what it is
// told about the other replicas is nearly always true by then. Faults and requests at
// random times seldom meet either moment, so these seek them out.

// waylay waits for a courier's batch, and then spoils some of the Raft traffic of its shelf.
func (n *nemesis) waylay() {
	var stop func()
	stop = n.Watch(func(holder, courier *Machine, m wire.Message) bool {
		if courierBatch, ok := m.(*wire.CourierBatch); ok {
			stop()
			n.spoil(replica.GroupID(courierBatch.Shelf), holder, courier)
		}
		return true
	})
	n.hold(never, stop)
}

func (n *nemesis) spoil(group replica.GroupID, holder, courier *Machine) {
	length := n.rng.scale(100*time.Millisecond, 2*time.Second)
	lose := func(what string, lost func(from, to *Machine, m *replica.Message) bool) {
		n.tracef("%s, whose courier is %s, %s for %v", holder, courier, what, length)
		n.hold(length, n.Watch(func(from, to *Machine, m wire.Message) bool {
			raft, ok := m.(*replica.Message)
			return !ok || raft.Group != group || !lost(from, to, raft)
		}))
	}
	switch n.rng.IntN(4) {
	case 0:
		lose("gets entries to nobody else", func(from, to *Machine, m *replica.Message) bool {
			return from == holder && to != courier && len(m.Entries) > 0
		})
	case 1: // its batches wait for entries that the next leader will not have
		lose("gets no entries out of its region", func(from, to *Machine, m *replica.Message) bool {
			return from == holder && to.Region != holder.Region && len(m.Entries) > 0
		})
		n.later(length, func() { n.isolate(n.In(holder.Region)) })
	default:
		lose("hears no replica abroad", func(from, to *Machine, _ *replica.Message) bool {
			return to == holder && from.Region != holder.Region
		})
	}
}

// startChasing notes who gives what by courier, and makes names to look for in listings.
func (cs *clients) startChasing(length time.Duration) {
	cs.givers = map[object.Key]*Machine{}
	cs.cluster.Watch(func(from, _ *Machine, m wire.Message) bool {
		if courierBatch, ok := m.(*wire.CourierBatch); ok {
			for _, key := range carriedKeys(courierBatch) {
				cs.givers[key] = from
			}
		}
		return true
	})
	for range int(cs.Chasers * float64(cs.Operations) / 10) {
		cs.later(cs.rng.between(0, length), func() {
			key := cs.newKey(keepPrefix, cs.regions)
			cs.send(cs.put(key, cs.newValue())).then = func() { cs.later(time.Microsecond, func() { cs.list(string(key)) }) }
		})
	}
}

func carriedKeys(courierBatch *wire.CourierBatch) (keys []object.Key) {
	for _, deferred := range courierBatch.Messages {
		m, _ := deferred.Open()
		if offer, ok := m.(*wire.Parcel); ok {
			keys = append(keys, offer.Parcel.Keys()...)
		}
	}
	return keys
}

// readOthers reads objects that an answer did not name, the instant after it, at the
// proxies that had them last. An operation can depend on writes that its client never saw.
func (cs *clients) readOthers() {
	cs.later(time.Microsecond, func() {
		c := cs.cluster
		for range 3 {
			key := cs.key()
			if s := c.atlas.Shelf(c.checker.current[key].shelf); s != nil {
				cs.readAt(key, c.MachineOf(s.Home))
			}
			if giver := cs.givers[key]; giver != nil {
				cs.readAt(key, giver)
			}
		}
	})
}

// chase reads an object whose write has just been answered, at the proxies that may not know yet.
func (cs *clients) chase(key object.Key, holder *Machine) {
	cs.later(time.Microsecond, func() {
		cs.readAt(key, holder)
		if giver := cs.givers[key]; giver != nil && giver != holder {
			cs.readAt(key, giver)
		}
	})
}
