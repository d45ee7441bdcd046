package steward

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
)

// findingsTime is how long the atlas keeps the keys in a recovery's findings. They
// travel with every version, so afterwards only their counts stay.
const findingsTime = time.Hour

// recover gives all the shelves that are being recovered one heir, since what each
// had can only be judged together, and ends their recovery together.
func (p *plan) recover(layout *layout) {
	var lost []object.ShelfID
	for i := range p.next.Shelves {
		s := &p.next.Shelves[i]
		if !s.Ended() && p.led(s.ID) && p.shelf(s.ID).Bereft {
			p.next.GiveUp(s)
			p.changed = true
		}
		p.abridge(s)
		if s.Recovering() {
			lost = append(lost, s.ID)
		}
	}
	if len(lost) == 0 {
		return
	}
	var heir object.ShelfID
	for _, id := range lost {
		if named := p.next.Shelf(p.next.Shelf(id).Heir); named != nil && !named.Ended() {
			heir = named.ID
		}
	}
	if heir == 0 {
		heir = p.foundHeir(p.next.Shelf(lost[0]), layout)
	}
	for _, id := range lost {
		set(p, &p.next.Shelf(id).Heir, heir)
	}
	if heir != 0 {
		p.conclude(p.next.Shelf(heir), lost)
	}
}

// foundHeir adds a shelf at the lost one's home, or as near as can be. It returns
// 0 if too few proxies are up.
func (p *plan) foundHeir(lost *atlas.Shelf, layout *layout) object.ShelfID {
	home := p.next.Proxy(lost.Home)
	for _, region := range layout.byDistance(lost.Region, nil) {
		if home.State != atlas.Up && len(layout.proxies[region]) > 0 {
			home = p.next.Proxy(slices.MinFunc(layout.proxies[region], layout.byLoad))
		}
	}
	s := atlas.Shelf{ID: object.ShelfID(len(p.next.Shelves) + 1), Region: home.Region, Home: home.ID, Planned: p.next.Version}
	if s.Voters = layout.voters(&s); s.Voters == nil {
		return 0
	}
	s.Constant = s.Voters
	p.next.Shelves = append(p.next.Shelves, s)
	if home.Shelf == 0 {
		home.Shelf = s.ID
	}
	return s.ID
}

// conclude ends the recoveries once the heir's findings cover all the lost shelves.
func (p *plan) conclude(heir *atlas.Shelf, lost []object.ShelfID) {
	news := p.shelf(heir.ID)
	if !heir.Holdup.Equal(news.Holdup) {
		heir.Holdup, p.changed = news.Holdup, true
	}
	if slices.ContainsFunc(lost, func(id object.ShelfID) bool { return !news.Findings.Covers(id) }) {
		return
	}
	heir.Findings, p.changed = news.Findings, true
	for _, id := range lost {
		s := p.next.Shelf(id)
		s.Voters, s.Former, s.Constant = nil, nil, nil
		s.Stranded = false
	}
}

// abridge drops the keys from findings that have had their time.
func (p *plan) abridge(s *atlas.Shelf) {
	if s.Findings == nil || len(s.Findings.Revived.Keys)+len(s.Findings.Absent.Keys)+len(s.Findings.Lost.Keys) == 0 {
		return
	}
	if p.found[s.ID] == 0 {
		p.found[s.ID] = p.router.Now
	} else if p.router.Now-p.found[s.ID] > findingsTime {
		short := *s.Findings
		short.Revived.Keys, short.Absent.Keys, short.Lost.Keys = nil, nil, nil
		s.Findings, p.changed = &short, true
	}
}
