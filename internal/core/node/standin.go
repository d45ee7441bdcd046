package node

import (
	"time"

	"github.com/halden-market/fletch/internal/core/fitness"
	"github.com/halden-market/fletch/internal/core/object"
)

// leastStandIn is how long a proxy keeps another's shelf though that shelf may be what makes it unfit.
const leastStandIn = 15 * time.Second

// standIn decides whether an unfit proxy keeps a shelf that it leads for another. A cause that travels with
// the shelf would strike each voter in turn, at the price of a failover each.
//
// Stops may have such a cause, whatever the shelf. A virtual machine also loses more to its host the more it asks for,
// but only a sale asks for that much more. Any other shelf leaves a bad host at once. That settles: it goes only
// to a voter that is fit, and the proxy that it has left stays unfit until its host is better.
type standIn struct {
	leads bool // since no other leader was last known, so an election that this proxy wins changes nothing
	since time.Duration
	// sale is set once the shelf has answered a rush here. A backlog is no sign of one: on a bad host any shelf has that.
	sale bool
}

// note takes the shelf's leader at each tick, which is 0 during an election.
func (t *standIn) note(leader, self object.ProxyID, answersRush bool, now time.Duration) {
	switch {
	case leader == self && !t.leads:
		*t = standIn{leads: true, since: now}
	case leader != self && leader != 0:
		*t = standIn{}
	}
	t.sale = t.sale || answersRush
}

// bears reports whether the proxy should keep the shelf in spite of a symptom.
func (t *standIn) bears(symptom fitness.Symptom, now time.Duration) bool {
	mayFollowShelf := symptom == fitness.Starved || symptom == fitness.BadHost && t.sale
	return mayFollowShelf && now-t.since < leastStandIn
}
