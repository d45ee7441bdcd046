package origin

import (
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A shelf that is silent or far behind is not helped by more operations. Each one that it gets
// late is soon followed by copies, from its origin and from its client's other proxies, until
// the holder has time for nothing else. So an origin keeps a gate for each shelf. It closes
// when the shelf is in trouble, and operations then wait here, where they cost the holder
// nothing and can still be refused. Each answer lets some through, as in TCP: more than it
// replaces if the holder keeps up, and fewer if it does not.
//
// A long wait alone closes no gate, since it may come from distance or from contention.

const (
	// silentAfter is how long a shelf may leave all operations unanswered before its gate closes.
	silentAfter = 700 * time.Millisecond
	// gateWait is how long an operation waits at gates. It is refused before its client sends a copy elsewhere.
	gateWait = 900 * time.Millisecond
	// maxAtGate bounds the operations that wait at one gate.
	maxAtGate = maxPending / 4

	// A closed gate lets an operation through for each token.
	tokensPerAnswer       = 2
	tokensPerBehindAnswer = 0.5
	tokensPerSecond       = 10
	tokensPerLeader       = 32
	// A gate that has idleTokens to spare is holding nothing back, and opens.
	idleTokens = 4
)

// gates paces the operations for shelves in trouble.
//
// Invariants:
//   - An operation that waits at a gate has not left. It is passed or refused, once, within gateWait.
//   - Only closed gates have operations waiting.
type gates struct {
	scale      env.Scale
	answeredAt []time.Duration // by shelf: when an operation that needed it last had an answer
	closed     map[object.ShelfID]*gate
	tickedAt   time.Duration
}

type gate struct {
	waiting  []*applicant // oldest operation first
	tokens   float64
	behindAt time.Duration // when the holder last said that it is behind
	// rushed is set if the holder is new or has been behind. If not, its first answer shows that
	// it was only far away, and opens the gate.
	rushed bool
}

// applicant is an operation that has gates to pass.
type applicant struct {
	id      object.OpID
	shelves []object.ShelfID
	passed  int // how many of their gates
	until   time.Duration
	// done is called with nil to let it leave.
	done func(refusal *wire.Answer)
}

func (gs *gates) anyClosed(shelves []object.ShelfID) bool {
	return len(gs.closed) > 0 && slices.ContainsFunc(shelves, func(id object.ShelfID) bool { return gs.closed[id] != nil })
}

// apply takes an operation through its gates, as far as it can go now.
func (gs *gates) apply(a *applicant, now time.Duration) {
	for ; a.passed < len(a.shelves); a.passed++ {
		switch g := gs.closed[a.shelves[a.passed]]; {
		case g == nil:
		case g.tokens >= 1:
			g.tokens--
		case len(g.waiting) >= gs.scale.Of(maxAtGate):
			a.done(g.refusal(now))
			return
		default:
			at, _ := slices.BinarySearchFunc(g.waiting, a, func(a, b *applicant) int { return a.id.Compare(b.id) })
			g.waiting = slices.Insert(g.waiting, at, a)
			return
		}
	}
	a.done(nil)
}

// refusal has the client stay if the holder is behind. If that is silent, another proxy may yet reach it.
func (g *gate) refusal(now time.Duration) *wire.Answer {
	if g.behind(now) {
		return Failure(object.Overloaded, "the holder of an object has more operations than it can take")
	}
	return Failure(object.Unavailable, "the holder of an object does not answer")
}

func (g *gate) behind(now time.Duration) bool { return now-g.behindAt < silentAfter }

// behind reports whether the holder of one of some shelves has lately said that it is behind.
func (gs *gates) behind(shelves []object.ShelfID, now time.Duration) bool {
	return len(gs.closed) > 0 && slices.ContainsFunc(shelves, func(id object.ShelfID) bool {
		return gs.closed[id] != nil && gs.closed[id].behind(now)
	})
}

func (gs *gates) close(id object.ShelfID) *gate {
	if gs.closed == nil {
		gs.closed = map[object.ShelfID]*gate{}
	}
	if gs.closed[id] == nil {
		gs.closed[id] = &gate{tokens: 1}
	}
	return gs.closed[id]
}

func (gs *gates) open(id object.ShelfID, now time.Duration) {
	g := gs.closed[id]
	delete(gs.closed, id)
	for _, a := range g.waiting {
		gs.apply(a, now)
	}
}

// overdue takes the shelves of an operation that has had no answer for silentAfter.
func (gs *gates) overdue(shelves []object.ShelfID, now time.Duration) {
	for _, id := range shelves {
		if int(id) >= len(gs.answeredAt) || now-gs.answeredAt[id] >= silentAfter {
			gs.close(id)
		}
	}
}

// answered takes the answer to an operation that needed some shelves.
func (gs *gates) answered(shelves []object.ShelfID, answer *wire.Answer, now time.Duration) {
	if answer.Behind {
		g := gs.close(answer.Shelf)
		g.rushed = true
		g.behindAt = now
	}
	for _, id := range shelves {
		for int(id) >= len(gs.answeredAt) {
			gs.answeredAt = append(gs.answeredAt, 0)
		}
		gs.answeredAt[id] = now
		switch g := gs.closed[id]; {
		case g == nil:
		case answer.Behind && id == answer.Shelf, id != answer.Shelf && g.behind(now):
			gs.grant(g, tokensPerBehindAnswer, now)
		case !g.rushed || len(g.waiting) == 0 && !g.behind(now):
			gs.open(id, now)
		default:
			gs.grant(g, tokensPerAnswer, now)
		}
	}
}

// newLeader takes the news that a shelf has one.
func (gs *gates) newLeader(id object.ShelfID, now time.Duration) {
	if g := gs.closed[id]; g != nil {
		g.rushed = true
		gs.grant(g, tokensPerLeader, now)
	}
}

// grant adds tokens, and spends them on those who wait.
func (gs *gates) grant(g *gate, tokens float64, now time.Duration) {
	g.tokens = min(g.tokens+tokens, tokensPerLeader)
	for g.tokens >= 1 && len(g.waiting) > 0 {
		i := gs.next(g, now)
		next := g.waiting[i]
		copy(g.waiting[1:], g.waiting[:i])
		g.waiting = g.waiting[1:]
		gs.apply(next, now)
	}
}

// next picks who gets a gate's token: as a rule the oldest. But a shelf that seems silent may only share
// its operations with one that is. An operation that no other gate stops goes first, since it can show that.
func (gs *gates) next(g *gate, now time.Duration) int {
	if g.behind(now) {
		return 0
	}
	stopsToo := func(id object.ShelfID) bool { return gs.closed[id] != nil && gs.closed[id] != g }
	return max(0, slices.IndexFunc(g.waiting, func(a *applicant) bool { return !slices.ContainsFunc(a.shelves, stopsToo) }))
}

// tick refuses those who have waited too long, and lets a few through to find out how their shelves are.
func (gs *gates) tick(now time.Duration) {
	earned := (now - gs.tickedAt).Seconds() * tokensPerSecond
	gs.tickedAt = now
	for _, id := range slices.Sorted(maps.Keys(gs.closed)) {
		g := gs.closed[id]
		var late []*applicant
		g.waiting = slices.DeleteFunc(g.waiting, func(a *applicant) bool {
			if now >= a.until {
				late = append(late, a)
			}
			return now >= a.until
		})
		for _, a := range late {
			a.done(g.refusal(now))
		}
		if g.tokens < idleTokens {
			gs.grant(g, earned, now)
		} else if !g.behind(now) {
			gs.open(id, now)
		}
	}
}

// waiting counts the operations at all gates.
func (gs *gates) waiting() (n int) {
	for _, g := range gs.closed {
		n += len(g.waiting)
	}
	return n
}
