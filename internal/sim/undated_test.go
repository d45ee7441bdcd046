package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
)

const undatedSeeds = 6

// Under random faults, every other machine's clients need proofs, and revocations keep turning requests back.
func TestSeedsWithUndatedClientsAndRevocations(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for seed := range uint64(undatedSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			plan := small(seed)
			c := New(plan.Options)
			trial := newTrial(c, plan)
			trial.upgrade = newUpgrade(trial.nemesis)
			var meddle func(round int)
			meddle = func(round int) {
				for i, m := range c.machines {
					m.Undated = i%2 == 1
				}
				if round < 40 {
					c.machines[round%len(c.machines)].Command(atlas.Command{RevokeToken: "nobody"}, Timeout, func(node.CommandResult) {})
					c.After(1500*time.Millisecond, func() { meddle(round + 1) })
				}
			}
			c.After(5*time.Second, func() { meddle(0) })
			err := trial.guarded(trial.play)
			if err = errors.Join(trial.guarded(trial.checkHistory), err); err != nil {
				t.Fatalf("%v\n%v", err, plan)
			}
		})
	}
}
