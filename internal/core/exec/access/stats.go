// Package access measures how the objects of a shelf are used: how often, from where, and with
// which others. Placements decide by it, operators see the busiest objects, and overloaded
// objects are throttled by it. All of it is estimates, and may be lost at any time.
//
// Anybody can be a user, so users count by heads: each once for an object in rateMemory, however
// much she sends. Her call says where the object should live only if it succeeds. A rejected one
// still makes the object busy, since a block that is sold out must not be carried about either.
// A service token stands for many people, and all that it sends counts.
package access

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// Busy is the rate, in uses a second, from which an object counts as busy.
	// Below it, rates are too noisy to compare.
	Busy = 4
	// Hot is the rate from which an object is nearly always in the middle of a commit, so that
	// even a move within its region keeps others waiting. Origins remember which objects are hot.
	Hot = 32
	// readWeight is what a read counts for, beside an operation, in the demand that decides where
	// an object lives. Checkouts go before reads, and a region's reads of a far object share their trips.
	readWeight = 1.0 / 32
	// readWork is what a read costs its holder, beside an operation.
	readWork = 0.2
	// Evidence is how many remembered uses it takes to judge an object's demand.
	Evidence = 12
	// An object is contested from three wants in quick succession, if wants are contestedShare of its use.
	// A sale is not: nearly all its operations come to it.
	contestedFrom  = 1.2
	contestedShare = 0.25
	// rateMemory is the time constant of rates.
	rateMemory = 2 * time.Second
	// Demand by region is remembered for demandMemory or demandUses, whichever is longer.
	demandMemory = time.Second
	demandUses   = 32
	// A companion counts from sureVotes, and is replaced after at most maxVotes operations without it.
	sureVotes = 2
	maxVotes  = 8
)

// Stats records the use of the objects on one shelf.
type Stats struct {
	Scale env.Scale
	// Swamped is set while the shelf has no time to record every use.
	Swamped bool

	region atlas.RegionID
	uses   map[object.Key]*Use
	wanted map[object.Key]meter // by other regions, lately
	remote meter                // operations from other regions
	work   meter
	rush   rush
	sample sample
	// queuedAt is the latest of any object.
	queuedAt time.Duration
	// came has the users who have lately come for each object, and served those whose calls succeeded.
	came, served heads
	// busy lists the objects that were busy at or since the last review.
	busy []*Use
	// candidates lists those that were used mostly by other regions since then.
	candidates []*Use
}

// Use is the record of one object. Only this package changes it.
type Use struct {
	Key object.Key
	// Demand has decaying counts of uses, by region. A read counts for readWeight.
	Demand   []atlas.Demand
	demandAt time.Duration
	// Since is when the record came to this shelf from another region, or 0 if it did not.
	Since time.Duration
	// HeldAt is when its ties last kept it from migrating, or 0.
	HeldAt time.Duration
	// queuedAt is when a request for it last came out of a backlog, or 0.
	queuedAt time.Duration

	// Origin and Region are where the last operation came from. The streaks count the
	// operations in a row that came from there.
	Origin                    object.ProxyID
	Region                    atlas.RegionID
	RegionStreak, ProxyStreak uint8

	rate                        meter
	load                        meter // like rate, but of all uses, whoever they are from
	listedBusy, listedCandidate bool
	companion                   object.Key
	votes                       uint8 // for the companion
}

// Rate is the object's uses a second.
func (u *Use) Rate(now time.Duration) float32 { return u.rate.read(now) }

// Hold records that the object's ties have kept it from migrating.
func (u *Use) Hold(now time.Duration) { u.HeldAt = now }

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

func (m *meter) count(weight float32, now time.Duration) {
	m.rate = m.read(now) + weight*float32(time.Second)/float32(rateMemory)
	m.at = now
}

// NewStats returns empty statistics for a shelf of a region.
func NewStats(region atlas.RegionID) *Stats {
	return &Stats{region: region, uses: map[object.Key]*Use{}, wanted: map[object.Key]meter{}}
}

// count enters a use in an object's rates, and returns how many it counted for beyond its load.
func (s *Stats) count(key object.Key, user object.Caller, now time.Duration) (u *Use, weight float32) {
	u = s.uses[key]
	if u == nil {
		u = &Use{Key: key, demandAt: now}
		s.uses[key] = u
	}
	u.load.count(1, now)
	if weight = s.weight(u, user); weight == 0 || !s.came.add(key, user, now) {
		return u, 0
	}
	u.rate.count(weight, now)
	if u.rate.rate >= Busy && !u.listedBusy {
		u.listedBusy = true
		s.busy = append(s.busy, u)
	}
	return u, weight
}

func (u *Use) addDemand(from atlas.RegionID, weight float32, now time.Duration) {
	fade := max(decay(now-u.demandAt, demandMemory), 1-weight/demandUses)
	u.demandAt = now
	counted := false
	for i := range u.Demand {
		u.Demand[i].Rate *= fade
		if u.Demand[i].Region == from {
			u.Demand[i].Rate += weight
			counted = true
		}
	}
	if !counted {
		u.Demand = append(slices.DeleteFunc(u.Demand, func(d atlas.Demand) bool { return d.Rate < readWeight/2 }), atlas.Demand{Region: from, Rate: weight})
	}
}

// Read records a read. Reads count as demand, but never set an object moving.
// User is 0 for a service token, here and below.
func (s *Stats) Read(key object.Key, from atlas.RegionID, user object.Caller, now time.Duration) {
	s.work.count(readWork, now)
	u, weight := s.count(key, user, now)
	if weight > 0 {
		u.addDemand(from, weight*readWeight, now)
	}
	if from == s.region && u.Region != s.region {
		u.RegionStreak = 0
	}
}

// Call records that an operation has come for an object, and reports whether it counted. Counting
// only those that run would make an object look idle just when it is fought over.
func (s *Stats) Call(key object.Key, from atlas.RegionID, user object.Caller, now time.Duration) bool {
	u, weight := s.count(key, user, now)
	if user == 0 {
		u.addDemand(from, 1, now)
	}
	return weight > 0
}

// Worked is Ran for an operation that says nothing of where its objects belong.
func (s *Stats) Worked(now time.Duration) { s.work.count(1, now) }

// Ran records that an operation has run. Call has already counted its coming.
func (s *Stats) Ran(op *object.Operation, succeeded bool, origin object.ProxyID, from atlas.RegionID, now time.Duration) {
	s.ran(op.Keys, op.UserCaller(), succeeded, origin, from, now)
}

func (s *Stats) ran(keys []object.Key, user object.Caller, succeeded bool, origin object.ProxyID, from atlas.RegionID, now time.Duration) {
	s.work.count(1, now)
	s.sample.add(keys, now)
	if user != 0 && !succeeded {
		return
	}
	if from != s.region {
		s.remote.count(1, now)
	}
	uses := make([]*Use, 0, object.MaxKeys)
	for _, key := range keys {
		u := s.uses[key]
		if u == nil && !s.Swamped { // a light object's record does not travel with it
			s.Call(key, from, user, now)
			u = s.uses[key]
		}
		if u == nil || s.weight(u, user) == 0 {
			continue
		}
		if user != 0 && s.served.add(key, user, now) {
			u.addDemand(from, s.weight(u, user), now)
		}
		u.streak(origin, from, len(keys) == 1)
		if from != s.region && !u.listedCandidate && u.Total() >= Evidence && u.Share(s.region) < 0.5 {
			u.listedCandidate = true
			s.candidates = append(s.candidates, u)
		}
		uses = append(uses, u)
	}
	for _, u := range uses {
		u.vote(uses)
	}
}

// Companion is an object that this one is nearly always used with, or "".
func (u *Use) Companion() object.Key {
	if u.votes < sureVotes {
		return ""
	}
	return u.companion
}

// vote takes the objects of one operation as evidence of this one's companion, as in Boyer and
// Moore's majority vote. An object that is often used with a hot one, but more often with some
// other, so belongs with that other.
func (u *Use) vote(uses []*Use) {
	var busiest *Use
	for _, other := range uses {
		if other == u || !u.regularBeside(other) || !other.regularBeside(u) {
			continue
		}
		if other.Key == u.companion {
			u.votes = min(u.votes+1, maxVotes)
			return
		}
		if busiest == nil || other.rate.rate > busiest.rate.rate {
			busiest = other
		}
	}
	switch {
	case busiest == nil:
	case u.votes > 1:
		u.votes--
	default:
		u.companion = busiest.Key
		u.votes = 1
	}
}

// regularBeside is false of an object that merely passes by another, out of thousands like it.
func (u *Use) regularBeside(other *Use) bool {
	return u.rate.rate >= Busy || u.rate.rate*4 >= other.rate.rate && u.Total() >= Evidence/2
}

func (u *Use) streak(origin object.ProxyID, from atlas.RegionID, alone bool) {
	if from != u.Region {
		u.RegionStreak = 0
	}
	if origin != u.Origin || !alone {
		u.ProxyStreak = 0
	}
	u.Origin, u.Region = origin, from
	u.RegionStreak = min(u.RegionStreak, 100) + 1
	u.ProxyStreak = min(u.ProxyStreak, 100) + 1
}

// Total is how many uses are remembered.
func (u *Use) Total() (total float32) {
	for _, d := range u.Demand {
		total += d.Rate
	}
	return total
}

// Share is the part of the remembered uses that came from a region.
func (u *Use) Share(region atlas.RegionID) float32 {
	for _, d := range u.Demand {
		if d.Region == region {
			return d.Rate / u.Total()
		}
	}
	return 0
}

// Region is the shelf's region.
func (s *Stats) Region() atlas.RegionID { return s.region }

// Of returns an object's record, or nil if it has none.
func (s *Stats) Of(key object.Key) *Use { return s.uses[key] }

// Queued records that a request for hot objects has come out of a backlog. Rates then show what the holder can do, and not
// what it is asked, so the slower it is, the lighter its objects would seem. Those that are busy at all therefore count as hot.
func (s *Stats) Queued(now time.Duration, keys ...object.Key) {
	for _, key := range keys {
		if u := s.uses[key]; u != nil && u.Rate(now) >= Busy {
			u.queuedAt, s.queuedAt = now, now
			s.Presume(key, 2*Hot, now)
		}
	}
}

// InheritBacklog takes the word of the shelf's last leader that it had one, and of its demand. Until it has
// served some, any other shelf with a busy object would otherwise seem a better host for the sale.
func (s *Stats) InheritBacklog(demand float32, now time.Duration) {
	s.queuedAt = now
	s.remote = meter{now, max(s.remote.read(now), demand)}
}

// Backlogged reports whether requests for the shelf's hot objects have lately come out of a backlog.
func (s *Stats) Backlogged(now time.Duration) bool { return lately(s.queuedAt, now) }

// InBacklog is Backlogged for one object.
func (s *Stats) InBacklog(key object.Key, now time.Duration) bool {
	u := s.uses[key]
	return u != nil && lately(u.queuedAt, now)
}

func lately(queuedAt, now time.Duration) bool {
	return queuedAt != 0 && now-queuedAt < env.BackloggedFor
}

// BusyObjects lists the objects that were busy at or since the last review.
func (s *Stats) BusyObjects() []*Use { return s.busy }

// Review prunes the list of busy objects. It returns the objects that other regions have used
// more than this one since the last review. Call it a few times a second.
func (s *Stats) Review(now time.Duration) (candidates []*Use) {
	maps.DeleteFunc(s.wanted, func(_ object.Key, m meter) bool { return now-m.at > 2*rateMemory })
	for _, u := range s.busy {
		u.listedBusy = s.uses[u.Key] == u && u.Rate(now) >= Busy
	}
	s.busy = slices.DeleteFunc(s.busy, func(u *Use) bool { return !u.listedBusy })
	for _, u := range s.candidates {
		u.listedCandidate = false
	}
	candidates = slices.DeleteFunc(s.candidates, func(u *Use) bool { return s.uses[u.Key] != u })
	s.candidates = nil
	return candidates
}

// Rate is an object's uses a second.
func (s *Stats) Rate(key object.Key, now time.Duration) float32 {
	if u := s.uses[key]; u != nil {
		return u.Rate(now)
	}
	return 0
}

// Roams reports whether an object is busy, and mostly for other regions than its home.
func (s *Stats) Roams(key object.Key, home atlas.RegionID, now time.Duration) bool {
	u := s.uses[key]
	return u != nil && u.Rate(now) >= Busy && u.Share(home) < 0.5
}

// RatesIfHot has, for objects that have just been used, the rate of each that is hot. It is nil if none is.
func (s *Stats) RatesIfHot(keys []object.Key, now time.Duration) (rates []float32) {
	for i, key := range keys {
		if u := s.uses[key]; u != nil && u.rate.rate >= Hot {
			if rates == nil {
				rates = make([]float32, len(keys))
			}
			rates[i] = u.Rate(now)
		}
	}
	return rates
}

// RemoteRate is the rate of the shelf's operations that come from other regions.
func (s *Stats) RemoteRate(now time.Duration) float32 { return s.remote.read(now) }

// Load is the shelf's operations a second, with its reads counted by what they cost.
func (s *Stats) Load(now time.Duration) float32 { return s.work.read(now) }

// Export forgets an object that leaves, and returns its use if the next shelf should know.
func (s *Stats) Export(key object.Key, now time.Duration) (usage wire.Usage, worthSending bool) {
	u := s.uses[key]
	if u == nil {
		return usage, false
	}
	delete(s.uses, key)
	usage = wire.Usage{Key: key, Rate: u.Rate(now), Demand: u.Demand, Companion: u.Companion()}
	return usage, usage.Rate >= Busy/2 || u.Total() >= Evidence
}

// Forget drops what was counted of an object while it was lent, now that it is not coming back.
func (s *Stats) Forget(key object.Key) { delete(s.uses, key) }

// Import takes over the use of an object that arrives, from another region or not. It adds to what was counted while the object was lent.
func (s *Stats) Import(usage wire.Usage, fromAfar bool, now time.Duration) {
	u := &Use{
		Key: usage.Key, rate: meter{now, usage.Rate}, load: meter{now, usage.Rate},
		Demand: slices.Clone(usage.Demand), demandAt: now, companion: usage.Companion, votes: sureVotes,
	}
	if fromAfar {
		u.Since = now
	}
	if old := s.uses[usage.Key]; old != nil {
		u.rate.rate += old.Rate(now)
		u.load.rate += old.load.read(now)
		if old.Total() > u.Total() {
			u.Demand = old.Demand
		}
	}
	s.uses[usage.Key] = u
}

// Wanted records that a call asks for an object to come to another region. The count stays behind when the object leaves.
func (s *Stats) Wanted(key object.Key, now time.Duration) {
	m := s.wanted[key]
	m.count(1, now)
	s.wanted[key] = m
}

// WantRate is how often a second other regions ask for an object.
func (s *Stats) WantRate(key object.Key, now time.Duration) float32 {
	m := s.wanted[key]
	return m.read(now)
}

// Contested reports whether other regions ask for an object more often than it can be lent. Wants pass a
// backlog and operations do not, so nothing is contested on a shelf that has one.
func (s *Stats) Contested(key object.Key, now time.Duration) bool {
	u := s.uses[key]
	return u != nil && !s.Backlogged(now) && s.WantRate(key, now) >= max(contestedFrom, u.Rate(now)*contestedShare) && u.Share(s.region) < 0.5
}

// Presume raises an object's rate to at least some value.
func (s *Stats) Presume(key object.Key, rate float32, now time.Duration) {
	if u := s.uses[key]; u != nil {
		u.rate = meter{now, max(u.Rate(now), rate)}
	}
}

// Hottest describes the busiest objects.
func (s *Stats) Hottest(most int, now time.Duration) []atlas.HotObject {
	busy := slices.Clone(s.busy)
	slices.SortStableFunc(busy, func(a, b *Use) int { return cmp.Compare(b.load.rate, a.load.rate) })
	var hottest []atlas.HotObject
	for _, u := range busy[:min(most, len(busy))] {
		hot := atlas.HotObject{Key: u.Key, Rate: u.load.read(now)}
		for _, d := range u.Demand {
			hot.Demand = append(hot.Demand, atlas.Demand{Region: d.Region, Rate: hot.Rate * d.Rate / u.Total()})
		}
		hottest = append(hottest, hot)
	}
	return hottest
}
