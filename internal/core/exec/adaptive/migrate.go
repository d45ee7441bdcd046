package adaptive

import (
	"math"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// evidence is how many remembered uses it takes to judge an object's demand.
	evidence = 12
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

// Follows names the proxy that a light object should move to, if it has been that
// proxy's alone for a while.
func (l *AccessStats) Follows(key object.Key, now time.Duration) (origin object.ProxyID, follows bool) {
	u := l.uses[key]
	if u == nil || u.total() >= evidence && u.region != l.region || u.rate.read(now) >= Busy*2 {
		return 0, false
	}
	if u.region == l.region {
		return u.origin, u.proxyStreak >= proxyStreak
	}
	return u.origin, u.regionStreak >= regionStreak
}

// ShouldStay reports whether a visiting object should stay rather than go home:
// it is busy, and its home is not where most of its demand is.
func (l *AccessStats) ShouldStay(key object.Key, home atlas.RegionID, now time.Duration) bool {
	u := l.uses[key]
	return u != nil && u.rate.read(now) >= Busy && u.total() >= evidence && u.share(home) < 0.5
}

// Migration is a group of objects that would serve their users better elsewhere.
type Migration struct {
	Keys []object.Key
	To   atlas.RegionID
}

// Review looks for groups that should migrate. Call it a few times a second.
func (l *AccessStats) Review(view *atlas.View, now time.Duration) (migrations []Migration) {
	l.busy = slices.DeleteFunc(l.busy, func(u *use) bool {
		u.listedBusy = l.uses[u.key] == u && u.rate.read(now) >= Busy
		return !u.listedBusy
	})
	reviewed := map[*use]bool{}
	for _, u := range l.candidates {
		if u.listedCandidate = false; l.uses[u.key] != u || reviewed[u] || now-u.since < residence {
			continue
		}
		group := l.group(u, reviewed)
		if to, better := l.centre(group, view, now); better {
			migration := Migration{To: to}
			for _, member := range group {
				migration.Keys = append(migration.Keys, member.key)
			}
			migrations = append(migrations, migration)
		}
	}
	l.candidates = nil
	return migrations
}

// group finds the objects that are used with one, directly or through others.
func (l *AccessStats) group(first *use, reviewed map[*use]bool) []*use {
	matedBy := map[object.Key][]*use{}
	for _, u := range l.busy {
		for _, mate := range u.coAccessed {
			matedBy[mate] = append(matedBy[mate], u)
		}
	}
	var group []*use
	join := func(u *use) {
		if u != nil && !reviewed[u] && len(group) < maxGroup {
			reviewed[u], group = true, append(group, u)
		}
	}
	join(first)
	for i := 0; i < len(group); i++ {
		for _, mate := range group[i].coAccessed {
			join(l.uses[mate])
		}
		for _, u := range matedBy[group[i].key] {
			join(u)
		}
	}
	return group
}

// centre finds the region with the least waits for a group's users.
func (l *AccessStats) centre(group []*use, view *atlas.View, now time.Duration) (best atlas.RegionID, better bool) {
	demand := make([]float64, len(view.Regions))
	for _, u := range group {
		weight := u.rate.read(now) / u.total()
		for _, d := range u.demand {
			if int(d.Region) < len(demand) {
				demand[d.Region] += float64(d.Rate * weight)
			}
		}
	}
	least := worthwhile * waits(l.region, demand, view)
	for region := range atlas.RegionID(len(view.Regions)) {
		if wait := waits(region, demand, view); wait < least && len(view.OpenShelves(region)) > 0 {
			best, least, better = region, wait, true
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
