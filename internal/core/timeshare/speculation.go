package timeshare

import (
	"bytes"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
)

// oldestTime is how long before its turn a call may have been told the time.
const oldestTime = object.Millis(100)

// Helper is another processor, on which the core can have work done while it does other things.
type Helper interface {
	// Spare reports whether there is such a processor.
	Spare() bool
	// Start drops any earlier task. It has step called again and again, one call at a time and
	// each with a clock to time itself by, until step returns false.
	Start(step func(procedure.Clock) bool)
	// Await waits until step has returned true so many times, and reports whether it has. It
	// may make the calls itself, and may give up.
	Await(steps int) bool
	// Behind reports whether Await would have to wait, or to make calls itself.
	Behind(steps int) bool
}

// Speculation has a helper run the calls that wait in a queue, before their turn comes. Two
// fifths of a hot holder's time go to procedures, and the rest can be done meanwhile.
//
// A Plan guesses which values each call will find: those that are there now, as changed by the
// calls before it. When a call's turn comes, its result is used only if the guess was exactly
// right. A call is a pure function, so that is the result that it would have had anyway. After a
// wrong guess the call just runs, as it would without a helper.
//
// The time is no guess. It is checked as the call is planned, and the call keeps it.
type Speculation struct {
	// Hits counts the calls whose results were ready, and Misses those that were guessed wrongly.
	Hits, Misses uint64

	helper Helper // may be nil
	plan   *Plan  // nil if there is none, or after a miss
	spent  *Plan  // an earlier one, all of whose guesses the helper has finished with
	turn   int    // the plan's first guess whose turn has not come

	hit            *object.Operation // the last that was guessed right
	hitFingerprint object.Fingerprint
}

// Plan is some calls, in the order in which they are expected to run. Once it has started,
// only step changes it, and the core reads a guess only after Await has vouched for it.
type Plan struct {
	ops     []*object.Operation
	guesses []guess // one for each of ops
	done    int     // how many have run

	slots   map[object.Key]int // into values
	values  []object.Value     // as the guesses that have run leave them
	shelves []object.ShelfID   // where each of those is; a proxy may lead several
	lent    object.Object      // what Object returned last
}

type guess struct {
	call  Call
	slots []int // one for each key

	found   []object.Value
	taken   []takenValue // with ctx.need, beyond those
	effects object.Effects
	cost    procedure.Cost

	fingerprint object.Fingerprint // for its receipt
}

func (g *guess) costly() bool { return g.cost.Exhausted || g.cost.Time > CheapTime }

type takenValue struct {
	key object.Key
	object.Value
}

// NewPlan returns an empty plan, with room for about so many calls.
func NewPlan(calls int) *Plan {
	return &Plan{
		ops: make([]*object.Operation, 0, calls), guesses: make([]guess, 0, calls),
		slots: make(map[object.Key]int, calls), values: make([]object.Value, 0, calls),
	}
}

// NewPlan is like the function, but uses the memory of the last plan again if it can.
func (s *Speculation) NewPlan(calls int) *Plan {
	old := s.spent
	s.spent = nil
	if old == nil {
		return NewPlan(calls)
	}
	clear(old.slots)
	return &Plan{ops: old.ops[:0], guesses: old.guesses[:0], slots: old.slots, values: old.values[:0], shelves: old.shelves[:0]}
}

// Expect says that a shelf will have an object before the calls that are added from now on.
func (p *Plan) Expect(shelf object.ShelfID, o *object.Object) (slot int) {
	p.shelves = append(p.shelves, shelf)
	slot = len(p.values)
	p.slots[o.Key] = slot
	p.values = append(p.values, o.Visible())
	return slot
}

// Add appends a call, if each of its objects is on its shelf, and reports whether it did.
func (p *Plan) Add(c Call, held func(object.Key) *object.Object) bool {
	slots := make([]int, len(c.Op.Keys))
	for i, key := range c.Op.Keys {
		slot, known := p.slots[key]
		if !known {
			o := held(key)
			if o == nil {
				return false
			}
			slot = p.Expect(c.ShelfID, o)
		}
		if p.shelves[slot] != c.ShelfID {
			return false
		}
		slots[i] = slot
	}
	p.ops = append(p.ops, c.name())
	p.guesses = append(p.guesses, guess{call: c, slots: slots})
	return true
}

// step runs the next call, and reports whether it could. A costly call ends the plan, because
// it has to wait for its turn.
func (p *Plan) step(clock procedure.Clock) bool {
	if p.done == len(p.guesses) {
		return false
	}
	g := &p.guesses[p.done]
	g.found = make([]object.Value, len(g.slots))
	for i, slot := range g.slots {
		g.found[i] = p.values[slot]
	}
	g.effects, g.cost = g.call.run(p, g.found, clock, CheapTime)
	if g.costly() { // the helper's clock runs on while it waits for a processor
		g.effects, g.cost = g.call.run(p, g.found, clock, CheapTime)
	}
	if g.costly() {
		return false
	}
	g.fingerprint = g.call.Op.ReceiptFingerprint()
	needed, named := g.effects.Outcome.Found, len(g.call.Op.Named())
	for _, key := range needed {
		if !g.effects.Lacking && !slices.Contains(g.call.Op.Keys, key) {
			g.taken = append(g.taken, takenValue{key, p.values[p.slots[key]]})
		}
	}
	for _, put := range g.effects.Puts {
		var slot int
		if at := int(put.Key); at < named {
			slot = g.slots[at]
		} else {
			slot = p.slots[needed[at-named]]
		}
		next := object.Value{}
		if len(put.Value) > 0 {
			next = object.Value{Version: p.values[slot].Version + 1, JSON: put.Value}
		}
		p.values[slot] = next
	}
	p.done++
	return true
}

// Object implements procedure.Shelf for the helper, which may not look at the real one. It has the objects of all the plan's calls.
func (p *Plan) Object(key object.Key) *object.Object {
	slot, known := p.slots[key]
	if !known {
		return nil
	}
	p.lent.Version, p.lent.Value = p.values[slot].Version, p.values[slot].JSON
	return &p.lent
}

// Possible reports whether there is a helper with time to spare.
func (s *Speculation) Possible() bool { return s.helper != nil && s.helper.Spare() }

// Failed reports whether a guess of the last plan was wrong. The later ones build on it, and have been dropped.
func (s *Speculation) Failed() bool { return s.plan == nil }

// Awaits reports whether an operation is the plan's next, and the helper has yet to run it.
func (s *Speculation) Awaits(op *object.Operation) bool {
	return s.UnderWay() && s.plan.ops[s.turn] == op && s.helper.Behind(s.turn+1)
}

// UnderWay reports whether some guesses have yet to have their turn.
func (s *Speculation) UnderWay() bool { return s.plan != nil && s.turn < len(s.plan.ops) }

// Drop gives the plan up, as after a wrong guess.
func (s *Speculation) Drop() { s.plan = nil }

// SpoiledBy reports whether an operation may change an object that guesses still build on. It had better run between two plans.
func (s *Speculation) SpoiledBy(op *object.Operation) bool {
	return s.UnderWay() && slices.ContainsFunc(op.Keys[:op.Writes], func(key object.Key) bool {
		_, guessed := s.plan.slots[key]
		return guessed
	})
}

// Expects reports whether an operation has a guess whose turn has yet to come.
func (s *Speculation) Expects(op *object.Operation) bool {
	return s.plan != nil && slices.Contains(s.plan.ops[s.turn:], op)
}

// Start hands a plan to the helper, in place of any other.
func (s *Speculation) Start(p *Plan) {
	s.plan = p
	s.turn = 0
	if len(p.ops) > 0 {
		s.helper.Start(p.step)
	}
}

// take returns the guess about a call that is about to run on some values, or nil unless that was right.
func (s *Speculation) take(c Call, values []object.Value) *guess {
	if s.plan == nil {
		return nil
	}
	skipped := slices.Index(s.plan.ops[s.turn:], c.name())
	if skipped < 0 {
		return nil
	}
	s.turn += skipped + 1
	g := &s.plan.guesses[s.turn-1]
	if !s.helper.Await(s.turn) || !g.matches(c, values) {
		s.Misses++
		s.plan = nil
		return nil
	}
	if !s.UnderWay() {
		s.spent = s.plan
	}
	if g.effects.Lacking {
		return nil // it needs an object that the plan lacks, and may well leave the plan's as they are
	}
	s.Hits++
	s.hit, s.hitFingerprint = c.name(), g.fingerprint
	return g
}

// Fingerprint is that of the receipt of an operation that has just run, if the helper has worked it out, and otherwise 0.
func (s *Speculation) Fingerprint(asked *object.Operation) object.Fingerprint {
	if s.hit != asked {
		return 0
	}
	return s.hitFingerprint
}

// matches reports whether the guess ran on all that its call depends on. An outcome has the
// context if that mattered.
func (g *guess) matches(c Call, values []object.Value) bool {
	sameValue := func(a, b object.Value) bool { return a.Version == b.Version && bytes.Equal(a.JSON, b.JSON) }
	for _, taken := range g.taken {
		if o := c.Shelf.Object(taken.key); o == nil || !sameValue(taken.Value, o.Visible()) {
			return false
		}
	}
	return g.call.Module == c.Module && slices.EqualFunc(g.found, values, sameValue) &&
		(g.effects.Outcome.Context == nil || standsFor(g.call.Context, c.Context))
}

// standsFor reports whether a call may keep the context that it was told ahead of its turn.
func standsFor(ahead, now object.Context) bool {
	age := now.Now - ahead.Now
	ahead.Now = now.Now
	return ahead == now && age >= 0 && age <= oldestTime
}
