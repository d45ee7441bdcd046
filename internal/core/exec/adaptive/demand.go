package adaptive

import (
	"math"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/exec/access"
)

const (
	// worthwhile is the share of their cost that objects must get below by moving.
	worthwhile, worthwhileInRush = 0.8, 0.7
	// confidence is how many standard errors a gain must exceed. Split demand therefore moves nothing.
	confidence = 2
)

// demand is where the users of some objects are. It puts a cost on each place that the objects could be in:
// the sum, over a second's uses, of the squares of their waits. Squares make the longest waits count most.
type demand struct {
	view *atlas.View
	// from has the uses a second, by region, and rate is their sum.
	from []float64
	rate float64
	// evidence is how many uses are remembered of the busiest object.
	evidence float64
}

func demandFor(objects []*access.Use, view *atlas.View, now time.Duration) demand {
	d := demand{view: view, from: make([]float64, len(view.Regions))}
	for _, u := range objects {
		rate, total := u.Rate(now), u.Total()
		d.rate += float64(rate)
		d.evidence = max(d.evidence, float64(total))
		for _, part := range u.Demand {
			if int(part.Region) < len(d.from) {
				d.from[part.Region] += float64(rate * part.Rate / total)
			}
		}
	}
	return d
}

func (d *demand) add(other demand) {
	d.rate += other.rate
	d.evidence = max(d.evidence, other.evidence)
	for region, rate := range other.from {
		d.from[region] += rate
	}
}

// cost is that of keeping the objects in a region. A use waits for the way there and back, and one commit.
func (d demand) cost(region atlas.RegionID) (sum float64) {
	commit := d.commit(region)
	for from, rate := range d.from {
		if rate > 0 {
			sum += rate * d.squaredWait(from, region, commit)
		}
	}
	return sum
}

func (d demand) squaredWait(user int, region atlas.RegionID, commit time.Duration) float64 {
	wait := (d.view.RoundTrip(atlas.RegionID(user), region) + commit).Seconds()
	return wait * wait
}

func (d demand) commit(region atlas.RegionID) time.Duration {
	least := time.Hour
	for other := range atlas.RegionID(len(d.from)) {
		if other != region {
			least = min(least, d.view.RoundTrip(region, other))
		}
	}
	return least
}

// loanCost is what it adds to lend the objects from one region to another so many times a second. Their
// users wait while they are away, and loans wait for each other as in any queue.
func (d demand) loanCost(perSecond float64, a, b atlas.RegionID) float64 {
	if perSecond == 0 {
		return 0
	}
	loan := (d.view.RoundTrip(a, b) + d.commit(a) + d.commit(b)).Seconds()
	away := min(perSecond*loan, 0.95)
	return d.rate * loan * loan * away / (1 - away)
}

// gains reports whether the objects would do better in one region than in another, at some extra cost. The
// gain must be worth a move, and too large to come from chance in the few uses that are remembered.
func (d demand) gains(from, to atlas.RegionID, extra float64) bool {
	before, after := d.cost(from), d.cost(to)+extra
	if after >= worthwhile*before {
		return false
	}
	mean, variance := (before-after+extra)/d.rate, 0.0
	fromCommit, toCommit := d.commit(from), d.commit(to)
	for user, rate := range d.from {
		deviation := d.squaredWait(user, from, fromCommit) - d.squaredWait(user, to, toCommit) - mean
		variance += deviation * deviation * rate / d.rate
	}
	return (before-after)/d.rate > confidence*math.Sqrt(variance/d.evidence)
}

// betterThan finds the cheapest region. It returns the given one, and false, unless the objects gain by moving.
func (d demand) betterThan(here atlas.RegionID) (best atlas.RegionID, better bool) {
	best = here
	least := d.cost(here)
	for region := range atlas.RegionID(len(d.from)) {
		if cost := d.cost(region); cost < least && len(d.view.OpenShelves(region)) > 0 {
			best, least = region, cost
		}
	}
	if !d.gains(here, best, 0) {
		return here, false
	}
	return best, true
}
