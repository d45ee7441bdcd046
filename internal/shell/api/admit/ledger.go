package admit

import (
	"cmp"
	"container/list"

	"github.com/tidwall/btree"
)

// Ledger records who has how much of something that can fill up, and so who gives way: of the group
// that has most, the owner who has most. Of equals it is the one whose amount changed longest ago.
// The zero value is empty. It is not safe for concurrent use.
//
// Invariants:
//   - The share of all has a part for each group, and that has one for each owner. Only owners have entries.
//   - A share's amount is the sum of its parts or its entries. One with an amount of 0 is removed.
//   - byName and ranked have the same parts, and ranked is in the order of giving way.
type Ledger[T any] struct {
	All     Share
	changes uint64
}

type Share struct {
	name      Caller
	amount    int
	changedAt uint64 // by the ledger's count of changes
	whole     *Share // of which it is a part
	byName    map[Caller]*Share
	ranked    *btree.BTreeG[*Share] // nil for an owner
	entries   [classes]list.List    // oldest first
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
	l.change(s, amount)
	return Entry{s, c, amount, s.entries[c].PushBack(thing)}
}

// Remove does nothing to an entry that is out already.
func (l *Ledger[T]) Remove(e *Entry) {
	if e.share != nil {
		e.share.entries[e.class].Remove(e.element)
		l.change(e.share, -e.Amount)
		*e = Entry{}
	}
}

// move makes an entry its owner's newest of a class.
func (e *Entry) move(to Class) {
	thing := e.share.entries[e.class].Remove(e.element)
	e.class = to
	e.element = e.share.entries[to].PushBack(thing)
}

func (s *Share) part(name Caller) *Share {
	if s.byName == nil {
		s.byName = map[Caller]*Share{}
		s.ranked = btree.NewBTreeGOptions(givesWayBefore, btree.Options{NoLocks: true})
	}
	if s.byName[name] == nil {
		s.byName[name] = &Share{name: name, whole: s}
	}
	return s.byName[name]
}

func (l *Ledger[T]) change(s *Share, by int) {
	l.changes++
	l.All.amount += by
	for ; s != &l.All; s = s.whole {
		whole := s.whole
		whole.ranked.Delete(s)
		s.amount += by
		s.changedAt = l.changes
		if s.amount == 0 {
			delete(whole.byName, s.name)
			continue
		}
		whole.ranked.Set(s)
	}
}

func givesWayBefore(a, b *Share) bool {
	return cmp.Or(cmp.Compare(b.amount, a.amount), cmp.Compare(a.changedAt, b.changedAt)) < 0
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
	if s.ranked != nil {
		for part := range s.ranked.Scan {
			if !l.walk(part, yield) {
				return false
			}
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
		richest, _ := whole.ranked.Min()
		own := whole.byName[name]
		if richest.amount > own.size()+1 {
			return richest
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
