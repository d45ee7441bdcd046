package exec

import (
	"bytes"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/timeshare"
	"github.com/halden-market/fletch/internal/core/wire"
)

// mostLineup keeps a round from taking on much more than it has time for: so many of the dearest cheap calls fill one.
const mostLineup = 64

// lineup takes the procedures of calls that are no guests off a swamped proxy's thread. Their requests line up within
// the round, and the procedures run as one batch while the core serves those in order, as if they had only then come.
//
// An attempt may end without its call's effects, as when it finds a receipt. Later calls of the batch have then read
// values that never came to be. So a result is used only for exactly the call and the values that its attempt has.
type lineup struct {
	requests []*wire.OpRequest
	serving  bool

	batch *timeshare.Batch
	slots map[object.Key]timeshare.Slot
	calls []batched // those whose results have yet to be taken, in order
}

type batched struct {
	request *wire.OpRequest
	timeshare.Call
}

// linesUp reports whether it has taken a message. It takes none while Flush must wait for guests.
func (x *Executor) linesUp(m wire.KeyRouted) bool {
	r, isOp := m.(*wire.OpRequest)
	open := x.shelf.Env.Swamped && !x.runner.lineup.serving && !x.LineupFull() && !x.shelf.host.Running()
	if !open || !isOp || r.Op.Call == nil || r.Op.Step != nil {
		return false
	}
	x.runner.lineup.requests = append(x.runner.lineup.requests, r)
	return true
}

// LineupFull reports whether further calls run on the core's thread, until ServeLineup or Flush.
func (x *Executor) LineupFull() bool {
	return len(x.runner.lineup.requests) >= x.shelf.Env.Scale.Of(mostLineup)
}

// ServeLineup serves the calls that have waited for the time, and then those that have lined up. It reports whether any had.
// The leader must be open, and no other request being served.
func (x *Executor) ServeLineup() (served bool) {
	l := &x.runner.lineup
	x.runner.noteDue()
	l.serving, served = true, len(l.requests) > 0
	if due := x.runner.timing.due; x.shelf.Env.Swamped && !x.scheduler.RoundFull() {
		for _, call := range due[:min(len(due), mostLineup)] {
			x.runner.addToBatch(call.Request, call.Waiter)
		}
		for _, r := range l.requests {
			x.runner.addToBatch(r, nil)
		}
		l.batch.Start()
	}
	x.runDue()
	for _, r := range l.requests {
		x.shelf.Node.Route(r)
	}
	l.batch.Reset()
	clear(l.slots)
	l.requests, l.calls, l.serving = nil, nil, false
	return served
}

// addToBatch adds the call that a request's attempt will probably run, if any.
func (x *runner) addToBatch(r *wire.OpRequest, w *Waiter) {
	if r.Prepaid > 0 || w != nil && !x.Queues.has(w) || slices.ContainsFunc(r.Op.Keys, x.Lacks) {
		return
	}
	l, subject := &x.lineup, x.subject(r.Op)
	if r.Op.Step != nil && (subject == nil || subject.Progress.Failed) || x.vet(r, subject) != "" {
		return
	}
	call, ready := x.callOf(r, w, operationOf(r, subject), subject)
	if !ready || subject != nil && call.Context.Now < subject.Due() {
		return
	}
	slots := make([]timeshare.Slot, 0, object.MaxKeys)
	for _, key := range call.Op.Keys {
		slot, known := l.slots[key]
		if !known {
			slot = l.batch.Slot(x.Object(key).Visible())
			l.slots[key] = slot
		}
		slots = append(slots, slot)
	}
	l.batch.Add(call, slots)
	l.calls = append(l.calls, batched{r, call})
}

// runCall is timeshare.Scheduler.Run, unless the batch has run exactly that call on exactly those values.
func (x *runner) runCall(r *wire.OpRequest, call timeshare.Call, values []object.Value) (effects object.Effects, finished bool) {
	l := &x.lineup
	if at := slices.IndexFunc(l.calls, func(c batched) bool { return c.request == r }); at >= 0 {
		for range at {
			l.batch.Next()
		}
		ran, result := l.calls[at], l.batch.Next()
		l.calls = l.calls[at+1:]
		same := func(a, b object.Value) bool { return a.Version == b.Version && bytes.Equal(a.JSON, b.JSON) }
		if result.Ran && ran.Module == call.Module && ran.Context == call.Context && slices.EqualFunc(result.Before, values, same) {
			return result.Effects, true
		}
	}
	return x.scheduler.Run(r, call, values, x.Env.Now)
}
