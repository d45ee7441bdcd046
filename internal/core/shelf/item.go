package shelf

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
)

//go:generate go run -C ../../../tools ./encoders $PWD/item.go item_gen.go
//msgp:replace object.Key with:string
//msgp:tuple Item BucketCopy

// Item is one thing that a shelf knows of a name.
type Item struct {
	Key  object.Key
	Kind ItemKind
	// Place is where a directory entry or a forward points. Of a copy it has only the move count.
	Place object.Place
	// Parcel is the one in the outbox that has the copy or the bucket. It is zero for what is on the shelf.
	Parcel Through
	// Object is the copy itself, if that is on a lost shelf or was bound for one.
	Object *object.Object
	// Found is set on a lost successor's copy if its own plan had found the object's last state. An absent one was then deleted, and not lost.
	Found bool
}

// ItemKind says what an item is.
type ItemKind uint8

// The kinds of item.
const (
	Held      ItemKind = iota // a copy of the object
	Listed                    // an entry in a copy of its bucket
	Forwarded                 // a forward
	Passed                    // a copy that is yet to arrive, and has already gone on: see State.Passed
	Replied                   // what a guest's reply has of it, if its home or its host is lost: see GuestLane.Replied
)

// Since implements format.Added.
func (k ItemKind) Since() format.Version {
	if k == Replied {
		return 4
	}
	return 0
}

// Summary is the part of an inventory that is not about single names.
type Summary struct {
	Buckets        []BucketCopy
	CreatedBuckets []string
	Taken          []atlas.LaneMark
	// Newest is the highest ID among the shelves that it has dealt with.
	Newest object.ShelfID
	// PlannedFrom has the sources of a successor whose log has its plan, and no sign that it has served.
	PlannedFrom []atlas.Source
}

// BucketCopy is a bucket that is on the shelf, or in one of its parcels.
type BucketCopy struct {
	ID        object.BucketID
	Parcel    Through // as in an Item
	HighWater HighWater
}
