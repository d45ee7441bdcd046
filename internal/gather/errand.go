package gather

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/placement"
	"github.com/halden-market/fletch/internal/route"
	"github.com/halden-market/fletch/internal/shelf"
	"github.com/halden-market/fletch/internal/wire"
)

// spareStops is how many shelves an errand may call at, beyond one for each key,
// before it stops chasing objects and has them brought.
const spareStops = 12

// SetOut gives a new errand its first destination. It returns false if the
// region's hub should do that instead, because some object seems to be abroad and
// may have come nearer since.
func SetOut(r *route.Router, e *wire.Errand) bool {
	if r.View.Settings.Placement == atlas.Pull {
		head(e, r.ShelfOf(e.Asker.Proxy))
		return true
	}
	near, far := unseen(r, e, r.Region)
	if far >= 0 && !e.Seek.Consulted && !e.Seek.Again && !r.Tree.IsHub() && slices.ContainsFunc(e.Op.Keys, r.Rumoured) {
		e.Seek.Consulted = true
		return false
	}
	e.Seek.Consulted = true
	if near < 0 {
		near = far
	}
	seek(e, near)
	return true
}

// unseen brings an errand's guesses up to date, and picks among the objects that
// it has not seen the first in a region and the last elsewhere, or -1.
func unseen(r *route.Router, e *wire.Errand, region atlas.RegionID) (near, far int) {
	near, far = -1, -1
	for i := range e.Sightings {
		if s := &e.Sightings[i]; !s.Seen {
			guess := wire.Seek{Key: e.Op.Keys[i], Place: s.Place, Durable: e.Seek.Durable && e.Seek.Again}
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

// seek points an errand at one of its objects.
func seek(e *wire.Errand, i int) {
	e.Seek.Key, e.Seek.Place, e.Seek.Hops = e.Op.Keys[i], e.Sightings[i].Place, 0
	e.Seek.Durable = e.Seek.Durable && e.Seek.Again
}

// head points an errand at its host.
func head(e *wire.Errand, host object.ShelfID) {
	e.Host, e.Seek.Key, e.Seek.Place, e.Seek.Hops = host, "", object.Place{Shelf: host}, 0
}

func (d *Desk) onErrand(e *wire.Errand) {
	if w := d.waiters[e.Age()]; w != nil && w.renew(e, d.router.Now) {
		return
	}
	here, lost := d.survey(e)
	if d.attempt(e, nil, here == len(e.Op.Keys)) {
		return
	}
	if e.Stops++; lost && !d.pulls() {
		e.Host = 0 // it was chosen for objects that have left
	}
	switch {
	case d.pool(e, e.Left):
	case here == len(e.Op.Keys) || e.Host == d.id || insists(e):
		d.wait(e)
	default:
		d.moveOn(e)
	}
}

// survey notes what an errand finds here. It counts the errand's objects on this
// shelf, and tells whether any that it saw here before have left.
func (d *Desk) survey(e *wire.Errand) (here int, lost bool) {
	for i, key := range e.Op.Keys {
		s := &e.Sightings[i]
		if o := d.object(key); o != nil {
			here++
			if !s.Counted && (!e.Seek.Again || e.Excused) { // a new leader must learn at once what is busy
				d.ledger.Call(key, d.router.RegionOf(e.Asker.Proxy), d.router.Now)
			}
			*s = d.sight(o)
		} else if lead, unused := d.keeper.Draft.Lead(key); unused {
			*s = wire.Sighting{Seen: true, Absent: true}
		} else if lead.Moves > s.Place.Moves {
			lost = lost || s.Seen && s.Place.Shelf == d.id
			*s = wire.Sighting{Place: lead, Counted: s.Counted}
		}
	}
	return here, lost
}

func (d *Desk) sight(o *object.Object) wire.Sighting {
	return wire.Sighting{
		Place: object.Place{Shelf: d.id, Moves: o.Moves}, Seen: true, Counted: true, Absent: !o.Exists(),
		Rate: d.ledger.Rate(o.Key, d.router.Now), Mass: d.ledger.Mass(d.router.Now),
	}
}

// insists reports whether an errand has chased its objects long enough.
func insists(e *wire.Errand) bool { return int(e.Stops) > len(e.Op.Keys)+spareStops }

// moveOn takes an errand's next step: to an object that it has not seen, or else
// to its host.
func (d *Desk) moveOn(e *wire.Errand) {
	switch near, far := unseen(d.router, e, d.router.View.Shelf(d.id).Region); {
	case near >= 0:
		seek(e, near)
		if far < 0 && placement.Portable(e.Sightings) && expectedTogether(e, e.Seek.Place.Shelf, d.id) {
			d.escort(e, e.Seek.Place.Shelf)
		} else {
			d.office.Seek(e)
		}
	case far >= 0:
		seek(e, far)
		d.Counts.Visits++
		if to := d.router.Aim(&e.Seek); placement.Portable(e.Sightings) {
			d.escort(e, to)
		} else {
			d.office.Seek(e)
		}
	default:
		host := d.router.View.Successor(placement.Host(e.Sightings, d.router.View))
		if host == 0 {
			host = d.router.ShelfOf(e.Asker.Proxy)
		}
		if head(e, host); host == d.id {
			d.wait(e)
		} else if host != 0 {
			d.escort(e, host)
		}
	}
}

// expectedTogether reports whether the arrows put all of an errand's objects that
// are not here on one other shelf. Looking first would then tell nothing new.
func expectedTogether(e *wire.Errand, there, here object.ShelfID) bool {
	return there != 0 && !slices.ContainsFunc(e.Sightings, func(s wire.Sighting) bool {
		return s.Place.Shelf != there && (s.Place.Shelf != here || !s.Seen)
	})
}

// escort sends an errand on, just behind a parcel with its objects from this shelf.
func (d *Desk) escort(e *wire.Errand, to object.ShelfID) {
	var luggage []shelf.Leaver
	overdue := d.overdue(e)
	for i, key := range e.Op.Keys {
		if o := d.object(key); o != nil && !overdue && !d.keptFrom(key, e.Age()) && d.keeper.CanGive(to) {
			luggage = append(luggage, d.leaver(key, to, e.Asker.Proxy))
			e.Sightings[i].Place = object.Place{Shelf: to, Moves: o.Moves + 1}
		}
	}
	d.keeper.Give(to, luggage...)
	if len(luggage) > 0 && d.entrust(e, luggage[0].Key, to) {
		return
	}
	goOn := func() { d.office.Seek(e) }
	if !slices.ContainsFunc(luggage, func(l shelf.Leaver) bool { return d.keeper.AfterKey(l.Key, goOn) }) {
		goOn()
	}
}

// entrust sends an errand by the courier of its luggage, if that has one. A repeat
// goes straight, since the first try may have been lost that way.
func (d *Desk) entrust(e *wire.Errand, luggage object.Key, to object.ShelfID) bool {
	if e.Seek.Again || d.router.View.Together(d.id, to) {
		return false
	}
	holder := d.router.Holder(to)
	return d.keeper.Entrust(holder, luggage, e.Msgsize(), func(time.Duration) wire.Message {
		d.router.Hop(&e.Seek, holder)
		return e
	})
}

// overdue reports whether an errand should take nothing along, and leave moving
// objects to wants. Only those go by age: errands that carry objects toward each
// other can trade places for ever.
func (d *Desk) overdue(e *wire.Errand) bool {
	return !e.Excused && (e.Seek.Again || d.elapsed(e.Op.ID.Time(), 2*insistAfter))
}

// leaver describes an object's move for an operation from some origin. Under
// adaptive placement it is only lent to another region, and a name that is about
// to be used belongs with its user.
func (d *Desk) leaver(key object.Key, to object.ShelfID, origin object.ProxyID) shelf.Leaver {
	if d.pulls() || d.object(key).Exists() {
		return d.keeper.Leaver(key, to, !d.pulls() && !d.ledger.Uprooted(key, d.router.View.Shelf(d.id).Region, d.router.Now))
	}
	if home := d.router.ShelfOf(origin); !d.router.View.Together(home, to) {
		return shelf.Leaver{Key: key, Home: home}
	}
	return shelf.Leaver{Key: key}
}
