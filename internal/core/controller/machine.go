package controller

import (
	"fmt"
	"io"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/replica"
)

// Machine is the state of the atlas's Raft group. Each entry is a whole atlas.
type Machine struct {
	Atlas *atlas.Atlas // nil until the first snapshot
	data  []byte
}

// Apply implements replica.Machine.
func (m *Machine) Apply(index uint64, data []byte) {
	if err := m.decode(data); err != nil {
		panic(fmt.Sprintf("atlas entry %d: %v", index, err))
	}
}

// Restore implements replica.Machine.
func (m *Machine) Restore(s *replica.Snapshot) error { return m.decode(s.Bytes()) }

func (m *Machine) decode(data []byte) error {
	m.Atlas = &atlas.Atlas{}
	m.data = data
	_, err := m.Atlas.UnmarshalMsg(data)
	return err
}

// Snapshot implements replica.Machine.
func (m *Machine) Snapshot() func(io.Writer) error {
	return (&replica.Snapshot{Data: m.data}).Encode
}

// Size implements replica.Machine.
func (m *Machine) Size() int { return len(m.data) }
