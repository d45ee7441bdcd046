package exec

import (
	"encoding/binary"
	"time"

	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// What an operation costs is known only here, once it has been evaluated. By then
// its origin may have sent it again, and the network may have copied it, so turning
// down this copy would not stop the next. A refusal is therefore committed like any
// outcome, as a receipt. That receipt is for the one attempt, so the client's retry
// under the same ID can still run.

const (
	// throttleTimeout is how long an operation waits for the throttle before it is refused.
	throttleTimeout = 2 * time.Second
	// maxWaitingBytes bounds the large requests among a shelf's waiters.
	maxWaitingBytes = 16 << 20
)

// attemptID is the ID under which the refusal of an attempt is stored. It has the
// date of the operation's, and so expires with it, and a version that no client's has.
func attemptID(id object.OpID, replyTo wire.ReplyTo) object.OpID {
	id[6] = id[6]&0x0f | 0x80
	attempt := replyTo.RequestID ^ uint64(replyTo.Proxy)*0x9e3779b97f4a7c15
	binary.BigEndian.PutUint64(id[8:], binary.BigEndian.Uint64(id[8:])^attempt)
	return id
}

// weigh tells what an operation's effects would add to a replica, and how many
// bytes they would move: each of the log's is sent to every follower, and written there.
func (x *Executor) weigh(op *object.Operation, before []object.Value, effects *object.Effects) (growth budget.Growth, moved int) {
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
	return growth, op.Size() + answer + 2*logged*(x.router.View.Settings.Replicas-1)
}

// fit decides whether effects may be stored now. If not, it refuses the errand
// or leaves it to wait, and reports which.
func (x *Executor) fit(e *wire.OpRequest, w *waiter, before []object.Value, effects *object.Effects) (fits, refused bool) {
	growth, moved := x.weigh(e.Op, before, effects)
	if e.Op.Writes > 0 && !x.leader.Pressure().Admits(growth) {
		x.refuse(e, budget.Refusal)
		return false, true
	}
	if x.throttle(e.Op).Take(moved, x.router.Now) {
		return true, false
	}
	e.Throttled = moved
	return false, x.giveUp(e, w)
}

func (x *Executor) throttle(op *object.Operation) *budget.Throttle {
	if op.Writes > 0 {
		return &x.node.Throttles().Writes
	}
	return &x.node.Throttles().Reads
}

// giveUp refuses an errand that cannot wait for the throttle any longer, and reports whether it did.
func (x *Executor) giveUp(e *wire.OpRequest, w *waiter) bool {
	if w == nil && x.canKeep(e) || w != nil && x.router.Now-w.since < throttleTimeout {
		return false
	}
	x.refuse(e, budget.Throttled)
	return true
}

// canKeep reports whether there is room for an errand to wait.
func (x *Executor) canKeep(e *wire.OpRequest) bool {
	return len(x.waiters) < maxWaiters && (x.waitingBytes < maxWaitingBytes || bulk(e) == 0)
}

// bulk is the size of a large request, or 0.
func bulk(e *wire.OpRequest) int {
	if size := e.Op.Size(); size > budget.Bulk {
		return size
	}
	return 0
}

// refuse ends an attempt for good. It must have got as far as running: only then is
// it certain that no copy of it has run before.
func (x *Executor) refuse(e *wire.OpRequest, why string) {
	answer := x.answer(e.ReplyTo, e.Route, object.Outcome{Status: object.Overloaded, Detail: why})
	if e.Op.Writes > 0 {
		x.leader.Union(e.Op.Keys)
		x.record(e.Op, attemptID(e.Op.ID, e.ReplyTo), &answer.Outcome)
	}
	x.release(e.Op)
	x.reply(e, answer)
}

// putOff has a large read wait for the throttle, if there is room for that. A read
// has no effect, so refusing it needs no commit.
func (x *Executor) putOff(m *wire.Read) {
	if x.node.Crowded() {
		x.router.Send(m.ReplyTo.Proxy, x.answer(m.ReplyTo, m.Route, object.Outcome{Status: object.Overloaded, Detail: budget.Throttled}))
	} else {
		x.node.Park(m)
	}
}
