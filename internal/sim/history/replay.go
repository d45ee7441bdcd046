package history

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// store is the state after some of a history's operations, run one at a time.
// The others are pending.
type store struct {
	*index
	cells []cell
	done  []bool
	// ops[:admitted] may run now: no pending operation was answered before they
	// were sent. byDeadline[due] is the pending operation that holds up the rest.
	admitted opNum
	due      int
}

// cell is the state of one key.
type cell struct {
	value object.Value
	// high is the last version used up. A deletion uses one, which nobody sees.
	high object.Version
	// passed counts the touches on each list before its first pending one.
	passed [lists]int32
	// certain says that the key has this value at this version in every order.
	certain bool
}

// trial is the replay of one operation on the store as it was.
type trial struct {
	op      opNum
	before  []object.Value
	effects object.Effects
	// answered says that it gave the client's answer, versions aside.
	answered bool
}

// move is an operation that can run now, with its keys' values afterwards.
type move struct {
	op    opNum
	after []object.Value
}

func newStore(x *index) store {
	return store{index: x, cells: make([]cell, len(x.names)), done: make([]bool, len(x.ops))}
}

// rest is a list from its first pending touch on.
func (s *store) rest(k keyNum, l list) []touch { return s.list(k, l)[s.cells[k].passed[l]:] }

// lowest is the lowest version at which a pending operation must leave a key.
// Versions never repeat, so nothing may take the key past it.
func (s *store) lowest(k keyNum) object.Version {
	if rest := s.rest(k, present); len(rest) > 0 {
		return rest[0].version
	}
	return math.MaxUint64
}

// next yields the touches of known outcome on a list that could be the key's next,
// among the operations before limit.
func (s *store) next(k keyNum, l list, limit opNum) iter.Seq[touch] {
	return func(yield func(touch) bool) {
		rest := s.rest(k, l)
		for _, t := range rest {
			if t.version != rest[0].version || t.op >= limit || !s.done[t.op] && !yield(t) {
				return
			}
		}
	}
}

// unknowns yields a key's pending touches of unknown outcome that can have had an
// effect by some time.
func (s *store) unknowns(k keyNum, by time.Duration) iter.Seq[touch] {
	return func(yield func(touch) bool) {
		for _, t := range s.rest(k, unknown) {
			if !s.done[t.op] && (s.earliest[t.op] > by || !yield(t)) {
				return
			}
		}
	}
}

// horizon is the time by which the next move has been made.
func (s *store) horizon() time.Duration { return s.ops[s.byDeadline[s.due]].deadline }

// obstacle finds a key whose version rules out that an operation of known
// outcome runs now, which spares a replay. It returns the key's position, or -1.
func (s *store) obstacle(o opNum) int {
	for i, k := range s.keys(o) {
		have, want := s.cells[k].value.Version, s.version(o, i)
		if have != want && (s.role(o, i) == reads || !s.canBecome(k, want)) {
			return i
		}
	}
	return -1
}

// canBecome reports whether one write can take a key to a version, or with 0
// delete it, and leave the pending operations a chance.
func (s *store) canBecome(k keyNum, version object.Version) bool {
	c := &s.cells[k]
	switch {
	case version == 0:
		return c.high+1 < s.lowest(k)
	case c.value.Version == 0:
		if version <= c.high || version > s.lowest(k) {
			return false
		}
		_, _, must := s.mustStayAbsent(k, version)
		return !must
	}
	return version == c.high+1 && version <= s.lowest(k)
}

// mustStayAbsent reports whether a key cannot be created with a version yet: a
// pending operation, first, needs it absent, and was answered before another,
// last, that needs the life which would start now.
func (s *store) mustStayAbsent(k keyNum, version object.Version) (first, last opNum, must bool) {
	if len(s.rest(k, absent)) == 0 {
		return 0, 0, false
	}
	for _, t := range s.rest(k, present) {
		if t.version > version+1 {
			break
		}
		version, last = t.version, max(last, t.op)
	}
	for t := range s.next(k, absent, last) {
		if s.ops[t.op].deadline < s.ops[last].sent {
			return t.op, last, true
		}
	}
	return 0, 0, false
}

// try replays an operation. It changes nothing, so many may run at once.
func (s *store) try(o opNum) trial {
	keys := s.keys(o)
	t := trial{op: o, before: make([]object.Value, len(keys))}
	for i, k := range keys {
		t.before[i] = s.cells[k].value
	}
	if e := &s.ops[o]; e.is(isPlainRead) {
		t.answered = sameJSON(s.seen(e), t.before[0].JSON)
		return t
	}
	op := s.load(o)
	t.effects = evaluate(op, t.before, s.options.Call)
	t.answered = op.outcome != nil && !t.effects.Lacking && sameVerdict(op.outcome, &t.effects.Outcome)
	return t
}

func evaluate(op *operation, values []object.Value, call Call) object.Effects {
	switch {
	case op.Call != nil:
		return placePuts(op.Operation, call(op.context(), op.Operation, values))
	case op.Txn != nil:
		return op.Txn.Run(op.Keys, values)
	}
	return object.Effects{Outcome: object.Outcome{Got: values}}
}

// placePuts numbers a call's puts by the keys of its record. Those are more than it has found, if its outcome is unknown.
func placePuts(op *object.Operation, effects object.Effects) object.Effects {
	if ran := op.WithFound(effects.Outcome.Found); ran != op {
		for i, put := range effects.Puts {
			effects.Puts[i].Key = uint8(slices.Index(op.Keys, ran.Keys[put.Key]))
		}
	}
	return effects
}

// current reports whether a trial's keys are still as it found them.
func (s *store) current(t *trial) bool {
	return slices.EqualFunc(s.keys(t.op), t.before, func(k keyNum, v object.Value) bool {
		return s.cells[k].value.Version == v.Version
	})
}

// created marks a key that a trial creates. The store is free to choose its version.
const created = object.Version(math.MaxUint64)

// after gives the values that the trial leaves.
func (t *trial) after() []object.Value {
	if len(t.effects.Puts) == 0 {
		return t.before
	}
	after := slices.Clone(t.before)
	for _, put := range t.effects.Puts {
		switch version := t.before[put.Key].Version; {
		case len(put.Value) == 0:
			after[put.Key] = object.Value{}
		case version == 0:
			after[put.Key] = object.Value{Version: created, JSON: put.Value}
		default:
			after[put.Key] = object.Value{Version: version + 1, JSON: put.Value}
		}
	}
	return after
}

// match returns the move of an operation of known outcome, and whether the trial
// gives just the answer that the client got.
func (s *store) match(t *trial) (move, bool) {
	m, matches := move{t.op, t.after()}, t.answered
	for i := range m.after {
		want := s.version(t.op, i)
		if m.after[i].Version == created && want != 0 {
			m.after[i].Version = want
		}
		matches = matches && m.after[i].Version == want
	}
	return m, matches
}

// guesses returns the ways in which an operation of unknown outcome can change
// something now. If it changes nothing, it may as well not have happened.
func (s *store) guesses(t *trial) []move {
	after := t.after()
	moves, changed := []move{{t.op, after}}, false
	for i, k := range s.keys(t.op) {
		switch version := after[i].Version; {
		case version == t.before[i].Version:
			continue
		case version == created:
			moves = withVersions(moves, i, s.firstVersions(k))
		case !s.canBecome(k, version):
			return nil
		}
		changed = true
	}
	if !changed {
		return nil
	}
	return moves
}

func withVersions(moves []move, i int, versions []object.Version) []move {
	var all []move
	for _, m := range moves {
		for _, version := range versions {
			after := slices.Clone(m.after)
			after[i].Version = version
			all = append(all, move{m.op, after})
		}
	}
	return all
}

// firstVersions lists the versions that an unanswered creation may have given a
// key: those from which a version that somebody names is within reach, and the
// lowest, which stands for all that nobody saw.
func (s *store) firstVersions(k keyNum) []object.Version {
	var versions []object.Version
	add := func(version object.Version) {
		if version != 0 && !slices.Contains(versions, version) && s.canBecome(k, version) {
			versions = append(versions, version)
		}
	}
	reach := object.Version(len(s.rest(k, unknown)))
	for _, named := range s.namedVersions(k) {
		for back := range min(reach+1, named) {
			add(named - back)
		}
	}
	add(s.cells[k].high + 1)
	return versions
}

func (s *store) namedVersions(k keyNum) []object.Version {
	var named []object.Version
	if rest := s.rest(k, present); len(rest) > 0 {
		named = append(named, rest[0].version)
	}
	for _, touches := range []iter.Seq[touch]{s.next(k, absent, opNum(len(s.ops))), s.unknowns(k, never)} {
		for t := range touches {
			named = s.load(t.op).appendVersionsBefore(named, s.names[k])
		}
	}
	return named
}

// appendVersionsBefore adds the versions that a transaction demanded or saw of a key.
func (op *operation) appendVersionsBefore(versions []object.Version, key object.Key) []object.Version {
	if op.Txn == nil {
		return versions
	}
	for _, condition := range op.Txn.If {
		if op.Keys[condition.Key] == key {
			versions = append(versions, condition.Version)
		}
	}
	for i, position := range op.Txn.Get {
		if op.Keys[position] == key && op.outcome != nil && i < len(op.outcome.Got) {
			versions = append(versions, op.outcome.Got[i].Version)
		}
	}
	return versions
}

// determined reports whether an operation that is free to run finds its keys as it
// would in every order.
func (s *store) determined(o opNum) bool {
	if !s.known(o) {
		return false
	}
	for i, k := range s.keys(o) {
		c, role := &s.cells[k], s.role(o, i)
		if !c.certain || role == mayWrite || role == writes && (!s.ops[o].is(isCall) || s.version(o, i) != c.value.Version+1) {
			return false
		}
	}
	return true
}

// write finishes a key's part in a move, whose operation is already done.
func (s *store) write(k keyNum, value object.Value, certain bool) {
	c := &s.cells[k]
	c.certain = value.Version != 0 && (certain || c.certain && value.Version == c.value.Version)
	if value.Version != c.value.Version {
		c.value, c.high = value, max(c.high+1, value.Version)
	}
	for l := range lists {
		for touches := s.list(k, l); int(c.passed[l]) < len(touches) && s.done[touches[c.passed[l]].op]; {
			c.passed[l]++
		}
	}
}
