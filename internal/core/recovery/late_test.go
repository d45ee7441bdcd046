package recovery

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// The bystander answers round 2, gives the object away and loses its watch, as with a change of leader.
// A repeat of the request then starts a watch that has not seen the give.
func TestARepeatedRequestThatStartsANewWatchHidesNoMove(t *testing.T) {
	s := newScene()
	giver, taker := s.shelf(bystander), s.shelf(successor)
	var request *wire.InventoryRequest
	var answer *wire.InventoryPage
	s.drops = func(m wire.Message) bool {
		switch m := m.(type) {
		case *wire.InventoryRequest:
			if m.To == bystander && m.Round.Number == 2 {
				request = m
			}
		case *wire.InventoryPage:
			if m.Shelf == bystander && m.Round.Number == 2 && answer == nil {
				answer = m
				return true
			}
		case *wire.Parcel:
			return taker.watch.round.Number < 3
		}
		return false
	}
	giver.leader.Revive(&shelf.Revival{Objects: []*object.Object{{Key: key, Value: []byte("2"), Moves: 2}}})
	for answer == nil {
		s.run(tickEvery)
	}
	giver.leader.Give(successor, shelf.Transfer{Key: key})
	s.run(2 * tickEvery)
	giver.watch, giver.leader.Gave = nil, nil
	giver.Receive(request)
	s.deliver(answer)
	s.run(time.Minute)
	if r := taker.leader.Draft.Recovery; !r.Covers(lost) || r.Revived.Count+r.Lost.Count+r.Absent.Count > 0 {
		t.Errorf("the object is alive, but the report is %+v", r)
	}
}
