package adaptive

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// requestLag is how long a lent object waits for the request that it was sent ahead of.
const requestLag = 400 * time.Millisecond

// guest is an object that has been lent to this shelf ahead of its request. Nothing looks at it until that request
// has run, which sends it home. The list of guests is only for those whose requests never come.
type guest struct {
	key   object.Key
	moves object.Moves
	until time.Duration
}

// dismissGuests disposes of those that have waited in vain. The time that requests now spend in the work queue does not count.
func (p *policy) dismissGuests() {
	seenUpTo := p.Env.Now - p.Node.QueueWait()
	for len(p.guests) > 0 && p.guests[0].until <= seenUpTo {
		if o := p.Object(p.guests[0].key); o != nil && o.Moves == p.guests[0].moves {
			p.Queues.MarkDirty(o.Key)
		}
		p.guests[0] = guest{}
		p.guests = p.guests[1:]
	}
}
