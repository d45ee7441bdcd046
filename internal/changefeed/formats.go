package changefeed

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

//go:generate go run -C ../../tools ./encoders $PWD/formats.go formats_gen.go
//msgp:tuple Record Change StreamID Span Position Filter Cursor Pace Progress Snapshot Parcels
//msgp:tuple Question Want Offer Horizon Gift Answer Batch Survey LaneCount Reply

// Record is what one operation has changed under a feed's prefix. A decoded one shares the memory of its encoding.
type Record struct {
	// Sum is the stream's after this record. See Position.
	Sum uint32
	ID  object.OpID
	At  object.Millis
	// Procedure and ModuleVersion are empty unless the operation is a call.
	Procedure     []byte `msg:",zerocopy"`
	ModuleVersion uint64
	Changes       []Change
}

// Change is a write, or without a value a delete.
type Change struct {
	Key []byte `msg:",zerocopy"`
	// Previous is 0 if the object was absent.
	Version, Previous object.Version
	Value             []byte `msg:",zerocopy"`
	// The previous value is Replaced, between the first Head and the last Tail bytes of Value.
	Replaced   []byte `msg:",zerocopy"`
	Head, Tail int
	// Erased is set on a write whose value has been taken out, and PreviousErased if the one before has.
	Erased, PreviousErased bool
}

// StreamID names the records of one shelf in one feed.
type StreamID struct {
	Feed  atlas.Version
	Shelf object.ShelfID
}

// Span is the records of a stream from First up to, and without, End. They are numbered from 0.
type Span struct{ First, End uint64 }

// Position is a point between two records of a stream.
type Position struct {
	Next uint64
	// Sum is a digest of the records before, or 0 if it is not known. If an operator lets a shelf go on from
	// old disks, numbers are used again, and only this shows it.
	Sum uint32
}

// Filter picks some of a feed's keys. The zero value picks all.
type Filter struct {
	Prefix string
	// Key, unless it is empty, is the only one.
	Key string
	// The keys are dealt into Shares by their hash, and only number Share is picked.
	Share, Shares uint16
}

// Cursor is all that is remembered of a consumer, by the consumer.
type Cursor struct {
	Feed   atlas.Version
	Salt   uint64
	Filter Filter
	// Shelves is in the atlas's order. One that is beyond its end is read from its first record.
	Shelves []Progress
	// Snapshot is set while one is being read, and in the first cursor after it.
	Snapshot *Snapshot
	Pace     Pace
}

// Pace tells of the last page of a consumer that is behind, and is zero for one that has caught up.
type Pace struct {
	Asked object.Millis
	// Bytes is how large the page could be. It was Full if it had over half of that.
	Bytes int
	Full  bool
}

// Progress is how far a consumer has come with one shelf.
type Progress struct {
	At Position
	// Over is set once nothing more can come. At is then the shelf's end (feedpage/over.go).
	Over bool
	// Appetite is the binary logarithm of the bytes that are worth asking for.
	Appetite uint8
	// Copying is set while the shelf has more objects for the snapshot, of which Copied have been passed.
	Copying bool
	Copied  uint64
	// Since is set if no keeper could say where to start. Records are then passed over until one is dated so late.
	Since object.Millis `since:"3"`
}

// Snapshot is the cut that a consumer starts from.
type Snapshot struct {
	// ID and Cut are the cut's ID and number, and Renewed is when its lease last began.
	ID      string
	Cut     atlas.Version
	Renewed object.Millis
	// Surveyed is set once the cursor has the cut's positions and its Untaken parcels.
	Surveyed bool
	Untaken  []Parcels
}

// Parcels names those of a lane after some number.
type Parcels struct {
	Giver, Taker object.ShelfID
	Express      bool
	After        uint64
}

// Kind says what the wants of a question ask for.
type Kind uint8

// The kinds of question.
const (
	Records   Kind = iota // from each want's position. If Since is Now, a leader must prove its end (ends.go)
	Positions             // of the first records that are dated Since or later
	Surveys               // of the parts of Cut
	Objects               // of the parts of Cut, as records of one change each
)

// Question goes from one proxy to another.
type Question struct {
	Kind   Kind
	Feed   atlas.Version
	Filter Filter
	Wants  []Want
	Since  object.Millis
	Cut    atlas.Version

	Gifts  []Gift
	Offers []Offer
}

// Want is about one shelf.
type Want struct {
	Shelf object.ShelfID
	From  Position
	// Bytes is passed by one record at most.
	Bytes   int
	Untaken []Parcels
}

// Offer lists the records of a stream that its sender has, if only in its log.
type Offer struct {
	Stream StreamID
	Spans  []Span
	// Horizon tells of those before them.
	Horizon *Horizon `since:"3"`
}

// Horizon says that a stream's records before End had all been made At some time.
type Horizon struct {
	End uint64
	At  object.Millis
}

// Gift is consecutive records that a keeper has asked for.
type Gift struct {
	Stream  StreamID
	First   uint64
	Records []byte `msg:",zerocopy"`
}

// Answer has a batch for each want of a question, and a reply for each offer.
type Answer struct {
	Atlas   atlas.Version // its sender's
	Batches []Batch
	Replies []Reply
}

// Status says where a batch has ended.
type Status uint8

// The statuses. From More on, the keeper could serve the want.
const (
	Unsure   Status = iota // it may be able to serve soon
	Lacking                // it has nothing from there on. A replica that hears its leader has come to Batch.To
	Skipped                // it has nothing before Batch.To
	Diverged               // its records before that number are not those that the position follows. It can go on from Batch.To
	More
	AtEnd        // as far as a replica knows that hears its leader
	AtLeadersEnd // of the replica that serves the shelf, or of a part
)

// Batch answers a want.
type Batch struct {
	Status  Status
	To      Position
	Records []byte `msg:",zerocopy"`
	Survey  *Survey
	// Ended goes with Skipped, and with the position of the oldest. The feed's limits have ended the records before that number.
	Ended uint64 `since:"3"`
}

// Survey describes a shelf at its marker.
type Survey struct {
	Heard []object.ShelfID
	Lanes []LaneCount
	// Empty is set if it had no object and no bucket, and Unsettled if it had passed on an object that it has yet to take.
	Empty, Unsettled bool
}

// LaneCount has the last numbers that a shelf has given to a peer, and taken from it.
type LaneCount struct {
	Peer         object.ShelfID
	Express      bool
	Given, Taken uint64
	Outbox       int
}

// Reply answers an offer.
type Reply struct {
	// Wanted may be empty. Complete says that the keeper has all of the offer that is within the feed's limits,
	// in synced files or in its log, and means to keep it.
	Wanted   Span
	Complete bool
	// Stuck says that its disk can take no more of the stream, and that too few others have it.
	Stuck bool `since:"3"`
	// Ended is as in a Batch.
	Ended uint64 `since:"3"`
}
