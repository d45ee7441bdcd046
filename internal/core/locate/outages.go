package locate

import (
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// OutageEvery is how often a voter repeats that its shelf does not serve.
	OutageEvery = 2 * time.Second
	// outageLife is how long that is believed without being repeated.
	outageLife = 5 * OutageEvery / 2
	// strandedAfter is how long after its report an outage has outlasted any ordinary failover.
	// A holder that does serve has by then had time to say so.
	strandedAfter = time.Second
)

// Outages is what a proxy believes of the shelves that cannot serve, for whatever reason: no
// majority, a partner that does not answer, no permit. The atlas tells that only of shelves without
// a leader, and seconds later. So a shelf's own voters report it too, to every proxy.
//
// It is a hint. A voter may merely have lost touch, so each report is put to the shelf's
// holder, and the outage ends when that says that it serves, or when there is a new one.
type Outages struct {
	router   *Router
	reported map[object.ShelfID]*outage
}

type outage struct {
	term                   uint64        // the latest in which it was reported
	began                  time.Duration // when the shelf last served
	reportedAt, repeatedAt time.Duration
	askAt                  time.Duration // when the holder is next asked
}

// Report takes a voter's word that a shelf does not serve.
func (o *Outages) Report(from object.ProxyID, m *wire.Outage) {
	e := o.router.env
	if m.Term < o.router.leaderInfo(m.Shelf).term || e.View.Shelf(m.Shelf) == nil {
		return
	}
	if o.reported[m.Shelf] == nil {
		onTheWay := e.View.RoundTrip(e.Region, e.RegionOf(from)) / 2
		o.reported[m.Shelf] = &outage{began: e.Now - onTheWay - m.For, reportedAt: e.Now}
	}
	reported := o.reported[m.Shelf]
	reported.term = max(reported.term, m.Term)
	reported.repeatedAt = e.Now
}

// End takes the news that a shelf serves.
func (o *Outages) End(id object.ShelfID) { delete(o.reported, id) }

func (o *Outages) newLeader(news *wire.LeaderInfo) {
	if reported := o.reported[news.Shelf]; reported != nil && news.Term > reported.term {
		o.End(news.Shelf)
	}
}

// Lasted reports whether some shelf has seemed not to serve for some time, which must be under a few seconds.
func (o *Outages) Lasted(length time.Duration) bool {
	for _, reported := range o.reported {
		if o.router.env.Now-reported.began >= length {
			return true
		}
	}
	return o.router.env.View.StrandedShelves() > 0
}

// Stranded reports whether a shelf has not served for longer than a failover takes.
func (o *Outages) Stranded(id object.ShelfID) bool {
	e, reported := o.router.env, o.reported[id]
	return reported != nil && e.Now-reported.reportedAt >= strandedAfter || e.View.IsStranded(id)
}

// StrandedIn reports whether that is so of some shelf of a region.
func (o *Outages) StrandedIn(region atlas.RegionID) bool {
	view := o.router.env.View
	return view.HasStranded(region) || len(o.reported) > 0 && slices.ContainsFunc(view.OpenShelves(region), o.Stranded)
}

func (o *Outages) tick() {
	if len(o.reported) == 0 {
		return
	}
	e := o.router.env
	for _, id := range slices.Sorted(maps.Keys(o.reported)) {
		switch reported := o.reported[id]; {
		case e.Now-reported.repeatedAt > outageLife:
			o.End(id)
		case e.Now >= reported.askAt:
			reported.askAt = e.Now + refreshGap
			if o.Stranded(id) {
				reported.askAt = e.Now + OutageEvery
			}
			e.Send(o.router.Holder(id), &wire.ServiceProbe{Shelf: id})
		}
	}
}
