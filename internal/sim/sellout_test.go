package sim

import (
	"errors"
	"flag"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/wire"
)

var sellOutSeeds = flag.Uint64("sellout.seeds", 12, "how many seeds TestSeedsWithASellOut runs")

func TestSeedsWithASellOut(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	var reads, calls atomic.Int64
	t.Cleanup(func() {
		t.Logf("%d reads and %d calls have shared their way to a holder", reads.Load(), calls.Load())
		if reads.Load() == 0 || calls.Load() == 0 {
			t.Error("both should have happened")
		}
	})
	for seed := range *sellOutSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			plan := small(seed)
			plan.Settings.Placement = atlas.DefaultSettings().Placement
			plan.AddSellOut(3000)
			c := New(plan.Options)
			c.Watch(func(_, _ *Machine, m wire.Message) bool {
				if read, is := m.(*wire.SharedRead); is && read.Stop == wire.AtHolder {
					reads.Add(int64(read.Readers - read.Calls))
					calls.Add(int64(read.Calls))
				}
				return true
			})
			trial := newTrial(c, plan)
			trial.upgrade = newUpgrade(trial.nemesis)
			err := trial.guarded(trial.play)
			if err = errors.Join(trial.guarded(trial.checkHistory), err); err != nil {
				t.Fatalf("%v\n%v", err, plan)
			}
		})
	}
}
