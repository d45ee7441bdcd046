package shelf

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/halden-market/fletch/internal/core/object"
)

// Objects are those of one state. Most are idle, and an idle object is packed: it is one string, which the
// garbage collector need not trace, and which drafts and snapshots share. It is unpacked when it is next used.
//
// Whether an object is packed shows in no result. Each replica decides that for itself, in Pack.
//
// Invariants:
//   - An object is either in packed or in ring.
//   - ring[u.at] is u, and so is byKey[u.Key].
//   - Visitors and the carriers of follow-ups are never packed.
type Objects struct {
	packed packedSet
	byKey  map[object.Key]*unpacked
	// Pack goes round the ring, as a clock's hand does.
	ring []*unpacked
	hand int
	// added counts the objects that have come since the last Pack.
	added int
	// changes is nil until the first Contents.
	changes     *changeMeter
	lastChanges *LastChanges

	// committed is set in a draft, to the objects of the state that it runs ahead of.
	committed *Objects
	scratch   []byte
}

type unpacked struct {
	at   int32
	laps int32 // how often the hand has passed it since its last use
	cut  int32 // the latest for which the changeMeter has counted it
	object.Object
	was packed // what it was unpacked from, until it changes
}

const (
	// callsPerLap is the fewest calls of Pack that take the hand once round the ring, unless a crowd is growing.
	callsPerLap = 20
	// What a busy shelf packs, it soon unpacks again. So the hand takes only usualSteps in a call, which
	// bounds that waste, unless the ring has more than crowd objects, which bounds the memory.
	usualSteps, mostSteps = 64, 2048
	crowd                 = 16 << 10
	// An unpacked object takes more than it is counted as, and a restore or a retiring shelf brings them faster
	// than mostSteps can pack. So each that joins a crowd pays for the steps that it takes to pack one.
	stepsToPack = 2
	// Packing copies an object, so one that has changed must have been idle for a lap, and for
	// another for each bytesPerLap of its size. That bounds the copying, however objects are used.
	bytesPerLap = 1 << 10
	// A larger object than this would save too little to be worth copying.
	largestPacked = 16 << 10
)

// Len counts the objects.
func (t *Objects) Len() int { return t.packed.count + len(t.ring) }

// Has reports whether an object is here.
func (t *Objects) Has(key object.Key) bool { return t.byKey[key] != nil || t.packed.get(key) != "" }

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
	if u := t.byKey[key]; u != nil {
		return &u.Object
	}
	if p := t.packed.get(key); p != "" {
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
	for p := range t.packed.all {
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

// Between lists the keys from one to another, both included, in ascending order. It unpacks nothing.
func (t *Objects) Between(first, last object.Key) (keys []object.Key) {
	for _, u := range t.ring {
		if first <= u.Key && u.Key <= last {
			keys = append(keys, u.Key)
		}
	}
	for _, p := range t.packed.pagesBetween(first, last) {
		for _, o := range p.objects[p.before(first):p.before(last+"\x00")] {
			keys = append(keys, clone(o.key()))
		}
	}
	slices.Sort(keys)
	return keys
}

// clone is for a key that is part of a longer string, all of which its keeper would otherwise keep alive.
func clone(key object.Key) object.Key { return object.Key(strings.Clone(string(key))) }

// use unpacks an object if need be. It returns nil if there is none.
func (t *Objects) use(key object.Key) *unpacked {
	if u := t.byKey[key]; u != nil {
		u.laps = 0
		return u
	}
	p := t.packed.take(key)
	if p == "" {
		return nil
	}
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
	t.changes.note(u)
	t.lastChanges.note(key)
	u.was = ""
	return &u.Object
}

// add stores a copy of an object that is not here.
func (t *Objects) add(o *object.Object) {
	t.link(copyOf(o))
	t.lastChanges.note(o.Key)
	t.added++
}

// copyOf makes a copy that may be appended receipts to: see State.record.
func copyOf(o *object.Object) *unpacked {
	u := &unpacked{Object: *o}
	u.Receipts = slices.Clip(u.Receipts)
	return u
}

// remove takes away an object and returns it, or nil if it is not here.
func (t *Objects) remove(key object.Key) *object.Object {
	u := t.use(key)
	if u == nil {
		return nil
	}
	t.changes.note(u)
	t.unlink(u)
	return &u.Object
}

func (t *Objects) link(u *unpacked) {
	u.at = int32(len(t.ring))
	t.ring = append(t.ring, u)
	t.byKey[u.Key] = u
}

// unlink puts the last of the ring in an object's place.
func (t *Objects) unlink(u *unpacked) {
	last := len(t.ring) - 1
	moved := t.ring[last]
	delete(t.byKey, u.Key)
	moved.at = u.at
	t.ring[u.at] = moved
	t.ring[last] = nil
	t.ring = t.ring[:last]
}

// Crowded reports whether so many objects are unpacked that Pack must not be put off.
func (t *Objects) Crowded() bool { return len(t.ring) > crowd }

// Pack packs some of the objects that have fallen idle. Call it up to callsPerLap times a second, and
// only where nobody is holding a result of Get.
func (t *Objects) Pack() {
	excess := max(len(t.ring)-crowd, 0)
	steps := min((len(t.ring)+callsPerLap-1)/callsPerLap, usualSteps+excess/callsPerLap, mostSteps)
	owed := stepsToPack * min(t.added, excess)
	t.added = 0
	for step := 0; step < steps || step < owed && len(t.ring) > crowd; step++ {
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
	if cap(t.ring) > 1024+4*len(t.ring) { // give back the room that a burst has needed
		t.ring, t.byKey = append([]*unpacked(nil), t.ring...), maps.Collect(maps.All(t.byKey))
	}
}

func (u *unpacked) idle() bool {
	return u.laps > 0 && (u.was != "" || int(u.laps) > u.Size()/bytesPerLap)
}

// pack packs an object, if it may be.
func (t *Objects) pack(u *unpacked) {
	if mayPack(&u.Object) {
		t.packed.add(t.encode(u))
		t.unlink(u)
	}
}

func mayPack(o *object.Object) bool {
	return o.Home == 0 && len(o.FollowUps) == 0 && o.Size() <= largestPacked
}

// load packs a snapshot's next object at once, without a search, and reports whether it could.
func (t *Objects) load(o *object.Object) bool {
	if !mayPack(o) || !t.packed.follows(o.Key) || t.byKey[o.Key] != nil {
		return false
	}
	t.scratch, _ = o.MarshalMsg(t.scratch[:0])
	t.packed.add(packed(t.scratch))
	return true
}

// encode makes a new string only if it must. In particular, a draft shares the committed state's.
func (t *Objects) encode(u *unpacked) packed {
	if u.was != "" {
		return u.was
	}
	t.scratch, _ = u.MarshalMsg(t.scratch[:0])
	if c := t.committed; c != nil {
		if twin := c.byKey[u.Key]; twin != nil {
			c.pack(twin)
		}
		if p := c.packed.get(u.Key); string(p) == string(t.scratch) {
			return p
		}
	}
	return packed(t.scratch)
}

// draft returns a copy that may change on its own.
func (t *Objects) draft() *Objects {
	draft := &Objects{packed: t.packed.clone(), byKey: make(map[object.Key]*unpacked, len(t.ring)), added: t.added, committed: t}
	for _, u := range t.ring {
		draft.link(copyOf(&u.Object))
	}
	return draft
}

// Captured is a state's objects as they were at one moment. Any goroutine may read it.
type Captured struct {
	packed   packedSet
	unpacked []object.Object
	amended  map[object.Key]*object.Object
}

func (t *Objects) capture() Captured {
	c := Captured{packed: t.packed.clone(), unpacked: make([]object.Object, len(t.ring))}
	for i, u := range t.ring {
		c.unpacked[i] = u.Object
	}
	return c
}

// Len counts the objects.
func (c Captured) Len() int { return c.packed.count + len(c.unpacked) }

// Amend puts a copy of an object in the place of the one that was captured. Nobody else may have the objects yet.
func (c *Captured) Amend(o *object.Object) {
	if c.amended == nil {
		c.amended = map[object.Key]*object.Object{}
	}
	c.amended[o.Key] = new(*o)
}

// All yields the objects in ascending order of key. It sorts the unpacked ones each time.
func (c Captured) All(yield func(*object.Object) bool) {
	c.all(func(o *object.Object) bool { return yield(cmp.Or(c.amended[o.Key], o)) })
}

func (c Captured) all(yield func(*object.Object) bool) {
	rest := make([]*object.Object, len(c.unpacked))
	for i := range c.unpacked {
		rest[i] = &c.unpacked[i]
	}
	slices.SortFunc(rest, func(a, b *object.Object) int { return cmp.Compare(a.Key, b.Key) })
	for p := range c.packed.all {
		key := p.key()
		for ; len(rest) > 0 && rest[0].Key < key; rest = rest[1:] {
			if !yield(rest[0]) {
				return
			}
		}
		if !yield(new(p.unpack(key))) {
			return
		}
	}
	slices.Values(rest)(yield)
}
