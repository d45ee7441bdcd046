package exec

import (
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// limits keeps operations within the memory of the shelf's replicas, within the bytes a second that the proxy
// may move, and within what the links to the followers carry. An operation is charged to a throttle only if it is admitted.
type limits struct {
	env       *env.Env
	throttles *budget.Throttles
	links     links
}

// links is what limits needs of the leader. All later writes wait behind a large one that is in the log, so it waits outside.
type links interface {
	HasRoomForLargeWrite() bool
	NoteLargeWrite(bytes int)
}

// decision is what limits says of an operation's effects.
type decision int

const (
	admitted  decision = iota
	noMemory           // waiting would not help
	throttled          // it may fit later
)

// admit decides whether effects may be stored now. Before has the values that they replace.
func (l *limits) admit(r *wire.OpRequest, before []object.Value, effects *object.Effects, pressure budget.Pressure) decision {
	growth, moved := weigh(r.Op, before, effects, l.env.View.Settings.Replicas)
	if made := effects.Outcome.FollowUps; r.Op.RunsFollowUp() && pressure < budget.Full {
		// The room that clients are denied is for these, or calls that each make two could never be worked off.
		growth.Bytes -= shelf.FollowUpsWeight(made...) + object.FollowUpBytes(made) // its receipt has them too
	}
	// A prompt follow-up finishes work that was let in, and no client can send a smaller one in its place.
	hasPriority := r.Op.Prompt() && pressure < budget.Full
	if r.Op.Changes() && !hasPriority && !pressure.Admits(growth) {
		return noMemory
	}
	if l.linksFull(r.Op, moved) || !l.throttle(r.Op).Take(moved, l.env.Now) {
		r.Throttled = moved
		return throttled
	}
	if largeWrite(r.Op, moved) {
		l.links.NoteLargeWrite(moved / (2*l.env.View.Settings.Replicas - 1)) // about what each follower is sent
	}
	return admitted
}

// stillThrottled reports whether a request that was throttled would be so again. That saves
// running its procedure to find out.
func (l *limits) stillThrottled(r *wire.OpRequest) bool {
	return !l.throttle(r.Op).Open(r.Throttled, l.env.Now) || l.linksFull(r.Op, r.Throttled)
}

func (l *limits) linksFull(op *object.Operation, moved int) bool {
	return largeWrite(op, moved) && !l.links.HasRoomForLargeWrite()
}

func largeWrite(op *object.Operation, moved int) bool { return budget.Class(moved) > 0 && op.Changes() }

func (l *limits) throttle(op *object.Operation) *budget.Throttle {
	if op.Changes() {
		return &l.throttles.Writes
	}
	return &l.throttles.Reads
}

// weigh tells what an operation's effects would add to a replica, and how many bytes they
// would move. Each byte of the log is sent to every follower, and written there.
func weigh(op *object.Operation, before []object.Value, effects *object.Effects, replicas int) (growth budget.Growth, moved int) {
	answer := effects.Outcome.Size()
	if !op.Changes() {
		return growth, answer
	}
	growth.Bytes = answer // in its receipt
	logged := answer
	if made := effects.Outcome.FollowUps; len(made) > 0 || effects.Ends != nil {
		weighFollowUps(&growth, made, effects.Ends)
		logged += object.FollowUpBytes(made)
	}
	for _, put := range effects.Puts {
		old := before[put.Key].JSON
		growth.Replace(len(old), len(put.Value))
		logged += shelf.WriteSize(old, put.Value)
	}
	return growth, op.Size() + answer + 2*logged*(replicas-1)
}

// weighFollowUps adds those that an operation makes, and the one that it ends, if any. Each can end
// only once, so a backlog can be worked off however short memory is.
func weighFollowUps(growth *budget.Growth, made []*object.FollowUp, ends *object.FollowUp) {
	growth.Bytes += shelf.FollowUpsWeight(made...)
	if ends != nil {
		growth.Bytes -= shelf.FollowUpsWeight(ends)
		growth.Deletes = growth.Deletes || len(made) == 0
	}
}
