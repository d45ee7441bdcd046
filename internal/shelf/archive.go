package shelf

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/internal/object"
)

// Archive keeps the receipts that objects have spilled on a shelf. It stores them
// encoded, by the second of their IDs: the garbage collector has nothing to
// trace, a snapshot nothing to copy, and expiry drops a second at a time.
type Archive struct {
	// Expired has the ID times whose receipts may have been dropped.
	Expired object.Dates

	generations map[int64]*generation
	bytes       int
}

// generation has the receipts of one second. Its index is built on the first
// lookup, which for most generations and on all followers never comes.
type generation struct {
	records []byte // only ever appended to
	index   map[uint64]uint32
	indexed int
}

func second(at object.Millis) int64 { return int64(at) / 1000 }

func (a *Archive) add(r Record) {
	if a.Expired.Has(r.Receipt.ID.Time()) {
		return
	}
	g := a.generation(second(r.Receipt.ID.Time()))
	before := len(g.records)
	g.records, _ = r.MarshalMsg(g.records)
	a.bytes += len(g.records) - before
}

func (a *Archive) generation(second int64) *generation {
	if a.generations == nil {
		a.generations = map[int64]*generation{}
	}
	if a.generations[second] == nil {
		a.generations[second] = &generation{}
	}
	return a.generations[second]
}

// Find looks for an object's receipt. The answer means nothing for an ID whose
// time is in Expired.
func (a *Archive) Find(key object.Key, id object.OpID) (object.Receipt, bool) {
	g := a.generations[second(id.Time())]
	if g == nil {
		return object.Receipt{}, false
	}
	g.catchUp()
	offset, found := g.index[digest(key, id)]
	// The index has the first record with this digest. Almost always that is the one.
	for at := int(offset); found && at < len(g.records); {
		var r Record
		if r, at = g.read(at); r.Key == key && r.Receipt.ID == id {
			return r.Receipt, true
		}
	}
	return object.Receipt{}, false
}

func (g *generation) catchUp() {
	if g.index == nil {
		g.index = map[uint64]uint32{}
	}
	for g.indexed < len(g.records) {
		r, next := g.read(g.indexed)
		sum := digest(r.Key, r.Receipt.ID)
		if _, taken := g.index[sum]; !taken {
			g.index[sum] = uint32(g.indexed)
		}
		g.indexed = next
	}
}

func (g *generation) read(at int) (r Record, next int) {
	rest, err := r.UnmarshalMsg(g.records[at:])
	if err != nil {
		panic("shelf: damaged archive: " + err.Error())
	}
	return r, len(g.records) - len(rest)
}

func digest(key object.Key, id object.OpID) uint64 {
	return xxhash.Sum64String(string(key)) ^ binary.BigEndian.Uint64(id[:8])*0x9e3779b97f4a7c15 ^ binary.BigEndian.Uint64(id[8:])
}

// Expires reports whether a horizon would drop anything.
func (a *Archive) Expires(horizon object.Millis) bool {
	for s := range a.generations {
		if s < second(horizon) {
			return true
		}
	}
	return false
}

func (a *Archive) expire(e *Expire) {
	for _, s := range slices.Sorted(maps.Keys(a.generations)) {
		if s >= second(e.Horizon) {
			return
		}
		a.Expired = a.Expired.With(object.Span{First: object.Millis(s * 1000), Last: object.Millis(s*1000 + 999)}, e.Past)
		a.bytes -= len(a.generations[s].records)
		delete(a.generations, s)
	}
}
