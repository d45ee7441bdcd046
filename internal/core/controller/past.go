package controller

import "github.com/halden-market/fletch/internal/core/object"

// pastEvery is how far Atlas.Past may fall behind before that alone is worth a version.
// An ID that is dated over object.MaxLead after it has to wait (see custody.Leader.MayRun), and one of the present should not.
const pastEvery = object.MaxLead / 2

// advancePast moves Atlas.Past toward wall, the median of the voters' clocks. Past is the old
// value plus the monotonic time since. The new value may advance a quarter faster than that, so
// clocks that jump ahead move it little, and yet it makes up for an outage in the end.
func advancePast(p *plan, wall, past object.Millis) {
	was := p.next.Past
	if was == 0 {
		p.next.Past = wall
		return
	}
	elapsed := max(past-was, 0)
	p.next.Past = max(was, min(wall, was+elapsed+elapsed/4))
	if p.next.Past-was > pastEvery {
		p.amended = true
	}
}

// collectAhead adds the dates that the shelves have reported to Atlas.Ahead.
func collectAhead(p *plan) {
	for i := range p.next.Shelves {
		if news := p.news.shelves[p.next.Shelves[i].ID]; news != nil && news.Ahead != nil && !p.next.Ahead.Covers(*news.Ahead) {
			p.next.Ahead = p.next.Ahead.Union(*news.Ahead, p.next.Past)
			p.amended = true
		}
	}
}
