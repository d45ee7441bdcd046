package exec

import (
	"math"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A holder that was frozen with both its clocks cannot tell that the time has run on. So a call is told
// the shelf's time only once that has been checked against a clock that was read since the call was sent.
// A check never moves the time ahead, so no wrong clock can make a follow-up early by it.
//
// A dated call brings such a reading: the later of its client's clock and its origin's. It runs at once
// unless that is more than dateLead ahead of the shelf's time. To be told an old time, the client, the
// origin and the holder must all have missed the same freeze. A client that backdates a call on purpose
// gains nothing, since it could as well have sent the call at that date.
//
// Any other call has the time checked by the shelf's voters: see replica.Group.AskTime.
// The question leaves as the call joins the queues, so the answer comes while its
// objects are gathered. Meanwhile it is a waiter like any other, and holds up neither the work queue nor
// other calls. One answer serves all who arrived before it was asked for.
//
// Most calls use neither the time nor anything else that their shelf tells them. So one that has its objects
// before that answer is tried without: see object.Untold. Only if that stops it does it wait, to be run again.
// But a costly call whose turn has come waits first, since it would spend that turn on a run that may be thrown away.
//
// While the shelf cannot tell the time at all, such a call cannot finish, and so must keep no object from others.

// dateLead is how far a call's date may be ahead of the time that it is told. Dates err late, by as long
// as their client's last answer took. The rest of the 2 s that ctx.now may lag is left for their error.
const dateLead = object.Millis(1000)

// turnLife is how long a costly call whose turn has come may wait for the time, though its origin has given up.
// Under a backlog every turn comes at the last moment, and the client's retry is answered from the receipt.
const turnLife = time.Second

// timing is the waiters that have asked for the time. It may also have some that have since been dismissed.
type timing struct {
	asking []*Waiter // in the order of their stamps
	due    []dueCall // have had their answer, and wait for room in a round
	last   lastTime
}

// lastTime is the shelf's time by the voters' latest answers, worked out once in a round.
type lastTime struct {
	round  time.Duration
	wall   object.Millis
	agreed bool
}

type dueCall struct {
	*Waiter
	since time.Duration
}

// takesContext reports whether a request is known to run a call that can read its ctx, or runs a follow-up that may.
func (x *runner) takesContext(w *Waiter) bool {
	op := w.Request.Op
	if op.Call == nil || op.Step != nil {
		return op.RunsFollowUp()
	}
	module := x.Node.Module(op.Call.Module, w.Request.Module)
	return module != nil && module.TakesContext(op.Call.Function)
}

// awaitsTime reports whether a call that takes a ctx is not to be tried without the time.
func (x *runner) awaitsTime(r *wire.OpRequest) bool {
	return r.NeedsTime || r.Prepaid > 0 && !x.Leader.Clock.Timeless()
}

// expired reports whether a waiter is to be dropped.
func (w *Waiter) expired(now time.Duration) bool {
	keepsTurn := w.timing && w.Request.Prepaid > 0 && now-w.Since < turnLife
	return now > w.Until && !keepsTurn
}

// askTime does nothing if a waiter has asked before.
func (x *runner) askTime(w *Waiter) {
	if w.timeStamp == 0 {
		w.timeStamp = x.Leader.Clock.AskTime()
		w.timing = true
		x.timing.asking = append(x.timing.asking, w)
	}
}

// timeFor is the time that a call may be told. The waiter is nil for one that has just arrived.
func (x *runner) timeFor(r *wire.OpRequest, w *Waiter) (wall object.Millis, checked bool) {
	if wall, checked = x.timeByDate(r); checked {
		return wall, true
	}
	if w == nil {
		return x.Leader.Clock.WallSince(math.MaxInt64) // only a shelf's sole voter needs no answer
	}
	x.askTime(w)
	return x.Leader.Clock.WallSince(w.timeStamp)
}

// timeByDate is the time that a call may be told, if its own date is enough to check that.
func (x *runner) timeByDate(r *wire.OpRequest) (wall object.Millis, checked bool) {
	return x.timeBySent(r.Sent)
}

func (x *runner) timeBySent(sent object.Millis) (wall object.Millis, checked bool) {
	if sent == 0 {
		return 0, false
	}
	last := &x.timing.last
	if last.round != x.Env.Now {
		last.round = x.Env.Now
		last.wall, last.agreed = x.Leader.Clock.WallSince(0)
	}
	return last.wall, last.agreed && sent <= last.wall+dateLead
}

// stepAsideIfTimeless keeps a waiter out of the queues for as long as it needs a time that the shelf cannot tell.
func (x *Executor) stepAsideIfTimeless(w *Waiter) {
	if w.Request.NeedsTime && x.shelf.Leader.Clock.Timeless() {
		x.queues.setAside(w)
	} else if w.aside && x.queues.has(w) {
		x.queues.enter(w)
	}
}

// runTimed runs the calls that have waited for nothing but the time, in the order of their arrival.
func (x *Executor) runTimed() {
	t, now := &x.runner.timing, x.shelf.Env.Now
	for len(t.asking) > 0 {
		if w := t.asking[0]; x.queues.has(w) {
			if _, checked := x.runner.timeFor(w.Request, w); !checked {
				break
			}
			t.due = append(t.due, dueCall{w, now})
		}
		t.asking[0] = nil
		t.asking = t.asking[1:]
	}
	left := t.due[:0]
	for _, call := range t.due {
		w, r := call.Waiter, call.Request
		switch {
		case !x.queues.has(w) || !x.runner.awaitsTime(r):
			w.timing = false
		case !x.scheduler.HasRoomFor(r.Op.Caller):
			left = append(left, call)
		default:
			w.timing = false
			r.Route.Waited = max(r.Route.Waited, now-call.since) // a backlog here must slow its origin, as one in the work queue does
			x.try(w)
		}
	}
	clear(t.due[len(left):])
	t.due = left
}
