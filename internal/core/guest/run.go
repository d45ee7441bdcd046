package guest

import (
	"bytes"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/timeshare"
	"github.com/halden-market/fletch/internal/core/wire"
)

// LargestValue bounds each object that a guest brings.
const LargestValue = 4 << 10

// Venue is what a Host needs from whoever runs its shelf's operations.
type Venue interface {
	// Module returns a module of at least some version, or nil if there is none yet.
	Module(name string, version uint64) *procedure.Module
	// Guard may be nil.
	Guard() followup.Guard
	// Available returns an object that guests may use now, with its rate if it is hot. Otherwise it returns nil.
	Available(key object.Key) (o *object.Object, rate float32)
	// TimeByDate is the time that a call may be told, if its date is enough to check that.
	TimeByDate(sent object.Millis) (wall object.Millis, checked bool)
	// Hosted counts a guest that has run, after some wait.
	Hosted(g *wire.Guest, effects *object.Effects, home object.ShelfID, waited time.Duration)
	// Rush is nil unless the shelf is in one.
	Rush() *wire.Rush
}

// runner runs the guests of a round as one batch, and makes their writes in the draft.
type runner struct {
	env       *env.Env
	leader    *custody.Leader
	scheduler *timeshare.Scheduler
	venue     Venue
	batch     *timeshare.Batch

	// The rest is the batch's, and kept only for its memory.
	begunAt time.Duration
	revoked atlas.Version      // the draft's, by then
	places  map[object.Key]int // in objects, or unavailable
	objects []hosted
	keys    []object.Key // of those
	// uses has a place for each key of each guest in the batch that is not pinned, and admitted whether each guest is in it.
	uses     []int
	admitted []bool
	answers  []answer
	slots    []timeshare.Slot
	reply    shelf.Reply
	versions [object.MaxKeys]object.Version // of its outcome
	encoded  []byte
}

const unavailable = -1

// hosted is an object that the round's guests use.
type hosted struct {
	*object.Object
	rate   float32
	slot   timeshare.Slot
	fed    bool
	usedBy int // the last party, counted from 1
}

// answer is what has come of a party.
type answer struct {
	replies []byte
	used    []wire.Heat
	ran     int
}

func newRunner(e *env.Env, leader *custody.Leader, scheduler *timeshare.Scheduler, venue Venue) runner {
	return runner{env: e, leader: leader, scheduler: scheduler, venue: venue, batch: scheduler.NewBatch(fits), places: map[object.Key]int{}}
}

// fits reports whether a call's effects delete nothing, and are too small for any throttle and for a shelf under budget.High to refuse.
// What it frees in one object does not count, since that may be on the other shelf.
func fits(before []object.Value, effects *object.Effects) bool {
	size := effects.Outcome.Size()
	growth := size + shelf.FollowUpsWeight(effects.Outcome.FollowUps...)
	for _, put := range effects.Puts {
		if len(put.Value) == 0 {
			return false
		}
		size += len(put.Value)
		growth += max(len(put.Value)-len(before[put.Key].JSON), 0)
	}
	return size <= budget.Bulk && growth <= budget.LargeGrowth
}

// needsTimeChecked reports whether some guest of a party may use the time, and has no date that vouches for it.
func (r *runner) needsTimeChecked(m *wire.Party) bool {
	for i := range m.Guests {
		g := &m.Guests[i]
		if _, checked := r.venue.TimeByDate(g.Sent); !checked && usesTime(g, r.venue.Module(g.Op.Call.Module, g.Module)) {
			return true
		}
	}
	return false
}

func usesTime(g *wire.Guest, module *procedure.Module) bool {
	return g.Scheduled || module != nil && module.TakesContext(g.Op.Call.Function)
}

// current reports whether the batch would give the same results if it began now, but for the time that its calls are told.
func (r *runner) current() bool {
	for i := range r.objects {
		o := &r.objects[i]
		if o.Object, _ = r.usable(r.keys[i]); o.Object == nil || o.Version != r.batch.Value(o.slot).Version {
			return false
		}
		o.fed = r.leader.Draft.Feeding.Has(o.Key)
	}
	return r.batch.Len() == 0 || r.open() && r.leader.Draft.Revoked == r.revoked
}

// collect answers the first parties of a current batch, for as long as the round has time, and lists the objects that they have used.
func (r *runner) collect(parties []arrival) ([]answer, []object.Key) {
	uses, admitted := r.uses, r.admitted
	for i, a := range parties {
		if i > 0 && r.scheduler.RoundFull() {
			break
		}
		r.answers = append(r.answers, answer{})
		r.encoded = r.encoded[:0]
		for j := range a.Guests {
			r.reply = shelf.Reply{Writes: r.reply.Writes[:0]}
			if g := &a.Guests[j]; admitted[j] {
				far := len(g.Op.Keys) - len(g.Values)
				r.finish(a, g, uses[:far], r.batch.Next())
				uses = uses[far:]
			}
			r.encoded, _ = r.reply.MarshalMsg(r.encoded)
		}
		admitted = admitted[len(a.Guests):]
		if len(a.Guests) > 0 {
			r.answers[i].replies = bytes.Clone(r.encoded)
			r.scheduler.Worked(a.Guests[0].Op.Caller)
		}
	}
	for _, o := range r.objects {
		if last := r.batch.Value(o.slot); last.Version != o.Version {
			r.leader.WriteVersion(o.Object, last)
		}
	}
	if len(r.keys) > 0 {
		r.leader.Courier.Union(r.keys)
	}
	return r.answers, r.keys
}

// begin starts a batch of the guests that can run now.
func (r *runner) begin(parties []arrival) {
	clear(r.places)
	clear(r.objects)
	clear(r.answers)
	r.objects, r.keys, r.uses, r.admitted, r.answers = r.objects[:0], r.keys[:0], r.uses[:0], r.admitted[:0], r.answers[:0]
	r.begunAt, r.revoked = r.env.Now, r.leader.Draft.Revoked
	open := r.open()
	for _, a := range parties {
		var wall object.Millis
		var checked bool
		if a.stamp != 0 {
			wall, checked = r.leader.Clock.WallSince(a.stamp)
		}
		for i := range a.Guests {
			r.admitted = append(r.admitted, open && r.add(&a.Guests[i], wall, checked))
		}
	}
	r.batch.Start()
}

// open reports whether the shelf can take any guest's writes without a further look.
func (r *runner) open() bool {
	l, view := r.leader, r.env.View
	return !l.Draft.Sealed && l.Pressure() <= budget.High && !l.FeedsFull && !view.Restore.UnderWay() && !view.IsLost(l.ID())
}

// add puts a guest into the batch, and reports whether it could. The time is that which its party has had checked, if any.
func (r *runner) add(g *wire.Guest, wall object.Millis, checked bool) bool {
	op := g.Op
	call := timeshare.Call{Op: op, Module: r.venue.Module(op.Call.Module, g.Module), Context: g.Context}
	if !checked {
		wall, checked = r.venue.TimeByDate(g.Sent)
	}
	if call.Module == nil || !checked && usesTime(g, call.Module) {
		return false
	}
	call.Context.Now = wall
	if g.Scheduled {
		f := &object.FollowUp{ID: op.ID, Call: op.Call, Progress: object.Progress{RetryAt: g.RetryAt}}
		if wall < f.Due() || followup.Delayed(r.env, r.venue.Guard(), f) {
			return false
		}
		call.Guard = followup.Guarding(r.env, r.venue.Guard(), f)
	} else if g.Judged < r.leader.Draft.Revoked {
		return false
	}

	uses, brought := r.uses, g.Values
	r.slots = r.slots[:0]
	for i, key := range op.Keys {
		if g.IsPinned(i) {
			r.slots, brought = append(r.slots, r.batch.Slot(visible(brought[0]))), brought[1:]
		} else if at := r.place(key); at != unavailable {
			r.slots, uses = append(r.slots, r.objects[at].slot), append(uses, at)
		} else {
			return false
		}
	}
	r.uses = uses
	r.batch.Add(call, r.slots)
	return true
}

// visible hides a stub's version.
func visible(brought object.Value) object.Value {
	if len(brought.JSON) == 0 {
		return object.Value{}
	}
	return brought
}

func (r *runner) place(key object.Key) int {
	at, known := r.places[key]
	if known {
		return at
	}
	at = unavailable
	if o, rate := r.usable(key); o != nil {
		at = len(r.objects)
		r.objects = append(r.objects, hosted{Object: o, rate: rate, slot: r.batch.Slot(o.Visible()), fed: r.leader.Draft.Feeding.Has(key)})
		r.keys = append(r.keys, key)
	}
	r.places[key] = at
	return at
}

// usable is like Venue.Available, but for objects that exist.
func (r *runner) usable(key object.Key) (o *object.Object, rate float32) {
	if o, rate = r.venue.Available(key); o == nil || !o.Exists() || o.Version < r.env.View.Restore.Floor {
		return nil, 0
	}
	return o, rate
}

// finish makes the reply to a guest of the last party. Uses are the places of its objects here.
func (r *runner) finish(a arrival, g *wire.Guest, uses []int, result *timeshare.Result) {
	if !result.Ran {
		r.reply.Unfit = true
		return
	}
	answer, outcome := &r.answers[len(r.answers)-1], &result.Effects.Outcome
	answer.ran++
	followup.Stamp(r.env, outcome.FollowUps, g.ByUser)
	r.reply.Outcome = outcome
	outcome.Versions = r.versions[:0]

	var fedHere []custody.Put
	var fedAtHome []shelf.Written
	brought := g.Values
	for i, key := range g.Op.Keys {
		before, after := result.Before[i], result.After[i]
		written := after.Version != before.Version
		if g.IsPinned(i) {
			if written {
				after.Version = brought[0].Version + 1
				r.reply.Writes = append(r.reply.Writes, shelf.Written{Key: key, After: after})
			}
			if written && r.leader.Draft.Feeding.Has(key) {
				fedAtHome = append(fedAtHome, shelf.Written{Key: key, Before: before, After: after})
			}
			brought = brought[1:]
		} else {
			o := &r.objects[uses[0]]
			if o.usedBy != len(r.answers) {
				o.usedBy = len(r.answers)
				answer.used = append(answer.used, wire.Heat{Key: o.Key, Moves: o.Moves, Rate: o.rate})
			}
			if written && o.fed {
				fedHere = append(fedHere, custody.Put{Object: o.Object, Value: after.JSON})
			}
			uses = uses[1:]
		}
		outcome.Versions = append(outcome.Versions, after.Version)
	}
	if len(fedHere)+len(fedAtHome) > 0 {
		source := r.leader.Clock.Publication(g.Op.ID, g.Op.Call)
		source.Pinned = fedAtHome
		r.leader.Publish(source, fedHere)
	}
	r.venue.Hosted(g, &result.Effects, a.Home, r.begunAt-a.at)
}
