// Package property runs a test on many random inputs. The seeds are fixed, so a
// failure names its seed and happens again on every run.
package property

import (
	"math/bits"
	"math/rand/v2"
	"testing"
)

const runs = 500

// Check calls test once for each seed, and stops at the first that fails.
func Check(t *testing.T, test func(r *Rand)) {
	t.Helper()
	var seed uint64
	defer func() {
		if seed < runs {
			t.Logf("with seed %d", seed)
		}
	}()
	for ; seed < runs; seed++ {
		test(&Rand{rand.New(rand.NewPCG(seed, 0))})
		if t.Failed() {
			return
		}
	}
}

// Rand draws the inputs of one run.
type Rand struct{ *rand.Rand }

// Between draws a number from low to high, both included. It favours the two ends
// and small numbers, where most bugs are.
func (r *Rand) Between(low, high int) int {
	span := high - low + 1
	switch r.IntN(8) {
	case 0:
		return low
	case 1:
		return high
	case 2, 3:
		span = min(span, 2<<r.IntN(bits.Len(uint(span))))
	}
	return low + r.IntN(span)
}

// Pick draws one of the choices.
func Pick[T any](r *Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// Ints draws from fewest to most numbers, each from low to high.
func (r *Rand) Ints(fewest, most, low, high int) []int {
	numbers := make([]int, r.Between(fewest, most))
	for i := range numbers {
		numbers[i] = r.Between(low, high)
	}
	return numbers
}
