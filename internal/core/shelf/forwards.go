package shelf

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"github.com/halden-market/fletch/internal/core/object"
)

// hashedForwards is a few seconds' worth on the busiest shelf, and takes about a millisecond to copy.
const hashedForwards = 64 << 10

// Forwards map the keys of objects that have left to where they went. The zero value is empty.
//
// A shelf that retires has one for nearly every object that it had, so they are in a tree, which costs nothing to copy.
// But each visit makes, reads and drops one, so those are hashed. No key is in both.
type Forwards struct {
	hashed map[object.Key]object.Place
	rest   btree.Map[object.Key, object.Place]
}

// Len counts them.
func (f *Forwards) Len() int { return len(f.hashed) + f.rest.Len() }

// Get returns the zero place if there is no forward.
func (f *Forwards) Get(key object.Key) object.Place {
	place, found := f.hashed[key]
	if !found {
		place, _ = f.rest.Get(key)
	}
	return place
}

// Arrows lists them in ascending order of key.
func (f *Forwards) Arrows() []object.Arrow {
	arrows := make([]object.Arrow, 0, f.Len())
	for key, place := range f.rest.Scan {
		arrows = append(arrows, object.Arrow{Key: key, Place: place})
	}
	for key, place := range f.hashed {
		arrows = append(arrows, object.Arrow{Key: key, Place: place})
	}
	slices.SortFunc(arrows, func(a, b object.Arrow) int { return cmp.Compare(a.Key, b.Key) })
	return arrows
}

// Clone returns a copy that changes on its own.
func (f *Forwards) Clone() Forwards { return Forwards{maps.Clone(f.hashed), *f.rest.Copy()} }

// TakeFirst removes the one with the least key. It is for a clone that is not empty.
func (f *Forwards) TakeFirst() object.Arrow {
	key, place, _ := f.ordered().PopMin()
	return object.Arrow{Key: key, Place: place}
}

// ordered moves them all into the tree, and returns that. It is for a clone.
func (f *Forwards) ordered() *btree.Map[object.Key, object.Place] {
	for key, place := range f.hashed {
		f.rest.Set(key, place)
	}
	f.hashed = nil
	return &f.rest
}

func (f *Forwards) set(key object.Key, place object.Place) {
	delete(f.hashed, key)
	f.rest.Set(key, place)
}

// setVisitor is set for an object that is lent, or goes back.
func (f *Forwards) setVisitor(key object.Key, place object.Place) {
	if len(f.hashed) == hashedForwards {
		f.set(key, place)
		return
	}
	if f.hashed == nil {
		f.hashed = map[object.Key]object.Place{}
	}
	f.hashed[key] = place
	f.rest.Delete(key)
}

func (f *Forwards) delete(key object.Key) {
	f.rest.Delete(key)
	if delete(f.hashed, key); len(f.hashed) == 0 {
		f.hashed = nil // a map keeps the room that a rush has needed
	}
}
