package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// candidate is an operation whose versions let it run now.
type candidate struct {
	op opNum
	// needed is set unless it has an unknown outcome and may as well not have happened.
	// First comes its urgency, and then, for one that fills gaps, the closing of
	// each, soonest first.
	needed []time.Duration
}

// fit says whether the versions of its keys let an operation of unknown outcome
// have an effect now. If not, it returns the position of a key at fault, else -1.
func (s *store) fit(o opNum) (candidate, int) {
	fills, urgency := true, never
	var closings []time.Duration
	for i, k := range s.keys(o) {
		if s.role(o, i) != writes {
			continue
		}
		if s.cells[k].value.Version == 0 {
			fills = false
			continue
		}
		version := s.cells[k].high + 1
		g, free := s.gapAt(k, version)
		if !free || !s.canBecome(k, version) {
			return candidate{}, i
		}
		fills = fills && g.until != never
		urgency = min(urgency, g.urgency)
		closings = append(closings, g.closing)
	}
	if !fills || len(closings) == 0 {
		return candidate{op: o}, -1
	}
	slices.Sort(closings)
	return candidate{o, slices.Insert(closings, 0, urgency)}, -1
}

// urgencyOfAnswered also counts those that wait to see what the operation writes.
func (s *store) urgencyOfAnswered(o opNum) time.Duration {
	urgency := s.urgency(o)
	for i, k := range s.keys(o) {
		if !s.bystanders[k] {
			continue
		}
		for _, t := range s.rest(k, present) {
			if t.version == s.version(o, i) && t.op < s.admitted {
				urgency = min(urgency, s.urgency(t.op))
			} else if t.version >= s.version(o, i) {
				break
			}
		}
	}
	return urgency
}

// compareNeeds puts what is needed first, and of that the most urgent.
func compareNeeds(a, b candidate) int {
	for i := range min(len(a.needed), len(b.needed)) {
		if c := cmp.Compare(a.needed[i], b.needed[i]); c != 0 {
			return c
		}
	}
	return cmp.Compare(len(b.needed), len(a.needed))
}

// refuted reports whether the operations that come next on a guess's keys refute
// it. Otherwise a wrong guess would show only when they are due, which for a key
// that is seldom used is millions of moves later.
func (s *store) refuted(m move) bool {
	for i, k := range s.keys(m.op) {
		if value := m.after[i]; value.Version != s.cells[k].value.Version && value.Version != 0 && s.lookAhead(k, value) == refuted {
			return true
		}
	}
	return false
}

// prospect is what later answers say of a value.
type prospect uint8

const (
	unclear prospect = iota
	confirmed
	refuted
)

// lookAhead replays a key from a value on, for as long as nothing else has a say
// in it, until a read confirms the value or some answer differs.
func (s *store) lookAhead(k keyNum, value object.Value) prospect {
	const furthest = 64
	rest := s.rest(k, present)
	for _, t := range rest[:min(len(rest), furthest)] {
		if t.version == value.Version && s.ops[t.op].is(isPlainRead) {
			if sameJSON(s.seen(&s.ops[t.op]), value.JSON) {
				return confirmed
			}
			return refuted
		}
		if t.version <= value.Version || t.role != writes && t.version == value.Version+1 {
			continue
		}
		if t.version > value.Version+1 || len(s.keys(t.op)) > 1 || !s.ops[t.op].is(isCall) {
			break
		}
		op := s.load(t.op)
		effects := evaluate(op, []object.Value{value}, s.options.Call)
		if !sameVerdict(op.outcome, &effects.Outcome) || len(effects.Puts) != 1 {
			return refuted
		}
		value = object.Value{Version: t.version, JSON: effects.Puts[0].Value}
	}
	return unclear
}

// likeness remembers the guesses of one choice, to spot those that are alike: they
// differ in one key, and leave all the others the same. A hundred shoppers who each
// buy two seats of one block are alike, and where one fails the rest almost surely do.
type likeness map[uint64]struct{}

// add notes a guess, and reports whether it is like an earlier one.
func (l likeness) add(keys []keyNum, m move) (alike bool) {
	if len(keys) < 2 {
		return false
	}
	var all uint64
	each := make([]uint64, len(keys))
	for i, k := range keys {
		each[i] = cell{value: m.after[i], high: m.after[i].Version}.digest(k)
		all ^= each[i]
	}
	for _, one := range each {
		_, seen := l[all^one]
		alike = alike || seen
		l[all^one] = struct{}{}
	}
	return alike
}
