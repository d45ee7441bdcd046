package controller

import (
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
// reports, and not by the controller's clock. Such a proxy is missed, and a neighbour takes its place in each shelf
// whose leader misses it too. No region's share of the voters changes by that. All else waits until the proxy is absent.

// missedAfter keeps its ratio to the operator's setting, so that a long one still lets a slow restart pass without copies.
func missedAfter(settings atlas.Settings) time.Duration {
	return max(settings.ReplaceAfter/5, 2*ReportEvery)
}

// missed lists the proxies that are silent while their regions are not, and that are not absent yet.
func (n *news) missed(a *atlas.Atlas) (ids []object.ProxyID) {
	regionHeard := make([]time.Duration, len(a.Regions))
	for i := range a.Proxies {
		if p, news := &a.Proxies[i], n.proxy(a.Proxies[i].ID); news.atlas != 0 {
			regionHeard[p.Region] = max(regionHeard[p.Region], news.heard)
		}
	}
	for i := range a.Proxies {
		p := &a.Proxies[i]
		missedAt := n.proxy(p.ID).heard + missedAfter(a.Settings)
		if p.State <= atlas.Down && regionHeard[p.Region] > missedAt && n.mostHeardSince(a, missedAt-ReportEvery/2) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// mostHeardSince keeps a controller that has just been cut off with a minority from acting before it knows that it is outnumbered.
func (n *news) mostHeardSince(a *atlas.Atlas, since time.Duration) bool {
	return a.MostProxies(func(p *atlas.Proxy) bool { return n.proxy(p.ID).heard > since })
}

// servesWithout reports whether a shelf's leader misses a voter too, and has a quorum that can take in another.
func (n *news) servesWithout(s *atlas.Shelf, id object.ProxyID) bool {
	report := n.shelf(s.ID)
	return !slices.Contains(report.Healthy, id) && len(report.Healthy) > len(report.Voters)/2
}

// doWithoutMissed gives the proxies that are missed no further votes, and frees their places for neighbours.
func (l *layout) doWithoutMissed(n *news) {
	l.missed, l.servesWithout = n.missed(l.atlas), n.servesWithout
	for _, id := range l.missed {
		region := l.atlas.Proxy(id).Region
		l.proxies[region] = leftOut(l.proxies[region], l.missed)
	}
}

// staying lists the voters of a shelf that keep their places, and those that are missed and have a free neighbour to take theirs.
func (l *layout) staying(s *atlas.Shelf) (staying, relieved []object.ProxyID) {
	taken := slices.Clone(s.Voters)
	free := func(id object.ProxyID) bool { return !slices.Contains(taken, id) && !l.room.lacks(id, s) }
	for _, id := range s.Voters {
		voter := l.atlas.Proxy(id)
		neighbours := l.proxies[voter.Region]
		switch {
		case voter.State > atlas.Down:
		case slices.Contains(l.missed, id) && l.servesWithout(s, id) && slices.ContainsFunc(neighbours, free):
			taken = append(taken, neighbours[slices.IndexFunc(neighbours, free)])
			relieved = append(relieved, id)
		default:
			staying = append(staying, id)
		}
	}
	return staying, relieved
}
