package adaptive

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// A light object follows a user after this many operations in a row, with no
	// use at home in between. One or two are a stray visit.
	regionStreak = 4
	proxyStreak  = 3
	// A group migrates if that cuts its users' waits to this share, and it has
	// been where it is for a while. Split demand therefore moves nothing.
	residence  = 1500 * time.Millisecond
	maxGroup   = 1024
)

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

// Migration is a group of objects that would serve their users better elsewhere.
type Migration struct {
	Keys []object.Key
	To   atlas.RegionID
}

// family is an object, its companion, theirs, and so on. They migrate together or not at all.
type family struct {
	members []*access.Use
	demand  demand
	// best is the region that its own users would like, which may be this one.
	best atlas.RegionID
	// settled is false while a busy member has just arrived. Others may be about to follow it.
	settled bool
	cluster *cluster
}

// cluster is families that operations have lately needed together, directly or by way of others.
type cluster struct {
	families []*family
	// ties has the families of each operation that needed several.
	ties [][]*family
}

// review is one search for migrations.
type review struct {
	stats    *access.Stats
	view     *atlas.View
	now      time.Duration
	familyOf map[*access.Use]*family
	bound    map[object.Key][]*access.Use // by their companion
	// tieRate is what each tie counts for, in operations a second.
	tieRate float64
}

// Migrations finds the groups that should migrate, starting from some candidates.
func Migrations(stats *access.Stats, candidates []*access.Use, view *atlas.View, now time.Duration) (migrations []Migration) {
	if len(candidates) == 0 {
		return nil
	}
	r := review{stats: stats, view: view, now: now, familyOf: map[*access.Use]*family{}, bound: map[object.Key][]*access.Use{}}
	for _, u := range slices.Concat(stats.BusyObjects(), candidates) {
		r.bound[u.Companion()] = append(r.bound[u.Companion()], u)
	}
	ties, span := stats.Ties(now)
	r.tieRate = 1 / max(span, time.Millisecond).Seconds()
	for _, tie := range ties {
		r.join(tie)
	}
	var clusters []*cluster
	for _, u := range candidates {
		if c := r.family(u).cluster; now-u.Since >= residence && !slices.Contains(clusters, c) {
			clusters = append(clusters, c)
		}
	}
	for _, c := range clusters {
		migrations = append(migrations, r.divide(c)...)
	}
	return migrations
}

func (r *review) family(first *access.Use) *family {
	if f := r.familyOf[first]; f != nil {
		return f
	}
	f := &family{settled: true}
	f.cluster = &cluster{families: []*family{f}}
	adopt := func(u *access.Use) {
		if u != nil && r.familyOf[u] == nil && len(f.members) < maxGroup {
			r.familyOf[u] = f
			f.members = append(f.members, u)
			f.settled = f.settled && (r.now-u.Since >= residence || u.Rate(r.now) < access.Busy)
		}
	}
	adopt(first)
	for i := 0; i < len(f.members); i++ {
		adopt(r.stats.Of(f.members[i].Companion()))
		for _, u := range r.bound[f.members[i].Key] {
			adopt(u)
		}
	}
	f.demand = demandFor(f.members, r.view, r.now)
	return f
}

// join puts the families of a tie into one cluster.
func (r *review) join(tie access.Tie) {
	var families []*family
	for _, u := range tie {
		if f := r.family(u); !slices.Contains(families, f) {
			families = append(families, f)
		}
	}
	if len(families) < 2 {
		return
	}
	c := families[0].cluster
	for _, f := range families[1:] {
		if other := f.cluster; other != c {
			c.ties = append(c.ties, other.ties...)
			for _, joining := range other.families {
				joining.cluster = c
				c.families = append(c.families, joining)
			}
		}
	}
	c.ties = append(c.ties, families)
}

// divide finds the parts of a cluster that should leave for their users' regions, or else whether all of it should move.
func (r *review) divide(c *cluster) (migrations []Migration) {
	here := r.stats.Region()
	var wished []atlas.RegionID
	for _, f := range c.families {
		f.best, _ = f.demand.betterThan(here)
		if f.best != here && !slices.Contains(wished, f.best) && env.On("s") {
			wished = append(wished, f.best)
		}
	}
	for _, to := range wished {
		part := slices.DeleteFunc(slices.Clone(c.families), func(f *family) bool { return f.best != to || !f.settled })
		if r.pays(c, part, to) {
			migrations = append(migrations, migrationOf(part, to))
		}
	}
	if len(migrations) > 0 {
		return migrations
	}
	for _, to := range wished {
		part := slices.DeleteFunc(slices.Clone(c.families), func(f *family) bool { return f.demand.cost(to) >= f.demand.cost(here) || !f.settled })
		if r.pays(c, part, to) && env.On("S") {
			return []Migration{migrationOf(part, to)}
		}
	}
	if to, better := r.demandOf(c.families).betterThan(here); better && !slices.ContainsFunc(c.families, func(f *family) bool { return !f.settled }) {
		return []Migration{migrationOf(c.families, to)}
	}
	return nil
}

// pays reports whether a part of a cluster gains more by moving than the loans cost that it and the rest then need.
func (r *review) pays(c *cluster, part []*family, to atlas.RegionID) bool {
	if len(part) == 0 {
		return false
	}
	leaves := map[*family]bool{}
	for _, f := range part {
		leaves[f] = true
	}
	loans := map[*family]float64{}
	for _, tie := range c.ties {
		if slices.ContainsFunc(tie, func(f *family) bool { return leaves[f] != leaves[tie[0]] }) {
			heaviest := slices.MaxFunc(tie, func(a, b *family) int { return cmp.Compare(a.demand.rate, b.demand.rate) })
			for _, f := range tie {
				if f != heaviest || slices.ContainsFunc(tie, func(other *family) bool { return other != f && other.demand.rate*float64(rateFactor) >= f.demand.rate }) {
					loans[f] += r.tieRate
				}
			}
		}
	}
	here, cost := r.stats.Region(), 0.0
	for _, f := range c.families {
		cost += f.demand.loanCost(loans[f], here, to)
	}
	return r.demandOf(part).gains(here, to, cost)
}

func (r *review) demandOf(families []*family) demand {
	var members []*access.Use
	for _, f := range families {
		members = append(members, f.members...)
	}
	return demandFor(members, r.view, r.now)
}

func migrationOf(families []*family, to atlas.RegionID) Migration {
	m := Migration{To: to}
	for _, f := range families {
		for _, u := range f.members {
			m.Keys = append(m.Keys, u.Key)
		}
	}
	return m
}
