// Package placement compares numbers and placements of replicas by what is left when
// many proxies vanish at one instant. Every layout meets the same losses, and the
// one called "controller" is made by the code that runs in production.
package placement

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/world"
)

// Options describe a comparison.
type Options struct {
	Regions, Proxies int     // as many proxies in each region
	Share            float64 // of all proxies, that vanish
	Trials           int
	Seed             uint64
}

// Row is how one layout fared.
type Row struct {
	Replicas  int    `json:"replicas"`
	Placement string `json:"placement"`
	// Stranded is the mean number of shelves without a majority. Any is the share
	// of trials that had one, and Worst what one trial in a hundred reaches.
	Stranded float64 `json:"stranded"`
	Any      float64 `json:"any"`
	Worst    int     `json:"stranded_p99"`
	// Waiting is the mean number of shelves that kept a majority but lost their
	// holder, and have a stranded neighbour. Their failover waits if that is their
	// express partner, as in a busy region every neighbour is.
	Waiting float64 `json:"waiting"`
	// Destroyed is the mean number of shelves without any replica.
	Destroyed float64 `json:"destroyed"`
	// Commit is the mean round trip from a shelf's home to its nearest majority.
	Commit float64 `json:"commit_ms"`
	// Fullest is the most replicas on one proxy.
	Fullest int `json:"fullest"`
}

// Compare tries every placement with 3, 5 and 7 replicas.
func Compare(o Options) ([]Row, error) {
	if o.Regions < atlas.MinRegions || o.Regions > len(world.Regions()) || o.Proxies < 3 || o.Share < 0 || o.Share > 1 || o.Trials < 1 {
		return nil, errors.New("it takes 3 to 40 regions of at least 3 proxies, a share from 0 to 1, and a trial")
	}
	var rows []Row
	for _, replicas := range []int{3, 5, 7} {
		for _, placement := range placements {
			f := newFleet(o, replicas)
			l := placement.lay(f)
			row := Row{Replicas: replicas, Placement: placement.name}
			f.price(l, &row)
			f.try(l, o, &row)
			rows = append(rows, row)
		}
	}
	return rows, nil
}

func (f *fleet) price(l layout, row *Row) {
	load := make([]int, len(f.Proxies)+1)
	for _, voters := range l {
		var trips []time.Duration
		for _, id := range voters {
			trips = append(trips, f.distance(voters[0], id))
			load[id]++
		}
		slices.Sort(trips)
		row.Commit += trips[len(trips)/2].Seconds() * 1000 / float64(len(l))
	}
	row.Fullest = slices.Max(load)
}

func (f *fleet) try(l layout, o Options, row *Row) {
	random, gone := rand.New(rand.NewPCG(o.Seed, 2)), make([]bool, len(f.Proxies))
	for i := range int(o.Share*float64(len(gone)) + 0.5) {
		gone[i] = true
	}
	counts, weight := make([]int, o.Trials), 1/float64(o.Trials)
	for i := range counts {
		random.Shuffle(len(gone), func(i, j int) { gone[i], gone[j] = gone[j], gone[i] })
		t := f.toll(l, gone)
		counts[i] = t.stranded
		row.Stranded += weight * float64(t.stranded)
		row.Any += weight * float64(min(t.stranded, 1))
		row.Waiting += weight * float64(t.waiting)
		row.Destroyed += weight * float64(t.destroyed)
	}
	slices.Sort(counts)
	row.Worst = counts[len(counts)*99/100]
}

type toll struct{ stranded, waiting, destroyed int }

func (f *fleet) toll(l layout, gone []bool) (t toll) {
	struck, electing := make([]bool, len(f.Regions)), make([]int, len(f.Regions))
	for _, voters := range l {
		switch left, region := survivors(voters, gone), f.Proxy(voters[0]).Region; {
		case left <= len(voters)/2:
			t.stranded = t.stranded + 1
			t.destroyed = t.destroyed + 1 - min(left, 1)
			struck[region] = true
		case gone[voters[0]-1]:
			electing[region]++
		}
	}
	for region, count := range electing {
		if struck[region] {
			t.waiting += count
		}
	}
	return t
}

func survivors(voters []object.ProxyID, gone []bool) (left int) {
	for _, id := range voters {
		if !gone[id-1] {
			left++
		}
	}
	return left
}
