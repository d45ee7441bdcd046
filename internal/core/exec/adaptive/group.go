package adaptive

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/object"
)

const maxFamily = 1024

// family is an object, its companion, theirs, and so on. They migrate together or not at all.
type family struct {
	members []*access.Use
	demand  demand
	// wish is the region that its own users would choose, which may be this one.
	wish atlas.RegionID
	// gathering is set while a busy member has just come from another region. If the family left
	// now, it would leave behind those that come next, and be fetched back by them.
	gathering bool
	group     *group
}

// mayBeLent is false of a family so much busier than the others of a tie that they would come to it.
func (f *family) mayBeLent(tie []*family) bool {
	return slices.ContainsFunc(tie, func(other *family) bool { return other != f && other.demand.rate*rateFactor >= f.demand.rate })
}

func (f *family) hold(now time.Duration) {
	for _, u := range f.members {
		u.Hold(now)
	}
}

func keysOf(families []*family) (keys []object.Key) {
	for _, f := range families {
		for _, u := range f.members {
			keys = append(keys, u.Key)
		}
	}
	return keys
}

// demandOf adds up the demand for one family or more.
func demandOf(families []*family) demand {
	sum := demandFor(nil, families[0].demand.view, 0)
	for _, f := range families {
		sum.add(f.demand)
	}
	return sum
}

// group is families that operations have lately needed together, directly or by way of others.
//
// Invariant: each family is in one group, and points to it. All families of a tie are in the tie's group.
type group struct {
	families []*family
	// ties has the families of each such operation, which counts for tieRate operations a second.
	ties    [][]*family
	tieRate float64
}

// sorter sorts the objects of a shelf into families and groups, for one review.
type sorter struct {
	stats    *access.Stats
	view     *atlas.View
	now      time.Duration
	tieRate  float64
	families map[*access.Use]*family
	bound    map[object.Key][]*access.Use // by their companion
}

// groupsOf finds the groups of those candidates that have been here for a while.
func groupsOf(stats *access.Stats, candidates []*access.Use, view *atlas.View, now time.Duration) (groups []*group) {
	if len(candidates) == 0 {
		return nil
	}
	ties, span := stats.Ties(now)
	s := sorter{
		stats: stats, view: view, now: now, tieRate: 1 / max(span, time.Millisecond).Seconds(),
		families: map[*access.Use]*family{}, bound: map[object.Key][]*access.Use{},
	}
	for _, u := range slices.Concat(stats.BusyObjects(), candidates) {
		s.bound[u.Companion()] = append(s.bound[u.Companion()], u)
	}
	for _, tie := range ties {
		s.join(tie)
	}
	for _, u := range candidates {
		if g := s.family(u).group; now-u.Since >= residence && !slices.Contains(groups, g) {
			groups = append(groups, g)
		}
	}
	return groups
}

// family returns an object's family. A new one is alone in its group.
func (s *sorter) family(first *access.Use) *family {
	if f := s.families[first]; f != nil {
		return f
	}
	f := &family{}
	f.group = &group{families: []*family{f}, tieRate: s.tieRate}
	adopt := func(u *access.Use) {
		if u != nil && s.families[u] == nil && len(f.members) < maxFamily {
			s.families[u] = f
			f.members = append(f.members, u)
			f.gathering = f.gathering || s.now-u.Since < residence && u.Rate(s.now) >= access.Busy
		}
	}
	adopt(first)
	for i := 0; i < len(f.members); i++ {
		adopt(s.stats.Of(f.members[i].Companion()))
		for _, u := range s.bound[f.members[i].Key] {
			adopt(u)
		}
	}
	f.demand = demandFor(f.members, s.view, s.now)
	return f
}

// join puts the families of a tie into one group.
func (s *sorter) join(tie access.Tie) {
	var families []*family
	for _, u := range tie {
		if f := s.family(u); !slices.Contains(families, f) {
			families = append(families, f)
		}
	}
	if len(families) < 2 {
		return
	}
	g := families[0].group
	for _, f := range families[1:] {
		if other := f.group; other != g {
			g.ties = append(g.ties, other.ties...)
			g.families = append(g.families, other.families...)
			for _, joining := range other.families {
				joining.group = g
			}
		}
	}
	g.ties = append(g.ties, families)
}
