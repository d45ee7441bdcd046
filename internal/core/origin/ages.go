package origin

import (
	"cmp"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// ageMemory is how long an operation that had no answer keeps its age, for up to maxAges operations.
	ageMemory = time.Minute
	maxAges   = 4 * maxPending
)

// opName tells operations apart. An ID alone does not: with another first key, it is another operation.
type opName struct {
	id    object.OpID
	first object.Key
	// reads is set for one that has no receipt. Several of one name may then be under way, and each must run.
	reads bool
}

func nameOf(op *object.Operation) opName {
	return opName{op.ID, op.Keys[0], op.Writes == 0 && op.Step == nil}
}

// ages settles the wire.Age of each attempt that leaves this proxy.
//
// Invariants:
//   - Operations that share an ID differ in age. A holder has one waiter of each age, so they would evict each other.
//   - An operation keeps its age until it is answered, so one that needs several attempts still becomes the oldest.
//     A user's does so only while an attempt is under way, or she could save up old ages with short timeouts.
type ages struct {
	byName  map[opName]keptAge
	byID    map[object.OpID]sharedID
	sweptAt time.Duration
}

type keptAge struct {
	began    object.Millis
	attempts int           // under way
	endedAt  time.Duration // of the last one
}

// sharedID sums up the entries of byName that have one ID.
type sharedID struct {
	operations int
	youngest   object.Millis
}

func newAges() ages { return ages{byName: map[opName]keptAge{}, byID: map[object.OpID]sharedID{}} }

// begin returns an operation with the age that its attempt should have. A call of end must follow.
func (a *ages) begin(op *object.Operation) *object.Operation {
	name, others := nameOf(op), a.byID[op.ID]
	kept, known := a.byName[name]
	began := max(cmp.Or(op.Arrived, op.ID.Time()), others.youngest+1)
	switch {
	case !known:
		kept.began = began
		a.byID[op.ID] = sharedID{others.operations + 1, began}
	case name.reads && kept.attempts > 0:
		a.byID[op.ID] = sharedID{others.operations, began}
	default:
		began = kept.began
	}
	kept.attempts++
	a.byName[name] = kept
	return op.BegunAt(began)
}

func (a *ages) end(op *object.Operation, answered bool, now time.Duration) {
	kept := a.byName[nameOf(op)]
	kept.attempts--
	kept.endedAt = now
	if kept.attempts > 0 || !answered && op.User == nil && len(a.byName) <= maxAges {
		a.byName[nameOf(op)] = kept
	} else {
		a.forget(nameOf(op))
	}
}

func (a *ages) forget(name opName) {
	delete(a.byName, name)
	if shared := a.byID[name.id]; shared.operations > 1 {
		a.byID[name.id] = sharedID{shared.operations - 1, shared.youngest}
	} else {
		delete(a.byID, name.id)
	}
}

func (a *ages) tick(now time.Duration) {
	if now-a.sweptAt < ageMemory/8 {
		return
	}
	a.sweptAt = now
	for name, kept := range a.byName {
		if kept.attempts == 0 && now-kept.endedAt > ageMemory {
			a.forget(name)
		}
	}
}
