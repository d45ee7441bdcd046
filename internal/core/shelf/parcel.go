package shelf

import (
	"fmt"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// Lane returns the state of a lane, which is zero if it has never been used.
func (s *State) Lane(lane Lane) LaneState {
	if t := s.Lanes[lane]; t != nil {
		return *t
	}
	return LaneState{}
}

func (s *State) lane(lane Lane) *LaneState {
	t := s.Lanes[lane]
	if t == nil {
		t = &LaneState{}
		s.Lanes[lane] = t
	}
	return t
}

func (s *State) give(g *Give) {
	t := s.lane(g.Lane)
	t.Given++
	parcel := &Parcel{Giver: s.ID, Taker: g.Lane.Peer, Express: g.Lane.Express, Number: t.Given, Ahead: s.Ahead}
	parcel.Objects = make([]*object.Object, len(g.Objects))
	before := s.bytes
	for i, transfer := range g.Objects {
		o := new(*s.remove(transfer.Key))
		o.Moves++
		if place := (object.Place{Shelf: parcel.Taker, Moves: o.Moves}); o.Home != 0 || transfer.Home != 0 {
			s.Forwards.setVisitor(o.Key, place)
		} else {
			s.Forwards.set(o.Key, place)
		}
		o.Home = transfer.Home
		parcel.Objects[i] = o
	}
	for _, id := range g.Buckets {
		packed := s.Buckets[id].pack(id)
		packed.Moves++
		packed.Atlas = g.Atlas
		parcel.Buckets = append(parcel.Buckets, packed)
		delete(s.Buckets, id)
	}
	t.Outbox = append(t.Outbox, parcel)
	parcel.weight = before - s.bytes
	s.bytes = before // the objects count until the parcel is forgotten
	if s.onMove != nil {
		s.onMove(parcel.Objects)
	}
}

// OnMove has a function told of the objects that leave or arrive. Copies of the state tell nobody.
func (s *State) OnMove(tell func([]*object.Object)) { s.onMove = tell }

func (s *State) take(p *Parcel) {
	t := s.lane(Lane{p.Giver, p.Express})
	if s.Sealed || p.Taker != s.ID || p.Number != t.Taken+1 {
		panic(fmt.Sprintf("shelf %d cannot take parcel %d from %d after %d", s.ID, p.Number, p.Giver, t.Taken))
	}
	t.Taken++
	if !s.Ahead.Equal(p.Ahead) {
		s.Ahead = s.Ahead.Union(p.Ahead, 0)
	}
	for _, o := range p.Objects {
		if i := slices.Index(s.Passed, Copy{o.Key, o.Moves}); i >= 0 {
			s.Passed = slices.Delete(s.Passed, i, i+1)
			continue
		}
		s.add(o)
		s.Forwards.delete(o.Key)
	}
	for i := range p.Buckets {
		s.Buckets[p.Buckets[i].ID] = p.Buckets[i].unpack()
	}
	if p.Express {
		t.Unconfirmed = append(t.Unconfirmed, Took{p.Number, p.Arrows()})
	}
	if s.onMove != nil {
		s.onMove(p.Objects)
	}
}

func (s *State) adoptGive(c *AdoptGive) {
	t := s.lane(Lane{c.Taker, true})
	t.Given++
	if t.Given != c.Took.Number {
		panic(fmt.Sprintf("shelf %d: express parcel %d taken by %d does not continue the log", s.ID, c.Took.Number, c.Taker))
	}
	s.forget(&Through{Lane{c.Taker, true}, t.Given}) // parcels are taken in order
	for _, a := range c.Took.Arrows {
		if o := s.Objects.Get(a.Key); o != nil && o.Moves == a.Place.Moves-1 {
			s.remove(a.Key)
		} else {
			s.Passed = append(s.Passed, Copy{a.Key, a.Place.Moves - 1})
		}
		if a.Place.Moves > s.Forwards.Get(a.Key).Moves {
			s.Forwards.set(a.Key, a.Place)
		}
	}
}

func (s *State) forget(through *Through) {
	t := s.lane(through.Lane)
	for len(t.Outbox) > 0 && t.Outbox[0].Number <= through.Number {
		s.bytes -= t.Outbox[0].weight
		t.Outbox[0] = nil
		t.Outbox = t.Outbox[1:]
	}
}

func (s *State) retrieve(taken *Through) {
	s.forget(taken)
	t := s.lane(taken.Lane)
	for _, p := range t.Outbox {
		for _, o := range p.Objects {
			o = new(*o)
			o.Moves++
			if o.Home == s.ID {
				o.Home = 0
			}
			s.add(o)
			// The bucket may have been told of the move that never ended.
			s.Forwards.set(o.Key, object.Place{Shelf: s.ID, Moves: o.Moves})
		}
		for i := range p.Buckets {
			bucket := p.Buckets[i].unpack()
			bucket.Moves++
			s.Buckets[p.Buckets[i].ID] = bucket
		}
	}
	s.forget(&Through{taken.Lane, t.Given})
}

func (s *State) partner(p *Partner) {
	if lane := (Lane{p.Shelf, true}); p.Door != s.Lane(lane).Door {
		s.lane(lane).Door = p.Door
	}
	switch i, found := slices.BinarySearch(s.Partners, p.Shelf); {
	case found && p.Remove:
		s.Partners = slices.Delete(s.Partners, i, i+1)
	case !found && !p.Remove:
		s.Partners = slices.Insert(s.Partners, i, p.Shelf)
	}
}

// HasPartner reports whether express parcels may have been sent to a shelf.
func (s *State) HasPartner(id object.ShelfID) bool { return slices.Contains(s.Partners, id) }

// Arrows says where the parcel's objects are bound.
func (p *Parcel) Arrows() []object.Arrow {
	arrows := make([]object.Arrow, len(p.Objects))
	for i, o := range p.Objects {
		arrows[i] = object.Arrow{Key: o.Key, Place: object.Place{Shelf: p.Taker, Moves: o.Moves}}
	}
	return arrows
}

// Size estimates the encoded bytes of the parcel's objects and buckets.
func (p *Parcel) Size() (bytes int) {
	for _, o := range p.Objects {
		bytes += o.Size()
	}
	for i := range p.Buckets {
		bytes += p.Buckets[i].Msgsize()
	}
	return bytes
}

// Keys lists the keys of the parcel's objects.
func (p *Parcel) Keys() []object.Key {
	keys := make([]object.Key, len(p.Objects))
	for i, o := range p.Objects {
		keys[i] = o.Key
	}
	return keys
}

// BusyLanes lists, in ascending order, the lanes on which something is unfinished.
func (s *State) BusyLanes() []Lane {
	var busy []Lane
	for lane, t := range s.Lanes {
		if len(t.Outbox)+len(t.Unconfirmed) > 0 {
			busy = append(busy, lane)
		}
	}
	slices.SortFunc(busy, Lane.Compare)
	return busy
}
