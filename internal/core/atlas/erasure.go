package atlas

import (
	"fmt"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// MaxErasures bounds those that are under way.
const MaxErasures = 1024

// Erasure asks every proxy to be rid of a deleted key's values. Package erasure says how. It stays
// until all have, so that a proxy which is absent meanwhile does so on its return.
type Erasure struct {
	// ID is the version that asked for it, and At is when. Both only grow along Atlas.Erasures.
	ID  Version
	At  object.Millis
	Key object.Key
	// Through is the last version that is to go. The key may be used again.
	Through object.Version
	// Dates is set only outside the atlas, for one that an earlier release has ended. That took any number for Through, so changes of other dates stay.
	Dates *object.Dates `msg:"-"`
}

// LastErasure is the ID of the newest erasure, or 0.
func (a *Atlas) LastErasure() Version {
	if len(a.Erasures) == 0 {
		return 0
	}
	return a.Erasures[len(a.Erasures)-1].ID
}

// MayHaveHad reports whether a key can have had a value. One that names an unknown region has no holder either.
func (a *Atlas) MayHaveHad(key object.Key) bool {
	_, known := a.RegionNamed(key.Region())
	return known || key.Region() == ""
}

// erase takes the place of any earlier erasure of the key.
func (a editor) erase(e Erasure) error {
	e.ID, e.At = a.Version, a.now
	others := make([]Erasure, 0, len(a.Erasures)+1)
	for _, earlier := range a.Erasures {
		e.At = max(e.At, earlier.At)
		if earlier.Key == e.Key {
			e.Through = max(e.Through, earlier.Through)
		} else {
			others = append(others, earlier)
		}
	}
	if err := CheckErasures(len(others)); err != nil {
		return err
	}
	a.Erasures = append(others, e)
	return nil
}

// CheckErasures refuses an erasure if too many of other keys are under way.
func CheckErasures(others int) error {
	if others >= MaxErasures {
		return fmt.Errorf("%d erasures are under way: wait for those, and remove any proxy that will not return", others)
	}
	return nil
}

func (a editor) endErasures(through Version) {
	a.Erasures = slices.DeleteFunc(slices.Clone(a.Erasures), func(e Erasure) bool { return e.ID <= through })
}
