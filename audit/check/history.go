package check

import (
	"cmp"
	"encoding/json"
	"slices"

	"fletchaudit/record"
)

// A state is one step in a key's life, and the events that made it and saw it.
type state struct {
	rank    uint64 // twice the version; one more for the absence that follows that version
	value   json.RawMessage
	writer  *event // nil for the absence at the beginning
	readers []*event
}

// A history is a key's states, in the order that their versions claim.
type history struct {
	states  []*state
	events  []*event
	deleted bool // then version 0 is ambiguous, and comingAndGoing judges those who saw it
}

func (c *checker) history(key string) *history {
	if c.keys[key] == nil {
		c.keys[key] = &history{states: []*state{{}}}
	}
	return c.keys[key]
}

func (h *history) find(version uint64) *state {
	i, ok := slices.BinarySearchFunc(h.states, 2*version, func(s *state, rank uint64) int { return cmp.Compare(s.rank, rank) })
	if !ok {
		return nil
	}
	return h.states[i]
}

// histories checks that every version has exactly one writer, and that readers saw what it wrote.
func (c *checker) histories() {
	for _, e := range c.events {
		for _, key := range keysOf(e.op.Request) {
			c.history(key).add(e, key)
		}
	}
	for key, h := range c.keys {
		slices.SortStableFunc(h.states, func(a, b *state) int { return cmp.Compare(a.rank, b.rank) })
		c.succession(key, h)
		for _, e := range h.events {
			if seen, ok := e.saw[key]; ok && (seen.Version != 0 || !h.deleted) {
				c.sighting(e, key, seen)
			}
		}
		c.freshness(key, h)
	}
}

func (h *history) add(e *event, key string) {
	h.events = append(h.events, e)
	switch written, ok := e.wrote[key]; {
	case !ok:
	case written.Version != 0:
		h.states = append(h.states, &state{rank: 2 * written.Version, value: written.Value, writer: e})
	default:
		h.deleted = true
		if last := e.saw[key].Version; last != 0 {
			h.states = append(h.states, &state{rank: 2*last + 1, writer: e})
		}
	}
}

func (c *checker) succession(key string, h *history) {
	for i := 2; i < len(h.states); i++ {
		switch a, b := h.states[i-1], h.states[i]; {
		case a.rank == b.rank:
			c.Broke(Once, "%s forked at version %d: %v and %v", key, a.rank/2, a.writer, b.writer)
		case !h.deleted && b.rank != a.rank+2:
			c.Broke(Once, "%s went from version %d by %v to %d by %v, and no answer accounts for those between",
				key, a.rank/2, a.writer, b.rank/2, b.writer)
		}
	}
}

func (c *checker) sighting(e *event, key string, seen object) {
	s := c.keys[key].find(seen.Version)
	if s == nil {
		c.Broke(c.blame(seen), "%v saw %s at version %d, which no answer accounts for: %s", e, key, seen.Version, seen.Value)
		return
	}
	s.readers = append(s.readers, e)
	switch {
	case seen.Value == nil || seen.Version == 0:
	case s.value == nil:
		s.value = seen.Value
	case string(s.value) != string(seen.Value) && canonical(s.value) != canonical(seen.Value):
		c.Broke(c.blame(seen), "%v saw %s at version %d as %s, but %v made it %s", e, key, seen.Version, seen.Value, s.writer, s.value)
	}
}

// blame names the promise that a value breaks by being where it is.
func (c *checker) blame(seen object) Promise {
	var value record.Value
	if json.Unmarshal(seen.Value, &value) == nil && c.ops[value.By] != nil {
		op := c.ops[value.By]
		if _, possible := op.Start(); !possible || op.Answer() != nil && op.Answer().Outcome == record.Rejected {
			return NoEffect
		}
	}
	return Once
}

// freshness finds those who saw a state after a later one had been acknowledged.
// The search for cycles would find them too, but could not say it so plainly.
func (c *checker) freshness(key string, h *history) {
	var newer *event // of the writers of later states, the one acknowledged first
	for _, s := range slices.Backward(h.states) {
		for _, e := range s.readers {
			if newer != nil && newer.end < e.start {
				promise := Fresh
				if e.op.Closing {
					promise = Saved
				}
				c.Broke(promise, "%v saw %s at version %d, after %v had replaced that", e, key, s.rank/2, newer)
			}
		}
		if s.writer != nil && (newer == nil || s.writer.end < newer.end) {
			newer = s.writer
		}
	}
}

// rejections checks that each had its reason, in the versions that it names.
func (c *checker) rejections() {
	for _, e := range c.events {
		if e.rejected {
			c.Counts["rejections justified"]++
			if !c.justified(e) {
				c.Broke(Meaning, "%v was rejected without reason: %s", e, e.op.Answer().Body)
			}
		}
	}
}

func (c *checker) justified(e *event) bool {
	switch {
	case e.op.Name == "shop.checkout":
		return slices.ContainsFunc(e.op.Request.Write, func(key string) bool { return c.shopSoldOut(key, e.saw[key].Version) })
	case e.op.Kind == record.Call:
		_, ok := model(e.op, func(key string) json.RawMessage {
			return cmp.Or(c.keys[key].find(e.saw[key].Version), &state{}).value
		})
		return !ok
	}
	for key, version := range e.op.Request.If {
		if e.saw[key].Version != version {
			return true
		}
	}
	return false
}
