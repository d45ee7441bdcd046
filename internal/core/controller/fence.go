package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/object"
)

// fenceTime is how long after their last permit lost shelves may still be serving. It allows
// for clocks that run at different rates, and for freezes too short to be noticed.
const fenceTime = custody.PermitTime * 5 / 4

// lossFence tells when the lost shelves have surely stopped: fenceTime after every source of a permit
// has dried up (see custody.Permit). None ever flows again, so a wait that has begun need not begin anew
// until another shelf is lost. A new controller waits again.
type lossFence struct {
	epoch object.Epoch
	since time.Duration
}

// surveyLoss finds the best log of each lost shelf, and all that the fence or the inputs still lack.
func surveyLoss(p *plan, lost []object.ShelfID) (sources []atlas.Source, missing *atlas.WaitingOn) {
	missing = &atlas.WaitingOn{}
	for _, id := range lost {
		s, best := p.next.Shelf(id), atlas.Source{Shelf: id}
		frozen := false
		for _, member := range p.next.Members(id) {
			switch has, told := p.news.survivor(member, id); {
			case !p.next.Losses().Awaits(s, member):
			case !told && !slices.Contains(missing.Proxies, member):
				missing.Proxies = append(missing.Proxies, member)
			case has.Index > 0:
				frozen = frozen || slices.Contains(s.Constant, member)
				if has.Outranks(best) {
					best = has
				}
			}
		}
		if !s.AssumedStopped && (!frozen || s.LossUnheard) {
			missing.Unfenced = append(missing.Unfenced, id)
		}
		sources = append(sources, best)
	}
	epoch := p.next.NextEpoch()
	for _, id := range p.next.Losses().LiveShelves() {
		if epoch == 0 || !p.news.led(id) || p.news.shelf(id).Fenced != epoch {
			missing.Shelves = append(missing.Shelves, id)
		}
	}
	return sources, missing
}

// holds reports whether the wait is over. It begins the wait if it can.
func (f *lossFence) holds(p *plan, missing *atlas.WaitingOn) bool {
	epoch := p.next.NextEpoch()
	if f.epoch != epoch && len(missing.Unfenced)+len(missing.Shelves) == 0 {
		*f = lossFence{epoch, p.now}
	}
	return f.epoch == epoch && epoch != 0 && p.now-f.since >= fenceTime
}

// mostKnowLoss reports whether most proxies have saved that a shelf is lost, so that they give it no more permits.
func mostKnowLoss(p *plan, id object.ShelfID) bool {
	news := p.news.shelf(id)
	if view := p.news.env.View; view.IsLost(id) {
		news.lostIn = cmp.Or(news.lostIn, view.Version)
	}
	return news.lostIn != 0 && p.next.Electorate().Most(func(proxy *atlas.Proxy) bool { return p.news.proxy(proxy.ID).saved >= news.lostIn })
}
