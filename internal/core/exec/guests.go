package exec

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/guest"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// inheritedFor is how long a new leader invites guests because some have come, while it measures its load.
const inheritedFor = 2 * time.Second

// lender decides which calls leave as guests, and stores what they bring back. It implements guest.Owner.
type lender struct{ *runner }

// lend takes a request that lacks objects, and reports whether it has ended, or has become a guest.
func (x lender) lend(r *wire.OpRequest) bool {
	host := x.hostFor(r)
	if host == 0 {
		return false
	}
	return x.screen(r, nil, true, func(*wire.OpRequest, *Waiter, bool) bool {
		pin, call, ready := x.prepare(r)
		if ready {
			x.home.Lend(r, host, pin, call)
		}
		return ready
	})
}

// hostFor is the shelf that has all the objects which a call lacks, if that invites guests and this call could be one. Otherwise it is 0.
func (x lender) hostFor(r *wire.OpRequest) (host object.ShelfID) {
	op := r.Op
	if !x.Router.AnyRush() && !x.Router.AnyHot() || !mayBeGuest(r) || x.Lacks(op.Keys[0]) || x.Env.View.Format.InUse < wire.GuestsSince {
		return 0
	}
	hot := false
	for i, key := range op.Keys {
		if o := x.Object(key); o != nil {
			if !x.mayPin(o) {
				return 0
			}
			continue
		}
		hint := &r.ObjectHints[i]
		there := x.Router.Aim(&wire.Route{Key: key, Place: hint.Place})
		if host != 0 && there != host {
			return 0
		}
		host, hot = there, hot || hint.Rate >= access.Hot || x.Router.HotRate(key) > 0
	}
	if !hot || !x.invitedBy(host, op.Keys) || x.Router.Outages.Stranded(host) || !x.home.Takes(op, host) || !x.hasRoomForReplies() || !x.mayFind(r) {
		return 0
	}
	return host
}

func (x lender) invitedBy(host object.ShelfID, keys []object.Key) bool {
	rush := x.Router.Rush(host)
	if unheard := x.Router.RushHeardAt(host) == 0; unheard {
		rush.Hosting = slices.ContainsFunc(keys, x.Router.Hosted)
	}
	return rush.HostingNear || rush.Hosting && !x.Env.View.SameRegion(x.ID, host)
}

// mayBeGuest is true of a plain call that writes.
func mayBeGuest(r *wire.OpRequest) bool {
	op := r.Op
	plain := op.Call != nil && op.Writes > 0 && (op.Step == nil || op.RunsFollowUp())
	return plain && r.Misses == 0 && !r.Declined && !r.TurnedAway && r.ReceiptFor == 0 && r.Prepaid == 0 && bulk(r) == 0
}

// mayFind reports whether a request may have all the keys that its call has found. A host does not vet them, and lets it find no others.
func (x lender) mayFind(r *wire.OpRequest) bool {
	return !slices.ContainsFunc(r.Op.FoundKeys(), func(key object.Key) bool { return r.Judged == 0 || x.barred(r, key) != "" })
}

// mayPin reports whether an object is small and at home, and nobody else is likely to miss it.
func (x lender) mayPin(o *object.Object) bool {
	return o.Home == 0 && len(o.Value) <= guest.LargestValue && o.Version >= x.Env.View.Restore.Floor && !x.home.Pinned(o.Key) &&
		x.Queues.idle(o.Key) && x.Stats.Rate(o.Key, x.Env.Now) < access.Busy
}

// hasRoomForReplies reports whether the shelf could store the most that one more guest and all the others may bring back.
func (x lender) hasRoomForReplies() bool {
	guests := x.home.Out() + 1
	bytes := guests * budget.LargeGrowth
	return x.Leader.Pressure() <= budget.High && bytes <= x.Env.SpareForSmall && x.followUps.HasRoomFor(guests*object.MaxFollowUps, bytes)
}

// prepare describes a request that may run, for its home's log and for its host.
func (x lender) prepare(r *wire.OpRequest) (pin shelf.Pin, call wire.Guest, ready bool) {
	subject := x.subject(r.Op)
	op := operationOf(r, subject).WithFound(r.Op.FoundKeys())
	pin = shelf.Pin{ID: op.ID, Keys: slices.DeleteFunc(slices.Clone(r.Op.Keys), x.Lacks), Fingerprint: op.ReceiptFingerprint()}
	call = wire.Guest{Op: op, Module: r.Module, Judged: r.Judged, Sent: r.Sent, ByUser: r.Op.UserCaller() != 0}
	if subject != nil {
		carrier := slices.Index(pin.Keys, r.Op.Keys[r.Op.Step.Carrier])
		pin.Step = &object.Step{Action: object.RunFollowUp, FollowUp: subject.ID, Carrier: uint8(carrier)}
		call.Scheduled, call.RetryAt = true, subject.Progress.RetryAt
	}
	for i, key := range op.Keys {
		if o := x.Object(key); o != nil {
			call.Pinned |= 1 << i
			call.Values = append(call.Values, object.Value{Version: o.Version, JSON: o.Value})
		}
	}
	call.Context, ready = x.contextOf(r, subject, 0)
	return pin, call, ready && !x.misjudged(r) && x.followUps.CanCarryAll(standIn(&pin))
}

// standIn is as much of a guest's operation as its receipt and its follow-ups need.
func standIn(pin *shelf.Pin) *object.Operation {
	return &object.Operation{ID: pin.ID, Keys: pin.Keys, Writes: 1, Step: pin.Step}
}

func (x lender) Store(pin *shelf.Pin, outcome *object.Outcome, keepTogether bool) {
	op := standIn(pin)
	x.followUps.StoreStamped(op, outcome, keepTogether)
	if hasReceipt(op, outcome) {
		x.receipts.record(op, receiptID(op), outcome, pin.Fingerprint)
	}
}

func (x lender) Unpinned(key object.Key) {
	if q := x.Queues.Get(key); q != nil {
		q.triedAt = 0
		x.Queues.MarkDirty(key)
	}
}

func (x lender) Route(m wire.KeyRouted) { x.Node.Route(m) }

func (x lender) WarnIfStranded(m wire.KeyRouted, host object.ShelfID) { x.Node.WarnIfStranded(m, host) }

// venue lets guests at the shelf's objects. It implements guest.Venue.
type venue struct{ *runner }

func (x venue) Module(name string, version uint64) *procedure.Module {
	return x.Node.Module(name, version)
}

func (x venue) Guard() followup.Guard { return x.guard }

func (x venue) Rush() *wire.Rush { return x.rush() }

func (x venue) TimeByDate(sent object.Millis) (wall object.Millis, checked bool) {
	return x.timeBySent(sent)
}

func (x venue) Available(key object.Key) (o *object.Object, rate float32) {
	if q := x.Queues.Get(key); q != nil && q.insisting > 0 || x.home.Pinned(key) {
		return nil, 0
	}
	if rate = x.Stats.Rate(key, x.Env.Now); rate < access.Hot {
		rate = 0
	}
	return x.Object(key), rate
}

func (x venue) Hosted(g *wire.Guest, effects *object.Effects, home object.ShelfID, waited time.Duration) {
	x.countRun(g.Op.Call, effects)
	holder := x.Router.Holder(home)
	x.Stats.Hosted(access.Guest{
		Guest: g, Status: effects.Outcome.Status, Origin: holder, From: x.Env.RegionOf(holder), Queued: x.fromBacklog(waited + x.Env.Delay),
	}, x.Env.Now)
}

// invitesNeighbours reports whether guests of the shelf's own region would gain. From abroad a guest takes no more commits than
// a visit does, but an express parcel takes one less. So these are invited only once the shelf is swamped, and then until its load has halved.
func (s *Shelf) invitesNeighbours() bool {
	switch {
	case s.asked(SwampedFrom):
		s.inviting = true
	case s.measuresRush():
		s.inviting = s.inviting || s.host.Ran+s.host.Declined > 0
	case !s.asked(SwampedFrom / 2):
		s.inviting = false
	}
	return s.inviting
}

// Pinned reports whether a guest has an object's value, so that it must not be used or moved.
func (s *Shelf) Pinned(key object.Key) bool { return s.home.Pinned(key) }

// Pinned implements custody.Listener.
func (x *Executor) Pinned(key object.Key) bool { return x.shelf.Pinned(key) }

// Unsettled implements followup.Executor.
func (x *Executor) Unsettled(key object.Key) bool { return x.shelf.home.Unsettled(key) }

// Lost implements custody.Listener.
func (x *Executor) Lost(id object.ShelfID) { x.shelf.home.Lost(id) }

// Host runs other shelves' calls here.
func (x *Executor) Host() *guest.Host { return x.shelf.host }

// unpinned is the shelf as a call sees it that finds keys.
type unpinned struct{ *Shelf }

func (s unpinned) Object(key object.Key) *object.Object {
	if s.Pinned(key) {
		return nil
	}
	return s.Shelf.Object(key)
}

func (s unpinned) lacks(key object.Key) bool { return s.Object(key) == nil }
