package exec

import (
	"fmt"
	"math"
	"slices"

	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/timeshare"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A call may find keys as it runs, with ctx.need. It takes those that are on its shelf at once. If one
// is elsewhere, the run stops and leaves nothing. The request then has the found keys after the named
// ones, gathers all of them like any other, and runs again from the start.
//
// Why that is safe:
//   - Which keys a request gathers is a hint. A run finds its own from the values that are there now, and
//     only a run that had all of them is stored. So it is one step on one shelf, like any other.
//   - Two copies of a request may find different keys, but have the same first key and fingerprint, since
//     those are the caller's. The receipt is kept and searched only there, so one copy runs. A call that
//     names no key to write has no receipt, and so may not find one to write.
//   - The first object is on the shelf for every run. So a recovery that loses the run, or its receipt, has
//     revived that object or lost one of its spills, and refuses the ID. No found object's dates are needed.
//
// Why it finishes: a request keeps its age, so the oldest gets whatever it asks for. But while it waits,
// younger calls may change the values that led it there, again and again. So after a few such misses it
// insists: no younger operation changes an object that it waits with. Its keys can then only grow, to
// object.MaxKeys at most, unless an older call intervenes. Waits still run only from younger to older, so they form
// no cycle. One that cannot reach an object holds nobody up, just as it keeps no object (see KeptFor).

const (
	// insistAfter is how many misses make a request insist. A single one is mostly chance, and no reason to hold up others.
	insistAfter = 2
	// maxTimedMisses ends a call that makes its keys from the time, which nothing can hold still. One such miss may be the turn of a minute.
	maxTimedMisses = 3

	keysKeepChanging = "need: the keys depend on ctx.now, and change faster than their objects can be fetched"
	turnedAway       = "the holder of an object that the call needs cannot take it now"
)

// adopt gives a request the keys that its call has found. It goes on only if the run had all their objects.
func (x *runner) adopt(r *wire.OpRequest, w *Waiter, effects *object.Effects) progress {
	x.vetFound(r, effects)
	if effects.Lacking && w != nil && w.lastMiss.chasesTheClock(x.Shelf, r.Op, &effects.Outcome) {
		fail(r, effects, 0, keysKeepChanging)
	}
	found := effects.Outcome.Found
	if len(found) > 0 && r.Judged == 0 {
		x.Queues.release(r.Op.Keys)
		return ends // its origin has yet to hear of the cluster version, and so has not sent the token's prefixes
	}
	if effects.Lacking && x.startsOver(r, found) {
		x.Queues.release(r.Op.Keys)
		x.Env.Send(r.ReplyTo.Proxy, &wire.Needs{RequestID: r.ReplyTo.RequestID, Keys: found})
		return ends
	}
	if effects.Lacking && missed(r.Op, found) && r.Misses < math.MaxUint8 {
		r.Misses++
	}
	if op := r.Op.WithFound(found); op != r.Op {
		x.rekey(r, w, op)
	}
	if !effects.Lacking {
		return goesOn
	}
	SetHost(r, x.ID)
	if insists(r) {
		timeshare.KeepTurn(r) // a call that waits for its turn holds nothing still
	}
	return waits
}

// vetFound turns a run into an error at the first key that it may not have. That key came from values that it may have.
func (x *runner) vetFound(r *wire.OpRequest, effects *object.Effects) {
	for i, key := range effects.Outcome.Found {
		if why := x.barred(r, key); why != "" {
			if lacked := slices.IndexFunc(effects.Outcome.Found[:i], unpinned{x.Shelf}.lacks); lacked >= 0 {
				i = lacked // the run has seen no value from there on, and an outcome is stored only with objects that are here
			}
			fail(r, effects, i, why)
			return
		}
	}
}

// fail turns a run into an error of its procedure, which has taken only so many of the keys that it found.
func fail(r *wire.OpRequest, effects *object.Effects, taken int, why string) {
	outcome := object.Outcome{Status: object.Rejected, Error: true, Detail: why, Context: effects.Outcome.Context}
	outcome.Found = append(outcome.Found, effects.Outcome.Found[:taken]...)
	if r.Op.User != nil {
		outcome.Detail = "need: failed"
	}
	*effects = object.Effects{Outcome: outcome, Fault: why}
}

// lastMiss is what a waiter's last run saw, before it lacked an object.
type lastMiss struct {
	versions map[object.Key]object.Version
	timed    int // runs in a row that found other keys though they saw the same objects
}

// chasesTheClock takes a run that lacks an object, and reports whether only the time keeps changing the call's keys.
func (m *lastMiss) chasesTheClock(s *Shelf, op *object.Operation, run *object.Outcome) bool {
	if run.Context == nil {
		return false
	}
	versions, same := map[object.Key]object.Version{}, m.versions != nil
	for _, key := range slices.Concat(op.Named(), run.Found) {
		if o := s.Object(key); o != nil {
			before, seen := m.versions[key]
			same = same && (!seen || before == o.Version)
			versions[key] = o.Version
		}
	}
	m.versions = versions
	if !same {
		m.timed = 0
	} else if missed(op, run.Found) {
		m.timed++
	}
	return m.timed >= maxTimedMisses
}

// missed reports whether a run has had no use for an object that was gathered for it.
func missed(op *object.Operation, found []object.Key) bool {
	return slices.ContainsFunc(op.FoundKeys(), func(key object.Key) bool { return !slices.Contains(found, key) })
}

func (x *runner) barred(r *wire.OpRequest, key object.Key) (why string) {
	switch known, _ := x.Env.View.RegionReady(key); {
	case !known:
		return fmt.Sprintf("need: the cluster has no region %q", key.Region())
	case !object.Covered(r.Prefixes, string(key)):
		return fmt.Sprintf("need: %s is outside the token's prefixes", key)
	}
	return ""
}

// startsOver reports whether a request had better go back to its origin with its keys. It then takes the way, and
// waits at the window, of one that named them all. That costs little if the origin is near, and nothing has come far to be here.
// It also goes back if an object may be stranded, since only its origin can find out, and have it refused.
// For that it may go back again, but only with more keys than it had, and so not for ever.
func (x *runner) startsOver(r *wire.OpRequest, found []object.Key) bool {
	anchors := func(key object.Key) bool {
		return x.Object(key).Home != 0 || x.Stats.Rate(key, x.Env.Now) >= access.Busy
	}
	doubtful := func(key object.Key) bool { return x.Lacks(key) && x.Router.MayBeStranded(key) }
	first := r.Op.Found == 0
	if !first && missed(r.Op, found) {
		return false
	}
	cheap := first && x.Env.Near(r.ReplyTo.Proxy) && !slices.ContainsFunc(r.Op.Keys, anchors)
	return r.Op.Step == nil && r.Misses == 0 && (cheap || slices.ContainsFunc(found, doubtful))
}

// rekey replaces a request's operation, and keeps its rank and what it knows of the objects that both have. The waiter may be nil.
func (x *runner) rekey(r *wire.OpRequest, w *Waiter, op *object.Operation) {
	hints := make([]wire.ObjectHint, len(op.Keys))
	for i, key := range op.Keys {
		if was := slices.Index(r.Op.Keys, key); was >= 0 {
			hints[i] = r.ObjectHints[was]
		}
	}
	r.Op, r.ObjectHints = op, hints
	x.inspect(r)
	if w != nil {
		x.Queues.setAside(w)
		x.Queues.enter(w)
	}
}

func insists(r *wire.OpRequest) bool { return r.Misses >= insistAfter }

// heldStill reports whether a request must leave an object as it is, for an older waiter that insists.
func (qs *Queues) heldStill(key object.Key, r *wire.OpRequest, w *Waiter) bool {
	q := qs.byKey[key]
	if q == nil || q.insisting == 0 {
		return false
	}
	if w == nil {
		w = &Waiter{Rank: r.Age(), age: r.Age()}
	}
	for _, older := range q.Waiters {
		if compareRanks(older, w) >= 0 {
			break
		}
		if older.insists && qs.hopeful(older) {
			return true
		}
	}
	return false
}

// yields reports whether a request names a key to write that is held still. That spares it a run to find out.
func (qs *Queues) yields(r *wire.OpRequest, w *Waiter) bool {
	return qs.insisting > 0 && slices.ContainsFunc(r.Op.Keys[:r.Op.Writes], func(key object.Key) bool { return qs.heldStill(key, r, w) })
}

// yieldsWrites reports whether a run of an operation would change an object that is held still.
func (qs *Queues) yieldsWrites(r *wire.OpRequest, w *Waiter, op *object.Operation, puts []object.Put) bool {
	return qs.insisting > 0 && slices.ContainsFunc(puts, func(put object.Put) bool { return qs.heldStill(op.Keys[put.Key], r, w) })
}

// countInsisting is told of each waiter that joins a queue, with 1, or leaves it, with -1.
func (qs *Queues) countInsisting(q *Queue, w *Waiter, change int) {
	if w.insists {
		q.insisting += change
		qs.insisting += change
		q.triedAt = 0 // those behind it may lack nothing else, so even a long queue must be gone over
	}
}
