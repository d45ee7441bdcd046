package atlas

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

//msgp:ignore Losses

// Losses is the part of an atlas that says which shelves are gone for good, and how far their recovery has come.
// Package recovery says why its steps are safe. They rest on three things that hold here:
//
//   - A shelf that is Lost stays so. Two versions with the same Count therefore agree on which shelves are lost,
//     and a live shelf can say by one number that it has fenced them all.
//   - Whoever may have a lost shelf's log is awaited. Its survivors are the members that may have been running when it was
//     declared lost, and those that have come up since. Silence strikes none of them off: only an operator does.
//   - A successor is Hidden for as long as the shelves that it recovers are stranded. It serves nothing until then, so it can
//     be discarded, and the one version that opens it also ends their recovery.
type Losses struct {
	shelves []Shelf
	roster  Roster
}

// Losses shares the atlas's records, and must be asked for again after any has been added.
func (a *Atlas) Losses() Losses { return Losses{a.Shelves, a.Proxies} }

// Count counts the shelves that were ever lost. No shelf comes back from that, so
// two versions with the same count agree on which they are.
func (l Losses) Count() (count uint32) {
	for i := range l.shelves {
		if l.shelves[i].State == Lost {
			count++
		}
	}
	return count
}

// CanFence reports whether a recovery could stop the shelf from serving, in case it is
// only cut off. That takes one of its constant voters.
func (l Losses) CanFence(s *Shelf) bool {
	return slices.ContainsFunc(s.Constant, func(id object.ProxyID) bool {
		return l.roster.proxy(id).MayBeRunning()
	})
}

// Declare declares a shelf lost, in an atlas that came from Edit. Its voters stay in
// the cluster: one that comes back must be able to hear that its replica is void.
func (l Losses) Declare(s *Shelf) {
	if l.IsSuccessor(s.ID) {
		s.Recovery = &RecoveryReport{} // see LostItsReport
		s.Inputs, s.WaitingOn = nil, nil
	}
	s.State = Lost
	s.LossUnheard = true
	s.Stranded = true
	s.Successor = 0
	l.noteSurvivors(s)
	if home := l.roster.proxy(s.Home); home.Shelf == s.ID {
		home.Shelf = 0
	}
}

// noteSurvivors makes a lost shelf's Voters those of its members that may be running, and the others Former.
func (l Losses) noteSurvivors(s *Shelf) {
	members := s.members()
	s.Voters, s.Former = nil, nil
	for _, id := range members {
		if l.roster.proxy(id).MayBeRunning() {
			s.Voters = append(s.Voters, id)
		} else {
			s.Former = append(s.Former, id)
		}
	}
}

// NoteReturns adds to a lost shelf's survivors the members that have come up since, and reports whether there were any.
func (l Losses) NoteReturns(s *Shelf) bool {
	away := func(id object.ProxyID) bool { return l.roster.proxy(id).State != Up }
	returned := slices.DeleteFunc(slices.Clone(s.Former), away)
	if len(returned) == 0 {
		return false
	}
	s.Voters = slices.Concat(s.Voters, returned)
	s.Former = slices.DeleteFunc(slices.Clone(s.Former), func(id object.ProxyID) bool { return !away(id) })
	return true
}

// Awaits reports whether a lost shelf's recovery must hear from one of its members.
// A survivor may have the best log, or the only one, so no silence gives it up: only the operator does.
func (l Losses) Awaits(s *Shelf, member object.ProxyID) bool {
	proxy := l.roster.proxy(member)
	return proxy.State != Removed && (proxy.MayBeRunning() || slices.Contains(s.Voters, member))
}

// IsSuccessor reports whether a shelf is the successor of one that is being recovered.
func (l Losses) IsSuccessor(id object.ShelfID) bool {
	for i := range l.shelves {
		if s := &l.shelves[i]; s.Recovering() && s.Successor == id {
			return true
		}
	}
	return false
}

// Hidden reports whether a shelf is a successor that has not been published. It serves nothing, and may be discarded.
func (l Losses) Hidden(s *Shelf) bool { return s.State == Creating && l.IsSuccessor(s.ID) }

// LiveShelves lists those that serve, or soon may.
func (l Losses) LiveShelves() (ids []object.ShelfID) {
	for i := range l.shelves {
		if s := &l.shelves[i]; !s.Ended() && !l.Hidden(s) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// Cut is the cut that a successor is reading, or 0.
func (l Losses) Cut() Version {
	for i := range l.shelves {
		if s := &l.shelves[i]; s.Inputs != nil && s.Recovery == nil {
			return s.Inputs.Cut
		}
	}
	return 0
}

// AwaitsApproval reports whether a successor has its plan, and is held back for an operator.
func (l Losses) AwaitsApproval(successor *Shelf) bool {
	held := func(s Shelf) bool { return s.Recovering() && s.Review }
	return successor.HasWholePlan() && successor.WaitingOn == nil && !successor.Approved && slices.ContainsFunc(l.shelves, held)
}

// Predecessors lists the shelves whose objects one may have taken over. A shelf that retires gets another
// successor when its first fails. So one whose heirs were not recorded may have given its objects to any.
// Its buckets go to any shelf, so all count if the recovery has found no copy of some bucket.
// A lost shelf's successor never counts, since it opens only afterwards.
func (l Losses) Predecessors(of object.ShelfID) (ids []object.ShelfID) {
	own := numbered(l.shelves, of)
	next := numbered(l.shelves, own.Successor)
	blank := own.State == Lost && next != nil && next.Recovery != nil && next.Recovery.Copied < next.Recovery.Buckets
	for i := range l.shelves {
		s := &l.shelves[i]
		if s.ID == of || own.State == Lost && s == next {
			continue
		}
		if s.Successor == of || slices.Contains(s.Heirs, of) || !s.knowsHeirs() || blank && len(s.Heirs) > 0 {
			ids = append(ids, s.ID)
		}
	}
	return ids
}
