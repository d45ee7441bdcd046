package object

import (
	"hash/crc32"
	"slices"
)

//msgp:tuple Object Arrow Place Receipt Spill Digests BucketID Dates Span

// ProxyID identifies one life of a proxy's disk, and is its Raft ID in every
// group. IDs are never reused: a proxy that returns with an empty disk keeps
// its name and gets a new ID. Zero is no proxy.
type ProxyID uint32

// ShelfID identifies a shelf and its Raft group. IDs are never reused. Zero is
// no shelf.
type ShelfID uint32

// Version counts the writes to a key. It never repeats, even across deletion.
type Version uint64

// Moves counts the parcels that an object has travelled in. Of two pieces of
// news about where an object is, the one with more moves is the newer.
type Moves uint64

// Millis is a wall-clock time in milliseconds since 1970.
type Millis int64

// Place says that an object's move number Moves took it to Shelf.
type Place struct {
	Shelf ShelfID
	Moves Moves
}

// Arrow is news of where an object went.
type Arrow struct {
	Key   Key
	Place Place
}

// Object is one state of a key. An object without a value is a stub: it stands
// for an absent name, and carries its receipts.
type Object struct {
	Key     Key
	Value   []byte // JSON; empty in a stub
	Version Version
	Moves   Moves
	// Home is the shelf to return to, while the object is away for a visit.
	Home ShelfID
	// Receipts are the latest outcomes, in the order in which they were made.
	Receipts []Receipt
	// Spills lists the shelves that archive the object's earlier receipts.
	Spills []Spill
	// Dropped has the ID times of the receipts that have expired. No ID with one of
	// these times is ever run.
	Dropped Dates
	// FollowUps are those that it carries, whether it has a value or not.
	FollowUps []*FollowUp
}

// Spill says that Shelf archives receipts of an object.
type Spill struct {
	Shelf ShelfID
	Dates Dates // has the time of every archived ID
	// Serial grows with every spill of the object, wherever it happens.
	Serial uint64
	// Recent, unless it is empty, has the digest of every archived ID that is dated after Unlisted.
	Recent   []Digests
	Unlisted Millis
}

// Digests stands for some IDs that were archived together.
type Digests struct {
	Last Millis // the latest of their dates
	Of   []uint32
}

// Digest is the same for equal IDs, and seldom for others.
func (id OpID) Digest() uint32 { return crc32.ChecksumIEEE(id[:]) }

// MayHave is false only if the archive has no receipt of an ID.
func (s Spill) MayHave(id OpID) bool {
	if !s.Dates.Has(id.Time()) {
		return false
	}
	if len(s.Recent) == 0 || id.Time() <= s.Unlisted {
		return true
	}
	digest := id.Digest()
	return slices.ContainsFunc(s.Recent, func(d Digests) bool { return id.Time() <= d.Last && slices.Contains(d.Of, digest) })
}

// Equal reports whether two spills are the same.
func (s Spill) Equal(other Spill) bool {
	return s.Shelf == other.Shelf && s.Serial == other.Serial && s.Dates.Equal(other.Dates)
}

// Receipt is the stored outcome of an operation ID.
type Receipt struct {
	ID          OpID
	Fingerprint Fingerprint
	Outcome     []byte // an encoded Outcome
}

// Exists tells an object from a stub.
func (o *Object) Exists() bool { return len(o.Value) > 0 }

// Visible is the object as clients and procedures see it.
func (o *Object) Visible() Value {
	if !o.Exists() {
		return Value{}
	}
	return Value{Version: o.Version, JSON: o.Value}
}

// Receipt finds id among the receipts that travel with the object.
func (o *Object) Receipt(id OpID) (Receipt, bool) {
	for _, r := range slices.Backward(o.Receipts) {
		if r.ID == id {
			return r, true
		}
	}
	return Receipt{}, false
}

// Size estimates the bytes that the object adds to a parcel.
func (o *Object) Size() int {
	size := len(o.Key) + len(o.Value) + ReceiptBytes(o.Receipts) + FollowUpBytes(o.FollowUps) + 32
	for i := range o.Spills {
		for _, d := range o.Spills[i].Recent {
			size += 5 * len(d.Of)
		}
	}
	return size
}

// ReceiptBytes estimates the encoded size of some receipts.
func ReceiptBytes(receipts []Receipt) int {
	size := 0
	for i := range receipts {
		size += len(receipts[i].Outcome) + 40
	}
	return size
}
