package exec

import (
	"bytes"
	"slices"

	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/timeshare"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// leastLineup is the fewest calls that are worth a batch.
	leastLineup = 8
	// mostLineup keeps a round from taking on much more than it has time for: so many of the dearest cheap calls fill one.
	mostLineup = 64
)

// lineup takes a busy shelf's calls off the core's thread. Those that have all their objects line up until Flush, and their
// procedures run as one timeshare.Batch. Meanwhile the core attempts each in its order, just as if it had come then.
//
// An attempt may end without its call's effects: it finds a receipt, or is refused for want of memory. Later calls of the batch
// have then read values that never came to be. So a result is used only for exactly the call and the values that its attempt
// has. Otherwise the call runs again there. Nothing here can therefore change an answer, and nothing outlives the round.
type lineup struct {
	calls   []linedUp
	batch   *timeshare.Batch
	slots   map[object.Key]timeshare.Slot
	running bool
	// turn is the call whose attempt is under way, if the batch has a result for it.
	turn *linedUp
}

type linedUp struct {
	request *wire.OpRequest
	waiter  *Waiter // nil for a request that has just arrived
	batched bool
	call    timeshare.Call
	result  *timeshare.Result
}

// linesUp reports whether a request that has all its objects is left for runLineup.
func (x *Executor) linesUp(r *wire.OpRequest, w *Waiter) bool {
	l := &x.runner.lineup
	if w != nil && w.linedUp {
		return true
	}
	busy := x.shelf.Stats.Swamped || x.shelf.Node.QueueWait() > 0
	if l.running || r.Op.Call == nil || r.Prepaid > 0 || !busy || !x.scheduler.HasWorkers() {
		return false
	}
	if w != nil {
		w.linedUp = true
	}
	l.calls = append(l.calls, linedUp{request: r, waiter: w})
	return true
}

// runLineup reports whether any call had lined up.
func (x *Executor) runLineup() bool {
	l := &x.runner.lineup
	if l.running || len(l.calls) == 0 {
		return false
	}
	l.running = true
	for calls := range slices.Chunk(l.calls, x.shelf.Env.Scale.Of(mostLineup)) {
		if len(calls) >= x.shelf.Env.Scale.Of(leastLineup) && x.shelf.Leader.Open() && !x.scheduler.RoundFull() {
			x.runner.startBatch(calls)
		}
		for i := range calls {
			if c := &calls[i]; c.batched && !x.scheduler.RoundFull() {
				c.result, l.turn = l.batch.Next(), c
			}
			x.attemptLinedUp(calls[i].request, calls[i].waiter)
			l.turn = nil
		}
		l.batch.Reset()
		clear(l.slots)
	}
	clear(l.calls)
	l.calls, l.running = l.calls[:0], false
	return true
}

func (x *Executor) attemptLinedUp(r *wire.OpRequest, w *Waiter) {
	if w != nil {
		w.linedUp = false
	}
	switch {
	case w == nil && x.shelf.Leader.Open() && (r.Route.Key == "" || x.Holds(r.Route.Key)):
		x.onRequest(r)
	case w == nil:
		x.shelf.Node.Route(r)
	case x.shelf.Leader.Open() && x.scheduler.HasRoomFor(r.Op.Caller):
		x.try(w)
	default:
		x.queues.postpone(r.Op.Keys[0])
	}
}

// startBatch has those of some calls run that are likely to get as far as that.
func (x *runner) startBatch(calls []linedUp) {
	l := &x.lineup
	slots := make([]timeshare.Slot, 0, object.MaxKeys)
	for i := range calls {
		c := &calls[i]
		if c.waiter != nil && !x.Queues.has(c.waiter) {
			continue
		}
		if c.call, c.batched = x.foresee(c.request, c.waiter); c.batched {
			slots, c.batched = x.appendSlots(slots[:0], c.call.Op.Keys)
		}
		if c.batched {
			l.batch.Add(c.call, slots)
		}
	}
	l.batch.Start()
}

// foresee prepares the call that a request's attempt will probably run.
func (x *runner) foresee(r *wire.OpRequest, w *Waiter) (call timeshare.Call, ready bool) {
	if r.Op.Step == nil {
		if first := x.Object(r.Op.Keys[0]); first == nil {
			return call, false
		} else if _, hasRun := first.Receipt(r.Op.ID); hasRun {
			return call, false
		}
		return x.callOf(r, w, r.Op, nil)
	}
	if x.Lacks(r.Op.Keys[r.Op.Step.Carrier]) {
		return call, false
	}
	f := x.subject(r.Op)
	if !r.Op.RunsFollowUp() || f == nil || f.Progress.Failed || followup.Delayed(x.Env, x.guard, f) {
		return call, false
	}
	call, ready = x.callOf(r, w, f.Operation(), f)
	return call, ready && call.Context.Now >= f.Due()
}

// appendSlots reports false if an object is not here.
func (x *runner) appendSlots(slots []timeshare.Slot, keys []object.Key) ([]timeshare.Slot, bool) {
	l := &x.lineup
	for _, key := range keys {
		slot, known := l.slots[key]
		if !known {
			o := x.Object(key)
			if o == nil {
				return slots, false
			}
			slot = l.batch.Slot(o.Visible())
			l.slots[key] = slot
		}
		slots = append(slots, slot)
	}
	return slots, true
}

// runCall is timeshare.Scheduler.Run, unless the batch has run exactly that call on exactly those values.
func (x *runner) runCall(r *wire.OpRequest, call timeshare.Call, values []object.Value) (effects object.Effects, finished bool) {
	if c := x.lineup.turn; c != nil && c.request == r && c.result.Ran {
		same := func(a, b object.Value) bool { return a.Version == b.Version && bytes.Equal(a.JSON, b.JSON) }
		if c.call.Module == call.Module && c.call.Context == call.Context && slices.EqualFunc(c.result.Before, values, same) {
			x.Counts.Batched++
			return c.result.Effects, true
		}
		x.Counts.RunAgain++
	}
	return x.scheduler.Run(r, call, values, x.Env.Now)
}
