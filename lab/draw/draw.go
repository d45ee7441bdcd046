// Package draw makes random workloads for 400 proxies, and judges whether a cluster
// recovered from one.
//
// A drawn workload warms up, is disturbed by faults and excess load for one to three
// phases, has Grace to recover, and ends with the phase that is judged.
package draw

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/halden-market/fletch/lab/workload"
)

const (
	// Grace is the seconds between the last disturbance and the judged phase.
	Grace = 10
	// MinSeconds leaves five seconds to warm up, ten of trouble and five to be judged.
	MinSeconds = 30
)

// Pair is a workload, and the same traffic without its faults and excess load.
type Pair struct{ Disturbed, Undisturbed *workload.Workload }

// New draws a pair that plays for some seconds. It depends on nothing but its arguments.
func New(seed uint64, seconds int) (Pair, error) {
	if seconds < MinSeconds {
		return Pair{}, fmt.Errorf("a drawn workload needs at least %d seconds", MinSeconds)
	}
	d := rng{rand.New(rand.NewPCG(seed, 0))}
	calm := d.shop()
	calm.Name = fmt.Sprintf("draw-%d%s", seed, UndisturbedSuffix)
	calm.Seed = seed
	calm.Phases = d.phases(calm, seconds)
	if !published(seed) && seconds <= mostSecondsWithHolds {
		rng{rand.New(rand.NewPCG(seed, 1))}.abandonHolds(calm.Phases)
		rng{rand.New(rand.NewPCG(seed, 7))}.pickSeats(calm.Phases)
	}

	rough := *calm
	rough.Name = fmt.Sprintf("draw-%d", seed)
	rough.Phases = slices.Clone(calm.Phases)
	trouble := newTrouble(d, calm)
	for i := 1; i < len(rough.Phases)-2; i++ {
		trouble.disturb(&rough.Phases[i])
	}
	return Pair{Disturbed: &rough, Undisturbed: calm}, nil
}

// published reports whether a seed is in a range that had results before holds could be abandoned.
// Those keep their operations, so that old and new results can be compared.
func published(seed uint64) bool { return seed < 100 || 1000 <= seed && seed < 10_000 }

// UndisturbedSuffix ends the name of a Pair's second workload.
const UndisturbedSuffix = "-undisturbed"

// phases draws the undisturbed traffic. It may change with each phase that will be
// disturbed, and is steady from then on.
func (d rng) phases(w *workload.Workload, seconds int) []workload.Phase {
	warm, judged := max(5, seconds/9), max(5, seconds/6)
	rough := seconds - warm - Grace - judged
	n := 1 + d.IntN(min(3, rough/10))

	now := d.traffic(w)
	phases := []workload.Phase{lasting(now, warm)}
	for i := range n {
		before := now.Rate
		if d.chance(0.3) {
			now = d.traffic(w)
		}
		phase := lasting(now, (rough+i)/n)
		if before < now.Rate && d.chance(0.7) {
			phase.Rate, phase.RampTo = before, new(now.Rate)
		}
		phases = append(phases, phase)
	}
	return append(phases, lasting(now, Grace), lasting(now, judged))
}

func lasting(p workload.Phase, seconds int) workload.Phase {
	p.Seconds = float64(seconds)
	return p
}

// rng draws numbers that are short enough to read.
type rng struct{ *rand.Rand }

func (d rng) chance(p float64) bool { return d.Float64() < p }

func (d rng) between(least, most float64) float64 {
	return math.Round((least+(most-least)*d.Float64())*1000) / 1000
}

// magnitude draws a whole number, of which each order of magnitude is as likely.
func (d rng) magnitude(least, most float64) float64 {
	return math.Round(least * math.Pow(most/least, d.Float64()))
}

// share is 0 for a fifth of the draws, and more often small than large.
func (d rng) share(most float64) float64 {
	if d.chance(0.2) {
		return 0
	}
	return d.between(0, most*d.Float64())
}

func oneOf[T any](d rng, choices ...T) T { return choices[d.IntN(len(choices))] }
