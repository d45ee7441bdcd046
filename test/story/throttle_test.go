//go:build slow

package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// docs/operations.md: `--memory` is the most that a process may take, and the only things outside its shares are the queues of
// links and the states that a snapshot or a start needs. Each origin here keeps within what the API allows one
// token, which is 16 MiB of bodies.
func TestWritesThatWaitForTheThrottleTakeBoundedMemory(t *testing.T) {
	const size, most = 32_000, 32 << 20 // most is twice what is allowed to writes of 33,000 bytes
	story.Run(t, func(s *story.Stage) {
		key, holder := s.Create("osaka-2"), s.Machine("osaka-2")
		values := [...][]byte{[]byte(filler("x", size)), []byte(filler("y", size)), []byte(filler("z", size))}
		sent := 0
		var send func(m *sim.Machine)
		send = func(m *sim.Machine) {
			sent++
			op := s.WriteOp(key, "")
			op.Txn.Get, op.Txn.Put[0].Value = nil, values[sent%len(values)] // shared, since the simulator keeps each request until its timeout
			m.Submit(op, sim.Timeout, func(node.Answer) { s.After(10*time.Millisecond, func() { send(m) }) })
		}
		for _, m := range s.Machines() {
			for range 16 << 20 / size {
				send(m)
			}
		}
		waiting := 0
		for range 30 {
			s.Advance(100 * time.Millisecond)
			waiting = max(waiting, holder.Core().Stats().Gathering)
		}
		if waiting*size > most {
			t.Errorf("the holder kept %d writes waiting, with %d MiB of values", waiting, waiting*size>>20)
		}
	})
}
