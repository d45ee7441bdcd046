package shelf

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// pinOverhead is about what a guest takes in a replica's memory while it is out.
const pinOverhead = 160

// GuestLane returns the state of the guest calls to and from a peer, which is empty if there have been none.
func (s *State) GuestLane(peer object.ShelfID) GuestLane {
	if at, found := s.findGuestLane(peer); found {
		return s.GuestLanes[at]
	}
	return GuestLane{Peer: peer}
}

func (s *State) findGuestLane(peer object.ShelfID) (at int, found bool) {
	return slices.BinarySearchFunc(s.GuestLanes, peer, func(l GuestLane, peer object.ShelfID) int { return cmp.Compare(l.Peer, peer) })
}

func (s *State) guestLane(peer object.ShelfID) *GuestLane {
	at, found := s.findGuestLane(peer)
	if !found {
		s.GuestLanes = slices.Insert(s.GuestLanes, at, GuestLane{Peer: peer})
	}
	return &s.GuestLanes[at]
}

func cloneGuestLanes(lanes []GuestLane) []GuestLane {
	lanes = slices.Clone(lanes)
	for i := range lanes {
		lanes[i].Out, lanes[i].Kept = slices.Clone(lanes[i].Out), slices.Clone(lanes[i].Kept)
	}
	return lanes
}

func (s *State) restoreGuestLanes(lanes []GuestLane) {
	s.GuestLanes = lanes
	for _, l := range lanes {
		for _, p := range l.Out {
			s.bytes += pinOverhead * len(p.Pins)
		}
		for _, kept := range l.Kept {
			s.bytes += len(kept.Replies)
		}
	}
}

// Done is the last number up to which all parties are back.
func (l GuestLane) Done() uint64 {
	if len(l.Out) > 0 {
		return l.Out[0].Number - 1
	}
	return l.Lent
}

// Served returns the answer that is kept for a party, or nil.
func (l GuestLane) Served(number uint64) *Served {
	if at, found := l.findKept(number); found {
		return l.Kept[at]
	}
	return nil
}

func (l GuestLane) findKept(number uint64) (at int, found bool) {
	return slices.BinarySearchFunc(l.Kept, number, func(kept *Served, number uint64) int { return cmp.Compare(kept.Number, number) })
}

func (s *State) lend(p *Party) {
	l := s.guestLane(p.Host)
	if p.Number != l.Lent+1 {
		panic(fmt.Sprintf("shelf %d cannot send party %d to %d after %d", s.ID, p.Number, p.Host, l.Lent))
	}
	l.Lent++
	l.Out = append(l.Out, p)
	s.bytes += pinOverhead * len(p.Pins)
}

// OnBack has the state call a function for each party whose replies it has just stored. Copies of the state call nothing.
func (s *State) OnBack(call func(*State, *Party, *Back)) { s.onBack = call }

func (s *State) back(b *Back) {
	l := s.guestLane(b.Host)
	at := slices.IndexFunc(l.Out, func(p *Party) bool { return p.Number == b.Number })
	if at < 0 {
		panic(fmt.Sprintf("shelf %d has no party %d at %d", s.ID, b.Number, b.Host))
	}
	party := l.Out[at]
	l.Out = slices.Delete(l.Out, at, at+1)
	s.bytes -= pinOverhead * len(party.Pins)
	if s.onBack != nil {
		s.onBack(s, party, b)
	}
}

func (s *State) served(served *Served) {
	l := s.guestLane(served.Home)
	at, found := l.findKept(served.Number)
	if found || served.Number <= l.Collected {
		panic(fmt.Sprintf("shelf %d has served party %d of %d before", s.ID, served.Number, served.Home))
	}
	l.Kept = slices.Insert(l.Kept, at, served)
	s.bytes += len(served.Replies)
}

func (s *State) collected(c *Collected) {
	l := s.guestLane(c.Home)
	l.Collected = max(l.Collected, c.Through)
	n := 0
	for ; n < len(l.Kept) && l.Kept[n].Number <= l.Collected; n++ {
		s.bytes -= len(l.Kept[n].Replies)
	}
	l.Kept = slices.Delete(l.Kept, 0, n)
}

// hasGuests reports whether any party is out, or any reply is kept.
func (s *State) hasGuests() bool {
	return slices.ContainsFunc(s.GuestLanes, func(l GuestLane) bool { return len(l.Out)+len(l.Kept) > 0 })
}

// Keys lists the objects that the party pins.
func (p *Party) Keys() []object.Key {
	keys := make([]object.Key, 0, len(p.Pins))
	for i := range p.Pins {
		keys = append(keys, p.Pins[i].Keys...)
	}
	return keys
}

// Decode returns the replies, in the order of their guests.
func (s *Served) Decode() (replies []Reply) {
	for rest := s.Replies; len(rest) > 0; {
		var reply Reply
		var err error
		if rest, err = reply.UnmarshalMsg(rest); err != nil {
			panic("shelf: damaged reply: " + err.Error())
		}
		replies = append(replies, reply)
	}
	return replies
}

// Replied yields what a lane's kept replies tell of their objects at home: each one's key, value and version.
// The first that a call has written also has the follow-ups that it made. See Supersede.
func (l GuestLane) Replied(yield func(*object.Object) bool) {
	for _, kept := range l.Kept {
		for _, reply := range kept.Decode() {
			for i, w := range reply.Writes {
				o := &object.Object{Key: w.Key, Value: w.After.JSON, Version: w.After.Version}
				if i == 0 {
					o.FollowUps = reply.Outcome.FollowUps
				}
				if !yield(o) {
					return
				}
			}
		}
	}
}

// Supersede brings a copy of an object up to date, if it is from before some of the replies that Replied has yielded for it.
func Supersede(o *object.Object, replied []*object.Object) {
	for _, later := range slices.SortedFunc(slices.Values(replied), func(a, b *object.Object) int { return cmp.Compare(a.Version, b.Version) }) {
		if later.Version > o.Version {
			o.Value, o.Version, o.FollowUps = later.Value, later.Version, slices.Concat(o.FollowUps, later.FollowUps)
		}
	}
}
