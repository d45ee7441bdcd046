package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// small keeps a seed to a size that suits a test.
func small(seed uint64) Plan {
	plan := DrawWith(seed, false)
	plan.Resize(min(plan.Regions, 5), min(plan.Proxies, 3))
	return plan
}

// optionSeeds returns the first seeds that do not run the shipped settings. Only with
// their short timers does a short run see receipts expire and shelves retire.
func optionSeeds(count int) (seeds []uint64) {
	for seed := uint64(0); len(seeds) < count; seed++ {
		if Draw(seed).Settings != atlas.DefaultSettings() {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

// withOptionSeeds returns the seeds below count, and as many that try the options.
func withOptionSeeds(count int) []uint64 {
	seeds := optionSeeds(count)
	for seed := range uint64(count) {
		seeds = append(seeds, seed)
	}
	slices.Sort(seeds)
	return slices.Compact(seeds)
}

func TestASeedReplaysExactly(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	traced := func(seed uint64) (Result, []byte) {
		var trace bytes.Buffer
		plan := small(seed)
		plan.Faults = Faults()
		plan.Trace = &trace
		plan.Detail = Messages
		return Run(plan), trace.Bytes()
	}
	digests := map[uint64]bool{}
	for seed := range uint64(3) {
		first, firstTrace := traced(seed)
		second, secondTrace := traced(seed)
		if first.Digest != second.Digest || !bytes.Equal(firstTrace, secondTrace) {
			t.Errorf("seed %d ran in two different ways", seed)
		}
		if digests[first.Digest] {
			t.Errorf("seed %d has the digest of another", seed)
		}
		digests[first.Digest] = true
	}
}

func TestMostSeedsRunTheShippedSettings(t *testing.T) {
	const seeds = 10_000
	shipped := 0
	for seed := range uint64(seeds) {
		if Draw(seed).Settings == atlas.DefaultSettings() {
			shipped++
		}
	}
	if shipped < seeds*70/100 {
		t.Errorf("only %d of %d seeds run the shipped settings", shipped, seeds)
	}
}

func TestSomeSeedsDrawEachKindOfFault(t *testing.T) {
	drawn := map[Fault]int{}
	for seed := range uint64(1000) {
		plan := Draw(seed)
		plan.DrawFreezes() // as fletch-lab sim does
		plan.DrawLinkFaults()
		for _, fault := range slices.Compact(slices.Sorted(slices.Values(plan.Faults))) {
			drawn[fault]++
		}
	}
	for _, fault := range Faults() {
		if drawn[fault] < 100 {
			t.Errorf("only %d of 1000 seeds have %s", drawn[fault], fault)
		}
	}
}

func TestEachKindOfFaultCostsOnlyTime(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	options := optionSeeds(len(Faults()))
	for i, fault := range Faults() {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			for _, seed := range []uint64{uint64(i), options[i]} {
				plan := small(seed)
				plan.Faults = []Fault{fault}
				plan.Gap = plan.Length / 8
				plan.First = ""
				if result := Run(plan); result.Err != nil {
					t.Errorf("seed %d: %v", seed, result.Err)
				}
			}
		})
	}
}

// Half of the clients give up at their first refusal, and Run finds it if their operation ran.
func TestARushIsRationedAndWhatIsRefusedDoesNotRun(t *testing.T) {
	for name, c := range map[string]struct {
		effort      time.Duration
		rush, least int
	}{
		"close to what the holder takes": {time.Millisecond, 3000, 1},
		"well beyond it":                 {2 * time.Millisecond, 5000, 50},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := small(1)
			plan.Faults = nil
			plan.RoughStart = false
			plan.Handicap = ""
			plan.Length = 4 * time.Second
			plan.Settings.Placement = atlas.Adaptive
			plan.Effort = c.effort
			plan.Load = Load{Operations: 50, Keys: 6, Width: 2, Local: 1, Impatient: 0.5, Rush: c.rush}
			if result := Run(plan); result.Err != nil || result.Throttled < c.least {
				t.Errorf("%d attempts were throttled; error: %v", result.Throttled, result.Err)
			}
		})
	}
}

func TestDeferredCallsCostOnlyTime(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	deferred := 0
	for seed := range uint64(5) {
		plan := small(seed)
		plan.CallLap = 8 * time.Millisecond
		result := Run(plan)
		if result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
		deferred += result.Deferred
	}
	if deferred == 0 {
		t.Error("no call was deferred")
	}
}

func TestWaylaidCouriersCostOnlyTime(t *testing.T) {
	for _, replicas := range []int{3, 5, 7} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			t.Parallel()
			plan := Plan{
				Options: Options{Seed: uint64(replicas), Regions: 5, Proxies: 2, Settings: atlas.DefaultSettings()},
				Load:    Load{Operations: 300, Keys: 24, Width: 2, Reads: 0.1, Chasers: 1},
				Length:  8 * time.Second, Faults: []Fault{"waylay"}, Gap: 500 * time.Millisecond, Longest: 3 * time.Second,
			}
			plan.Settings.Replicas = replicas
			if result := Run(plan); result.Err != nil {
				t.Error(result.Err)
			}
		})
	}
}

func TestSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for _, seed := range withOptionSeeds(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if result := Run(DrawWith(seed, false)); result.Err != nil {
				t.Errorf("%v\nreplay: fletch-lab sim --seed %d --thresholds production -v", result.Err, seed)
			}
		})
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		Run(Draw(seed))
	}
}
