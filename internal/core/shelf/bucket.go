package shelf

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Bucket owns a share of all names, so that no two shelves can create one key.
type Bucket struct {
	Moves object.Moves
	// Atlas is the version under which it last moved. No older one moves it back.
	Atlas     atlas.Version
	HighWater HighWater
	// Directory has every name that is in use, and a place where it has been. From
	// there, forwards lead to where it is.
	Directory Directory
}

func (b *Bucket) pack(id object.BucketID) PackedBucket {
	return PackedBucket{ID: id, Moves: b.Moves, Atlas: b.Atlas, HighWater: b.HighWater, Directory: b.Directory.Arrows()}
}

func (p *PackedBucket) unpack() *Bucket {
	return &Bucket{Moves: p.Moves, Atlas: p.Atlas, HighWater: p.HighWater, Directory: directoryOf(p.Directory)}
}

// Hint is what a shelf knows of an object that it does not hold: the newest place
// among its forwards and directory entries, or that the name is unused.
func (s *State) Hint(key object.Key) (place object.Place, unused bool) {
	place = s.Forwards.Get(key)
	if bucket := s.Buckets[key.Bucket()]; bucket != nil {
		entry, allocated := bucket.Directory.get(key)
		if !allocated {
			return object.Place{}, true
		}
		if entry.Moves > place.Moves {
			place = entry
		}
	}
	return place, false
}

func (s *State) createBuckets(region string) {
	s.CreatedBuckets = append(s.CreatedBuckets, region)
	for n := range object.BucketCount(region) {
		s.Buckets[object.BucketID{Region: region, Number: uint16(n)}] = &Bucket{}
	}
}

func (s *State) allocate(key object.Key) {
	bucket := s.Buckets[key.Bucket()]
	stub := &object.Object{Key: key, Version: bucket.HighWater.Version, Moves: bucket.HighWater.Moves + 1, Dropped: bucket.HighWater.Dropped}
	bucket.Directory.set(key, object.Place{Shelf: s.ID, Moves: stub.Moves})
	s.Forwards.delete(key)
	s.add(stub)
}

func (s *State) reclaim(key object.Key) {
	bucket, stub := s.Buckets[key.Bucket()], s.remove(key)
	bucket.HighWater = bucket.HighWater.Max(HighWater{stub.Version, stub.Moves, stub.Dropped})
	bucket.Directory.delete(key)
}

func (s *State) updateDirectory(arrows []object.Arrow) {
	for _, a := range arrows {
		s.Buckets[a.Key.Bucket()].Directory.advance(a.Key, a.Place)
	}
}

func (s *State) dropForwards(arrows []object.Arrow) {
	for _, a := range arrows {
		if s.Forwards.Get(a.Key) == a.Place {
			s.Forwards.delete(a.Key)
		}
	}
}
