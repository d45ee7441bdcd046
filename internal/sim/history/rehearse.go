package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// rehearsal asks whether one key can go on from a guess: whether the operations of
// unknown outcome can fill its next gaps so that every read of it is right.
//
// The search would find that out too, but only by replaying and taking back all that
// happened meanwhile on other keys, their own guesses included. A rehearsal replays
// just this key's writers, and gives them the other keys as they are now. That is not
// quite what they saw, so its answer is advice, and proves nothing.
type rehearsal struct {
	*store
	key     keyNum
	touches []touch
	// others has what the rehearsed operations made of other keys, and undo what it had before.
	others map[keyNum]object.Value
	undo   []overwritten
	// inexact has those of them that may owe something to a third key, which may be stale.
	inexact  map[keyNum]bool
	used     map[opNum]bool
	outcomes map[uint64]bool // of the states that any rehearsal has been in
	replays  int
}

type overwritten struct {
	key   keyNum
	value object.Value
}

// A rehearsal ends after so many guesses, so far ahead, after so many answered writes
// in a row, or after so many replays in all.
const (
	rehearsalGuesses = 6
	rehearsalSpan    = time.Second
	rehearsalWrites  = 64
	rehearsalReplays = 5000
)

// promising rehearses each key of a guess that other unknown outcomes compete for.
func (s *search) promising(m move) bool {
	keys := s.keys(m.op)
	for i, k := range keys {
		if s.role(m.op, i) != writes || s.rehearsalDepth() == 0 || !s.contested(m.op, k) || !s.readSoon(k) {
			continue
		}
		used := mix(uint64(m.op) + 1)
		for _, t := range s.list(k, unknown) {
			if s.done[t.op] {
				used ^= mix(uint64(t.op) + 1)
			}
		}
		r := rehearsal{
			store: &s.store, key: k, touches: s.rest(k, present), outcomes: s.rehearsed,
			others: map[keyNum]object.Value{}, inexact: map[keyNum]bool{}, used: map[opNum]bool{m.op: true},
		}
		for j, other := range keys {
			r.others[other] = m.after[j]
		}
		ok := r.follow(m.after[i], 0, s.rehearsalDepth(), used)
		s.wasted += r.replays
		if !ok {
			return false
		}
	}
	return true
}

func (s *store) contested(o opNum, k keyNum) bool {
	for t := range s.unknowns(k, s.horizon()+rehearsalSpan) {
		if t.op != o {
			return true
		}
	}
	return false
}

// readSoon does not count the final read, by which the other keys are too stale for a rehearsal.
func (s *store) readSoon(k keyNum) bool {
	rest := s.rest(k, present)
	rest = rest[:min(max(len(rest)-1, 0), rehearsalWrites)]
	return slices.ContainsFunc(rest, func(t touch) bool { return s.ops[t.op].is(isPlainRead) })
}

// follow goes on from touches[at], through at most so many more guesses. used
// identifies the guesses so far. Where it cannot tell, it says yes.
func (r *rehearsal) follow(value object.Value, at, guesses int, used uint64) bool {
	for range rehearsalWrites {
		for ; at < len(r.touches) && r.touches[at].version <= value.Version; at++ {
			t := r.touches[at]
			if e := &r.ops[t.op]; t.version == value.Version && e.is(isPlainRead) && !sameJSON(r.seen(e), value.JSON) {
				return false
			}
		}
		if g, free := r.gapAt(r.key, value.Version+1); free {
			return g.until == never || g.from > r.horizon()+rehearsalSpan || guesses == 0 || r.fill(g, value, at, guesses, used)
		}
		i := slices.IndexFunc(r.touches[at:], func(t touch) bool { return t.role == writes })
		if i < 0 || r.ops[r.touches[at+i].op].sent > r.horizon()+rehearsalSpan {
			return true
		}
		var ok bool
		if value, ok = r.replay(r.touches[at+i].op, value); !ok {
			return true
		}
	}
	return true
}

// fill tries for the next version of a gap one operation of each effect, the one
// that can wait least.
func (r *rehearsal) fill(g gap, value object.Value, at, guesses int, used uint64) bool {
	state := mix(used+uint64(guesses)) ^ (cell{value: value, high: value.Version}.digest(r.key))
	if ok, known := r.outcomes[state]; known {
		return ok
	}
	ok := r.tryFillers(g, value, at, guesses, used)
	r.outcomes[state] = ok
	return ok
}

func (r *rehearsal) tryFillers(g gap, value object.Value, at, guesses int, used uint64) bool {
	type effect struct {
		value uint64
		prospect
	}
	tried := map[effect]bool{}
	for _, o := range r.fillers(g) {
		if r.replays >= rehearsalReplays {
			return true
		}
		mark := len(r.undo)
		if after, changed := r.replay(o, value); changed {
			if e := (effect{hash(after.JSON), r.fitsOthers(mark)}); e.prospect != refuted && !tried[e] {
				tried[e] = true
				r.used[o] = true
				if r.follow(after, at, guesses-1, used^mix(uint64(o)+1)) {
					return true
				}
				delete(r.used, o)
			}
		}
		for _, u := range slices.Backward(r.undo[mark:]) {
			r.others[u.key] = u.value
		}
		r.undo = r.undo[:mark]
	}
	return false
}

func (r *rehearsal) fillers(g gap) (ops []opNum) {
	for t := range r.unknowns(r.key, g.until) {
		if t.role == writes && !r.used[t.op] && r.latest[t.op] >= g.from {
			ops = append(ops, t.op)
		}
	}
	slices.SortStableFunc(ops, func(a, b opNum) int { return cmp.Compare(r.latest[a], r.latest[b]) })
	return ops
}

// fitsOthers looks ahead on a key that only the last guess can have written.
func (r *rehearsal) fitsOthers(mark int) prospect {
	for _, u := range r.undo[mark:] {
		value := r.others[u.key]
		if _, free := r.gapAt(u.key, value.Version); free && !r.inexact[u.key] && len(r.list(u.key, unknown)) == 1 {
			return r.lookAhead(u.key, value)
		}
	}
	return unclear
}

// replay runs an operation, and reports whether it changed the key.
func (r *rehearsal) replay(o opNum, value object.Value) (after object.Value, changed bool) {
	r.replays++
	keys := r.keys(o)
	t := trial{op: o, before: make([]object.Value, len(keys))}
	for i, k := range keys {
		other, rehearsed := r.others[k]
		switch {
		case k == r.key:
			t.before[i] = value
		case rehearsed:
			t.before[i] = other
		default:
			t.before[i] = r.cells[k].value
		}
	}
	t.effects = evaluate(r.load(o), t.before, r.options.Call)
	for i, v := range t.after() {
		switch {
		case keys[i] == r.key:
			after = v
		case v.Version != t.before[i].Version:
			r.undo = append(r.undo, overwritten{keys[i], t.before[i]})
			r.others[keys[i]] = v
			r.inexact[keys[i]] = r.inexact[keys[i]] || len(keys) > 2
		}
	}
	return after, after.Version == value.Version+1
}
