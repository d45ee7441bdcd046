package custody

import (
	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/internal/core/object"
)

// footingSlots is well above the number of objects that a busy shelf touches while a commit finds its witness.
const footingSlots = 4096

// footing knows the last of a term's entries on which an express parcel rests: the one that touched its objects, or made
// its taker a partner. If old disks lose only later entries, that is as if those had never committed, which the rules
// of express.go allow for. So the take needs no witness of them.
//
// Objects share slots, so it may name a later entry than it must.
type footing struct {
	least     uint64                // every parcel rests on this one
	touchedIn *[footingSlots]uint64 // nil until raise is called, and so in a shelf without partners
}

// raise has all parcels rest on an entry.
func (f *footing) raise(entry uint64) {
	f.least = entry
	if f.touchedIn == nil {
		f.touchedIn = new([footingSlots]uint64)
	}
}

func (f *footing) touch(key object.Key, entry uint64) {
	if f.touchedIn != nil {
		f.touchedIn[slotOf(key)] = entry
	}
}

func slotOf(key object.Key) uint64 { return xxhash.Sum64String(string(key)) % footingSlots }

// spare counts the committed entries after the last on which some objects rest. Next is the entry that is being drafted.
func (f *footing) spare(objects []*object.Object, committed, next uint64) uint64 {
	if f.touchedIn == nil { // the partner is from an earlier term
		f.raise(next)
	}
	last := f.least
	for _, o := range objects {
		last = max(last, f.touchedIn[slotOf(o.Key)])
	}
	return committed - min(last, committed)
}
