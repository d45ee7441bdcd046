package controller

import (
	"fmt"
	"io"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/replica"
)

// Machine is the state of the atlas's Raft group. Each entry is the next atlas, abridged:
// the modules alone may have megabytes, and there is a version at least every pastEvery.
type Machine struct {
	Atlas *atlas.Atlas // nil until the first snapshot
	data  []byte       // its encoding, or nil until that is needed
}

// Apply implements replica.Machine.
func (m *Machine) Apply(index uint64, data []byte) {
	next, err := m.After(data)
	if err != nil {
		panic(fmt.Sprintf("atlas entry %d: %v", index, err))
	}
	if next.Entry.Term != 0 {
		next.Entry.Index = index
	}
	m.Atlas, m.data = next, nil
}

func (m *Machine) encoded() []byte {
	if m.data == nil && m.Atlas != nil {
		m.data, _ = m.Atlas.MarshalMsg(nil)
	}
	return m.data
}

// After returns the atlas that the next entries of the log lead to, and applies nothing.
func (m *Machine) After(entries ...[]byte) (*atlas.Atlas, error) {
	last := m.Atlas
	for _, data := range entries {
		next := &atlas.Atlas{}
		if _, err := next.UnmarshalMsg(data); err != nil {
			return nil, err
		}
		next.Complete(last)
		last = next
	}
	return last, nil
}

// Restore implements replica.Machine.
func (m *Machine) Restore(s *replica.Snapshot) error {
	m.Atlas, m.data = nil, s.Bytes()
	if len(m.data) == 0 {
		return nil
	}
	m.Atlas = &atlas.Atlas{}
	_, err := m.Atlas.UnmarshalMsg(m.data)
	return err
}

// Snapshot implements replica.Machine.
func (m *Machine) Snapshot() func(io.Writer) error {
	return (&replica.Snapshot{Data: m.encoded()}).Encode
}

// Size implements replica.Machine.
func (m *Machine) Size() int { return len(m.encoded()) }
