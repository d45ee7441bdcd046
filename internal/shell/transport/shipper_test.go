package transport

import (
	"bytes"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/halden-market/fletch/internal/core/flow"
	"github.com/halden-market/fletch/internal/core/replica"
)

// inParts is a snapshot whose encoder calls between before each of some parts but the first.
func inParts(index uint64, data []byte, parts int, between func()) *replica.Message {
	return &replica.Message{Index: index, Snapshot: &replica.Snapshot{Image: func(w io.Writer) error {
		for i, part := range slices.Collect(slices.Chunk(data, len(data)/parts)) {
			if i > 0 {
				between()
			}
			if _, err := w.Write(part); err != nil {
				return err
			}
		}
		return nil
	}}}
}

func TestASnapshotGoesOnWhereItBrokeOff(t *testing.T) {
	t.Parallel()
	c := planCluster(t, "a", "b")
	from, to := c.node(1), c.node(2)
	wire, data := c.runWithCable([]*node{from}, []*node{to}), randomBytes(20<<20)
	from.Send(to.id, inParts(1, data, 10, wire.reset))
	eventually(t, "it arrives", func() bool { return to.has(from, 1) })
	if got := to.from(from); len(got) != 1 || !bytes.Equal(got[0].Snapshot.Data, data) {
		t.Error("it was repeated or changed")
	}
	if carried := wire.carried.Load(); carried > int64(2*len(data)) {
		t.Errorf("%d bytes were sent for %d", carried, len(data))
	}
}

func TestASnapshotThatItsPeerHasDroppedIsNotDeliveredInPart(t *testing.T) {
	t.Parallel()
	c := planCluster(t, "a", "b").run()
	from, to, data := c.node(1), c.node(2), randomBytes(2<<20)
	halfway, restarted := make(chan struct{}), make(chan struct{})
	from.Send(to.id, inParts(1, data, 2, func() { close(halfway); <-restarted }))
	<-halfway
	to.kill()
	c.start(to, c.atlas)
	close(restarted)
	eventually(t, "the sender gives up", func() bool { return from.Stats().Dropped > 0 })
	from.Send(to.id, inParts(2, data, 1, nil))
	eventually(t, "the next arrives", func() bool { return to.has(from, 2) })
	if to.has(from, 1) {
		t.Error("half a snapshot was delivered")
	}
}

func TestASnapshotWaitsForItsConfirmations(t *testing.T) {
	t.Parallel()
	c := planCluster(t, "a", "b")
	from, to := c.node(1), c.node(2)
	var sentBefore atomic.Uint64
	to.readSnapshot = func(*replica.Message, io.Reader) error {
		for index := range uint64(20) { // long enough for an unpaced sender to fill the kernel's buffers
			c.reach(from, to, 100+index)
		}
		sentBefore.Store(from.Stats().WANBytes)
		return nil
	}
	c.run()
	from.Send(to.id, inParts(1, make([]byte, 4<<20), 1, nil))
	eventually(t, "it arrives", func() bool { return to.has(from, 1) })
	if sent := sentBefore.Load(); sent > 8*flow.Least {
		t.Errorf("%d bytes were sent before any was read", sent)
	}
}
