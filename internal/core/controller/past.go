package controller

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// pastEvery is how far Atlas.Past may fall behind before that alone is worth a version.
// It is all that a proxy that has just started knows of the time for certain.
const pastEvery = object.Millis(2 * time.Minute / time.Millisecond)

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
