package exec

import (
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// sharedBytes bounds the values in the answer to a shared read, but for the last.
const sharedBytes = 1 << 20

// serveShared takes a shared read. It follows the rules of any read, and chooses all its values at one instant.
// It leaves out the objects that are not at rest here, or do not fit. Their readers then ask for themselves.
func (s *reads) serveShared(m *wire.SharedRead) {
	s.await(m.Keys, func() {
		answer := s.sharedAnswer(m)
		if !s.Leader.Tenure.ReadBarrier(func() { s.Env.Send(m.ReplyTo.Proxy, answer) }) {
			s.Node.Park(m)
		}
	})
}

func (s *reads) sharedAnswer(m *wire.SharedRead) *wire.Answer {
	now, room := s.Env.Now, s.Env.Scale.Of(sharedBytes)
	answer := newAnswer(s.Env, s.Leader, m.ReplyTo, wire.Route{}, object.Outcome{Got: make([]object.Value, len(m.Keys))})
	answer.Places = make([]object.Place, len(m.Keys))
	answer.Rates = make([]float32, len(m.Keys))
	for i, key := range m.Keys {
		if o := s.atRest(key); o != nil && !s.home.Unsettled(key) && room > 0 && s.Node.Throttles().Reads.Take(len(o.Value), now) {
			room -= len(o.Value)
			answer.Outcome.Got[i] = o.Visible()
			answer.Places[i] = object.Place{Shelf: s.ID, Moves: o.Moves}
			s.Stats.SharedRead(key, m.Uses[i], now)
		}
	}
	copy(answer.Rates, s.Stats.RatesIfHot(m.Keys, now))
	s.Stats.HotRequests(m.Readers, m.Calls, now)
	answer.Rush = s.rush()
	answer.Cut = s.Leader.Draft.Cut
	return answer
}
