package adaptive

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// requestLag is how long a lent object waits for the request that it was sent ahead of.
const requestLag = 400 * time.Millisecond

// visitor is an object that has been lent to this shelf ahead of its request. Nothing looks at it until that request
// has run, which sends it home. The list of visitors is only for those whose requests never come.
type visitor struct {
	key   object.Key
	moves object.Moves
	until time.Duration
}

// dismissVisitors disposes of those that have waited in vain. The time that requests now spend in the work queue does not count.
func (p *policy) dismissVisitors() {
	seenUpTo := p.Env.Now - p.Node.QueueWait()
	for len(p.visitors) > 0 && p.visitors[0].until <= seenUpTo {
		if o := p.Object(p.visitors[0].key); o != nil && o.Moves == p.visitors[0].moves {
			p.Queues.MarkDirty(o.Key)
		}
		p.visitors[0] = visitor{}
		p.visitors = p.visitors[1:]
	}
}
