package origin

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// needs is what an origin knows of the keys that an operation's call has found (see exec/needs.go).
//
// A call that names only a cart may turn out to need a block that thousands want. It must then wait at
// that block's window like the others, or nothing would keep the block's holder from being swamped. So the
// cart's holder hands the request back, and it leaves again as if it had named all its keys.
//
// It keeps its request ID, and if the window has no room the origin cannot just refuse it: a copy of the first try may
// still run. It has the holder commit the refusal instead, which ends every copy under that request ID.
// It does the same if a found object is on a stranded shelf. A call may come upon that one late, and so be handed back again.
type needs struct {
	// op has the found keys too. It is nil until the request has been handed back.
	op *object.Operation
	// refusal is set if the window had no room, or a found object is stranded.
	refusal *wire.Answer
	// back is set until the request has left again.
	back bool
}

// isNews reports whether a request should start over with some found keys. Otherwise they come from a copy of an earlier try.
func (n *needs) isNews(found []object.Key) bool {
	if n.op == nil {
		return true
	}
	known := n.op.FoundKeys()
	dropped := func(key object.Key) bool { return !slices.Contains(found, key) }
	return !n.back && n.refusal == nil && len(found) > len(known) && !slices.ContainsFunc(known, dropped)
}

// startOver takes a request that has been handed back.
func (s *submitter) startOver(running *operation, found []object.Key) {
	if !running.needs.isNews(found) {
		return
	}
	r, op, windows := running.request, running.op.WithFound(found), &s.requests.windows
	running.needs.op, running.needs.back = op, true
	r.keys = op.Keys
	r.resendAt = r.deadline
	windows.leave(&r.place)
	leave := func(p place, refusal *wire.Answer) {
		if s.requests.pending[r.id] == nil {
			windows.leave(&p)
			return
		}
		if refusal == nil {
			r.place = p
		}
		running.needs.refusal, running.needs.back = refusal, false
		// The last try has been answered, so this is no retry.
		r.sends--
		r.misses = max(r.misses-1, 0)
		s.requests.transmit(r)
	}
	doubtful := slices.DeleteFunc(slices.Clone(found), func(key object.Key) bool { return !s.doubtful(key) })
	s.reads.readAll(doubtful, op.UserCaller(), r.deadline-s.env.Now, func(answers []*wire.Answer) {
		if allSucceeded(answers) {
			windows.apply(s.windowFor(op, running.priority), r.place.claim, span{r.began, r.deadline}, leave)
		} else {
			leave(place{}, windows.strandedRefusal(running.priority, op.Caller))
		}
	})
}

// fill puts what is known into the message for a try.
func (n *needs) fill(m *wire.OpRequest) *wire.OpRequest {
	m.TurnedAway = n.refusal != nil
	if n.op != nil && !m.TurnedAway {
		m.Op = n.op
	}
	return m
}

// explain gives the refusal that the holder has committed the origin's reason, and its advice.
func (n *needs) explain(answer *wire.Answer) *wire.Answer {
	if n.refusal == nil || answer.Outcome.Status != object.Overloaded {
		return answer
	}
	explained := *answer
	explained.Outcome, explained.RetryAfter, explained.RetryAtOnce = n.refusal.Outcome, n.refusal.RetryAfter, n.refusal.RetryAtOnce
	return &explained
}

// newHints is what a try knows of its objects as it leaves. One that has found keys has been counted at the named ones before.
func newHints(op *object.Operation) []wire.ObjectHint {
	hints := make([]wire.ObjectHint, len(op.Keys))
	for i := range op.Named() {
		hints[i].Counted = op.Found > 0
	}
	return hints
}
