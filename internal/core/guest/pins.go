package guest

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// maxHeld bounds the messages that wait for a shelf's pinned objects. Further ones are dropped.
	maxHeld = 16384
	// heldFor is how long one waits. Its sender has repeated it by then.
	heldFor = 3 * time.Second
)

// Pins knows the objects whose values are with guests, and keeps the messages that wait for them.
type Pins struct {
	env    *env.Env
	leader *custody.Leader
	owner  Owner

	// byKey has each object's last guest, until its reply has committed.
	byKey map[object.Key]*call
	held  int
}

// call is a guest at its home.
type call struct {
	shelf.Pin
	host object.ShelfID
	// request and guest are missing if an earlier leader has sent it.
	request *wire.OpRequest
	guest   wire.Guest
	since   time.Duration

	stored bool // the draft has its reply
	// Operations and wants wait for that, and reads for the commit.
	held  []held
	reads []heldRead
}

type held struct {
	message wire.KeyRouted
	since   time.Duration
}

type heldRead struct {
	held
	serve func()
}

func newPins(e *env.Env, leader *custody.Leader, owner Owner) Pins {
	return Pins{env: e, leader: leader, owner: owner, byKey: map[object.Key]*call{}}
}

// Pinned reports whether an object must not be used or moved.
func (ps *Pins) Pinned(key object.Key) bool {
	c := ps.byKey[key]
	return c != nil && !c.stored
}

// Unsettled reports whether an object's committed state may be out of date.
func (ps *Pins) Unsettled(key object.Key) bool { return ps.byKey[key] != nil }

func (ps *Pins) pin(c *call) {
	for _, key := range c.Keys {
		ps.byKey[key] = c
	}
}

// Hold keeps an operation or a want until some objects are no longer pinned, and reports whether any is.
func (ps *Pins) Hold(m wire.KeyRouted, keys ...object.Key) bool {
	at := slices.IndexFunc(keys, ps.Pinned)
	if at < 0 {
		return false
	}
	c := ps.byKey[keys[at]]
	ps.owner.WarnIfStranded(m, c.host)
	if r, isOp := m.(*wire.OpRequest); isOp && c.request != nil && r.ReplyTo == c.request.ReplyTo {
		return true // the guest's own answer will do
	}
	if ps.held < ps.env.Scale.Of(maxHeld) {
		ps.held++
		c.held = append(c.held, held{m, ps.env.Now})
	}
	return true
}

// HoldRead calls serve once the reply to an object's guest has committed, and reports whether there is one.
// The read need not wait for a later guest, since it has come before that one left.
func (ps *Pins) HoldRead(m *wire.Read, serve func()) bool {
	c := ps.byKey[m.Route.Key]
	switch {
	case c == nil:
		return false
	case c.stored:
		ps.leader.OnCommit(custody.Urgent, serve)
	case ps.held < ps.env.Scale.Of(maxHeld):
		ps.owner.WarnIfStranded(m, c.host)
		ps.held++
		c.reads = append(c.reads, heldRead{held{m, ps.env.Now}, serve})
	}
	return true
}

// unpin takes guests whose replies are in the draft.
func (ps *Pins) unpin(calls []*call) {
	for _, c := range calls {
		c.stored = true
		for _, key := range c.Keys {
			ps.owner.Unpinned(key)
		}
	}
	ps.leader.OnCommit(custody.Soon, func() {
		for _, c := range calls {
			for _, key := range c.Keys {
				if ps.byKey[key] == c {
					delete(ps.byKey, key)
				}
			}
		}
	})
}

// resumeHeld lets the messages go on that have waited for a guest which is back.
func (ps *Pins) resumeHeld(c *call) {
	ps.held -= len(c.held) + len(c.reads)
	for _, read := range c.reads {
		ps.leader.OnCommit(custody.Urgent, read.serve)
	}
	for _, h := range c.held {
		ps.resume(h)
	}
	c.held, c.reads = nil, nil
}

func (ps *Pins) resume(h held) {
	if r, isOp := h.message.(*wire.OpRequest); isOp {
		r.Left -= ps.env.Now - h.since
		if r.Left <= 0 {
			return
		}
	}
	ps.owner.Route(h.message)
}

// tend is for guests whose host is silent. It warns those who wait if that is stranded, and drops the messages that have been repeated.
func (ps *Pins) tend(calls []*call) {
	for _, c := range calls {
		outlived := func(h held) bool {
			ps.owner.WarnIfStranded(h.message, c.host)
			return ps.env.Now-h.since > heldFor
		}
		if c.request != nil {
			ps.owner.WarnIfStranded(c.request, c.host)
		}
		ps.held -= len(c.held) + len(c.reads)
		c.held = slices.DeleteFunc(c.held, outlived)
		c.reads = slices.DeleteFunc(c.reads, func(read heldRead) bool { return outlived(read.held) })
		ps.held += len(c.held) + len(c.reads)
	}
}
