package story_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

var narrowLinks = sim.Links{Mbit: 20, Buffer: time.Second}

// tenMegabytes puts that much on a proxy's shelf.
func tenMegabytes(s *story.Stage, at string) (keys []object.Key) {
	for range 200 {
		keys = append(keys, s.UnusedKey(at))
	}
	return rewriteAll(s, at, keys)
}

func rewriteAll(s *story.Stage, at string, keys []object.Key) []object.Key {
	var puts []*story.Pending
	for _, key := range keys {
		puts = append(puts, s.Insist(at, s.WriteOp(key, fmt.Sprintf("%q", strings.Repeat(fmt.Sprintf("%020d", s.Now()), 2500)))))
		s.Advance(10 * time.Millisecond)
	}
	s.Finish(puts...)
	return keys
}

// bystanders makes an object at each of some proxies. The function that it returns writes them all, and tells how long that took.
func bystanders(s *story.Stage, names ...string) (write func() time.Duration) {
	var keys []object.Key
	for _, name := range names {
		keys = append(keys, s.Create(name))
	}
	return func() time.Duration {
		began := s.Now()
		var puts []*story.Pending
		for i, name := range names {
			puts = append(puts, s.Insist(name, s.WriteOp(keys[i], "1")))
		}
		s.Finish(puts...)
		return s.Now() - began
	}
}

func TestARetiringShelfHoldsUpNoWriteOnNarrowLinks(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		keys := tenMegabytes(s, "osaka-2")
		keys = slices.DeleteFunc(keys, func(key object.Key) bool { return s.Holder(key).Name != "osaka-2" }) // it sheds a few under that load
		held := len(keys)
		write := bystanders(s, "osaka-1", "osaka-3", "tokyo-1")
		s.SetLinks(narrowLinks)
		retiring, longest := s.Shelf("osaka-2"), time.Duration(0)
		s.Machine("seoul-1").Command(atlas.Command{Leave: []string{"osaka-2"}, Retire: true}, sim.Timeout, func(node.CommandResult) {})
		retired := func() bool { return s.Atlas().Shelf(retiring).State == atlas.Retired }
		for end := s.Now() + 2*time.Minute; s.Now() < end && !retired(); s.Advance(100 * time.Millisecond) {
			longest = max(longest, write())
		}
		if !retired() || held < 150 || longest > 300*time.Millisecond {
			t.Errorf("the shelf had %d objects and is %v, and a write waited %v", held, s.Atlas().Shelf(retiring).State, longest)
		}
	})
}

func TestAFollowersBacklogHoldsUpNoWriteOnNarrowLinks(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		keys, group := tenMegabytes(s, "osaka-2"), replica.GroupID(s.Shelf("osaka-2"))
		write := bystanders(s, "osaka-1", "osaka-2", "osaka-3")
		voters := votersOf(s, s.Shelf("osaka-2"))
		follower := voters[slices.IndexFunc(voters, func(m *sim.Machine) bool { return m.Region == "tokyo" })]
		appends := func(l story.Sent[*replica.Message]) bool {
			return l.To == follower && l.Message.Group == group && len(l.Message.Entries) > 0
		}
		missed := story.Intercept(s, appends)
		rewriteAll(s, "osaka-2", keys)
		s.SetLinks(narrowLinks)
		missed.End()
		sent, longest := 0, time.Duration(0)
		story.Watch(s, func(l story.Sent[*replica.Message]) bool {
			if appends(l) {
				sent += l.Message.Msgsize()
			}
			return false
		})
		for end := s.Now() + 8*time.Second; s.Now() < end; s.Advance(50 * time.Millisecond) {
			longest = max(longest, write())
		}
		if sent < 9<<20 || max(longest, s.LongestQueue()) > 300*time.Millisecond {
			t.Errorf("the follower was sent %d bytes, a write waited %v, and a queue grew to %v", sent, longest, s.LongestQueue())
		}
		s.MustSettle()
	})
}

func TestLargeWritesHoldUpNoSmallOneForLongOnNarrowLinks(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		write := bystanders(s, "osaka-1", "osaka-2")
		var keys []object.Key
		for range 24 {
			keys = append(keys, s.Create("osaka-2"))
		}
		s.SetLinks(narrowLinks)
		var puts []*story.Pending
		for i, key := range keys {
			puts = append(puts, s.Insist(fmt.Sprint("osaka-", 1+i%3), s.WriteOp(key, fmt.Sprintf("%q", strings.Repeat("x", 200_000)))))
		}
		var longest time.Duration
		for end := s.Now() + 4*time.Second; s.Now() < end; s.Advance(50 * time.Millisecond) {
			longest = max(longest, write())
		}
		s.Finish(puts...)
		if max(longest, s.LongestQueue()) > 800*time.Millisecond {
			t.Errorf("a write waited %v, and a queue grew to %v", longest, s.LongestQueue())
		}
	})
}
