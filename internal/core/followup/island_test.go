package followup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// island finds three regions that have all voters of some proxy's shelf, and not most of the atlas's.
func (s stage) island() (proxy string, machines []*sim.Machine) {
	s.T.Helper()
	for _, m := range s.Machines() {
		var regions []string
		for _, id := range s.Atlas().Shelf(s.Shelf(m.Name)).Voters {
			regions = append(regions, s.MachineOf(id).Region)
		}
		machines = slices.DeleteFunc(s.Machines(), func(m *sim.Machine) bool { return !slices.Contains(regions, m.Region) })
		outside := slices.DeleteFunc(slices.Clone(s.Atlas().Voters), func(id object.ProxyID) bool {
			return slices.Contains(regions, s.MachineOf(id).Region)
		})
		if len(outside) > len(s.Atlas().Voters)/2 {
			return m.Name, machines
		}
	}
	s.T.Fatal("every shelf shares its regions with the atlas")
	return "", nil
}

// onAnIsland plays a story in which the shelf of a proxy can be cut off whole, so that it goes on committing.
func onAnIsland(t *testing.T, play func(s stage, at string, key object.Key, island []*sim.Machine)) {
	t.Parallel()
	c, err := sim.Start(sim.Options{Regions: 8, Proxies: 2})
	if err != nil {
		t.Fatal(err)
	}
	s := stage{&story.Stage{Cluster: c, T: t}}
	at, island := s.island()
	s.Deploy(at, "jobs", source)
	play(s, at, s.Create(at), island)
}

func TestACallWaitsWhileItsProxyMayHaveOldCode(t *testing.T) {
	onAnIsland(t, func(s stage, at string, key object.Key, island []*sim.Machine) {
		s.plan(at, plan{In: 20, Call: "jobs.decide", Write: keys(key)}, key)
		heal := s.Isolate(island...)
		s.Advance(5 * time.Second)
		mainland := slices.DeleteFunc(s.Machines(), func(m *sim.Machine) bool { return slices.Contains(island, m) })
		if v := s.Deploy(mainland[0].Name, "jobs", "def decide(objects, args):\n    objects[0].value = \"new\"\n"); v.Status != object.Succeeded {
			t.Fatal(v.Detail)
		}
		s.Advance(20 * time.Second)
		heal()
		s.Advance(15 * time.Second)
		s.Expect(at, key, `"new"`)
	})
}

func TestAMessageWaitsWhileItsProxyMayHaveAnOldURL(t *testing.T) {
	onAnIsland(t, func(s stage, at string, key object.Key, island []*sim.Machine) {
		s.receive(followup.Result{Error: "down"}, time.Millisecond)
		s.Succeeded(s.Do(at, s.tell(key, "warehouse")))
		heal := s.Isolate(island...)
		s.Advance(3 * time.Second)
		tries := s.receive(followup.Result{}, time.Millisecond)
		s.Advance(20 * time.Second)
		if len(*tries) > 0 {
			t.Fatalf("%s sends by an atlas that it cannot know to be current", (*tries)[0].from)
		}
		heal()
		s.Await("the message", func() bool { return len(*tries) > 0 })
	})
}

func TestAMessageThatWaitedForAConnectionGoesByNoOldAtlas(t *testing.T) {
	onAnIsland(t, func(s stage, at string, key object.Key, island []*sim.Machine) {
		for i := range atlas.MaxEndpoints { // so that each has 4 connections
			s.Command(at, atlas.Command{PutEndpoint: &atlas.EndpointChange{Name: fmt.Sprint("e", i), Secret: []byte("secret")}})
		}
		tries := s.receive(followup.Result{}, 10*time.Second)
		for range 8 {
			s.Succeeded(s.Do(at, s.tell(key, "warehouse")))
		}
		s.Isolate(island...)
		s.Advance(3 * time.Second)
		before := len(*tries)
		s.Advance(20 * time.Second)
		if before == 8 || len(*tries) > before {
			t.Errorf("of 8 messages, %d left before the lease ended and %d after", before, len(*tries)-before)
		}
	})
}
