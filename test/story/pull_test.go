package story_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The brief's ping-pong at two fifths of its rate, under the brief's placement: one object that 40 proxies want. Work takes no time
// here, so no proxy is short of any. Each client obeys Retry-After, and gives up after 30 s, as ours do.
func TestUnderPullAHotObjectStarvesNoneOfItsWriters(t *testing.T) {
	t.Parallel()
	const perSecond, length, patience = 2000, 10 * time.Second, 30 * time.Second
	settings := atlas.DefaultSettings()
	story.Pull(&settings)
	c, err := sim.Start(sim.Options{Regions: 10, Proxies: 4, Settings: settings})
	if err != nil {
		t.Fatal(err)
	}
	s := &story.Stage{Cluster: c, T: t}
	key, proxies := s.Create("osaka-2"), s.Machines()
	var sent, served, refusals int
	var longest time.Duration
	write := func(m *sim.Machine) {
		op, began := s.WriteOp(key, "1"), s.Now()
		var try func()
		try = func() {
			m.Submit(op, sim.Timeout, func(a node.Answer) {
				if waited := s.Now() - began; a.Outcome.Status == object.Succeeded && waited <= patience {
					served++
					longest = max(longest, waited)
				} else if pause := max(a.RetryAfter, 100*time.Millisecond); waited+pause < patience {
					refusals++
					s.After(pause, try)
				}
			})
		}
		try()
	}
	for end := s.Now() + length; s.Now() < end; s.Advance(time.Second / perSecond) {
		write(proxies[sent%len(proxies)])
		sent++
	}
	s.Until(patience, func() bool { return served == sent })
	t.Logf("%d attempts failed, and the slowest write that was served took %v", refusals, longest.Round(time.Millisecond))
	if served < sent {
		t.Errorf("%d of %d writes were not served within %v", sent-served, sent, patience)
	}
	if longest > length*2/3 {
		t.Error("some writes had to wait for the others to stop")
	}
}

// docs/overload.md: "Buying goes before browsing", and "a lower one's limit shrinks first". Forty proxies write one
// object, half of the time with high priority and half with low. To serve them all would be right too.
func TestUnderPullHighPriorityFailsLessThanLow(t *testing.T) {
	t.Parallel()
	const perSecond, warmUp, seconds = 2000, 3, 8
	settings := atlas.DefaultSettings()
	story.Pull(&settings)
	c, err := sim.Start(sim.Options{Regions: 10, Proxies: 4, Settings: settings})
	if err != nil {
		t.Fatal(err)
	}
	s := &story.Stage{Cluster: c, T: t}
	key, proxies, random := s.Create("osaka-2"), s.Machines(), rand.New(rand.NewPCG(1, 2))
	failed := map[object.Priority]int{}
	for n := range seconds * perSecond {
		op := s.WriteOp(key, "1")
		op.Priority = []object.Priority{object.High, object.Low}[n%2]
		proxies[random.IntN(len(proxies))].Submit(op, sim.Timeout, func(a node.Answer) {
			if n >= warmUp*perSecond && a.Outcome.Status != object.Succeeded {
				failed[op.Priority]++
			}
		})
		s.Advance(time.Second / perSecond)
	}
	s.Advance(sim.Timeout + time.Second)
	const each = (seconds - warmUp) * perSecond / 2
	high, low := failed[object.High], failed[object.Low]
	t.Logf("of %d writes each, %d of high priority failed, and %d of low", each, high, low)
	if high > each/20 && high > low/2 {
		t.Error("high priority is no better off than low")
	}
}

// Under pull, all who wait for a busy object have IDs as old as some that it has spilled.
func TestUnderPullOnlyARepeatIsLookedUpAmongTheReceiptsJustSpilled(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		waiting, first := s.WriteOp(key, "1"), s.WriteOp(key, "2")
		version := s.Succeeded(s.Do("osaka-2", first)).Outcome.Versions[0]
		for range 600 {
			s.Machine("osaka-2").Submit(s.WriteOp(key, "3"), sim.Timeout, story.Ignore)
			s.Advance(time.Millisecond)
		}
		s.Advance(time.Second)
		lookups := story.Watch(s, story.All[*wire.Lookup])
		if s.Succeeded(s.Do("tokyo-2", waiting)); lookups.Any() {
			t.Error("an ID that was never spilled is looked up")
		}
		if again := s.Succeeded(s.Do("tokyo-2", first)).Outcome.Versions[0]; again != version || !lookups.Any() {
			t.Errorf("the repeat of version %d has version %d", version, again)
		}
	}, story.Pull)
}

func TestUnderPullLowPriorityYieldsAnObjectForWhichHighIsLate(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, other := s.Create("osaka-2"), s.Create("osaka-2")
		// crowd has writes wait a second for an object, and counts those that are refused.
		crowd := func(key object.Key, priority object.Priority) (refused int) {
			s.MustPut("osaka-2", key, "0")
			parcels := story.Intercept(s, story.Carries(key))
			for range 200 {
				op := s.WriteOp(key, "1")
				op.Priority = priority
				s.Machine("tokyo-2").Submit(op, sim.Timeout, func(a node.Answer) {
					if a.Outcome.Status == object.Overloaded {
						refused++
					}
				})
				s.Advance(time.Millisecond)
			}
			s.Advance(800 * time.Millisecond)
			parcels.End()
			parcels.Deliver(s)
			s.Advance(200 * time.Millisecond)
			return refused
		}
		for _, c := range []struct {
			key      object.Key
			priority object.Priority
			refusals bool
		}{{key, object.Low, false}, {key, object.High, false}, {key, object.Low, true}, {other, object.Low, false}} {
			if refused := crowd(c.key, c.priority); refused > 0 != c.refusals || refused > 100 {
				t.Errorf("%d writes of priority %v to %s were refused", refused, c.priority, c.key)
			}
		}
	}, story.Pull)
}
