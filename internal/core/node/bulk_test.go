package node

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestQueuesBoundLargeMessagesAndStillTakeSmallOnes(t *testing.T) {
	f, large := newFixture(), make([]byte, object.MaxValueBytes)
	p, q := parked{env: f.Env}, workQueue{env: f.Env}
	add := func(id uint64, args []byte) {
		m := request(id)
		m.Op.Call.Args = args
		p.park(0, m)
		q.enqueue(arrival{message: m})
	}
	for id := range uint64(1000) {
		add(id, large)
	}
	add(1000, nil)
	if want := maxBulk/len(large) + 1; p.len() != want || q.len() != want {
		t.Errorf("%d are parked and %d queued, not %d", p.len(), q.len(), want)
	}
}
