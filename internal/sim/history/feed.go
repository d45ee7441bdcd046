package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// WrongFeed is a feed that lacks a change, repeats one, or has one that nobody made.
const WrongFeed Kind = "wrong feed"

// Feed is what a consumer got of all keys, by the time that nothing was written any more.
type Feed struct {
	// Began is when the feed was created. No write may have been under way then.
	Began   time.Duration
	Changes []Change
}

// Change is a write or a delete in a feed.
type Change struct {
	Key object.Key
	// Value may be a digest. That of a delete has a version and no JSON.
	Value     object.Value
	Previous  object.Version
	Operation string
	Arrived   time.Duration
}

// left is the version that a read just after the change would show.
func (c *Change) left() object.Version {
	if len(c.Value.JSON) == 0 {
		return 0
	}
	return c.Value.Version
}

// Read is a change as a read that lasted until it arrived. A history with those of all changes shows that they have true values.
func (f *Feed) Read(c *Change) Record {
	r := BeginRead(c.Key, f.Began)
	r.Answer(object.Outcome{Got: []object.Value{{Version: c.left(), JSON: c.Value.JSON}}}, c.Arrived)
	return r
}

// fedKey is one key's changes, and what the operations so far have shown of it.
type fedKey struct {
	changes     []Change // by version
	first, last object.Version
	// alone says that the operation which showed last was sent after all others had ended.
	alone     bool
	busyUntil time.Duration
}

// CheckFeed shows that a feed has each version that anybody saw or made since it began, once and under its
// operation's ID, and that each key's changes lead without a break from its first state to its last. It sorts the changes.
func (h *History) CheckFeed(f *Feed) []Violation {
	var report Report
	keys := h.fedKeys(f)
	for i := range h.ops {
		e := &h.ops[i]
		h.uses(e, func(_ int, k keyNum, r role, v object.Version) {
			key := &keys[k]
			key.last, key.alone = v, e.is(isKnown) && e.sent >= key.busyUntil
			key.busyUntil = max(key.busyUntil, e.deadline)
			if v <= key.first || report.full(WrongFeed) {
				return
			}
			at, found := slices.BinarySearchFunc(key.changes, v, func(c Change, v object.Version) int { return cmp.Compare(c.Value.Version, v) })
			if !found {
				report.Add(WrongFeed, "it lacks version %d of %s, which is known from %v", v, h.names[k], h.decode(e))
			} else if id := key.changes[at].Operation; r == writes && id != h.decode(e).ID.String() {
				report.Add(WrongFeed, "it says that %s made version %d of %s, and not %v", id, v, h.names[k], h.decode(e))
			}
		})
	}
	for k := range keys {
		keys[k].checkChain(h.names[k], &report)
	}
	return report.Violations
}

// fedKeys goes by the answers for the first states, since a watch that began before the feed shows later ones too.
func (h *History) fedKeys(f *Feed) []fedKey {
	slices.SortFunc(f.Changes, func(a, b Change) int { return cmp.Compare(a.Value.Version, b.Value.Version) })
	byName := map[object.Key][]Change{}
	for _, c := range f.Changes {
		byName[c.Key] = append(byName[c.Key], c)
	}
	keys := make([]fedKey, len(h.names))
	for k, name := range h.names {
		keys[k].changes = byName[name]
	}
	for i := range h.ops {
		if e := &h.ops[i]; e.deadline-h.options.Uncertainty < f.Began {
			h.uses(e, func(_ int, k keyNum, _ role, v object.Version) { keys[k].first = max(keys[k].first, v) })
		}
	}
	return keys
}

func (k *fedKey) checkChain(name object.Key, report *Report) {
	state := k.first
	for i, c := range k.changes {
		if c.Previous != state || i > 0 && c.Value.Version == k.changes[i-1].Value.Version {
			report.Add(WrongFeed, "its version %d of %s replaces %d, but comes after %d", c.Value.Version, name, c.Previous, state)
		}
		state = c.left()
	}
	if k.alone && k.last != state {
		report.Add(WrongFeed, "it leaves %s at version %d, and the history at %d", name, state, k.last)
	}
}
