package gather

import (
	"encoding/binary"
	"time"

	"github.com/halden-market/fletch/internal/budget"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/shelf"
	"github.com/halden-market/fletch/internal/wire"
)

// What an operation costs is known only here, once it has been evaluated. By then
// its origin may have sent it again, and the network may have copied it, so turning
// down this copy would not stop the next. A refusal is therefore committed like any
// outcome, as a receipt. That receipt is for the one attempt, so the client's retry
// under the same ID can still run.

const (
	// throttlePatience is how long an operation waits for the throttle before it is refused.
	throttlePatience = 2 * time.Second
	// maxWaitingBytes bounds the large requests among a shelf's waiters.
	maxWaitingBytes = 16 << 20
)

// attemptID is the ID under which the refusal of an attempt is stored. It has the
// date of the operation's, and so expires with it, and a version that no client's has.
func attemptID(id object.OpID, asker wire.Asker) object.OpID {
	id[6] = id[6]&0x0f | 0x80
	attempt := asker.Ticket ^ uint64(asker.Proxy)*0x9e3779b97f4a7c15
	binary.BigEndian.PutUint64(id[8:], binary.BigEndian.Uint64(id[8:])^attempt)
	return id
}

// weigh tells what an operation's effects would add to a replica, and how many
// bytes they would move: each of the log's is sent to every follower, and written there.
func (d *Desk) weigh(op *object.Operation, before []object.Value, effects *object.Effects) (growth budget.Growth, moved int) {
	answer := effects.Outcome.Size()
	if op.Writes == 0 {
		return growth, answer
	}
	growth.Bytes = answer // in its receipt
	logged := answer
	for _, put := range effects.Puts {
		old := before[put.Key].JSON
		growth.Replace(len(old), len(put.Value))
		logged += shelf.WriteSize(old, put.Value)
	}
	return growth, op.Size() + answer + 2*logged*(d.router.View.Settings.Replicas-1)
}

// fit decides whether effects may be stored now. If not, it refuses the errand
// or leaves it to wait, and reports which.
func (d *Desk) fit(e *wire.Errand, w *waiter, before []object.Value, effects *object.Effects) (fits, refused bool) {
	growth, moved := d.weigh(e.Op, before, effects)
	if e.Op.Writes > 0 && !d.keeper.Pressure().Admits(growth) {
		d.refuse(e, budget.Refusal)
		return false, true
	}
	if d.throttle(e.Op).Take(moved, d.router.Now) {
		return true, false
	}
	e.Throttled = moved
	return false, d.giveUp(e, w)
}

func (d *Desk) throttle(op *object.Operation) *budget.Throttle {
	if op.Writes > 0 {
		return &d.office.Throttles().Writes
	}
	return &d.office.Throttles().Reads
}

// giveUp refuses an errand that cannot wait for the throttle any longer, and reports whether it did.
func (d *Desk) giveUp(e *wire.Errand, w *waiter) bool {
	if w == nil && d.canKeep(e) || w != nil && d.router.Now-w.since < throttlePatience {
		return false
	}
	d.refuse(e, budget.Throttled)
	return true
}

// canKeep reports whether there is room for an errand to wait.
func (d *Desk) canKeep(e *wire.Errand) bool {
	return len(d.waiters) < maxWaiters && (d.waitingBytes < maxWaitingBytes || bulk(e) == 0)
}

// bulk is the size of a large request, or 0.
func bulk(e *wire.Errand) int {
	if size := e.Op.Size(); size > budget.Bulk {
		return size
	}
	return 0
}

// refuse ends an attempt for good. It must have got as far as running: only then is
// it certain that no copy of it has run before.
func (d *Desk) refuse(e *wire.Errand, why string) {
	answer := d.answer(e.Asker, e.Seek, object.Outcome{Status: object.Overloaded, Detail: why})
	if e.Op.Writes > 0 {
		d.keeper.Tie(e.Op.Keys)
		d.record(e.Op, attemptID(e.Op.ID, e.Asker), &answer.Outcome)
	}
	d.release(e.Op)
	d.reply(e, answer)
}

// putOff has a large read wait for the throttle, if there is room for that. A read
// has no effect, so refusing it needs no commit.
func (d *Desk) putOff(m *wire.Read) {
	if d.office.Crowded() {
		d.router.Send(m.Asker.Proxy, d.answer(m.Asker, m.Seek, object.Outcome{Status: object.Overloaded, Detail: budget.Throttled}))
	} else {
		d.office.Hold(m)
	}
}
