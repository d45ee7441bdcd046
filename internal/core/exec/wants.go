package exec

import (
	"maps"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// wants sends this shelf's wants for the objects that its waiters lack, and queues those of
// other shelves. Its state is in the queues.
//
// Invariants, after every Flush:
//   - One want stands for all waiters of an object, and bears the rank of the oldest. That of a large one may wait: see AdmitUnannounced.
//   - Wants of other shelves are queued only for objects that are here.
//
// A want may be lost at any point, so its taker repeats it, and a holder forgets wants that
// are not repeated.
type wants struct {
	*Shelf
	policy Policy
	// serve takes a message as if it had just arrived.
	serve func(wire.KeyRouted)
}

// enqueue takes another shelf's want for an object that is here.
func (s *wants) enqueue(m *wire.Want) {
	if !s.policy.AdmitWant(m) {
		return
	}
	key := m.Route.Key
	if !m.HasRoom && !s.AdmitUnannounced(key, m.Taker) {
		s.Router.SendToShelf(&wire.WantAck{Taker: m.Taker, Key: key, NeedsRoom: s.Object(key).Size()})
		return
	}
	if m.Route.Retry {
		s.Router.SendToShelf(&wire.WantAck{Taker: m.Taker, Key: key})
	}
	q := s.Queues.Open(key)
	q.Wants = EnqueueWant(q.Wants, m)
	q.WantedAt = s.Env.Now
	s.Queues.MarkDirty(key)
}

// onAck takes news of this shelf's own want.
func (s *wants) onAck(m *wire.WantAck) {
	q := s.Queues.Get(m.Key)
	if q == nil || s.Holds(m.Key) {
		return
	}
	q.stranded = m.Stranded
	switch {
	case m.Stranded: // the next tick warns the waiters
	case m.LastSeen.Shelf != 0: // the want is still chasing the object
		if m.LastSeen.Moves > q.Place.Moves {
			q.heardAt = s.Env.Now
			q.Place = m.LastSeen
		}
	case m.NeedsRoom != 0 && !q.intake.admitted:
		q.askedAt = 0
		q.intake.bytes = m.NeedsRoom
		s.Queues.MarkDirty(m.Key)
	case m.Declined.Seen:
		q.heardAt = s.Env.Now
		q.askedAt = 0
		q.Place = m.Declined.Place
		s.policy.Declined(m.Key, q, m.Declined)
		s.Queues.MarkDirty(m.Key)
	default: // it is queued at the holder
		q.heardAt = s.Env.Now
	}
}

// pursue acts for all who need an object that is not on the shelf.
func (s *wants) pursue(key object.Key) {
	q := s.Queues.Get(key)
	if q == nil {
		return
	}
	unmet := q.Wants
	q.Wants = nil
	for _, want := range unmet {
		// The count of its hops is not reset. A want that never ended would outlive its
		// operation, and keep calling the object to a shelf where nobody waits.
		want.Route.Place = object.Place{Shelf: s.ID}
		want.Route.Retry = s.Starves(want.Age) // a retry goes straight to the holder
		s.serve(want)
	}
	s.policy.Missing(key, q)
	switch {
	case s.Holds(key): // the name had become unused, and one of those wants has allocated it again
	case len(q.Waiters) == 0:
		if q.askedAt != 0 {
			s.policy.Withdraw(wire.Want{Route: wire.Route{Key: key, Place: q.Place, Consulted: true}, Taker: s.ID, Age: q.askedFor})
		}
		delete(s.Queues.byKey, key)
	case q.askedAt == 0 && s.Queues.allStranded(q): // it would only go back and forth between such waiters
	case !s.makeRoom(q): // every tick tries again
	case q.askedAt == 0 || q.Waiters[0].Rank.Compare(q.askedFor) < 0:
		s.ask(key, q, false)
	}
}

// ask sends one want on behalf of all who wait here for an object.
func (s *wants) ask(key object.Key, q *Queue, again bool) {
	now := s.Env.Now
	if q.askedAt == 0 {
		q.heardAt = now
		q.stranded = false
	}
	q.askedAt = now
	q.askedFor = q.Waiters[0].Rank
	if forward := s.Leader.Draft.Forwards.Get(key); forward.Moves > q.Place.Moves {
		q.Place = forward
	}
	route := wire.Route{Key: key, Place: q.Place, Consulted: true, Retry: again}
	if again && now-q.heardAt > unreachableAfter {
		route.Place = object.Place{}
		route.Durable = true
	}
	want := s.policy.Ask(wire.Want{Route: route, Taker: s.ID, Age: q.askedFor, HasRoom: q.intake.admitted}, q)
	if want != nil && !s.Leader.OnKeyCommit(key, func() { s.Node.Route(want) }) {
		s.Node.Route(want)
	}
}

// hurry brings the next repeat of every want forward.
func (s *wants) hurry() {
	for _, q := range s.Queues.byKey {
		if q.askedAt != 0 {
			q.askedAt = min(q.askedAt, s.Env.Now-AskAgainAfter*3/4)
		}
	}
}

// tick repeats this shelf's wants, warns those who wait for a stranded shelf, and forgets the wants
// that other shelves no longer repeat.
func (s *wants) tick() {
	now := s.Env.Now
	for _, key := range slices.Sorted(maps.Keys(s.Queues.byKey)) {
		q := s.Queues.Get(key)
		s.Queues.MarkDirty(key)
		if now-q.WantedAt > 2*AskAgainAfter {
			q.Wants = nil
		}
		if len(q.Waiters) > 0 && s.Lacks(key) && q.askedAt != 0 && now-q.askedAt > AskAgainAfter {
			s.ask(key, q, true)
		}
		if q.stranded && s.Lacks(key) {
			for _, w := range q.Waiters {
				w.warn(s.Env)
			}
		}
	}
}
