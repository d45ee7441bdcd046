package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

func TestBackupsUnderEachKindOfFault(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for i, fault := range Faults() {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			plan := small(uint64(i))
			plan.Settings.Placement = []atlas.Placement{atlas.Adaptive, atlas.Pull}[i%2]
			plan.Length = 5 * time.Second
			plan.Faults = []Fault{fault}
			plan.Gap = plan.Length / 4
			plan.First = ""
			plan.Handicap = ""
			plan.Load = Load{Operations: 300, Keys: 24, Width: 3, Local: 0.6, Impatient: 0.1, Twins: 0.1, Skewed: 0.05, FollowUps: 5, Backups: 6}
			plan.Restores = i%8 == 0
			if result := Run(plan); result.Err != nil {
				t.Error(result.Err)
			}
		})
	}
}

// Amid few operations, a giver often first hears of a cut from the answer to its own parcel.
func TestBackupsAmidFewMoves(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			plan := small(seed)
			plan.Resize(5, 2)
			plan.Settings.Placement = atlas.Pull
			plan.Length = 30 * time.Second
			plan.Faults, plan.First, plan.Handicap = nil, "", ""
			plan.Load = Load{Operations: 200, Keys: 24, Width: 1, Backups: 20}
			if result := Run(plan); result.Err != nil {
				t.Error(result.Err)
			}
		})
	}
}
