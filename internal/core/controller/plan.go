package controller

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// joinLull is how long joins must pause before shelves are founded, so that a
	// cluster that starts all at once lays out its replicas once.
	joinLull = time.Second
	// strandedAfter is how long a shelf may be without a leader before operations
	// on it are refused.
	strandedAfter = 6 * time.Second
	// creationTimeout is how long a shelf's first voters get to elect a leader and catch up.
	creationTimeout = 15 * time.Second
	// minDrainTime is how long a leaving proxy stays at least, to finish its clients' requests.
	minDrainTime = 3 * time.Second
)

// plan is the making of the next atlas.
type plan struct {
	*Controller
	next    *atlas.Atlas
	changed bool // a proxy or a group
	amended bool // only what moves nothing, such as procedures, tokens and round trips
}

// set changes a field of the next atlas, and notes if that is a change.
func set[T comparable](p *plan, field *T, value T) {
	if *field != value {
		*field, p.changed = value, true
	}
}

func (p *plan) make() {
	for i := range p.next.Proxies {
		p.updateState(&p.next.Proxies[i])
	}
	p.measure()
	p.keepTime()
	for i := range p.next.Shelves {
		p.advance(&p.next.Shelves[i])
	}
	layout := newLayout(p.next)
	p.recover(layout)
	if p.next.Version > atlas.FirstReplicated {
		p.assignShelves(layout)
	} else if health := p.group.Health(); !health.Changing && len(health.Members) >= atlas.MinRegions {
		set(p, &p.next.Version, atlas.FirstReplicated)
	}
	p.nameBucketCreators()
	for i := range p.next.Shelves {
		if s := &p.next.Shelves[i]; s.State == atlas.Open || s.State == atlas.Retiring {
			p.retireOrphan(s)
			if !s.Stranded { // it could not adopt new voters, and the operator needs to see the true ones
				p.assign(s, layout.voters(s))
			}
		}
	}
	if !p.changed {
		p.rebalance(layout)
	}
	p.chooseVoters(layout)
}

// updateState sets a proxy's state by its silence.
func (p *plan) updateState(proxy *atlas.Proxy) {
	news := p.proxy(proxy.ID)
	switch silence := p.env.Now - news.heard; {
	case proxy.State == atlas.Removed:
	case proxy.State == atlas.Leaving:
		if news.leaving == 0 {
			news.leaving = p.env.Now
		}
		if p.env.Now-news.leaving > minDrainTime && !p.needs(proxy.ID) {
			set(p, &proxy.State, atlas.Removed)
		}
	case silence > p.next.Settings.ReplaceAfter:
		set(p, &proxy.State, atlas.Absent)
	case silence > downAfter:
		set(p, &proxy.State, max(proxy.State, atlas.Down))
	case news.atlas != 0:
		set(p, &proxy.State, atlas.Up)
	}
}

// needs reports whether any group may still count on a proxy.
func (p *plan) needs(id object.ProxyID) bool {
	for shelf := range object.ShelfID(len(p.next.Shelves) + 1) {
		if slices.Contains(p.next.Members(shelf), id) {
			return true
		}
	}
	return false
}

// advance moves a shelf through its life by what its leader reports.
func (p *plan) advance(s *atlas.Shelf) {
	if s.Ended() {
		return
	}
	news, led := p.shelf(s.ID), p.led(s.ID)
	// A first voter that has never stored the shelf is as good as a lost disk.
	missing, overdue := len(s.Voters)-len(news.Healthy), p.env.Now-news.since > creationTimeout
	switch {
	case s.State == atlas.Creating && led && (missing == 0 || missing == 1 && overdue):
		set(p, &s.State, atlas.Open)
	case s.State == atlas.Creating && overdue:
		p.end(s) // it has never been open, so nothing was given to it or revived on it
	case s.State == atlas.Retiring && news.Empty:
		s.Took = news.Took
		p.end(s)
	case s.State != atlas.Creating:
		set(p, &s.Stranded, !led && (s.Stranded || p.env.Now-news.heard > strandedAfter))
		changing := len(s.Former) > 0 || len(s.Constant) < len(s.Voters)
		if changing && led && news.Plan >= s.Planned && !news.Changing && sameSet(news.Members, s.Voters) {
			s.Former = nil
			s.Constant = s.Voters
			p.changed = true
		}
	}
}

func (p *plan) end(s *atlas.Shelf) {
	set(p, &s.State, atlas.Retired)
	s.Voters, s.Former, s.Constant = nil, nil, nil
	s.Stranded = false
	p.disown(s)
}

func (p *plan) disown(s *atlas.Shelf) {
	if home := p.next.Proxy(s.Home); home.Shelf == s.ID {
		home.Shelf = 0
	}
}

// assignShelves gives each proxy a shelf: the one that its name had before, or a new one.
func (p *plan) assignShelves(layout *layout) {
	for i := range p.next.Proxies {
		proxy := &p.next.Proxies[i]
		if proxy.State != atlas.Up || proxy.Shelf != 0 {
			continue
		}
		if j := slices.IndexFunc(p.next.Shelves, func(s atlas.Shelf) bool {
			home := p.next.Proxy(s.Home)
			return s.State == atlas.Open && s.Region == proxy.Region && home.State == atlas.Removed && home.Name == proxy.Name
		}); j >= 0 {
			p.disown(&p.next.Shelves[j])
			p.next.Shelves[j].Home = proxy.ID
			set(p, &proxy.Shelf, p.next.Shelves[j].ID)
			continue
		}
		if p.proxy(proxy.ID).atlas == 0 || !layout.measured(proxy.Region) || p.next.BucketCreator == 0 && p.env.Now-p.joinedAt < joinLull {
			continue
		}
		s := atlas.Shelf{ID: object.ShelfID(len(p.next.Shelves) + 1), Region: proxy.Region, Home: proxy.ID, Planned: p.next.Version}
		if s.Voters = layout.voters(&s); s.Voters != nil {
			s.Constant = s.Voters
			p.next.Shelves = append(p.next.Shelves, s)
			set(p, &proxy.Shelf, s.ID)
		}
	}
}

// nameBucketCreators picks the shelves that create the buckets: the first that are open.
func (p *plan) nameBucketCreators() {
	for _, s := range p.next.Shelves {
		if s.State != atlas.Open {
			continue
		}
		for _, founder := range []*object.ShelfID{&p.next.BucketCreator, &p.next.Regions[s.Region].BucketCreator} {
			if *founder == 0 {
				set(p, founder, s.ID)
			}
		}
	}
}

// retireOrphan retires a shelf whose proxy has gone or has another, and keeps an heir named for it.
func (p *plan) retireOrphan(s *atlas.Shelf) {
	wanted := !p.gone(s.Home) && p.next.Proxy(s.Home).Shelf == s.ID
	if s.State == atlas.Open && (wanted || p.next.IsRecovering(s.ID)) || s.Successor != 0 && p.fit(p.next.Shelf(s.Successor)) {
		return
	}
	// The nearest, and among those the emptiest, which is often the replacement's.
	var successor *atlas.Shelf
	for i := range p.next.Shelves {
		if other := &p.next.Shelves[i]; other != s && p.fit(other) && (successor == nil || p.better(s, other, successor)) {
			successor = other
		}
	}
	if successor != nil {
		set(p, &s.State, atlas.Retiring)
		set(p, &s.Successor, successor.ID)
		p.disown(s)
	}
}

// gone reports whether a proxy is leaving, has left, or has been mourned.
func (p *plan) gone(id object.ProxyID) bool {
	state := p.next.Proxy(id).State
	return state >= atlas.Leaving || state == atlas.Absent && p.env.Now-p.proxy(id).heard > p.next.Settings.RetireAfter
}

func (p *plan) fit(successor *atlas.Shelf) bool {
	return successor.State == atlas.Open && !successor.Stranded && p.next.Proxy(successor.Home).State <= atlas.Down
}

func (p *plan) better(s, successor, than *atlas.Shelf) bool {
	if a, b := p.next.RoundTrip(s.Region, successor.Region), p.next.RoundTrip(s.Region, than.Region); a != b {
		return a < b
	}
	return p.shelf(successor.ID).Objects < p.shelf(than.ID).Objects
}

// assign changes a shelf's planned voters, and remembers those that it may still have.
func (p *plan) assign(s *atlas.Shelf, voters []object.ProxyID) {
	if voters == nil || slices.Equal(voters, s.Voters) || p.shrinksNeedlessly(s.Voters, s.Former, voters) {
		return
	}
	if sameSet(voters, s.Voters) { // only the order in which they stand
		s.Voters, p.amended = voters, true
		return
	}
	s.Former = leftOut(p.next.Members(s.ID), voters)
	s.Constant = leftOut(slices.Clone(s.Constant), s.Former)
	s.Voters, s.Planned, p.changed = voters, p.next.Version, true
}

// shrinksNeedlessly reports whether a group would go down to three voters only
// because some are absent. They may return, and a group of three that loses a
// disk does not survive a restart.
func (p *plan) shrinksNeedlessly(present, former, voters []object.ProxyID) bool {
	if len(voters) != 3 || len(present) <= 3 {
		return false
	}
	going := func(id object.ProxyID) bool { return p.next.Proxy(id).State > atlas.Absent }
	return p.maySeatFive() || !p.holdsUpLeave(present, former) && !slices.ContainsFunc(present, going)
}

// maySeatFive reports whether there would be room for five voters, two to a region,
// if all proxies came back that have not been mourned yet.
func (p *plan) maySeatFive() bool {
	inRegion, seats := make([]int, len(p.next.Regions)), 0
	for _, proxy := range p.next.Proxies {
		if !p.gone(proxy.ID) && inRegion[proxy.Region] < 2 {
			inRegion[proxy.Region]++
			seats++
		}
	}
	return seats >= 5
}

// holdsUpLeave reports whether a leaving proxy is still in a group, whose planned
// voters cannot take over because one of them has been mourned.
func (p *plan) holdsUpLeave(planned, former []object.ProxyID) bool {
	return slices.ContainsFunc(planned, p.gone) &&
		slices.ContainsFunc(former, func(id object.ProxyID) bool { return p.next.Proxy(id).State == atlas.Leaving })
}

func leftOut(members, voters []object.ProxyID) []object.ProxyID {
	return slices.DeleteFunc(members, func(id object.ProxyID) bool { return slices.Contains(voters, id) })
}

// rebalance moves one replica in each region from its fullest proxy to its emptiest.
func (p *plan) rebalance(layout *layout) {
	for region := range layout.proxies {
		from, to, uneven := layout.uneven(atlas.RegionID(region))
		for i := 0; uneven && i < len(p.next.Shelves); i++ {
			s := &p.next.Shelves[i]
			at := slices.Index(s.Voters, from)
			if s.State == atlas.Open && at >= 0 && s.Home != from && !slices.Contains(s.Voters, to) && !layout.endangersAtlas(s.Voters, to) &&
				len(s.Former) == 0 && p.led(s.ID) && sameSet(p.shelf(s.ID).Healthy, s.Voters) {
				voters := slices.Clone(s.Voters)
				voters[at] = to
				p.assign(s, voters)
				break
			}
		}
	}
}

func (p *plan) chooseVoters(layout *layout) {
	next := p.next
	if voters := layout.atlasVoters(next.Voters); voters != nil && !slices.Equal(voters, next.Voters) &&
		(!p.shrinksNeedlessly(next.Voters, next.FormerVoters, voters) || p.settlesForThree()) {
		next.FormerVoters, next.Voters, p.changed = leftOut(next.Members(0), voters), voters, true
	} else if health := p.group.Health(); len(next.FormerVoters) > 0 && !health.Changing && sameSet(health.Members, next.Voters) {
		next.FormerVoters, p.changed = nil, true
	}
}

// settlesForThree reports whether the atlas should stop waiting for an absent voter:
// it has been mourned, and the operator is content with three replicas of the data.
func (p *plan) settlesForThree() bool {
	return p.next.Settings.Replicas == 3 && slices.ContainsFunc(p.next.Voters, p.gone)
}
