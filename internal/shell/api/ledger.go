package api

import (
	"cmp"
	"container/list"
	"slices"
)

// owner is whom a connection or a stream counts for.
type owner struct {
	// group is a service token's name, or anyUser. However many accounts a crowd has, it is one
	// group, and so cannot take more from a service or an operator than one rival token could.
	group string
	// name is the token's, the user's, or else the address.
	name string
}

// anyUser is the group of all users.
const anyUser = "any user"

// ledger records who has how much of something that can fill up, and so who gives way: of the group
// that has most, the owner who has most. Of equals it is the one whose amount changed longest ago.
// The zero value is empty. It is not safe for concurrent use.
//
// Invariants:
//   - The share of all has a part for each group, and that has one for each owner. Only owners have entries.
//   - A share's amount is the sum of its parts or its entries. One with an amount of 0 is removed.
//   - byName and ranked have the same parts, and ranked is in the order of giving way.
type ledger[T any] struct {
	all     share
	changes uint64
}

type share struct {
	name      string
	amount    int
	changedAt uint64 // by the ledger's count of changes
	whole     *share // of which it is a part
	byName    map[string]*share
	ranked    []*share
	entries   [classes]list.List // oldest first
}

// entry is one thing in a ledger. The zero value is in none.
type entry struct {
	share   *share
	class   class
	amount  int
	element *list.Element
}

// add counts a thing for its owner, with an amount above 0.
func (l *ledger[T]) add(thing T, o owner, c class, amount int) entry {
	s := l.all.part(o.group).part(o.name)
	l.change(s, amount)
	return entry{s, c, amount, s.entries[c].PushBack(thing)}
}

// remove does nothing to an entry that is out already.
func (l *ledger[T]) remove(e *entry) {
	if e.share != nil {
		e.share.entries[e.class].Remove(e.element)
		l.change(e.share, -e.amount)
		*e = entry{}
	}
}

// move makes an entry its owner's newest of a class.
func (e *entry) move(to class) {
	thing := e.share.entries[e.class].Remove(e.element)
	e.class = to
	e.element = e.share.entries[to].PushBack(thing)
}

func (s *share) part(name string) *share {
	if s.byName == nil {
		s.byName = map[string]*share{}
	}
	if s.byName[name] == nil {
		s.byName[name] = &share{name: name, whole: s}
	}
	return s.byName[name]
}

func (l *ledger[T]) change(s *share, by int) {
	l.changes++
	l.all.amount += by
	for ; s != &l.all; s = s.whole {
		whole := s.whole
		if at, found := whole.rank(s); found {
			whole.ranked = slices.Delete(whole.ranked, at, at+1)
		}
		s.amount += by
		s.changedAt = l.changes
		if s.amount == 0 {
			delete(whole.byName, s.name)
			continue
		}
		at, _ := whole.rank(s)
		whole.ranked = slices.Insert(whole.ranked, at, s)
	}
}

func (s *share) rank(part *share) (at int, found bool) {
	return slices.BinarySearchFunc(s.ranked, part, func(a, b *share) int {
		return cmp.Or(cmp.Compare(b.amount, a.amount), cmp.Compare(a.changedAt, b.changedAt))
	})
}

func (l *ledger[T]) total() int { return l.all.amount }

// shareOf is nil for an owner who has nothing.
func (l *ledger[T]) shareOf(o owner) *share {
	if group := l.all.byName[o.group]; group != nil {
		return group.byName[o.name]
	}
	return nil
}

// first is the thing in a share that gives way first, of those that may. It is the zero value if none may.
func (l *ledger[T]) first(s *share, may func(T) bool) (found T) {
	l.walk(s, func(thing T) bool {
		if !may(thing) {
			return true
		}
		found = thing
		return false
	})
	return found
}

func anything[T any](T) bool { return true }

func (l *ledger[T]) walk(s *share, yield func(T) bool) (more bool) {
	for _, part := range s.ranked {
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

// richerThan finds the share that should give one unit to an owner: another group, or else another owner
// in hers. It is nil unless that leaves the giver no poorer than her, so that equals never displace each other.
func (l *ledger[T]) richerThan(o owner) *share {
	whole := &l.all
	for _, name := range []string{o.group, o.name} {
		if whole == nil || len(whole.ranked) == 0 {
			break
		}
		richest, own := whole.ranked[0], whole.byName[name]
		if richest.amount > own.size()+1 {
			return richest
		}
		whole = own
	}
	return nil
}

// size is 0 for nil.
func (s *share) size() int {
	if s == nil {
		return 0
	}
	return s.amount
}
