package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// swampHub gives Osaka's hub a rush, which is too small for a backlog.
func swampHub(s *story.Stage) (end func()) {
	keys, over := []object.Key{s.Create("osaka-1"), s.Create("osaka-1")}, false
	var crowd func(at string, every time.Duration)
	crowd = func(at string, every time.Duration) {
		if !over {
			s.Submit(at, &object.Operation{ID: s.NewID(), Keys: keys, Txn: &object.Txn{}})
			s.After(every, func() { crowd(at, every) })
		}
	}
	crowd("osaka-3", 20*time.Millisecond)
	s.Advance(2 * time.Second)
	crowd("tokyo-2", 16*time.Millisecond)
	crowd("seoul-2", 16*time.Millisecond)
	s.Advance(4 * time.Second)
	return func() { over = true }
}

// osakasHub is the proxy that tells the region of a move.
func osakasHub(s *story.Stage) string {
	told := story.Watch(s, func(l story.Sent[*wire.ArrowBroadcast]) bool { return l.To.Name == "osaka-3" })
	defer told.End()
	s.Succeeded(s.Do("osaka-3", &object.Operation{ID: s.NewID(), Keys: []object.Key{s.Create("osaka-2"), s.Create("osaka-3")}, Txn: &object.Txn{}}))
	s.Await("news of the move", told.Any)
	return told.Seen[0].From.Name
}

func TestTheHolderOfARushFromAfarHasNoOtherRoleUntilItIsOver(t *testing.T) {
	story.RunLowered(t, sim.Thresholds{Power: 0.45, Share: 1}, func(s *story.Stage) {
		end, holder := swampHub(s), s.Machine("osaka-1")
		for second := range 12 {
			if s.Advance(time.Second); !holder.Diverts() {
				t.Fatalf("it takes clients after %d s", second)
			}
		}
		if hub := osakasHub(s); hub != "osaka-2" {
			t.Errorf("in the rush, the hub is %s", hub)
		}
		end()
		s.Advance(16 * time.Second)
		if hub := osakasHub(s); hub != "osaka-1" || holder.Diverts() {
			t.Errorf("afterwards the hub is %s, and diverts is %t", hub, holder.Diverts())
		}
	})
}

func TestTheHolderOfItsOwnRegionsRushKeepsItsClients(t *testing.T) {
	runSwamped(t, func(s *swamped) {
		if s.Advance(3 * time.Second); s.Machine(venue).Diverts() {
			t.Error("it diverts them")
		}
	})
}
