package witness

import (
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// askTermEvery is the pause before the same proxy is asked again.
const askTermEvery = 250 * time.Millisecond

// termCheck keeps a witness from acting on a commit that it has denied. A message may be on its way during an
// inquiry, after which the voters go on without the commit that it tells of.
//
// So once this proxy has spoken of a shelf, or has restarted, it believes a term of that shelf only if the term's leader
// has answered a later question. One process leads a term, so that one ran throughout the inquiry, with
// all the term's commits in its log. Unsure voters decide nothing without it.
type termCheck struct {
	env     *env.Env
	shelves map[object.ShelfID]*checkedTerm // those of which it has spoken
}

type checkedTerm struct {
	spokeAt time.Duration
	term    uint64 // 0 until a leader has answered
	askedAt map[object.ProxyID]time.Duration
}

func (c *termCheck) spoke(id object.ShelfID) {
	c.shelves[id] = &checkedTerm{spokeAt: c.env.Now, askedAt: map[object.ProxyID]time.Duration{}}
}

func (c *termCheck) doubts(mark object.Mark) bool {
	checked := c.shelves[mark.Shelf]
	return checked != nil && checked.term != mark.Term
}

// ask questions the sender of a message that is in doubt.
func (c *termCheck) ask(sender object.ProxyID, id object.ShelfID) {
	if askedAt := c.shelves[id].askedAt; c.env.Now-askedAt[sender] >= askTermEvery {
		askedAt[sender] = c.env.Now
		c.env.Send(sender, &wire.TermRequest{Stamp: c.env.Now, Run: c.env.Run, Shelf: id})
	}
}

func (c *termCheck) onResponse(m *wire.TermResponse) {
	if checked := c.shelves[m.Request.Shelf]; checked != nil && m.Request.Run == c.env.Run && m.Request.Stamp >= checked.spokeAt {
		checked.term = max(checked.term, m.Term)
	}
}
