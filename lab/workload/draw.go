package workload

import (
	"math"
	"math/rand/v2"
	"sort"
)

// weights is a discrete distribution, as running sums. The standard library's
// Zipf needs a skew above 1, and the workloads use 0 to 0.99.
type weights []float64

func weigh(n int, weight func(i int) float64) weights {
	w := make(weights, n)
	var sum float64
	for i := range w {
		sum += weight(i)
		w[i] = sum
	}
	return w
}

func zipf(n int, skew float64) weights {
	return weigh(n, func(i int) float64 { return math.Pow(float64(i+1), -skew) })
}

func (m Mix) weights() weights {
	return weigh(int(kinds), func(i int) float64 { return m[Kind(i)] })
}

func (w weights) total() float64 {
	if len(w) == 0 {
		return 0
	}
	return w[len(w)-1]
}

func (w weights) of(i int) float64 { return w[i] - w[:i].total() }

func (w weights) draw(r *rand.Rand) int {
	x := r.Float64() * w.total()
	return sort.Search(len(w)-1, func(i int) bool { return w[i] > x })
}

// other draws evenly from [0, n) without not, unless there is nothing else.
func other(r *rand.Rand, n, not int) int {
	if n < 2 {
		return not
	}
	return (not + 1 + r.IntN(n-1)) % n
}
