package controller

import "github.com/halden-market/fletch/internal/core/object"

// pastEvery is how far Atlas.Past may fall behind before that alone is worth a version.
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
	dropExpiredTokens(p.next)
	if p.next.Past-was > pastEvery {
		p.amended = true
	}
}
