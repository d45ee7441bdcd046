package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestObjectsWithStrandedBucketsAreFoundAmongManyThatAreSoughtInVain(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		story.Intercept(s, story.All[*wire.ArrowUpdate])
		var carts, unused []object.Key
		for range 50 {
			carts = append(carts, s.UnusedKey("osaka-3"))
			s.MustPut("seoul-2", carts[len(carts)-1], "1")
		}
		for range 200 {
			unused = append(unused, s.UnusedKey("osaka-3"))
		}
		strandSparing(s, "osaka-3", func(m *sim.Machine) bool { return m.Region == "seoul" || m.Region == "virginia" })
		for _, key := range unused {
			s.Read("virginia-2", key)
		}
		var reads []*story.Pending
		for _, key := range carts {
			reads = append(reads, s.Read("virginia-2", key))
		}
		s.Finish(reads...)
	}, story.Pull)
}

func TestACallThatFindsAStrandedObjectIsRefused(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		deployOrders(s)
		order, stock, healthy := s.Create("seoul-2"), s.Create("osaka-3"), s.Create("virginia-1")
		strandSparing(s, "osaka-3", func(m *sim.Machine) bool { return m.Region == "seoul" || m.Region == "virginia" })
		for _, at := range []string{"seoul-3", "virginia-2"} {
			call := s.Submit(at, orderCall(s, "pay", order, stock))
			s.Advance(1500 * time.Millisecond)
			if call.Outcome.Status != object.Unavailable || call.RetryAfter == 0 {
				t.Errorf("at %s, after 1.5 s: %+v", at, call)
			}
		}
		s.Succeeded(s.Do("virginia-2", orderCall(s, "pay", order, healthy)))
		s.Expect("seoul-3", order, "1")
	})
}

func TestACallThatFindsAStrandedObjectByWayOfAnotherIsRefused(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		deployOrders(s)
		order, cart, stock, healthy := s.Create("seoul-2"), s.Create("virginia-1"), s.Create("osaka-3"), s.Create("virginia-2")
		strandSparing(s, "osaka-3", func(m *sim.Machine) bool { return m.Region == "seoul" || m.Region == "virginia" })
		call := s.Submit("seoul-3", orderCall(s, "pay_each", order, cart+" "+stock))
		s.Advance(2 * time.Second)
		if call.Outcome.Status != object.Unavailable {
			t.Errorf("it was not refused: %+v", call.Outcome)
		}
		s.Succeeded(s.Do("seoul-3", orderCall(s, "pay_each", order, cart+" "+healthy)))
		s.Expect("seoul-3", cart, "1")
	})
}

// The holder's arrow leads to a healthy region, and no answer will ever turn it.
func TestACallThatFindsAStrandedObjectAlongAnOldArrowIsRefused(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		deployOrders(s)
		order, stock := s.Create("virginia-2"), s.Create("frankfurt-2")
		s.Expect("virginia-2", stock, "0")
		story.Intercept(s, func(l story.Sent[*wire.ArrowUpdate]) bool { return l.To.Region == "virginia" })
		moveTo(s, "osaka-3", stock)
		s.Advance(5 * time.Second)
		loseShelf(s, "osaka-3")
		for try := range 3 {
			if a := s.Do("seoul-3", orderCall(s, "pay", order, stock)); a.Outcome.Status != object.Unavailable {
				t.Errorf("try %d gets %s", try, story.Describe(a.Outcome))
			}
		}
	})
}

func TestInAnOutageOnlyTheFirstWriteOfAHealthyObjectReadsItFirst(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("frankfurt-2")
		s.Expect("virginia-2", key, "0")
		loseShelf(s, "osaka-3")
		s.MustPut("virginia-2", key, "1")
		reads := story.Watch(s, func(l story.Sent[*wire.Read]) bool { return l.Message.Route.Key == key })
		s.MustPut("virginia-2", key, "2")
		if reads.Any() {
			t.Error("the second write has waited for a read")
		}
	})
}

// Searches in vain have spaced the proxy's own a second apart, which is longer than a warned request waits.
func TestAKeyIsSoughtBeforeItsRequestIsRefusedInALongOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	settings := atlas.DefaultSettings()
	story.Pull(&settings)
	c, err := sim.Start(sim.Options{Regions: 5, Proxies: 8, Settings: settings})
	if err != nil {
		t.Fatal(err)
	}
	s := &story.Stage{Cluster: c, T: t}
	story.Intercept(s, story.All[*wire.ArrowUpdate])
	var carts []object.Key
	for range 30 {
		carts = append(carts, s.UnusedKey("osaka-3"))
		s.MustPut("seoul-2", carts[len(carts)-1], "1")
	}
	unused := s.UnusedKey("osaka-3")
	loseShelf(s, "osaka-3")
	for range 150 {
		s.Read("virginia-2", unused)
		s.Advance(200 * time.Millisecond)
	}
	var reads []*story.Pending
	for _, key := range carts {
		reads = append(reads, s.Read("virginia-2", key))
		s.Advance(70 * time.Millisecond)
	}
	s.Finish(reads...)
}

// Virginia's arrow leads to Frankfurt, whose own leads to the stranded shelf. That has the key's bucket too.
func TestARequestAlongTwoOldArrowsIsWarnedOfItsStrandedBucket(t *testing.T) {
	for last, want := range map[string]object.Status{"osaka-3": object.Unavailable, "seoul-2": object.Succeeded} {
		t.Run("the object is at "+last, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				key := s.UnusedKey("osaka-3")
				s.MustPut("frankfurt-2", key, "0")
				s.Advance(5 * time.Second)
				s.Expect("virginia-2", key, "0")
				story.Intercept(s, story.All[*wire.ArrowUpdate])
				for _, at := range []string{"osaka-3", last} {
					s.MustPut(at, key, "1")
					s.Advance(5 * time.Second)
				}
				loseShelf(s, "osaka-3")
				for try := range 3 {
					began := s.Now()
					if a := s.Get("virginia-2", key); a.Outcome.Status != want || s.Now()-began > 1500*time.Millisecond {
						t.Errorf("after %v, try %d gets %s", s.Now()-began, try, story.Describe(a.Outcome))
					}
				}
			}, story.Pull)
		})
	}
}
