package placement

import (
	"math"
	"math/big"
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

var target = Options{Regions: 40, Proxies: 10, Share: 0.1, Trials: 20_000, Seed: 1}

func TestEveryPlacementKeepsTheRule(t *testing.T) {
	for _, replicas := range []int{3, 5, 7} {
		for _, placement := range placements {
			f := newFleet(target, replicas)
			for i, voters := range placement.lay(f) {
				seats := make([]int, len(f.Regions))
				for _, id := range voters {
					seats[f.Proxy(id).Region]++
				}
				distinct := slices.Compact(slices.Sorted(slices.Values(voters)))
				if len(distinct) != replicas || voters[0] != f.Proxies[i].ID || 2*slices.Max(seats) >= replicas {
					t.Fatalf("%s gives proxy %d the voters %v of %d", placement.name, i+1, voters, replicas)
				}
			}
		}
	}
}

// Whatever the placement, a shelf loses k voters with a hypergeometric chance.
func TestTheMeanIsWhatArithmeticSays(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	choose := func(n, k int) float64 {
		ways, _ := new(big.Int).Binomial(int64(n), int64(k)).Float64()
		return ways
	}
	rows, err := Compare(target)
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range rows {
		var want float64
		for k := row.Replicas/2 + 1; k <= row.Replicas; k++ {
			want += 400 * choose(40, k) * choose(360, row.Replicas-k) / choose(400, row.Replicas)
		}
		if math.Abs(row.Stranded-want) > want/10 {
			t.Errorf("%+v should strand %.2f", row, want)
		}
	}
}

func TestOnlyAFailoverBesideAStrandedShelfWaits(t *testing.T) {
	f := &fleet{Atlas: &atlas.Atlas{Regions: make([]atlas.Region, 2)}}
	for i, region := range []atlas.RegionID{0, 0, 0, 1, 1, 1} {
		f.Proxies = append(f.Proxies, atlas.Proxy{ID: object.ProxyID(i + 1), Region: region})
	}
	l := layout{{1, 2, 4}, {2, 5, 6}, {3, 5, 1}, {4, 5, 6}}
	if got := f.toll(l, []bool{true, true, false, true, false, false}); got != (toll{stranded: 1, waiting: 1, destroyed: 1}) {
		t.Errorf("got %+v", got)
	}
}
