package shelf

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/internal/core/object"
)

// Objects are those of one state. Most are idle, and an idle object is packed: it is one string, which the
// garbage collector need not trace, and which drafts and snapshots share. It is unpacked when it is next used.
//
// Whether an object is packed shows in no result. Each replica decides that for itself, in Pack.
//
// Invariants:
//   - An object is either in packed or in unpacked.
//   - ring has the same as unpacked, and ring[u.slot] is u.
//   - Visitors and the carriers of follow-ups are never packed.
type Objects struct {
	// packed goes by the keys' digests, so as not to keep each key twice. Of two objects with
	// one digest, the second stays unpacked.
	packed   map[uint64]packed
	unpacked map[object.Key]*unpacked
	// Pack goes round the ring, as a clock's hand does.
	ring []*unpacked
	hand int

	// committed is set in a draft, to the objects of the state that it runs ahead of.
	committed *Objects
	scratch   []byte
}

type unpacked struct {
	object.Object
	was  packed // what it was unpacked from, until it changes
	slot int32
	laps int32 // how often the hand has passed it since its last use
}

const (
	// callsPerLap is the fewest calls of Pack that take the hand once round the ring.
	callsPerLap = 20
	// What a busy shelf packs, it soon unpacks again. So the hand takes only usualSteps in a call, which
	// bounds that waste, unless the ring has more than crowd objects, which bounds the memory.
	usualSteps, mostSteps = 64, 2048
	crowd                 = 16 << 10
	// Packing copies an object, so one that has changed must have been idle for a lap, and for
	// another for each bytesPerLap of its size. That bounds the copying, however objects are used.
	bytesPerLap = 1 << 10
	// A larger object than this would save too little to be worth copying.
	largestPacked = 16 << 10
)

func newObjects() *Objects {
	return &Objects{packed: map[uint64]packed{}, unpacked: map[object.Key]*unpacked{}}
}

func digestOf(key object.Key) uint64 { return xxhash.Sum64String(string(key)) }

// Len counts the objects.
func (t *Objects) Len() int { return len(t.packed) + len(t.unpacked) }

// Has reports whether an object is here.
func (t *Objects) Has(key object.Key) bool { return t.unpacked[key] != nil || t.findPacked(key) != "" }

// Get returns an object, or nil if it is not here. The state's changes show in it until the next Pack.
func (t *Objects) Get(key object.Key) *object.Object {
	if u := t.use(key); u != nil {
		return &u.Object
	}
	return nil
}

// Peek is Get for a caller that looks at many objects once each. It leaves them packed, so later
// changes may not show in the result.
func (t *Objects) Peek(key object.Key) *object.Object {
	if u := t.unpacked[key]; u != nil {
		return &u.Object
	}
	if p := t.findPacked(key); p != "" {
		return new(p.unpack(key))
	}
	return nil
}

// All peeks at every object, in no order.
func (t *Objects) All(yield func(*object.Object) bool) {
	for _, u := range t.ring {
		if !yield(&u.Object) {
			return
		}
	}
	for _, p := range t.packed {
		if !yield(new(p.unpack(clone(p.key())))) {
			return
		}
	}
}

// Visitors lists, in ascending order, the objects that have a home to return to.
func (t *Objects) Visitors() (keys []object.Key) {
	for _, u := range t.ring {
		if u.Home != 0 {
			keys = append(keys, u.Key)
		}
	}
	slices.Sort(keys)
	return keys
}

// keys lists them all, in ascending order.
func (t *Objects) keys() []object.Key {
	keys := slices.AppendSeq(make([]object.Key, 0, t.Len()), maps.Keys(t.unpacked))
	for _, p := range t.packed {
		keys = append(keys, clone(p.key()))
	}
	slices.Sort(keys)
	return keys
}

// clone is for a key that is part of a longer string, all of which its keeper would otherwise keep alive.
func clone(key object.Key) object.Key { return object.Key(strings.Clone(string(key))) }

func (t *Objects) findPacked(key object.Key) packed {
	if p := t.packed[digestOf(key)]; p != "" && p.key() == key {
		return p
	}
	return ""
}

// use unpacks an object if need be. It returns nil if there is none.
func (t *Objects) use(key object.Key) *unpacked {
	if u := t.unpacked[key]; u != nil {
		u.laps = 0
		return u
	}
	p := t.findPacked(key)
	if p == "" {
		return nil
	}
	delete(t.packed, digestOf(key))
	u := &unpacked{Object: p.unpack(key), was: p}
	t.link(u)
	return u
}

// edit is Get for a caller that is about to change the object.
func (t *Objects) edit(key object.Key) *object.Object {
	u := t.use(key)
	if u == nil {
		return nil
	}
	u.was = ""
	return &u.Object
}

// add stores a copy of an object that is not here. The copy may be appended receipts to: see State.record.
func (t *Objects) add(o *object.Object) {
	u := &unpacked{Object: *o}
	u.Receipts = slices.Clip(u.Receipts)
	t.link(u)
}

// remove takes away an object that is here.
func (t *Objects) remove(key object.Key) { t.unlink(t.use(key)) }

func (t *Objects) link(u *unpacked) {
	u.slot = int32(len(t.ring))
	t.ring = append(t.ring, u)
	t.unpacked[u.Key] = u
}

// unlink puts the last of the ring in an object's place.
func (t *Objects) unlink(u *unpacked) {
	last := len(t.ring) - 1
	t.ring[u.slot] = t.ring[last]
	t.ring[u.slot].slot = u.slot
	t.ring[last] = nil
	t.ring = t.ring[:last]
	delete(t.unpacked, u.Key)
}

// Pack packs some of the objects that have fallen idle. Call it callsPerLap times a second, and
// only where nobody is holding a result of Get.
func (t *Objects) Pack() {
	hurry := max(len(t.ring)-crowd, 0) / callsPerLap
	for range min((len(t.ring)+callsPerLap-1)/callsPerLap, usualSteps+hurry, mostSteps) {
		// The hand goes downwards, so the one that takes a packed object's place has had its turn.
		if t.hand == 0 || t.hand > len(t.ring) {
			t.hand = len(t.ring)
		}
		t.hand--
		u := t.ring[t.hand]
		if u.idle() {
			t.pack(u)
		}
		u.laps++
	}
	if tooRoomy(len(t.ring), cap(t.ring)) {
		t.ring = append([]*unpacked(nil), t.ring...)
		t.unpacked = maps.Collect(maps.All(t.unpacked))
	}
}

func (u *unpacked) idle() bool {
	return u.laps > 0 && (u.was != "" || int(u.laps) > u.Size()/bytesPerLap)
}

// pack packs an object, if it may be.
func (t *Objects) pack(u *unpacked) {
	digest := digestOf(u.Key)
	if u.Home != 0 || len(u.FollowUps) > 0 || t.packed[digest] != "" || u.Size() > largestPacked {
		return
	}
	t.packed[digest] = t.encode(u)
	t.unlink(u)
}

// encode makes a new string only if it must. In particular, a draft shares the committed state's.
func (t *Objects) encode(u *unpacked) packed {
	if u.was != "" {
		return u.was
	}
	t.scratch, _ = u.MarshalMsg(t.scratch[:0])
	if c := t.committed; c != nil {
		if twin := c.unpacked[u.Key]; twin != nil {
			c.pack(twin)
		}
		if p := c.findPacked(u.Key); string(p) == string(t.scratch) {
			return p
		}
	}
	return packed(t.scratch)
}

// tooRoomy reports whether a map should be made anew. Go's maps never give back the room that a burst has needed.
func tooRoomy(length, most int) bool { return most > 1024+4*length }

// draft returns a copy that may change on its own.
func (t *Objects) draft() *Objects {
	draft := &Objects{packed: maps.Clone(t.packed), unpacked: make(map[object.Key]*unpacked, len(t.ring)), committed: t}
	for _, u := range t.ring {
		draft.add(&u.Object)
	}
	return draft
}

// Captured is a state's objects as they were at one moment. Any goroutine may read it.
type Captured struct {
	packed   []packed
	unpacked []object.Object
}

func (t *Objects) capture() Captured {
	c := Captured{slices.AppendSeq(make([]packed, 0, len(t.packed)), maps.Values(t.packed)), make([]object.Object, len(t.ring))}
	for i, u := range t.ring {
		c.unpacked[i] = u.Object
	}
	return c
}

// Len counts the objects.
func (c Captured) Len() int { return len(c.packed) + len(c.unpacked) }

// All yields the objects in ascending order of key. It sorts them each time.
func (c Captured) All(yield func(*object.Object) bool) {
	type entry struct {
		key   object.Key
		index int // in packed, and beyond that in unpacked
	}
	entries := make([]entry, 0, c.Len())
	for _, p := range c.packed {
		entries = append(entries, entry{p.key(), len(entries)})
	}
	for i := range c.unpacked {
		entries = append(entries, entry{c.unpacked[i].Key, len(entries)})
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.key, b.key) })
	for _, e := range entries {
		var o *object.Object
		if e.index < len(c.packed) {
			o = new(c.packed[e.index].unpack(e.key))
		} else {
			o = &c.unpacked[e.index-len(c.packed)]
		}
		if !yield(o) {
			return
		}
	}
}
