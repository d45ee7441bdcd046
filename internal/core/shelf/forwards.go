package shelf

import (
	"github.com/tidwall/btree"

	"github.com/halden-market/fletch/internal/core/object"
)

// Forwards map the keys of objects that have left to where they went. The zero value is empty.
//
// A shelf that retires has one for nearly every object that it had, so they are in a tree, which costs nothing to copy.
type Forwards struct {
	tree btree.Map[object.Key, object.Place]
}

// Len counts them.
func (f *Forwards) Len() int { return f.tree.Len() }

// Get returns the zero place if there is no forward.
func (f *Forwards) Get(key object.Key) object.Place {
	place, _ := f.tree.Get(key)
	return place
}

// Arrows lists them in ascending order of key.
func (f *Forwards) Arrows() []object.Arrow {
	arrows := make([]object.Arrow, 0, f.Len())
	for key, place := range f.tree.Scan {
		arrows = append(arrows, object.Arrow{Key: key, Place: place})
	}
	return arrows
}

// Clone returns a copy that changes on its own.
func (f *Forwards) Clone() Forwards { return Forwards{*f.tree.Copy()} }

// TakeFirst removes the one with the least key. It is for a clone that is not empty.
func (f *Forwards) TakeFirst() object.Arrow {
	key, place, _ := f.tree.PopMin()
	return object.Arrow{Key: key, Place: place}
}

func (f *Forwards) set(key object.Key, place object.Place) { f.tree.Set(key, place) }
func (f *Forwards) delete(key object.Key)                  { f.tree.Delete(key) }
