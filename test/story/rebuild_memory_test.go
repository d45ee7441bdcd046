//go:build slow

package story_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// docs/operations.md: "--memory is the most that a proxy's process may take", which it passes at about 180% of the share for data.
// All proxies are half full or less. Some of one region's ten then die, which is no more than the loss of that region.
func TestRebuildingReplicasTakesNoProxyBeyondItsMemory(t *testing.T) {
	for _, c := range []struct{ regions, dead, back int }{{3, 10, 0}, {3, 9, 0}, {5, 10, 0}, {5, 8, 0}, {5, 10, 1}} {
		name := fmt.Sprintf("in one of %d regions %d die and %d return", c.regions, c.dead, c.back)
		t.Run(name, func(t *testing.T) { rebuildAfterDeaths(t, c.regions, c.dead, c.back) })
	}
}

func rebuildAfterDeaths(t *testing.T, regions, dead, back int) {
	t.Parallel()
	s := story.Sized(t, regions, 10)
	var keys []object.Key
	for _, m := range s.Machines() {
		if m.Region != "seoul" {
			keys = append(keys, s.Create(m.Name))
		}
		for range 2 {
			s.MustPut(m.Name, s.UnusedKey(m.Name), filler("x", object.MaxValueBytes))
		}
	}
	s.Advance(30 * time.Second)
	share := 0
	for _, m := range s.Machines() {
		share = max(share, 2*m.Core().Stats().Memory)
	}
	for _, m := range s.Machines() {
		m.SetMemory(share)
	}
	for _, m := range s.In("seoul")[:dead] {
		m.Kill()
	}
	s.Advance(2 * time.Minute)
	for _, m := range s.In("seoul")[:back] {
		m.Restart()
	}
	s.Advance(2 * time.Minute)
	refused := 0
	for _, key := range keys {
		if s.Put("osaka-1", key, "1").Outcome.Status != object.Succeeded {
			refused++
		}
	}
	survivor := slices.MaxFunc(slices.DeleteFunc(s.Machines(), func(m *sim.Machine) bool { return !m.Running() }), func(a, b *sim.Machine) int {
		return a.Core().Stats().Memory - b.Core().Stats().Memory
	})
	if percent := 100 * survivor.Core().Stats().Memory / share; percent > 100 || refused > 0 {
		t.Errorf("%s has been given %d%% of its share for data, and %d of %d small writes in other regions are refused", survivor, percent, refused, len(keys))
	}
}
