package node

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestQueuesBoundLargeMessagesAndStillTakeSmallOnes(t *testing.T) {
	n, large := &Node{router: &locate.Router{Env: &env.Env{}}}, make([]byte, object.MaxValueBytes)
	queue := func(requestID uint64, args []byte) {
		e := &wire.OpRequest{ReplyTo: wire.ReplyTo{RequestID: requestID}, Op: &object.Operation{Call: &object.Call{Args: args}}}
		n.parked.park(n, 0, e)
		n.workQueue.enqueue(n, arrival{message: e})
	}
	for requestID := range uint64(1000) {
		queue(requestID, large)
	}
	queue(1000, nil)
	if want := maxBulk/len(large) + 1; len(n.parked.held) != want || n.workQueue.len() != want {
		t.Errorf("the lobby has %d and the intake %d, not %d", len(n.parked.held), n.workQueue.len(), want)
	}
}
