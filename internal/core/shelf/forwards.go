package shelf

import (
	"github.com/tidwall/btree"

	"github.com/halden-market/fletch/internal/core/object"
)

// Forwards map the keys of objects that have left to where they went. The zero value is empty.
// A shelf that retires has one for nearly every object that it had, so they are kept in order and cost nothing to copy.
type Forwards struct {
	places btree.Map[object.Key, object.Place]
}

// Len counts them.
func (f *Forwards) Len() int { return f.places.Len() }

// Get returns the zero place if there is no forward.
func (f *Forwards) Get(key object.Key) object.Place {
	place, _ := f.places.Get(key)
	return place
}

// All yields them in ascending order of key.
func (f *Forwards) All(yield func(object.Key, object.Place) bool) { f.places.Scan(yield) }

// Arrows lists them in ascending order of key.
func (f *Forwards) Arrows() []object.Arrow {
	arrows := make([]object.Arrow, 0, f.Len())
	for key, place := range f.All {
		arrows = append(arrows, object.Arrow{Key: key, Place: place})
	}
	return arrows
}

// Clone returns a copy that changes on its own.
func (f *Forwards) Clone() Forwards { return Forwards{*f.places.Copy()} }

// TakeFirst removes the one with the least key. It is for a clone that is not empty.
func (f *Forwards) TakeFirst() object.Arrow {
	key, place, _ := f.places.PopMin()
	return object.Arrow{Key: key, Place: place}
}

func (f *Forwards) set(key object.Key, place object.Place) { f.places.Set(key, place) }

func (f *Forwards) delete(key object.Key) { f.places.Delete(key) }
