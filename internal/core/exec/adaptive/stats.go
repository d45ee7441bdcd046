// Package adaptive decides where objects should live, from how they have lately
// been used. It knows nothing of keys or values, and a wrong decision costs only
// time.
package adaptive

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// Busy is the rate, in uses a second, from which an object prefers to be visited.
	// Below it, rates are too noisy to compare.
	Busy = 4
	// rateMemory is the time constant of rates.
	rateMemory = 2 * time.Second
	// Demand by region is remembered for demandMemory or demandUses, whichever is longer.
	demandMemory = time.Second
	demandUses   = 32
	// maxCoAccessed is how many of the objects that it is used with an object remembers.
	maxCoAccessed = 4
)

// AccessStats records the use of the objects on one shelf.
type AccessStats struct {
	region atlas.RegionID
	uses   map[object.Key]*use
	remote meter // operations from other regions
	// busy lists the objects that were busy at or since the last review.
	busy []*use
	// candidates lists those that were wanted mostly abroad since then.
	candidates []*use
}

type use struct {
	key        object.Key
	rate       meter
	demand     []atlas.Demand // decaying counts
	coAccessed []object.Key
	since      time.Duration // on this shelf

	// The last operations in a row that came from one region, and from one proxy.
	origin                    object.ProxyID
	region                    atlas.RegionID
	regionStreak, proxyStreak uint8

	listedBusy, listedCandidate bool
	throttle                    *throttle
}

// meter is a rate that decays.
type meter struct {
	at   time.Duration
	rate float32
}

func decay(elapsed, memory time.Duration) float32 {
	if elapsed <= 0 {
		return 1
	}
	return float32(math.Exp(-float64(elapsed) / float64(memory)))
}

func (m *meter) read(now time.Duration) float32 { return m.rate * decay(now-m.at, rateMemory) }

func (m *meter) count(now time.Duration) {
	m.rate, m.at = m.read(now)+float32(time.Second)/float32(rateMemory), now
}

// NewAccessStats returns an empty ledger for a shelf of a region.
func NewAccessStats(region atlas.RegionID) *AccessStats {
	return &AccessStats{region: region, uses: map[object.Key]*use{}}
}

func (l *AccessStats) count(key object.Key, from atlas.RegionID, now time.Duration) *use {
	u := l.uses[key]
	if u == nil {
		u = &use{key: key, rate: meter{at: now}}
		l.uses[key] = u
	}
	fade, counted := max(decay(now-u.rate.at, demandMemory), 1-1.0/demandUses), false
	for i := range u.demand {
		if u.demand[i].Rate *= fade; u.demand[i].Region == from {
			u.demand[i].Rate++
			counted = true
		}
	}
	if !counted {
		u.demand = append(slices.DeleteFunc(u.demand, func(d atlas.Demand) bool { return d.Rate < 0.05 }), atlas.Demand{Region: from, Rate: 1})
	}
	if u.rate.count(now); u.rate.rate >= Busy && !u.listedBusy {
		u.listedBusy, l.busy = true, append(l.busy, u)
	}
	return u
}

// Read records a read. Reads count as demand, but never set an object moving.
func (l *AccessStats) Read(key object.Key, from atlas.RegionID, now time.Duration) {
	if u := l.count(key, from, now); from == l.region && u.region != l.region {
		u.regionStreak = 0
	}
}

// Call records that an operation has come for an object. Counting those that run
// would make an object look idle just when it is fought over.
func (l *AccessStats) Call(key object.Key, from atlas.RegionID, now time.Duration) {
	l.count(key, from, now)
}

// Ran records an operation, which has called for each of its objects.
func (l *AccessStats) Ran(keys []object.Key, origin object.ProxyID, from atlas.RegionID, now time.Duration) {
	if from != l.region {
		l.remote.count(now)
	}
	uses := make([]*use, 0, object.MaxKeys)
	for _, key := range keys {
		u := l.uses[key]
		if u == nil { // a light object's record does not travel with it
			u = l.count(key, from, now)
		}
		u.streak(origin, from, len(keys) == 1)
		if from != l.region && !u.listedCandidate && u.total() >= evidence && u.share(l.region) < 0.5 {
			u.listedCandidate, l.candidates = true, append(l.candidates, u)
		}
		uses = append(uses, u)
	}
	// Objects that are used about as often as the busiest one belong with it. One
	// that merely passes by, out of thousands like it, does not.
	busiest := slices.MaxFunc(uses, func(a, b *use) int { return cmp.Compare(a.rate.rate, b.rate.rate) })
	for _, u := range uses {
		if u != busiest && (u.rate.rate >= Busy || u.total() >= evidence/2 && u.rate.rate*4 >= busiest.rate.rate) {
			u.coAccess(busiest.key)
			busiest.coAccess(u.key)
		}
	}
}

func (u *use) streak(origin object.ProxyID, from atlas.RegionID, alone bool) {
	if from != u.region {
		u.regionStreak = 0
	}
	if origin != u.origin || !alone {
		u.proxyStreak = 0
	}
	u.origin, u.region = origin, from
	u.regionStreak, u.proxyStreak = min(u.regionStreak, 100)+1, min(u.proxyStreak, 100)+1
}

func (u *use) coAccess(key object.Key) {
	if !slices.Contains(u.coAccessed, key) {
		u.coAccessed = append(u.coAccessed[max(0, len(u.coAccessed)+1-maxCoAccessed):], key)
	}
}

func (u *use) total() (total float32) {
	for _, d := range u.demand {
		total += d.Rate
	}
	return total
}

func (u *use) share(region atlas.RegionID) float32 {
	for _, d := range u.demand {
		if d.Region == region {
			return d.Rate / u.total()
		}
	}
	return 0
}

// Rate is an object's uses a second.
func (l *AccessStats) Rate(key object.Key, now time.Duration) float32 {
	if u := l.uses[key]; u != nil {
		return u.rate.read(now)
	}
	return 0
}

// RemoteRate is the rate of the shelf's operations that come from other regions.
func (l *AccessStats) RemoteRate(now time.Duration) float32 { return l.remote.read(now) }

// Export forgets an object that leaves, and returns its use if the next shelf should know.
func (l *AccessStats) Export(key object.Key, now time.Duration) (usage wire.Usage, worthSending bool) {
	u := l.uses[key]
	if u == nil {
		return usage, false
	}
	delete(l.uses, key)
	usage = wire.Usage{Key: key, Rate: u.rate.read(now), Demand: u.demand, CoAccessed: u.coAccessed}
	return usage, usage.Rate >= Busy/2 || u.total() >= evidence
}

// Import takes over the use of an object that arrives.
func (l *AccessStats) Import(usage wire.Usage, now time.Duration) {
	l.uses[usage.Key] = &use{
		key: usage.Key, rate: meter{now, usage.Rate}, since: now,
		demand: slices.Clone(usage.Demand), coAccessed: slices.Clone(usage.CoAccessed),
	}
}

// Hottest describes the busiest objects.
func (l *AccessStats) Hottest(most int, now time.Duration) []atlas.HotObject {
	busy := slices.Clone(l.busy)
	slices.SortStableFunc(busy, func(a, b *use) int { return cmp.Compare(b.rate.rate, a.rate.rate) })
	var hottest []atlas.HotObject
	for _, u := range busy[:min(most, len(busy))] {
		hot := atlas.HotObject{Key: u.key, Rate: u.rate.read(now)}
		for _, d := range u.demand {
			hot.Demand = append(hot.Demand, atlas.Demand{Region: d.Region, Rate: hot.Rate * d.Rate / u.total()})
		}
		hottest = append(hottest, hot)
	}
	return hottest
}
