package exec

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/exec/adaptive"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// spareStops is how many shelves an errand may call at, beyond one for each key,
// before it stops chasing objects and has them brought.
const spareStops = 12

// Dispatch gives a new errand its first destination. It returns false if the
// region's hub should do that instead, because some object seems to be abroad and
// may have come nearer since.
func Dispatch(r *locate.Router, e *wire.OpRequest) bool {
	if r.View.Settings.Placement == atlas.Pull {
		head(e, r.ShelfOf(e.ReplyTo.Proxy))
		return true
	}
	near, far := unseen(r, e, r.Region)
	if far >= 0 && !e.Route.Consulted && !e.Route.Retry && !r.Tree.IsHub() && slices.ContainsFunc(e.Op.Keys, r.MaybeRemote) {
		e.Route.Consulted = true
		return false
	}
	e.Route.Consulted = true
	if near < 0 {
		near = far
	}
	routeTo(e, near)
	return true
}

// unseen brings an errand's guesses up to date, and picks among the objects that
// it has not seen the first in a region and the last elsewhere, or -1.
func unseen(r *locate.Router, e *wire.OpRequest, region atlas.RegionID) (near, far int) {
	near, far = -1, -1
	for i := range e.ObjectHints {
		if s := &e.ObjectHints[i]; !s.Seen {
			guess := wire.Route{Key: e.Op.Keys[i], Place: s.Place, Durable: e.Route.Durable && e.Route.Retry}
			target := r.View.Shelf(r.Aim(&guess))
			if s.Place = guess.Place; target == nil || target.Region != region {
				far = i
			} else if near < 0 {
				near = i
			}
		}
	}
	return near, far
}

// routeTo points an errand at one of its objects.
func routeTo(e *wire.OpRequest, i int) {
	e.Route.Key, e.Route.Place, e.Route.Hops = e.Op.Keys[i], e.ObjectHints[i].Place, 0
	e.Route.Durable = e.Route.Durable && e.Route.Retry
}

// head points an errand at its host.
func head(e *wire.OpRequest, host object.ShelfID) {
	e.Host, e.Route.Key, e.Route.Place, e.Route.Hops = host, "", object.Place{Shelf: host}, 0
}

func (x *Executor) onOpRequest(e *wire.OpRequest) {
	if w := x.waiters[e.Age()]; w != nil && w.renew(e, x.router.Now) {
		return
	}
	here, lost := x.inspect(e)
	if x.attempt(e, nil, here == len(e.Op.Keys)) {
		return
	}
	if e.Stops++; lost && !x.pulls() {
		e.Host = 0 // it was chosen for objects that have left
	}
	switch {
	case x.pool(e, e.Left):
	case here == len(e.Op.Keys) || e.Host == x.id || chasedEnough(e):
		x.wait(e)
	default:
		x.moveOn(e)
	}
}

// inspect notes what an errand finds here. It counts the errand's objects on this
// shelf, and tells whether any that it saw here before have left.
func (x *Executor) inspect(e *wire.OpRequest) (here int, lost bool) {
	for i, key := range e.Op.Keys {
		s := &e.ObjectHints[i]
		if o := x.object(key); o != nil {
			here++
			if !s.Counted && (!e.Route.Retry || e.BenignRetry) { // a new leader must learn at once what is busy
				x.stats.Call(key, x.router.RegionOf(e.ReplyTo.Proxy), x.router.Now)
			}
			*s = x.hint(o)
		} else if lead, unused := x.leader.Draft.Hint(key); unused {
			*s = wire.ObjectHint{Seen: true, Absent: true}
		} else if lead.Moves > s.Place.Moves {
			lost = lost || s.Seen && s.Place.Shelf == x.id
			*s = wire.ObjectHint{Place: lead, Counted: s.Counted}
		}
	}
	return here, lost
}

func (x *Executor) hint(o *object.Object) wire.ObjectHint {
	return wire.ObjectHint{
		Place: object.Place{Shelf: x.id, Moves: o.Moves}, Seen: true, Counted: true, Absent: !o.Exists(),
		Rate: x.stats.Rate(o.Key, x.router.Now), RemoteRate: x.stats.RemoteRate(x.router.Now),
	}
}

// chasedEnough reports whether an errand has chased its objects long enough.
func chasedEnough(e *wire.OpRequest) bool { return int(e.Stops) > len(e.Op.Keys)+spareStops }

// moveOn takes an errand's next step: to an object that it has not seen, or else
// to its host.
func (x *Executor) moveOn(e *wire.OpRequest) {
	switch near, far := unseen(x.router, e, x.router.View.Shelf(x.id).Region); {
	case near >= 0:
		routeTo(e, near)
		if far < 0 && adaptive.Portable(e.ObjectHints) && expectedTogether(e, e.Route.Place.Shelf, x.id) {
			x.sendWithObjects(e, e.Route.Place.Shelf)
		} else {
			x.node.Route(e)
		}
	case far >= 0:
		routeTo(e, far)
		x.Counts.Visits++
		if to := x.router.Aim(&e.Route); adaptive.Portable(e.ObjectHints) {
			x.sendWithObjects(e, to)
		} else {
			x.node.Route(e)
		}
	default:
		host := x.router.View.Successor(adaptive.Host(e.ObjectHints, x.router.View))
		if host == 0 {
			host = x.router.ShelfOf(e.ReplyTo.Proxy)
		}
		if head(e, host); host == x.id {
			x.wait(e)
		} else if host != 0 {
			x.sendWithObjects(e, host)
		}
	}
}

// expectedTogether reports whether the arrows put all of an errand's objects that
// are not here on one other shelf. Looking first would then tell nothing new.
func expectedTogether(e *wire.OpRequest, there, here object.ShelfID) bool {
	return there != 0 && !slices.ContainsFunc(e.ObjectHints, func(s wire.ObjectHint) bool {
		return s.Place.Shelf != there && (s.Place.Shelf != here || !s.Seen)
	})
}

// sendWithObjects sends an errand on, just behind a parcel with its objects from this shelf.
func (x *Executor) sendWithObjects(e *wire.OpRequest, to object.ShelfID) {
	var carried []shelf.Transfer
	overdue := x.overdue(e)
	for i, key := range e.Op.Keys {
		if o := x.object(key); o != nil && !overdue && !x.keptFrom(key, e.Age()) && x.leader.CanGive(to) {
			carried = append(carried, x.transfer(key, to, e.ReplyTo.Proxy))
			e.ObjectHints[i].Place = object.Place{Shelf: to, Moves: o.Moves + 1}
		}
	}
	x.leader.Give(to, carried...)
	if len(carried) > 0 && x.sendViaCourier(e, carried[0].Key, to) {
		return
	}
	goOn := func() { x.node.Route(e) }
	if !slices.ContainsFunc(carried, func(l shelf.Transfer) bool { return x.leader.OnKeyCommit(l.Key, goOn) }) {
		goOn()
	}
}

// sendViaCourier sends an errand by the courier of its luggage, if that has one. A repeat
// goes straight, since the first try may have been lost that way.
func (x *Executor) sendViaCourier(e *wire.OpRequest, carried object.Key, to object.ShelfID) bool {
	if e.Route.Retry || x.router.View.SameRegion(x.id, to) {
		return false
	}
	holder := x.router.Holder(to)
	return x.leader.SendViaCourier(holder, carried, e.Msgsize(), func(time.Duration) wire.Message {
		x.router.Hop(&e.Route, holder)
		return e
	})
}

// overdue reports whether an errand should take nothing along, and leave moving
// objects to wants. Only those go by age: errands that carry objects toward each
// other can trade places for ever.
func (x *Executor) overdue(e *wire.OpRequest) bool {
	return !e.BenignRetry && (e.Route.Retry || x.elapsed(e.Op.ID.Time(), 2*pinAfter))
}

// transfer describes an object's move for an operation from some origin. Under
// adaptive placement it is only lent to another region, and a name that is about
// to be used belongs with its user.
func (x *Executor) transfer(key object.Key, to object.ShelfID, origin object.ProxyID) shelf.Transfer {
	if x.pulls() || x.object(key).Exists() {
		return x.leader.Transfer(key, to, !x.pulls() && !x.stats.ShouldStay(key, x.router.View.Shelf(x.id).Region, x.router.Now))
	}
	if home := x.router.ShelfOf(origin); !x.router.View.SameRegion(home, to) {
		return shelf.Transfer{Key: key, Home: home}
	}
	return shelf.Transfer{Key: key}
}
