package wire

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

//go:generate go run -C ../../../tools ./encoders $PWD/watch.go watch_gen.go
//msgp:tuple Subscribe Interest Publish Published State WatchRead WatchAnswer

// Subscribe asks a neighbour in the tree for the states of some keys, for the next two seconds.
type Subscribe struct {
	// Stamp is the sender's clock. It means nothing to anyone else.
	Stamp uint64
	Keys  []Interest
}

// Interest is one key of a Subscribe.
type Interest struct {
	Key object.Key
	// Place is where the key's subscriptions should lead. Without a shelf, that is its bucket.
	Place object.Place
	// Waits is set if somebody waits for a state that is read after now.
	Waits bool
	// Lacks is set if the sender has missed a value.
	Lacks bool
}

// Publish carries states to a subscriber.
type Publish struct {
	States []Published
	// Atlas and Wall are the sender's version and time, and Revoked is as in a Pong.
	Wall    object.Millis `since:"2"`
	Atlas   atlas.Version `since:"2"`
	Revoked atlas.Version `since:"2"`
}

// Published is one state of a Publish.
type Published struct {
	State State
	// Stamp is that of a Subscribe from the receiver. No newer state had been acknowledged until After
	// had passed since. That is a sum of spans on several clocks, and never negative.
	Stamp uint64
	After time.Duration
	// Undated is set in place of those two if the sender has no stamp that is old enough.
	Undated bool
	// Shelf answered the read that dates the state, under a permit that ends at Permitted. That read was sent after the Subscribe had come.
	Shelf     object.ShelfID `since:"2"`
	Permitted object.Millis  `since:"2"`
}

// State is a committed state of a key.
type State struct {
	Key object.Key
	// Version orders all states of the key, the absent ones too.
	Version object.Version
	Exists  bool
	// Value is left out if the receiver should have it already.
	Value []byte
	// Place is where the object is at home, if that is known. An unused name has moves and no shelf.
	Place object.Place
}

// WatchRead marks a Read as made for watchers. It is no demand for the object, and gets a WatchAnswer.
type WatchRead struct {
	Stamp uint64
	// Has is the version whose value the reader has.
	Has object.Version
}

// WatchAnswer answers a WatchRead.
type WatchAnswer struct {
	Stamp uint64
	State State
	// Mark is how far the shelf that answers has committed.
	Mark object.Mark `since:"2"`
	// Permitted and Revoked are as in an Answer.
	Permitted object.Millis `since:"2"`
	Revoked   atlas.Version `since:"2"`
}
