// Package placement decides where objects should live, from how they have lately
// been used. It knows nothing of keys or values, and a wrong decision costs only
// time.
package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/wire"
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
	// maxMates is how many of the objects that it is used with an object remembers.
	maxMates = 4
)

// Ledger records the use of the objects on one shelf.
type Ledger struct {
	region atlas.RegionID
	uses   map[object.Key]*use
	mass   meter // operations from other regions
	// busy lists the objects that were busy at or since the last review.
	busy []*use
	// restless lists those that were wanted mostly abroad since then.
	restless []*use
}

type use struct {
	key    object.Key
	rate   meter
	demand []atlas.Demand // decaying counts
	mates  []object.Key
	since  time.Duration // on this shelf

	// The last operations in a row that came from one region, and from one proxy.
	origin                    object.ProxyID
	region                    atlas.RegionID
	regionStreak, proxyStreak uint8

	listedBusy, listedRestless bool
	ration                     *ration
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

// NewLedger returns an empty ledger for a shelf of a region.
func NewLedger(region atlas.RegionID) *Ledger {
	return &Ledger{region: region, uses: map[object.Key]*use{}}
}

func (l *Ledger) count(key object.Key, from atlas.RegionID, now time.Duration) *use {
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
func (l *Ledger) Read(key object.Key, from atlas.RegionID, now time.Duration) {
	if u := l.count(key, from, now); from == l.region && u.region != l.region {
		u.regionStreak = 0
	}
}

// Call records that an operation has come for an object. Counting those that run
// would make an object look idle just when it is fought over.
func (l *Ledger) Call(key object.Key, from atlas.RegionID, now time.Duration) {
	l.count(key, from, now)
}

// Ran records an operation, which has called for each of its objects.
func (l *Ledger) Ran(keys []object.Key, origin object.ProxyID, from atlas.RegionID, now time.Duration) {
	if from != l.region {
		l.mass.count(now)
	}
	uses := make([]*use, 0, object.MaxKeys)
	for _, key := range keys {
		u := l.uses[key]
		if u == nil { // a light object's record does not travel with it
			u = l.count(key, from, now)
		}
		u.streak(origin, from, len(keys) == 1)
		if from != l.region && !u.listedRestless && u.total() >= evidence && u.share(l.region) < 0.5 {
			u.listedRestless, l.restless = true, append(l.restless, u)
		}
		uses = append(uses, u)
	}
	// Objects that are used about as often as the busiest one belong with it. One
	// that merely passes by, out of thousands like it, does not.
	busiest := slices.MaxFunc(uses, func(a, b *use) int { return cmp.Compare(a.rate.rate, b.rate.rate) })
	for _, u := range uses {
		if u != busiest && (u.rate.rate >= Busy || u.total() >= evidence/2 && u.rate.rate*4 >= busiest.rate.rate) {
			u.mate(busiest.key)
			busiest.mate(u.key)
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

func (u *use) mate(key object.Key) {
	if !slices.Contains(u.mates, key) {
		u.mates = append(u.mates[max(0, len(u.mates)+1-maxMates):], key)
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
func (l *Ledger) Rate(key object.Key, now time.Duration) float32 {
	if u := l.uses[key]; u != nil {
		return u.rate.read(now)
	}
	return 0
}

// Mass is the rate of the shelf's operations that come from other regions.
func (l *Ledger) Mass(now time.Duration) float32 { return l.mass.read(now) }

// Export forgets an object that leaves, and returns its use if the next shelf should know.
func (l *Ledger) Export(key object.Key, now time.Duration) (usage wire.Usage, worthSending bool) {
	u := l.uses[key]
	if u == nil {
		return usage, false
	}
	delete(l.uses, key)
	usage = wire.Usage{Key: key, Rate: u.rate.read(now), Demand: u.demand, Mates: u.mates}
	return usage, usage.Rate >= Busy/2 || u.total() >= evidence
}

// Import takes over the use of an object that arrives.
func (l *Ledger) Import(usage wire.Usage, now time.Duration) {
	l.uses[usage.Key] = &use{
		key: usage.Key, rate: meter{now, usage.Rate}, since: now,
		demand: slices.Clone(usage.Demand), mates: slices.Clone(usage.Mates),
	}
}

// Hottest describes the busiest objects.
func (l *Ledger) Hottest(most int, now time.Duration) []atlas.HotObject {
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
