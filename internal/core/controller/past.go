package controller

import (
	"math"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// pastEvery is how far Atlas.Past may fall behind before that alone is worth a version.
const pastEvery = object.MaxLead / 2

// shortStop is the longest that is not worth a version.
const shortStop object.Millis = 3000

// advancePast moves Atlas.Past toward wall, the median of the voters' clocks. Past is the old
// value plus the monotonic time since. The new value may advance a quarter faster than that, so
// clocks that jump ahead move it little, and yet it makes up for an outage in the end.
//
// Until there are shelves, it may come from the first proxy's clock alone, and so follows wall freely.
func advancePast(p *plan, wall, past object.Millis) {
	was := p.next.Past
	if was == 0 || len(p.next.Shelves) == 0 {
		p.next.Past = wall
		p.amended = p.amended || len(p.next.Shelves) > 0
		return
	}
	elapsed := max(past-was, 0)
	p.next.Past = max(was, min(wall, was+elapsed+elapsed/4))
	if counted := min(wall, p.news.pastWithStop()); counted > p.next.Past+shortStop {
		p.next.Past, p.amended = counted, true
	}
	dropExpiredTokens(p.next)
	if p.next.Past-was > pastEvery {
		p.amended = true
	}
}

// stillUntimed ends a span of Atlas.Untimed while the clocks are behind its start.
const stillUntimed object.Millis = math.MaxInt64 / 2

// noteUntimed keeps Atlas.Untimed. Clocks that are behind Past after a restart are wrong, and nothing tells how long the stop was.
// The span lasts until they are believed again, and covers the dates that were given meanwhile.
func noteUntimed(p *plan, restarted bool) {
	spans, was := p.next.Untimed, p.next.Past
	switch last := len(spans) - 1; {
	case len(p.next.Shelves) == 0:
	case last >= 0 && spans[last].Last == stillUntimed:
		if p.wall >= was {
			p.next.Untimed, p.amended = slices.Clone(spans), true
			p.next.Untimed[last].Last = max(p.wall, p.past, p.news.pastWithStop())
		}
	case restarted && p.wall < was-shelf.SlowClocks:
		p.next.Untimed, p.amended = object.Dates{Later: spans}.With(object.Span{First: was, Last: stillUntimed}, 0).Later, true
	}
}

// pastWithStop is the latest env.Env.PastWithStop of any proxy. One machine that has stayed up is enough to tell how long all were stopped.
func (n *news) pastWithStop() object.Millis { return max(n.env.PastWithStop(), n.reportedPast) }
