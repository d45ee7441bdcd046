package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// A shelf stops if three of its voters die before the first has been replaced. So the sooner a dead voter
// is replaced, the closer together crashes must come to add up. What speaks against haste is that silence may be
// the network's, or the controller's own, and that a whole region's replicas are dear to copy.
//
// Neither applies to a proxy that is silent while its neighbours and most others report. So that silence is measured by their
// reports, and not by the controller's clock. It begins when the proxy's own report is overdue, or when another finds its port closed.
// Such a proxy is missed, and another takes its place in each group whose leader misses it too. In a shelf that is a
// neighbour, so no region's share of the voters changes. All else waits until the proxy is absent.
//
// A proxy that said that it was stopping is probably being restarted, and copies of all its replicas would be wasted.
// So it keeps its place in each group that misses nobody else.

// missedAfter is the time in which most proxies report. What the operator has added to ReplaceAfter lets a restart pass without copies.
func missedAfter(settings atlas.Settings) time.Duration {
	return max(settings.ReplaceAfter-atlas.DefaultSettings().ReplaceAfter, ReportEvery/2)
}

// hearRefusals takes a report's closed ports. Those of a proxy's first report in this term were found during the election, or before.
func (n *news) hearRefusals(ids []object.ProxyID, first bool) {
	for _, id := range ids {
		if n.env.View.Proxy(id) != nil && n.proxy(id).refusedAt == 0 {
			n.proxy(id).refusedAt, n.proxy(id).refusedEarlier = n.env.Now, first && n.proxy(id).atlas == 0
		}
	}
}

func (p *proxyNews) silentFrom() time.Duration {
	overdue := p.heard + ReportEvery*3/2
	return min(cmp.Or(p.refusedAt, overdue), overdue)
}

// missed lists the proxies that are silent while their regions are not, and that are not absent yet.
func (n *news) missed(a *atlas.Atlas) (ids []object.ProxyID) {
	if n.env.Now-n.began < ReportEvery && n.incomplete(a) {
		return nil // or a version for the atlas's own voters would hold up the one for the shelves'
	}
	regionHeard := make([]time.Duration, len(a.Regions))
	for i := range a.Proxies {
		if p, news := &a.Proxies[i], n.proxy(a.Proxies[i].ID); news.atlas != 0 {
			regionHeard[p.Region] = max(regionHeard[p.Region], news.heard)
		}
	}
	for i := range a.Proxies {
		p := &a.Proxies[i]
		from := n.proxy(p.ID).silentFrom()
		due := from + missedAfter(a.Settings)
		if n.proxy(p.ID).refusedEarlier {
			due -= ReportEvery / 2
		}
		if p.State <= atlas.Down && regionHeard[p.Region] >= due && n.mostHeardSince(a, from) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// mostHeardSince keeps a controller that has just been cut off with a minority from acting before it knows that it is outnumbered.
func (n *news) mostHeardSince(a *atlas.Atlas, since time.Duration) bool {
	return a.Electorate().Most(func(p *atlas.Proxy) bool { return n.proxy(p.ID).heard > since })
}

// misses reports whether a voter is missed, by its group's leader too, and that has a quorum which can take in another.
func (l *layout) misses(group object.ShelfID, id object.ProxyID) bool {
	if !slices.Contains(l.missed, id) {
		return false
	}
	health := l.health(group)
	if l.restarts(id) && len(health.Healthy) >= len(health.Voters)-1 {
		return false
	}
	return !slices.Contains(health.Healthy, id) && len(health.Healthy) > len(health.Voters)/2
}

// doWithout gives the proxies that are missed no further votes, and frees their places for neighbours.
func (l *layout) doWithout(missed []object.ProxyID) {
	l.missed = missed
	for _, id := range l.missed {
		region := l.atlas.Proxy(id).Region
		l.proxies[region] = leftOut(l.proxies[region], l.missed)
	}
}

// staying lists the voters of a shelf that keep their places, and those that are missed and have a free neighbour to take theirs.
func (l *layout) staying(s *atlas.Shelf) (staying, relieved []object.ProxyID) {
	taken := slices.Clone(s.Voters)
	free := func(id object.ProxyID) bool { return !slices.Contains(taken, id) && !l.room.lacks(id, s, repair) }
	for _, id := range s.Voters {
		voter := l.atlas.Proxy(id)
		neighbours := l.proxies[voter.Region]
		switch {
		case voter.State > atlas.Down:
		case l.misses(s.ID, id) && slices.ContainsFunc(neighbours, free):
			taken = append(taken, neighbours[slices.IndexFunc(neighbours, free)])
			relieved = append(relieved, id)
		default:
			staying = append(staying, id)
		}
	}
	return staying, relieved
}
