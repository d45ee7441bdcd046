package origin

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// probeTime is how long the objects of an operation have to show that they can be
// reached, when that is in doubt.
const probeTime = 1500 * time.Millisecond

// operation is an errand under way, and the clients that wait for it.
type operation struct {
	op      *object.Operation
	request *request
	losses  losses
	clients []func(*wire.Answer)
}

// Submit runs an operation. Module is the version of its procedure, if it has one.
func (o *Origin) Submit(op *object.Operation, module uint64, timeout time.Duration, done func(*wire.Answer)) {
	// A client that tries again joins its first attempt, if that has no more time left than it has.
	if first := o.operations[op.ID]; first != nil && op.Writes > 0 && first.op.Fingerprint() == op.Fingerprint() &&
		first.request.deadline <= o.router.Now+timeout {
		first.clients = append(first.clients, done)
		return
	}
	if len(o.pending) >= maxPending {
		done(Failure(object.Overloaded, "this proxy has too many requests under way"))
		return
	}
	doubtful := slices.ContainsFunc(op.Keys, o.doubtful)
	if !doubtful && !o.mayNotFit(op) {
		o.launch(op, module, timeout, done)
		return
	}
	// Looking first costs a round trip, but lets the answer be "refused" without anybody's commit.
	deadline, keys := o.router.Now+timeout, op.Keys[:op.Writes]
	if doubtful {
		keys = op.Keys
	}
	o.readAll(keys, min(timeout, probeTime), func(answers []*wire.Answer) {
		switch seen := allSucceeded(answers); {
		case doubtful && !seen:
			done(Failure(object.Unavailable, "an object is on a shelf that has no majority; see `fletch status`"))
		case seen && op.Writes > 0 && o.cannotFit(op, answers):
			o.turnDown(op, answers[0], deadline-o.router.Now, done)
		default:
			o.launch(op, module, deadline-o.router.Now, done)
		}
	})
}

// doubtful reports whether an object may be on a stranded shelf.
func (o *Origin) doubtful(key object.Key) bool {
	if !o.router.View.AnyStranded() {
		return false
	}
	s := o.router.View.Shelf(o.router.Aim(&wire.Route{Key: key}))
	return s != nil && o.router.View.HasStranded(s.Region)
}

func (o *Origin) launch(op *object.Operation, module uint64, timeout time.Duration, done func(*wire.Answer)) {
	if refusal := o.admit(op); refusal != nil {
		done(refusal)
		return
	}
	running := &operation{op: op, losses: o.suspects.recall(op.ID, o.router.Now), clients: []func(*wire.Answer){done}}
	o.operations[op.ID] = running
	running.request = o.start(op.Keys, timeout, func(r *request) {
		o.dispatch(r, &wire.OpRequest{Op: op, Module: module})
	}, func(reply wire.Message) bool {
		return o.hear(running, reply)
	})
	running.request.losses = &running.losses
}

// admit counts an operation as under way, or returns why it may not leave.
func (o *Origin) admit(op *object.Operation) (refusal *wire.Answer) {
	now := o.router.Now
	if left := o.suspects.barred(op.ID, now); left > 0 {
		refusal = Failure(object.Overloaded, "one holder after another has failed while it had this operation")
		refusal.RetryAfter = left
	} else if o.backlog.blocks(op, now) {
		refusal = Failure(object.Overloaded, "this caller's earlier calls of the procedure are costly, and still wait for their turn")
	} else if key, admitted := o.admission.admit(op, now); !admitted {
		refusal = Failure(object.Overloaded, string(key)+" has more operations than it can take")
		refusal.RetryAfter = o.admission.turnAway(key, now)
	}
	return refusal
}

// hear takes a reply to an operation, or nil if there will be none, and reports whether that ends it.
func (o *Origin) hear(running *operation, reply wire.Message) bool {
	switch reply := reply.(type) {
	case *wire.Deferred:
		o.backlog.add(running.op, o.router.Now)
		running.request.resendAt = o.router.Now + resendDeferredAfter
		return false
	case *wire.Answer:
		o.learn(running.op.Keys, reply)
		o.pressures.note(running.op, reply, o.router.Now)
		o.end(running, reply)
	default:
		o.suspects.remember(running.op.ID, running.losses)
		detail := "no answer in time; send it again with the same ID"
		if running.losses.suspect() {
			detail = "no answer, and one holder after another has failed while it had this operation; send it again with the same ID"
		}
		o.end(running, Failure(object.TimedOut, detail))
	}
	return true
}

func (o *Origin) end(running *operation, answer *wire.Answer) {
	op := running.op
	o.admission.release(op, answer, o.router.Now)
	o.backlog.remove(op)
	if o.operations[op.ID] == running {
		delete(o.operations, op.ID)
	}
	for _, done := range running.clients {
		done(answer)
	}
}

// dispatch completes an errand for a request's next try, and sends it.
func (o *Origin) dispatch(r *request, e *wire.OpRequest) {
	e.Route = r.route("")
	e.ReplyTo = o.replyTo(r)
	e.ObjectHints = make([]wire.ObjectHint, len(e.Op.Keys))
	e.BenignRetry = r.benignRetry() || r.sends == 1 && o.admission.deferred(e.Op)
	e.Left = r.deadline - o.router.Now
	if o.placement.Dispatch(e) {
		o.node.Route(e)
	} else {
		o.router.Send(o.router.Tree.Hub(o.router.Region), e)
	}
}

// Recall answers a write that can no longer run, because its procedure is gone or it has no room. An
// earlier attempt may have run, so it gets that outcome if there is one, and otherwise
// the refusal.
func (o *Origin) Recall(op *object.Operation, refusal object.Outcome, timeout time.Duration, done func(*wire.Answer)) {
	if len(o.pending) >= maxPending {
		done(Failure(object.Overloaded, "this proxy has too many requests under way"))
		return
	}
	carrier := &object.Operation{ID: op.ID, Keys: op.Keys[:1], Writes: 1}
	o.start(carrier.Keys, timeout, func(r *request) {
		o.dispatch(r, &wire.OpRequest{Op: carrier, ReceiptFor: op.Fingerprint()})
	}, func(reply wire.Message) bool {
		switch answer, answered := reply.(*wire.Answer); {
		case !answered:
			done(Failure(object.Unavailable, refusal.Detail+", and the receipt of an earlier attempt could not be reached in time"))
		case answer.Outcome.Status == object.NoProcedure:
			done(&wire.Answer{Outcome: refusal})
		default:
			done(answer)
		}
		return true
	})
}
