package shelf

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// prefetchFrom is the fewest changes or forwards that are worth reading ahead.
	prefetchFrom = 16
	// PrefetchAtOnce is as many of them as will still be in the nearest caches when their turn comes.
	PrefetchAtOnce = 256
	// prefetchedOfParcel bounds the lists. Larger parcels are bulk, which nobody waits for.
	prefetchedOfParcel = 32
)

// prefetcher reads what some changes will need, and changes nothing.
//
// By the time that an entry commits, its objects have left the processor's caches. Applying a change then waits for memory
// several times in a row, since each load gives the address of the next. Here each loop takes one such step for all
// the changes, so the processor has many loads under way at once.
type prefetcher struct {
	parcels   []*Parcel
	objects   []*object.Object
	followUps []*object.FollowUp
	keys      []object.Key
	cells     []cell
	sum       int // keeps the compiler from dropping the loads
}

// ApplyAll applies the changes of an entry that was made here.
func (s *State) ApplyAll(entry Entry) {
	for part := range slices.Chunk(entry, PrefetchAtOnce) {
		if len(part) >= prefetchFrom {
			s.prefetcher.entry(s, part)
		}
		for i := range part {
			s.Apply(&part[i])
		}
	}
}

func (p *prefetcher) entry(s *State, entry Entry) {
	for i := range entry {
		switch c := &entry[i]; {
		case c.Write != nil:
			p.keys = append(p.keys, c.Write.Key)
		case c.Record != nil:
			p.sum += len(c.Record.Key)
		case c.Schedule != nil:
			p.followUps = append(p.followUps, c.Schedule.FollowUp)
		case c.Take != nil:
			p.parcels = append(p.parcels, c.Take)
			p.sum += len(c.Take.Objects)
		case c.Give != nil:
			for _, transfer := range firstOfParcel(c.Give.Objects) {
				p.keys = append(p.keys, transfer.Key)
			}
		}
	}
	for _, parcel := range p.parcels {
		p.objects = append(p.objects, firstOfParcel(parcel.Objects)...)
	}
	for _, o := range p.objects {
		p.keys = append(p.keys, o.Key)
	}
	p.lookUp(s)
	p.readObjects()
	p.parcels = emptied(p.parcels)
}

func firstOfParcel[T any](objects []T) []T { return objects[:min(len(objects), prefetchedOfParcel)] }

// PrefetchForwards is for a caller that is about to look up some forwards which have not been used lately.
func (s *State) PrefetchForwards(count int, key func(int) object.Key) {
	if count < prefetchFrom {
		return
	}
	p := &s.prefetcher
	for i := range count {
		p.keys = append(p.keys, key(i))
	}
	p.lookUp(s)
	p.objects = emptied(p.objects)
}

// lookUp follows the keys through the index, and adds the objects that they seem to lead to.
func (p *prefetcher) lookUp(s *State) {
	x := s.Objects.index
	p.readKeys()
	for _, key := range p.keys {
		p.cells = append(p.cells, cell{hash: hashOf(key, 0)})
	}
	for _, c := range p.cells {
		p.sum += int(x.home(c.hash).at)
	}
	p.keys = emptied(p.keys)
	for i, c := range p.cells {
		p.cells[i] = x.first(c.hash)
	}
	for _, c := range p.cells {
		if c.hash&ofObject != 0 {
			p.objects = append(p.objects, &s.Objects.ring[c.at].Object)
		} else if c.hash != 0 {
			p.keys = append(p.keys, s.Forwards.hashed[c.at].Key)
		}
	}
	p.readKeys()
	p.keys, p.cells = emptied(p.keys), p.cells[:0]
}

func (p *prefetcher) readKeys() {
	for _, key := range p.keys {
		if key != "" {
			p.sum += int(key[0])
		}
	}
}

func (p *prefetcher) readObjects() {
	for _, o := range p.objects {
		p.keys = append(p.keys, o.Key)
		p.sum += len(o.Receipts) + len(o.FollowUps)
	}
	p.readKeys()
	for _, o := range p.objects {
		if len(o.Receipts) > 0 {
			p.sum += len(o.Receipts[0].Outcome)
		}
		if len(o.FollowUps) > 0 {
			p.followUps = append(p.followUps, o.FollowUps[0])
		}
	}
	for _, f := range p.followUps {
		p.sum += len(f.Keys) + len(f.Progress.Error)
	}
	for _, f := range p.followUps {
		p.sum += f.Size()
	}
	p.keys, p.objects, p.followUps = emptied(p.keys), emptied(p.objects), emptied(p.followUps)
}

func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}
