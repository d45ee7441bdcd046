package admit

import (
	"container/list"
	"maps"
	"slices"
)

// Ledger records who has how much of something that can fill up, and so who gives way: of the group
// that has most, the owner who has most. Of equals it is the one whose amount changed longest ago.
// A change takes constant time, since a balancer makes one with each request.
// The zero value is empty. It is not safe for concurrent use.
//
// Invariants:
//   - The share of all has a part for each group, and that has one for each owner. Only owners have entries.
//   - A share's amount is the sum of its parts or its entries. One with an amount of 0 is removed.
//   - byName and byAmount have the same parts, and no list in byAmount is empty.
type Ledger[T any] struct{ All Share }

type Share struct {
	name     Caller
	amount   int
	whole    *Share        // of which it is a part
	place    *list.Element // in whole.byAmount
	byName   map[Caller]*Share
	byAmount map[int]*list.List // its parts, in the order in which they came to that amount
	entries  [classes]list.List // oldest first
}

// Entry is one thing in a ledger. The zero value is in none.
type Entry struct {
	share   *Share
	class   Class
	Amount  int
	element *list.Element
}

// Add counts a thing for its owner, with an amount above 0.
func (l *Ledger[T]) Add(thing T, o Caller, c Class, amount int) Entry {
	s := l.All.part(Caller{Group: o.Group}).part(o)
	s.change(amount)
	return Entry{s, c, amount, s.entries[c].PushBack(thing)}
}

// Remove does nothing to an entry that is out already.
func (e *Entry) Remove() {
	if e.share != nil {
		e.share.entries[e.class].Remove(e.element)
		e.share.change(-e.Amount)
		*e = Entry{}
	}
}

// transfer gives an entry to another owner in the same group, whose amount then stays as it is.
func (e *Entry) transfer(to Caller) {
	from := e.share
	if from.amount == e.Amount && from.whole.byName[to] == nil {
		from.rename(to)
		return
	}
	e.share = from.whole.part(to)
	e.element = e.share.entries[e.class].PushBack(from.entries[e.class].Remove(e.element))
	from.add(-e.Amount)
	e.share.add(e.Amount)
}

// rename gives all of a share to an owner who had none. That is the usual transfer, and allocates nothing.
func (s *Share) rename(to Caller) {
	delete(s.whole.byName, s.name)
	s.name = to
	s.whole.byName[to] = s
	s.whole.byAmount[s.amount].MoveToBack(s.place)
}

// move makes an entry its owner's newest of a class.
func (e *Entry) move(to Class) {
	thing := e.share.entries[e.class].Remove(e.element)
	e.class = to
	e.element = e.share.entries[to].PushBack(thing)
}

func (s *Share) part(name Caller) *Share {
	if s.byName == nil {
		s.byName, s.byAmount = map[Caller]*Share{}, map[int]*list.List{}
	}
	part := s.byName[name]
	if part == nil {
		part = &Share{name: name, whole: s}
		s.byName[name] = part
	}
	return part
}

func (s *Share) change(by int) {
	for ; s.whole != nil; s = s.whole {
		s.add(by)
	}
	s.amount += by
}

// add changes a share's amount, and its place among the parts of its whole.
func (s *Share) add(by int) {
	byAmount := s.whole.byAmount
	if equals := byAmount[s.amount]; equals != nil && equals.Len() > 1 {
		equals.Remove(s.place)
	} else {
		delete(byAmount, s.amount)
	}
	s.amount += by
	if s.amount == 0 {
		delete(s.whole.byName, s.name)
		return
	}
	if byAmount[s.amount] == nil {
		byAmount[s.amount] = list.New()
	}
	s.place = byAmount[s.amount].PushBack(s)
}

// ranked yields a share's parts in the order of giving way.
func (s *Share) ranked(yield func(*Share) bool) {
	for _, amount := range slices.Backward(slices.Sorted(maps.Keys(s.byAmount))) {
		for e := s.byAmount[amount].Front(); e != nil; e = e.Next() {
			if !yield(e.Value.(*Share)) {
				return
			}
		}
	}
}

func (l *Ledger[T]) Total() int { return l.All.amount }

// shareOf is nil for an owner who has nothing.
func (l *Ledger[T]) shareOf(o Caller) *Share {
	if group := l.All.byName[Caller{Group: o.Group}]; group != nil {
		return group.byName[o]
	}
	return nil
}

// First is the thing in a share that gives way first, of those that may. It is the zero value if none may.
func (l *Ledger[T]) First(s *Share, may func(T) bool) (found T) {
	l.walk(s, func(thing T) bool {
		if !may(thing) {
			return true
		}
		found = thing
		return false
	})
	return found
}

func Anything[T any](T) bool { return true }

func (l *Ledger[T]) walk(s *Share, yield func(T) bool) (more bool) {
	for part := range s.ranked {
		if !l.walk(part, yield) {
			return false
		}
	}
	for c := range s.entries {
		for e := s.entries[c].Front(); e != nil; e = e.Next() {
			if !yield(e.Value.(T)) {
				return false
			}
		}
	}
	return true
}

// RicherThan finds the share that should give one unit to an owner: another group, or else another owner
// in hers. It is nil unless that leaves the giver no poorer than her, so that equals never displace each other.
func (l *Ledger[T]) RicherThan(o Caller) *Share {
	whole := &l.All
	for _, name := range []Caller{{Group: o.Group}, o} {
		if whole == nil || len(whole.byName) == 0 {
			break
		}
		own := whole.byName[name]
		most := slices.Max(slices.Collect(maps.Keys(whole.byAmount)))
		if most > own.size()+1 {
			return whole.byAmount[most].Front().Value.(*Share)
		}
		whole = own
	}
	return nil
}

// size is 0 for nil.
func (s *Share) size() int {
	if s == nil {
		return 0
	}
	return s.amount
}
