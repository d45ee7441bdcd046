package shelf

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"github.com/halden-market/fletch/internal/core/object"
)

// hashedForwards is a few seconds' worth on the busiest shelf, and takes about a millisecond to copy.
const hashedForwards = 64 << 10

// hashedMigrations is about as many as a busy shelf has for objects that have left for good.
const hashedMigrations = 850

// Forwards map the keys of objects that have left to where they went. The zero value is empty, and takes none.
//
// A shelf that retires has one for nearly every object that it had, so they are in a tree, which costs nothing to copy.
// But a busy shelf makes and drops one for every move, so the first are hashed, in the index that its objects are in.
//
// Invariants:
//   - No key is both hashed and in the tree.
//   - Each position of hashed is either in free and zero, or has a cell in index.
type Forwards struct {
	index  *index
	hashed []object.Arrow
	free   []int32
	rest   btree.Map[object.Key, object.Place]
	// visits counts the visitors' forwards that were made last, less the others since.
	visits int
}

// Len counts them.
func (f *Forwards) Len() int { return f.lenHashed() + f.rest.Len() }

func (f *Forwards) lenHashed() int { return len(f.hashed) - len(f.free) }

// find returns a key's cell. Only its hash is set, unless the key is found among the hashed.
func (f *Forwards) find(key object.Key) (c cell, found bool) {
	c.hash = hashOf(key, ofForward)
	if len(f.hashed) == 0 {
		return c, false
	}
	for at := range f.index.candidates(c.hash) {
		if f.hashed[at].Key == key {
			return cell{c.hash, at}, true
		}
	}
	return c, false
}

// Get returns the zero place if there is no forward.
func (f *Forwards) Get(key object.Key) object.Place {
	if c, found := f.find(key); found {
		return f.hashed[c.at].Place
	}
	place, _ := f.rest.Get(key)
	return place
}

// Arrows lists them in ascending order of key.
func (f *Forwards) Arrows() []object.Arrow {
	arrows := slices.AppendSeq(make([]object.Arrow, 0, f.Len()), f.allHashed)
	for key, place := range f.rest.Scan {
		arrows = append(arrows, object.Arrow{Key: key, Place: place})
	}
	slices.SortFunc(arrows, func(a, b object.Arrow) int { return cmp.Compare(a.Key, b.Key) })
	return arrows
}

func (f *Forwards) allHashed(yield func(object.Arrow) bool) {
	for _, a := range f.hashed {
		if a.Key != "" && !yield(a) {
			return
		}
	}
}

// Clone returns a copy that changes on its own.
func (f *Forwards) Clone() Forwards {
	return Forwards{index: f.index.clone(), hashed: slices.Clone(f.hashed), free: slices.Clone(f.free), rest: *f.rest.Copy(), visits: f.visits}
}

// set hashes a forward as long as most are visitors'. Every visit would otherwise have to search the tree for the sake of a few.
func (f *Forwards) set(key object.Key, place object.Place) {
	if f.visits == 0 {
		f.put(key, place, hashedMigrations)
		return
	}
	f.visits--
	f.put(key, place, hashedForwards)
}

// setVisitor is set for an object that was only lent to the shelf.
func (f *Forwards) setVisitor(key object.Key, place object.Place) {
	f.visits = min(f.visits+1, hashedMigrations)
	f.put(key, place, hashedForwards)
}

func (f *Forwards) put(key object.Key, place object.Place, mostHashed int) {
	switch c, found := f.find(key); {
	case found:
		f.hashed[c.at].Place = place
	case f.lenHashed() >= mostHashed:
		f.rest.Set(key, place)
	default:
		f.rest.Delete(key)
		c.at = f.vacancy()
		f.hashed[c.at] = object.Arrow{Key: key, Place: place}
		f.index.add(c)
	}
}

// vacancy takes a position of hashed.
func (f *Forwards) vacancy() int32 {
	last := len(f.free) - 1
	if last < 0 {
		f.hashed = append(f.hashed, object.Arrow{})
		return int32(len(f.hashed) - 1)
	}
	at := f.free[last]
	f.free = f.free[:last]
	return at
}

func (f *Forwards) delete(key object.Key) {
	c, found := f.find(key)
	if !found {
		f.rest.Delete(key)
		return
	}
	f.index.remove(c)
	f.hashed[c.at] = object.Arrow{}
	f.free = append(f.free, c.at)
	if tooRoomy(f.lenHashed(), len(f.hashed)) {
		f.compact()
	}
}

func (f *Forwards) compact() {
	kept := make([]object.Arrow, 0, f.lenHashed())
	for at, a := range f.hashed {
		if a.Key != "" {
			f.index.move(cell{hashOf(a.Key, ofForward), int32(at)}, int32(len(kept)))
			kept = append(kept, a)
		}
	}
	f.hashed, f.free = kept, nil
}

// TakeFirst removes the one with the least key. It is for a clone that is not empty.
func (f *Forwards) TakeFirst() object.Arrow {
	key, place, _ := f.ordered().PopMin()
	return object.Arrow{Key: key, Place: place}
}

// ordered moves them all into the tree, and returns that. It is for a clone.
func (f *Forwards) ordered() *btree.Map[object.Key, object.Place] {
	for a := range f.allHashed {
		f.rest.Set(a.Key, a.Place)
	}
	f.index, f.hashed, f.free = nil, nil, nil
	return &f.rest
}
