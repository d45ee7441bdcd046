package watch

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// States share their links with Raft. So a message ends at publishBytes, and a subscriber gets
	// publishRate bytes a second. A state that has to wait is replaced by the next.
	publishBytes = 256 << 10
	publishRate  = 16 << 20
	stateBytes   = 32 // beside its key and its value
	// subscribeKeys is the most keys in one Subscribe.
	subscribeKeys = 1024
)

// subscribers is the proxies that subscribe to feeds here, and what is due to them.
//
// Invariants:
//   - A subscriber is in byID while it has a subscription, and in waiting while one is due.
//   - A subscription is in its subscriber's list at most once.
type subscribers struct {
	env           *env.Env
	byID          map[object.ProxyID]*subscriber
	waiting       []*subscriber
	subscriptions int
}

type subscriber struct {
	id            object.ProxyID
	stamps        heardStamps
	subscriptions int
	due           []*subscription
	paidAt        time.Duration // when all that it was sent will have had its time at publishRate
}

type subscription struct {
	feed      *feed
	to        *subscriber
	renewedAt time.Duration
	sent      object.Version // the last whose value it was sent
	due       bool
}

func newSubscribers(e *env.Env) subscribers {
	return subscribers{env: e, byID: map[object.ProxyID]*subscriber{}}
}

// renew finds or begins a subscription. It is nil if there is no room.
func (ss *subscribers) renew(f *feed, id object.ProxyID, stamp uint64) (s *subscription, begun bool) {
	switch i := slices.IndexFunc(f.subscriptions, func(s *subscription) bool { return s.to.id == id }); {
	case i >= 0:
		s = f.subscriptions[i]
	case ss.subscriptions < maxSubscriptions:
		s, begun = ss.begin(f, id), true
	default:
		return nil, false
	}
	s.renewedAt = ss.env.Now
	s.to.stamps.add(stamp, ss.env.Now)
	return s, begun
}

func (ss *subscribers) begin(f *feed, id object.ProxyID) *subscription {
	if ss.byID[id] == nil {
		ss.byID[id] = &subscriber{id: id}
	}
	s := &subscription{feed: f, to: ss.byID[id]}
	f.subscriptions = append(f.subscriptions, s)
	s.to.subscriptions++
	ss.subscriptions++
	return s
}

// expire ends the subscriptions to a feed that have not been renewed.
func (ss *subscribers) expire(f *feed) {
	f.subscriptions = slices.DeleteFunc(f.subscriptions, func(s *subscription) bool {
		if ss.env.Now-s.renewedAt < subscriptionLife {
			return false
		}
		ss.subscriptions--
		s.to.subscriptions--
		if s.to.subscriptions == 0 {
			delete(ss.byID, s.to.id)
		}
		return true
	})
}

// offerAll makes a feed's state due to all its subscribers but the one that it came from.
func (ss *subscribers) offerAll(f *feed, from object.ProxyID) {
	for _, s := range f.subscriptions {
		if s.to.id != from {
			ss.offer(s)
		}
	}
}

func (ss *subscribers) offer(s *subscription) {
	if s.due || s.feed.AsOf == 0 {
		return
	}
	if len(s.to.due) == 0 {
		ss.waiting = append(ss.waiting, s.to)
	}
	s.due = true
	s.to.due = append(s.to.due, s)
}

// publish sends what is due, as far as each subscriber's rate allows.
func (ss *subscribers) publish() {
	now := ss.env.Now
	ss.waiting = slices.DeleteFunc(ss.waiting, func(to *subscriber) bool {
		for len(to.due) > 0 && to.paidAt <= now {
			m, bytes := to.next(ss.env.Scale.Of(publishBytes))
			to.paidAt = max(to.paidAt, now-stateGap) + time.Duration(bytes)*time.Second/publishRate
			if len(m.States) > 0 {
				ss.env.Send(to.id, m)
			}
		}
		return len(to.due) == 0
	})
}

// next makes a message of the states that have been due longest, and closes it at most bytes.
// One that was asked for before the subscriber came cannot be dated, and goes only as a change to one that it was sent.
func (to *subscriber) next(most int) (m *wire.Publish, bytes int) {
	m = &wire.Publish{States: make([]wire.Published, 0, min(len(to.due), most/stateBytes))}
	done := 0
	for ; done < len(to.due) && bytes < most; done++ {
		s := to.due[done]
		s.due = false
		f := s.feed
		heard, found := to.stamps.before(f.proof.sentAt)
		if !found && (s.sent == 0 || s.sent == f.Version) {
			continue
		}
		state := wire.State{Key: f.Key, Version: f.Version, Exists: f.Exists(), Place: f.place}
		if s.sent != f.Version {
			state.Value = f.Value
		}
		s.sent = f.Version
		published := wire.Published{State: state, Undated: true}
		if found {
			published = wire.Published{State: state, Stamp: heard.stamp, After: f.proof.sentAt - heard.at + f.proof.after}
			published.Shelf, published.Permitted = f.proof.shelf, f.proof.permitted
		}
		m.States = append(m.States, published)
		bytes += stateBytes + len(state.Key) + len(state.Value)
	}
	to.due = slices.Delete(to.due, 0, done)
	return m, bytes
}

// asks gathers the subscriptions of one round, by the proxy that they are for. Those are few.
type asks []ask

type ask struct {
	to   object.ProxyID
	keys []wire.Interest
}

func (as *asks) add(to object.ProxyID, interest wire.Interest) {
	i := slices.IndexFunc(*as, func(a ask) bool { return a.to == to })
	if i < 0 {
		i = len(*as)
		*as = append(*as, ask{to: to})
	}
	(*as)[i].keys = append((*as)[i].keys, interest)
}

func (as *asks) send(e *env.Env, stamp uint64) {
	for _, a := range *as {
		for keys := range slices.Chunk(a.keys, e.Scale.Of(subscribeKeys)) {
			e.Send(a.to, &wire.Subscribe{Stamp: stamp, Keys: keys})
		}
	}
	*as = nil
}
