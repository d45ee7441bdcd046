package controller

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// pastEvery is how far Atlas.Past may fall behind before that alone is worth a version.
// It is all that a proxy that has just started knows of the time for certain.
const pastEvery = object.Millis(2 * time.Minute / time.Millisecond)

// keepTime moves Atlas.Past toward the wall clocks. It may gain a quarter on the time
// that has passed, so that it makes up for a cluster's outage in the end.
func (p *plan) keepTime() {
	wall, known := p.group.Wall()
	if !known {
		return
	}
	was := p.next.Past
	if was == 0 {
		p.next.Past = wall
		return
	}
	elapsed := max(p.env.Past()-was, 0)
	p.next.Past = max(was, min(wall, was+elapsed+elapsed/4))
	if p.next.Past-was > pastEvery {
		p.amended = true
	}
}
