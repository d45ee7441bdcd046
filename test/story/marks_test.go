package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestASharedReadWaitsForTheDiskOfItsOwnProxyAlone(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		s.hush()
		toHub := story.Watch(s.Stage, func(l story.Sent[*wire.SharedRead]) bool { return l.Message.Stop == wire.AtHub })
		for range 2 { // the first answers tell of the rush
			for _, m := range s.In("virginia") {
				s.Read(m.Name, s.block)
			}
			s.Advance(300 * time.Millisecond)
		}
		s.Await("a read passes a hub", toHub.Any)
		reader, hub := toHub.Seen[0].From, toHub.Seen[0].To
		hub.SetDiskDelay(700 * time.Millisecond)
		s.MustPut(venue, s.block, "7")

		passed := len(toHub.Seen)
		theirs, own := s.Read(reader.Name, s.block), s.Read(hub.Name, s.block)
		s.Advance(400 * time.Millisecond)
		if len(toHub.Seen) == passed {
			t.Fatal("the story needs a read that passes the hub")
		}
		if !theirs.Answered || own.Answered {
			t.Fatalf("before the hub's sync, answered is %t for its neighbour's read, and %t for its own", theirs.Answered, own.Answered)
		}
		if s.Finish(own); !own.Saw("7") || !theirs.Saw("7") {
			t.Error("a read is stale")
		}
	})
}

func TestAProxyWithASlowDiskDivertsItsClientsForAsLongAsThatLasts(t *testing.T) {
	for _, name := range []string{"seoul-1", "seoul-2"} { // a hub, and a leaf
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				key, slow := s.Create("osaka-2"), s.Machine(name)
				use := func(length time.Duration) (kept time.Duration) {
					const pause = 250 * time.Millisecond
					for range length / pause {
						if !slow.Diverts() {
							kept += pause
							s.Submit(name, s.WriteOp(key, "1"))
						}
						s.Advance(pause)
					}
					return kept
				}
				slow.SetDiskDelay(3 * time.Second)
				if kept := use(time.Minute); kept > 6*time.Second {
					t.Errorf("it keeps its clients for %v of a minute", kept)
				}
				slow.SetDiskDelay(0)
				if use(15 * time.Second); slow.Diverts() {
					t.Error("it still diverts them after its disk has recovered")
				}
			})
		})
	}
}
