package custody

import (
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// Clock is the time as a shelf's leader may use it. This proxy's own wall clock may be wrong, so the time is that of the
// shelf's voters (see replica.Group.Wall). It comes in three grades, and whoever asks takes the cheapest that will do:
//
//   - Time is as of the last tick. It dates answers and the feeds' records.
//   - Wall is worked out anew, from what the voters last said. It judges receipts and follow-ups.
//   - WallSince has been checked by the voters after a call arrived, which can take a round trip. Only that is told
//     to a procedure, since a leader that was frozen with its clock would go on believing what it last heard.
type Clock struct {
	env    *env.Env
	group  Group
	permit *Permit
}

// Wall is the time by which receipts are judged.
func (c *Clock) Wall() (wall object.Millis, known bool) { return c.group.Wall() }

// Time is Wall for every answer to carry, and so cheaper. It is 0 if that is not known, or cannot be sent yet.
func (c *Clock) Time() object.Millis {
	if c.permit.wallAtZero == 0 {
		return 0
	}
	return replica.Epoch(c.permit.wallAtZero).At(c.env.Now)
}

// AskTime has the voters check the time. WallSince then gives it, for the stamp that this returns.
func (c *Clock) AskTime() (stamp time.Duration) { return c.group.AskTime() }

// WallSince is the time that a call may be told, if it arrived before a stamp.
func (c *Clock) WallSince(stamp time.Duration) (wall object.Millis, checked bool) {
	return c.group.WallSince(stamp)
}

// Timeless reports whether no call could be told the time for a while.
func (c *Clock) Timeless() bool { return c.group.Timeless() }

// Publication describes an operation that runs now. For a follow-up the ID is its own, and not its attempt's. The call may be nil.
func (c *Clock) Publication(id object.OpID, call *object.Call) shelf.Publication {
	p := shelf.Publication{ID: id, At: c.Time()}
	if p.At == 0 {
		p.At = c.env.WallAtZero + object.Millis(c.env.Now.Milliseconds())
	}
	p.At = shelf.DateOf(p.At, max(c.env.Past(), c.env.PastWithStop()))
	if call != nil {
		p.Procedure = call.Module + "." + call.Function
		if module := c.env.View.Module(call.Module); module != nil { // a call runs the code of its holder's atlas
			p.ModuleVersion = module.Version
		}
	}
	return p
}
