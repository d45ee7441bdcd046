package shelf

import (
	"cmp"
	"slices"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
)

// Bucket owns a share of all names, so that no two shelves can create one key.
type Bucket struct {
	Moves object.Moves
	// Atlas is the version under which it last moved. No older one moves it back.
	Atlas atlas.Version
	Floor Floor
	// Loans has every name that is in use, and a place where it has been. From
	// there, notes lead to where it is.
	Loans Loans
}

func (b *Bucket) pack(id object.BucketID) PackedBucket {
	return PackedBucket{ID: id, Moves: b.Moves, Atlas: b.Atlas, Floor: b.Floor, Loans: b.Loans.Arrows()}
}

func (p *PackedBucket) unpack() *Bucket {
	return &Bucket{Moves: p.Moves, Atlas: p.Atlas, Floor: p.Floor, Loans: loansOf(p.Loans)}
}

// Arrows lists some places in ascending order of key.
func Arrows(places map[object.Key]object.Place) []object.Arrow {
	arrows := make([]object.Arrow, 0, len(places))
	for key, place := range places {
		arrows = append(arrows, object.Arrow{Key: key, Place: place})
	}
	slices.SortFunc(arrows, func(a, b object.Arrow) int { return cmp.Compare(a.Key, b.Key) })
	return arrows
}

// Lead is what a shelf knows of an object that it does not hold: the newest place
// among its notes and loans, or that the name is unused.
func (s *State) Lead(key object.Key) (place object.Place, unused bool) {
	place = s.Notes[key]
	if bucket := s.Buckets[key.Bucket()]; bucket != nil {
		loan, lent := bucket.Loans.tree.Get(key)
		if !lent {
			return object.Place{}, true
		}
		if loan.Moves > place.Moves {
			place = loan
		}
	}
	return place, false
}

func (s *State) found(region string) {
	s.Founded = append(s.Founded, region)
	for n := range object.BucketCount(region) {
		s.Buckets[object.BucketID{Region: region, Number: uint16(n)}] = &Bucket{}
	}
}

func (s *State) lend(key object.Key) {
	bucket := s.Buckets[key.Bucket()]
	stub := &object.Object{Key: key, Version: bucket.Floor.Version, Moves: bucket.Floor.Moves + 1, Dropped: bucket.Floor.Dropped}
	bucket.Loans.tree.Set(key, object.Place{Shelf: s.ID, Moves: stub.Moves})
	delete(s.Notes, key)
	s.add(stub)
}

func (s *State) reclaim(key object.Key) {
	bucket, stub := s.Buckets[key.Bucket()], s.remove(key)
	bucket.Floor = bucket.Floor.Max(Floor{stub.Version, stub.Moves, stub.Dropped})
	bucket.Loans.tree.Delete(key)
}

func (s *State) file(arrows []object.Arrow) {
	for _, a := range arrows {
		loans := &s.Buckets[a.Key.Bucket()].Loans.tree
		if loan, lent := loans.Get(a.Key); lent && loan.Moves < a.Place.Moves {
			loans.Set(a.Key, a.Place)
		}
	}
}

func (s *State) trim(arrows []object.Arrow) {
	for _, a := range arrows {
		if s.Notes[a.Key] == a.Place {
			delete(s.Notes, a.Key)
		}
	}
}
