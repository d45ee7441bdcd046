package exec

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/timeshare"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// rejectingFrom is the rejections a second on a shelf in a rush, from which calls are tried before they go there.
	rejectingFrom = 500
	// guessLife is how old the values of a guess may be, before a call that passes on them asks for new ones.
	guessLife = 250 * time.Millisecond
	// maxDoomed bounds the calls that wait on one shelf to be rejected. Further ones go to their objects.
	maxDoomed = 4096
	// Once passingStreak calls of a procedure in a row have passed, only one in guessEvery is tried. maxStreaks bounds such counts.
	passingStreak, guessEvery = 64, 16
	maxStreaks                = 256
)

// SharedReader reads the objects of a shelf that is in a rush. See origin.SharedReads.
type SharedReader interface {
	Ask(question *wire.SharedRead, done func(*wire.Answer))
	Seen(shelf object.ShelfID, key object.Key) (value object.Value, age time.Duration, found bool)
}

// rejections says "sold out" on the shelf of the cart, so that rejections cost a hot object's holder next to nothing.
//
// A rejection writes nothing but its receipt. So it needs its objects' values at one instant, and the custody only of
// its first object. A call whose other objects are on one shelf in a rush is tried on their last values seen. If it is
// rejected on those it is doomed: it stays here, and joins a shared read of them. Then it runs on what that brings.
// If it is rejected again, its receipt commits here. In every other case it goes on as if it had just arrived.
// So old values choose the way, and never the outcome.
//
// The rejection takes its place in the one order at the instant of the read, which is after the call arrived and before its answer.
//
//   - The far objects had those values at that instant, as for any read.
//   - The near ones had theirs: they were committed before the read left, and have neither changed nor moved by its end.
//     The receipt's commit proves that this shelf had no later leader meanwhile.
//   - It is the only outcome of its ID. The first object's receipts are searched after the read, in the step that adds this one.
//   - A follow-up was due before the read left, and the receipt's entry removes it from its carrier.
//   - The far shelf had not been recovered. Every shelf logs a loss before anything is revived, and this one has not yet.
//   - No backup has the receipt without the values, since this shelf has logged every marker that the far one had.
type rejections struct {
	*runner
	shared SharedReader

	reading int           // how many doomed calls wait for their reads
	read    []*doomedCall // those that have had them, and wait for room in a round
	// streaks counts each procedure's calls since one was last doomed. A sale that has seats rejects only its expiries.
	streaks map[timeshare.Account]int
}

type doomedCall struct {
	request *wire.OpRequest
	since   time.Duration
	far     object.ShelfID
	// near has the state of each object that was here when the read left, and is zero for the others.
	near []nearState
	// timeStamp is as in a Waiter, or 0 if the call's date had checked the time.
	timeStamp time.Duration
	answer    *wire.Answer // nil if the read was lost
}

type nearState struct {
	here    bool
	version object.Version
	moves   object.Moves
}

func stateOf(o *object.Object) nearState {
	if o == nil {
		return nearState{}
	}
	return nearState{true, o.Version, o.Moves}
}

// keep takes a request that lacks objects, and reports whether it stays here to be rejected.
func (x *rejections) keep(r *wire.OpRequest) bool {
	far := x.farShelf(r)
	if far == 0 || x.reading+len(x.read) >= x.Env.Scale.Of(maxDoomed) || !x.scheduler.HasRoomFor(r.Op.Caller) {
		return false
	}
	procedure := timeshare.Account{Module: r.Op.Call.Module, Function: r.Op.Call.Function}
	if !x.worthTrying(procedure) && !x.Router.Rush(far).SoldOut() {
		return false
	}
	question := &wire.SharedRead{Shelf: far, Keys: slices.DeleteFunc(slices.Clone(r.Op.Keys), x.Holds)}
	question.Uses = slices.Repeat([]uint32{1}, len(question.Keys))
	if doomed, renew := x.guess(r, question); !doomed {
		if renew {
			x.shared.Ask(question, func(*wire.Answer) {})
		}
		return false
	}
	delete(x.streaks, procedure)
	call := &doomedCall{request: r, since: x.Env.Now, far: far}
	for _, key := range r.Op.Keys {
		call.near = append(call.near, stateOf(x.Object(key)))
	}
	if _, checked := x.timeByDate(r); !checked {
		call.timeStamp = x.Leader.Clock.AskTime()
	}
	x.Env.Note(&r.Route, wire.Reading)
	question.Readers, question.Calls = 1, 1
	x.reading++
	x.shared.Ask(question, func(answer *wire.Answer) {
		call.answer = answer
		x.reading--
		x.read = append(x.read, call)
	})
	return true
}

// worthTrying counts a call, and reports whether to guess its outcome, which costs as much as running it.
func (x *rejections) worthTrying(procedure timeshare.Account) bool {
	if x.streaks == nil || len(x.streaks) > maxStreaks {
		x.streaks = map[timeshare.Account]int{}
	}
	x.streaks[procedure]++
	streak := x.streaks[procedure]
	return streak <= passingStreak || streak%guessEvery == 0
}

// farShelf is the one shelf that has all the objects which a call lacks, if that rejects many calls and
// this one could be rejected here. Otherwise it is 0.
func (x *rejections) farShelf(r *wire.OpRequest) (far object.ShelfID) {
	op := r.Op
	overdue := r.Route.Retry && !r.BenignRetry
	if op.Call == nil || op.Writes == 0 || r.Reprieved || r.TurnedAway || r.Prepaid > 0 || overdue || !x.Router.AnyRush() || bulk(r) > 0 {
		return 0
	}
	if x.Lacks(op.Keys[0]) || op.Step != nil && (!op.RunsFollowUp() || x.Lacks(op.Keys[op.Step.Carrier])) {
		return 0
	}
	for _, key := range op.Keys {
		if o := x.Object(key); o != nil {
			if stateOf(o) != stateOf(x.Leader.Committed.Objects.Get(key)) {
				return 0
			}
			continue
		}
		there := x.Router.RushedShelf(key)
		if there == 0 || there == x.ID || far != 0 && there != far {
			return 0
		}
		far = there
	}
	if int(x.Router.Rush(far).Rejections) < x.Env.Scale.Of(rejectingFrom) {
		return 0
	}
	return far
}

// guess tries a call on the values that this proxy has last seen. Renew is set if those are missing or old.
// Without them it takes the call to fare as nearly all others do.
func (x *rejections) guess(r *wire.OpRequest, question *wire.SharedRead) (doomed, renew bool) {
	seen := make([]object.Value, len(question.Keys))
	for i, key := range question.Keys {
		value, age, found := x.shared.Seen(question.Shelf, key)
		if !found {
			return x.Router.Rush(question.Shelf).SoldOut(), true
		}
		seen[i] = value
		renew = renew || age > guessLife
	}
	if wall, known := x.Leader.Clock.Wall(); known {
		_, doomed = x.try(r, seen, wall)
	}
	return doomed, renew
}

// try runs a call on the objects here and on the values of the others, and reports whether it ended in reject().
// The keys that it finds must be just those that its request has.
func (x *rejections) try(r *wire.OpRequest, far []object.Value, wall object.Millis) (effects object.Effects, rejected bool) {
	defer x.scheduler.Worked(r.Op.Caller)
	call, subject := timeshare.Call{Op: r.Op, Module: x.Node.Module(r.Op.Call.Module, r.Module)}, x.subject(r.Op)
	if r.Op.RunsFollowUp() {
		if subject == nil || wall < subject.Due() || followup.Delayed(x.Env, x.guard, subject) {
			return effects, false
		}
		call.Op, call.Guard = subject.Operation(), followup.Guarding(x.Env, x.guard, subject)
	}
	var known bool
	if call.Context, known = x.contextOf(r, subject, wall); !known || call.Module == nil {
		return effects, false
	}
	values := make([]object.Value, len(call.Op.Keys))
	for i, key := range call.Op.Keys {
		if o := x.Object(key); o != nil {
			values[i] = o.Visible()
		} else {
			values[i], far = far[0], far[1:]
		}
	}
	effects, finished := x.scheduler.Try(call, values)
	if !finished || effects.Lacking || !slices.Equal(effects.Outcome.Found, r.Op.FoundKeys()) {
		return effects, false
	}
	x.vetFound(r, &effects)
	effects.Ends = subject
	for _, value := range values {
		effects.Outcome.Versions = append(effects.Outcome.Versions, value.Version)
	}
	return effects, effects.Outcome.Status == object.Rejected && !effects.Outcome.Error
}

// flush goes on with the calls whose reads have ended, and reports whether there were any.
func (x *rejections) flush() (progressed bool) {
	for len(x.read) > 0 && !x.scheduler.RoundFull() {
		call, r := x.read[0], x.read[0].request
		x.read[0] = nil
		x.read = x.read[1:]
		reject := func(*wire.OpRequest, *Waiter, bool) bool { return x.reject(call) }
		if !x.stillHolds(call) || !x.screen(r, nil, true, reject) {
			r.Reprieved = true
			r.Left -= x.Env.Now - call.since
			x.Readmit(r)
		}
		progressed = true
	}
	return progressed
}

// stillHolds reports whether a call's read, together with the objects here, is the state of one instant.
func (x *rejections) stillHolds(call *doomedCall) bool {
	answer, draft := call.answer, x.Leader.Draft
	if answer == nil || slices.Contains(answer.Places, object.Place{}) || draft.FencedLost(call.far) || answer.Cut > draft.Cut {
		return false
	}
	return slices.EqualFunc(call.near, call.request.Op.Keys, func(was nearState, key object.Key) bool { return was == stateOf(x.Object(key)) })
}

// reject runs a call that may run and has no receipt. If it is rejected, that is its outcome.
func (x *rejections) reject(call *doomedCall) (ended bool) {
	r := call.request
	wall, checked := x.timeByDate(r)
	if call.timeStamp != 0 {
		wall, checked = x.Leader.Clock.WallSince(call.timeStamp)
	}
	if !checked || x.misjudged(r) {
		return false
	}
	effects, rejected := x.try(r, call.answer.Outcome.Got, wall)
	if !rejected || x.limits.admit(r, nil, &effects, x.Leader.Pressure()) != admitted {
		return false
	}
	x.Env.Note(&r.Route, wire.Running)
	x.Env.Note(&r.Route, wire.Committing)
	x.countRun(r.Op.Call, &effects)
	x.Counts.EarlyRejections++
	x.followUps.Store(r.Op, &effects.Outcome)
	x.Leader.Courier.Union(slices.DeleteFunc(slices.Clone(r.Op.Keys), x.Lacks))
	op := operationOf(r, effects.Ends)
	x.receipts.record(op, receiptID(r.Op), &effects.Outcome, op.ReceiptFingerprint())
	answer := x.answer(r, effects.Outcome)
	answer.Gather = x.Env.Now - call.since
	x.reply(r, answer)
	return true
}

// operationOf is the operation whose receipt a request leaves.
func operationOf(r *wire.OpRequest, subject *object.FollowUp) *object.Operation {
	if subject != nil {
		return subject.Operation()
	}
	return r.Op
}
