package story_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

// A leader that has been deposed, and does not know, gets two parcels with one object: first the
// later state, and then the earlier.
func TestADeposedLeaderSurvivesParcelsOutOfOrder(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		defer func() {
			if cause := recover(); cause != nil {
				t.Errorf("the proxy crashed: %v", fmt.Sprint(cause))
			}
		}()
		const old = "osaka-2"
		key, zombie := s.Create("tokyo-2"), s.Machine(old)
		id := s.Shelf(old)
		parcels := story.Intercept(s, func(l story.Sent[*wire.Parcel]) bool { return story.Carries(key)(l) && l.To == zombie })
		s.Submit(old, s.WriteOp(key, "1"))
		s.Await("the first parcel", parcels.Any)
		first := parcels.Seen[0]
		zombie.Pause()
		s.Depose(old)

		// The next leader takes that parcel. The object goes on to Seoul, and is then wanted back.
		s.MustPut("seoul-2", key, "2")
		back := story.Watch(s, func(l story.Sent[*wire.Parcel]) bool { return story.Carries(key)(l) && l.Message.Parcel.Taker == id })
		s.Inject(s.Machine("osaka-1"), s.Machine("seoul-2"), &wire.Want{Route: wire.Route{Key: key}, Taker: id, Age: wire.Age{ID: s.NewID()}})
		s.Await("the second parcel", back.Any)

		s.Inject(back.Seen[0].From, zombie, back.Seen[0].Message) // Seoul missed the news of the failover
		s.Inject(first.From, zombie, first.Message)
		s.Advance(time.Millisecond)
		zombie.Resume()
		s.Advance(time.Second)
		s.Succeeded(s.Get("frankfurt-1", key))
	}, story.Pull)
}

// No later leader exists, so Raft would never end this one's term.
func TestATrueLeaderThatGetsASecondCopyOfAnObjectIsReplaced(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, other := s.Create("osaka-2"), s.Create("osaka-2")
		for number := range uint64(10) { // the lane may have had some parcels, such as of buckets
			parcel := &shelf.Parcel{Giver: s.Shelf("seoul-2"), Taker: s.Shelf("osaka-2"), Number: number + 1, Objects: []*object.Object{{Key: key, Moves: 9}}}
			s.Inject(s.Machine("seoul-2"), s.Machine("osaka-2"), &wire.Parcel{Parcel: parcel})
		}
		s.Advance(time.Millisecond)
		s.MustPut("osaka-1", other, "1")
		s.Expect("osaka-1", key, "0")
	})
}
