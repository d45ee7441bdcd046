// Package followups brings the calls that procedures schedule into a run's history.
//
// No client sends them, and a checker that had to guess where a million writes went would never
// end. But each answer lists the calls that it has scheduled, and each of those leaves a receipt.
// So after the play a generator asks for those receipts, and records each call like one of its own.
// A call that ran twice then shows as a version that nobody wrote.
package followups

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/workload"
)

// clockSlack is how far the clocks of two shelves may differ before a call counts as early.
const clockSlack = 500 * time.Millisecond

// oldestNow is how long before a call was sent its time may be, as docs/guarantees.md says.
const oldestNow = 2 * time.Second

// longestWait bounds how long a call's maker is taken to have waited before it ran, since its outcome
// may have been learned minutes later. A call that is asked about too soon is only asked about again.
const longestWait = 30 * time.Second

// Ledger has the calls that are known to be scheduled, and have not been asked about. Any goroutine may use it.
type Ledger struct {
	mu    sync.Mutex
	calls []*workload.Op
}

// Enter takes the record of an operation that will get no more answers, and notes the calls that it
// has scheduled. If it is such a call itself, Enter dates it, and adds what its answer leaves out.
//
// A call cannot take effect before its delay has passed, which runs from the time that its maker was told. That may be
// a little before the maker was sent. With the delay's end as its Sent, the checker holds a call to its time by the
// generator's own clock. Origin is the wall time at which that clock showed 0.
func (l *Ledger) Enter(op *workload.Op, r *history.Record, origin object.Millis) {
	op.Earliest = cmp.Or(op.Earliest, r.Sent) // a write that is sent again has a record for each time
	if op.Kind == workload.FollowUp {
		r.Sent = op.Earliest
		if given := r.Outcome.Context; given != nil {
			r.Outcome.Context = &object.Context{Now: given.Now, Region: given.Region, Allowance: op.Allowance}
		}
	}
	for _, f := range r.Outcome.FollowUps {
		if !followed(&r.Op, f) {
			continue
		}
		delay := time.Duration(f.Due()-r.Outcome.Context.Now) * time.Millisecond
		toldAt := time.Duration(int64(r.Outcome.Context.Now)-int64(origin)) * time.Millisecond
		lag := min(max(op.Earliest-toldAt, 0), oldestNow-clockSlack)
		call := op.Scheduled(f, op.Earliest+max(delay-lag-clockSlack, 0), op.Earliest+min(r.Answered-op.Earliest, longestWait)+delay)
		l.mu.Lock()
		l.calls = append(l.calls, call)
		l.mu.Unlock()
	}
}

// followed is false of a message, and of the later rounds of a job that only reads. Those never end, and
// what they might have others write would show as a version that nobody wrote.
func followed(maker *object.Operation, f *object.FollowUp) bool {
	return f.Call != nil && (f.Writes > 0 || f.Call.Function != maker.Call.Function)
}

// Take hands over all calls, in the order in which they are due. Ask about none before its Due.
func (l *Ledger) Take() []*workload.Op { return l.takeDueBy(math.MaxInt64) }

// TakeAgeing hands over the calls whose receipts, which last so long, are in the second half of their life.
func (l *Ledger) TakeAgeing(now, receipts time.Duration) []*workload.Op {
	return l.takeDueBy(now - receipts/2)
}

func (l *Ledger) takeDueBy(by time.Duration) (calls []*workload.Op) {
	l.mu.Lock()
	l.calls = slices.DeleteFunc(l.calls, func(call *workload.Op) bool {
		if call.Due <= by {
			calls = append(calls, call)
		}
		return call.Due <= by
	})
	l.mu.Unlock()
	slices.SortStableFunc(calls, func(a, b *workload.Op) int { return cmp.Compare(a.Due, b.Due) })
	return calls
}

// Patience is how long after the play the lab waits for calls that are not due yet, or keep scheduling more.
const Patience = 3 * time.Minute
