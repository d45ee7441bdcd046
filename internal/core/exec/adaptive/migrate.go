package adaptive

import (
	"math"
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
	// A group migrates if that cuts its users' waits to this share, and it has
	// been where it is for a while. Split demand therefore moves nothing.
	worthwhile = 0.7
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

// Migrations finds the groups that should migrate, starting from some candidates.
func Migrations(stats *access.Stats, candidates []*access.Use, view *atlas.View, now time.Duration) (migrations []Migration) {
	if len(candidates) == 0 {
		return nil
	}
	bound := stats.Ties(now)
	for _, u := range slices.Concat(stats.BusyObjects(), candidates) {
		bound[u.Companion()] = append(bound[u.Companion()], u)
	}
	reviewed := map[*access.Use]bool{}
	// A group that is still gathering would leave behind those that come next, and be fetched back by them.
	newcomer := func(u *access.Use) bool { return now-u.Since < residence && u.Rate(now) >= access.Busy }
	for _, u := range candidates {
		if reviewed[u] || now-u.Since < residence {
			continue
		}
		group := groupOf(stats, u, bound, reviewed)
		if slices.ContainsFunc(group, newcomer) {
			continue
		}
		if to, better := bestRegion(stats.Region(), group, view, now); better {
			migration := Migration{To: to}
			for _, member := range group {
				migration.Keys = append(migration.Keys, member.Key)
			}
			migrations = append(migrations, migration)
		}
	}
	return migrations
}

// groupOf finds an object's companion and those that are bound to it, then theirs, and so on.
func groupOf(stats *access.Stats, first *access.Use, bound map[object.Key][]*access.Use, reviewed map[*access.Use]bool) []*access.Use {
	var group []*access.Use
	join := func(u *access.Use) {
		if u != nil && !reviewed[u] && len(group) < maxGroup {
			reviewed[u] = true
			group = append(group, u)
		}
	}
	join(first)
	for i := 0; i < len(group); i++ {
		join(stats.Of(group[i].Companion()))
		for _, u := range bound[group[i].Key] {
			join(u)
		}
	}
	return group
}

// bestRegion finds the region with the least waits for a group's users.
func bestRegion(here atlas.RegionID, group []*access.Use, view *atlas.View, now time.Duration) (best atlas.RegionID, better bool) {
	demand := make([]float64, len(view.Regions))
	for _, u := range group {
		weight := u.Rate(now) / u.Total()
		for _, d := range u.Demand {
			if int(d.Region) < len(demand) {
				demand[d.Region] += float64(d.Rate * weight)
			}
		}
	}
	least := worthwhile * waits(here, demand, view)
	for region := range atlas.RegionID(len(view.Regions)) {
		if wait := waits(region, demand, view); wait < least && len(view.OpenShelves(region)) > 0 {
			best, least = region, wait
			better = true
		}
	}
	return best, better
}

// waits is the root of the summed squares of what users would wait for an object
// in a region: the way there and one commit. Squares make the longest waits count most.
func waits(region atlas.RegionID, demand []float64, view *atlas.View) float64 {
	commit := time.Hour
	for other := range atlas.RegionID(len(demand)) {
		if other != region {
			commit = min(commit, view.RoundTrip(region, other))
		}
	}
	sum := 0.0
	for from, rate := range demand {
		wait := (view.RoundTrip(atlas.RegionID(from), region) + commit).Seconds()
		sum += rate * wait * wait
	}
	return math.Sqrt(sum)
}
