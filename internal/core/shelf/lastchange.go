package shelf

import (
	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/internal/core/object"
)

// changeSlots is well above the number of objects that a busy shelf changes while a commit finds its witnesses.
const changeSlots = 1024

// LastChanges knows, for each object of a state, an entry after which that has neither arrived nor changed.
// Objects share slots, so it may name a later entry than it must, but never an earlier one. A nil one notes nothing.
type LastChanges struct {
	// Entry is the index of the entry that is being applied.
	Entry uint64
	slots [changeSlots]uint64
}

// NoteChanges has a state keep some LastChanges up to date from now on, or with nil no longer.
func (s *State) NoteChanges(in *LastChanges) { s.Objects.lastChanges = in }

// Of is 0 for an object that is as it was when the notes began.
func (c *LastChanges) Of(key object.Key) (index uint64) { return *c.slot(key) }

func (c *LastChanges) note(key object.Key) {
	if c != nil {
		*c.slot(key) = c.Entry
	}
}

func (c *LastChanges) slot(key object.Key) *uint64 {
	return &c.slots[xxhash.Sum64String(string(key))%changeSlots]
}
