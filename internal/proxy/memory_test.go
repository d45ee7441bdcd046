package proxy

import (
	"testing"

	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/route"
	"github.com/halden-market/fletch/internal/wire"
)

func TestQueuesBoundLargeMessagesAndStillTakeSmallOnes(t *testing.T) {
	p, large := &Proxy{router: &route.Router{}}, make([]byte, object.MaxValueBytes)
	queue := func(ticket uint64, args []byte) {
		e := &wire.Errand{Asker: wire.Asker{Ticket: ticket}, Op: &object.Operation{Call: &object.Call{Args: args}}}
		p.lobby.hold(p, 0, e)
		p.intake.enqueue(p, arrival{message: e})
	}
	for ticket := range uint64(1000) {
		queue(ticket, large)
	}
	queue(1000, nil)
	if want := maxBulk/len(large) + 1; len(p.lobby.held) != want || p.intake.len() != want {
		t.Errorf("the lobby has %d and the intake %d, not %d", len(p.lobby.held), p.intake.len(), want)
	}
}
