package adaptive

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// A light object follows a user after this many operations in a row, with no
	// use at home in between. One or two are a stray visit.
	regionStreak = 4
	proxyStreak  = 3
	// residence is how long a busy object stays in a region before it may migrate.
	residence = 1500 * time.Millisecond
	// lull is how long ties must have been too few to keep an object, before it goes.
	lull = 3 * time.Second
	// A sale moves only if review after review has found a gain for lastingGain, and not within afterFailover of a change of leader.
	lastingGain   = 2 * time.Second
	afterFailover = 10 * time.Second
	// missedReview is the time between two findings that shows a review without one.
	missedReview = 450 * time.Millisecond
)

// gain is an unbroken run of reviews that would have moved a sale.
type gain struct{ since, last time.Duration }

// lasts takes one more, and reports whether the run is long enough.
func (g *gain) lasts(now time.Duration) bool {
	if now-g.last >= missedReview {
		g.since = now
	}
	g.last = now
	return now-g.since >= lastingGain
}

// soleUser names the proxy that a light object should move to, if it has been that
// proxy's alone for a while.
func soleUser(stats *access.Stats, key object.Key, now time.Duration) (origin object.ProxyID, found bool) {
	u := stats.Of(key)
	if u == nil || u.Total() >= access.Evidence && u.Region != stats.Region() || u.Rate(now) >= access.Busy*2 {
		return 0, false
	}
	if u.Region == stats.Region() {
		return u.Origin, u.ProxyStreak >= proxyStreak
	}
	return u.Origin, u.RegionStreak >= regionStreak
}

// Migration is objects that would serve their users better elsewhere.
type Migration struct {
	Keys []object.Key
	To   atlas.RegionID
}

// Migrations finds the objects that should migrate, starting from some candidates.
func Migrations(stats *access.Stats, candidates []*access.Use, view *atlas.View, now time.Duration) (migrations []Migration) {
	for _, g := range groupsOf(stats, candidates, view, now) {
		held := map[*family]bool{}
		for _, f := range g.families {
			f.wish, held[f] = f.demand.betterThan(stats.Region())
		}
		for _, p := range g.leavers(stats.Region()) {
			for _, f := range p.families {
				held[f] = false
			}
			if !latelyHeld(p.families, now) && p.worthTheStall(stats, now) {
				migrations = append(migrations, Migration{keysOf(p.families), p.to})
			}
		}
		for _, f := range g.families {
			if held[f] && !f.gathering {
				f.hold(now)
			}
		}
	}
	return migrations
}

// latelyHeld reports whether ties have lately kept the busiest of some families here. Ties come
// at random, and one that left in the first lull between them would soon be fetched back.
func latelyHeld(families []*family, now time.Duration) bool {
	busiest := slices.MaxFunc(families, func(a, b *family) int { return cmp.Compare(a.demand.rate, b.demand.rate) })
	return slices.ContainsFunc(busiest.members, func(u *access.Use) bool { return u.HeldAt != 0 && now-u.HeldAt < lull })
}

// departure is families of one group that would do better in another region.
type departure struct {
	families []*family
	to       atlas.RegionID
}

// worthTheStall is false of a small gain for the objects that swamp a shelf. All the visits under way must follow them,
// and their next holder has as little time for that backlog as this one. Such a move would also come at any moment
// of a sale, whenever chance made the gain seem just large enough.
func (d departure) worthTheStall(stats *access.Stats, now time.Duration) bool {
	demand := demandOf(d.families)
	return !stats.Swamped || demand.rate < float64(stats.Load(now))/2 || demand.cost(d.to) < worthwhileInRush*demand.cost(stats.Region())
}

// leavers tries the smallest parts of a group first: the families that wish for the same region, then
// all that would do better there, and last the whole.
func (g *group) leavers(here atlas.RegionID) (departures []departure) {
	var wished []atlas.RegionID
	for _, f := range g.families {
		if f.wish != here && !slices.Contains(wished, f.wish) {
			wished = append(wished, f.wish)
		}
	}
	for _, to := range wished {
		if part := g.part(func(f *family) bool { return f.wish == to }); g.gains(part, here, to) {
			departures = append(departures, departure{part, to})
		}
	}
	if len(departures) > 0 {
		return departures
	}
	for _, to := range wished {
		if part := g.part(func(f *family) bool { return f.demand.cost(to) < f.demand.cost(here) }); g.gains(part, here, to) {
			return []departure{{part, to}}
		}
	}
	gathering := slices.ContainsFunc(g.families, func(f *family) bool { return f.gathering })
	if to, better := demandOf(g.families).betterThan(here); better && !gathering {
		return []departure{{g.families, to}}
	}
	return nil
}

// part lists some of a group's families, leaving out those that may not migrate yet.
func (g *group) part(belongs func(*family) bool) []*family {
	return slices.DeleteFunc(slices.Clone(g.families), func(f *family) bool { return f.gathering || !belongs(f) })
}

// gains reports whether a part of a group should move, though each tie to the rest will then take a loan.
func (g *group) gains(part []*family, here, to atlas.RegionID) bool {
	if len(part) == 0 {
		return false
	}
	leaves := map[*family]bool{}
	for _, f := range part {
		leaves[f] = true
	}
	loans := map[*family]float64{} // a second
	for _, tie := range g.ties {
		cut := slices.ContainsFunc(tie, func(f *family) bool { return leaves[f] != leaves[tie[0]] })
		for _, f := range tie {
			if cut && f.mayBeLent(tie) {
				loans[f] += g.tieRate
			}
		}
	}
	var cost float64
	for _, f := range g.families {
		cost += f.demand.loanCost(loans[f], here, to)
	}
	return demandOf(part).gains(here, to, cost)
}
