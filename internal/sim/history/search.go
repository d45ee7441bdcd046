package history

import (
	"cmp"

	"github.com/halden-market/fletch/internal/core/object"
)

// search looks for an order of all operations that gives every answer.
//
// Versions leave nearly nothing to choose. A move is safe if any order that
// explains the rest would still do so with that move first, and safe moves are
// made as they turn up. Only absences, unknown outcomes and procedures that may
// leave a key alone can make a move unsafe; see choice.go for those.
type search struct {
	store
	// Operations that may have become able to run wait in one of two queues. Calls
	// are slow, so they are left to pile up and are then replayed on all cores.
	quick, calls []opNum
	queued       []bool
	made         int // moves, less those taken back
	chooser
	hurry
}

func newSearch(x *index) *search {
	s := &search{store: newStore(x), queued: make([]bool, len(x.ops))}
	s.chooser = chooser{hopeless: map[uint64]keySet{}, regrets: map[opNum]int{}, patience: cmp.Or(x.options.Patience, defaultPatience), reach: reach}
	if len(x.earliest) > 0 {
		s.hurry = hurry{rounds: hurriedRounds, banned: map[uint64]bool{}, rehearsed: map[uint64]bool{}}
	}
	return s
}

// run searches, and failing says where it got stuck.
func (s *search) run() (deadEnd Violation, found bool) {
	for s.admit(); ; {
		s.makeSafeMoves()
		if s.due == len(s.byDeadline) {
			return Violation{}, true
		}
		if blame := s.choose(); blame != nil && !s.recover(blame) {
			return s.verdict(), false
		}
	}
}

func (s *search) makeSafeMoves() {
	var trials []trial
	for len(s.quick)+len(s.calls) > 0 {
		for len(s.quick) > 0 {
			o := s.quick[len(s.quick)-1]
			s.quick = s.quick[:len(s.quick)-1]
			if s.dequeue(o) {
				t := s.try(o)
				s.makeIfSafe(&t)
			}
		}
		trials = trials[:0]
		for _, o := range s.calls {
			if s.dequeue(o) {
				trials = append(trials, trial{op: o})
			}
		}
		s.calls = s.calls[:0]
		inParallel(len(trials), 4, func(i int) { trials[i] = s.try(trials[i].op) })
		for i := range trials {
			// Whatever changed a trial's keys has queued it again.
			if s.current(&trials[i]) {
				s.makeIfSafe(&trials[i])
			}
		}
	}
}

func (s *search) enqueue(o opNum) {
	switch {
	case s.queued[o], !s.known(o):
		return
	case s.ops[o].is(isCall):
		s.calls = append(s.calls, o)
	default:
		s.quick = append(s.quick, o)
	}
	s.queued[o] = true
}

// dequeue reports whether the operation is worth a replay.
func (s *search) dequeue(o opNum) bool {
	s.queued[o] = false
	return !s.done[o] && s.obstacle(o) < 0
}

func (s *search) makeIfSafe(t *trial) {
	if m, ok := s.match(t); ok && s.safe(m) {
		s.make(m)
	}
}

// safe reports whether no pending operation has a reason to go before a move.
func (s *search) safe(m move) bool {
	for i, k := range s.keys(m.op) {
		before, after, role := s.cells[k].value.Version, m.after[i].Version, s.role(m.op, i)
		if role == reads || before == after && after != 0 {
			continue
		}
		anyone := func(touch) bool { return true }
		switch {
		case s.unknownRival(m.op, k, role == writes && before != 0): // it may have seen or changed the key first
			return false
		case before == 0 && after == 0: // the move may instead have ended a later life
			if s.rival(m.op, k, present, changes) {
				return false
			}
		case after == 0: // another deletion may have been the one
			if s.rival(m.op, k, absent, changes) {
				return false
			}
		case before == 0 && s.rival(m.op, k, absent, anyone): // it may need this very absence
			return false
		case role == mayWrite && s.rival(m.op, k, present, changes): // it may have made the version
			return false
		}
	}
	return true
}

// rival looks on a list for another operation that real time lets go before o.
func (s *search) rival(o opNum, k keyNum, l list, counts func(touch) bool) bool {
	for t := range s.next(k, l, opNum(len(s.ops))) {
		if s.ops[t.op].sent > s.ops[o].deadline {
			break
		}
		if t.op != o && counts(t) {
			return true
		}
	}
	return false
}

// unknownRival looks for an operation of unknown outcome that can use a key before o.
// If o claims the key's next version, none that would have to write it can.
func (s *search) unknownRival(o opNum, k keyNum, claimed bool) bool {
	if claimed && !s.bystanders[k] {
		return false
	}
	for t := range s.unknowns(k, s.ops[o].deadline) {
		if !claimed || t.role != writes {
			return true
		}
	}
	return false
}

// make runs a move, and queues the operations that it may have helped.
func (s *search) make(m move) {
	s.remember(m)
	determined := s.ops[m.op].is(isPlainRead) || s.determined(m.op)
	s.done[m.op] = true
	s.made++
	for i, k := range s.keys(m.op) {
		was := [2]object.Version{s.cells[k].high, s.lowest(k)}
		blind := s.known(m.op) && !s.ops[m.op].is(isCall) && s.role(m.op, i) == writes
		s.write(k, m.after[i], determined || blind)
		if was == [2]object.Version{s.cells[k].high, s.lowest(k)} {
			continue
		}
		for _, l := range []list{absent, present} {
			for t := range s.next(k, l, s.admitted) {
				s.enqueue(t.op)
			}
		}
	}
	s.admit()
}

func (s *search) admit() {
	for s.due < len(s.byDeadline) && s.done[s.byDeadline[s.due]] {
		s.due++
	}
	if s.due == len(s.byDeadline) {
		return
	}
	horizon := s.horizon()
	for ; int(s.admitted) < len(s.ops) && s.ops[s.admitted].sent <= horizon; s.admitted++ {
		s.enqueue(s.admitted)
	}
}
