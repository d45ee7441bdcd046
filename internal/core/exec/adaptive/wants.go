package adaptive

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/exec"
	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// detourWeight is how much longer a want must have waited than a nearer one, for each
	// unit of extra distance, to be served first.
	detourWeight = 8
	// nearlyAll is the share of an object's users that leaves it few ties to other regions.
	nearlyAll = 0.85
)

// Ask tells the holder how busy this side is, so that it can decline.
func (p *policy) Ask(want wire.Want, q *exec.Queue) *wire.Want {
	if q.Place.Shelf == p.ID && !want.Route.Retry {
		return nil // the object was sent here ahead of its request
	}
	r := q.Waiters[0].Request
	want.TakerLoad = p.claim(r, p.ID, want.Route.Key)
	want.TakerLoad.Seen = !chasedEnough(r)
	hint := &r.ObjectHints[slices.Index(r.Op.Keys, want.Route.Key)]
	want.Counted = hint.Counted
	want.User = r.Op.UserCaller()
	hint.Counted = true
	return new(want)
}

// claim describes a host's side of an operation, for the holder of another of its objects to
// weigh against its own.
func (p *policy) claim(r *wire.OpRequest, host object.ShelfID, wanted object.Key) wire.ObjectHint {
	claim := wire.ObjectHint{Place: object.Place{Shelf: host}, Seen: true}
	for i, key := range r.Op.Keys {
		hint := r.ObjectHints[i]
		if o := p.Object(key); o != nil {
			hint = p.Hint(o)
		}
		if key != wanted && hint.Place.Shelf == host {
			claim.Rate = max(claim.Rate, hint.Rate)
			claim.RemoteRate = max(claim.RemoteRate, hint.RemoteRate)
		}
	}
	return claim
}

// count enters a want in its object's demand, once. An object that many ask for from afar
// would otherwise look idle, and be lent to each in turn.
func (p *policy) count(want *wire.Want) {
	if !want.Counted {
		want.Counted = true
		counted := p.Stats.Call(want.Route.Key, p.Env.RegionOf(want.Age.Origin), want.User, p.Env.Now)
		if counted && !p.Env.View.SameRegion(p.ID, want.Taker) {
			p.Stats.Wanted(want.Route.Key, p.Env.Now)
		}
	}
}

// Withdraw cancels a want. An object would otherwise cross an ocean for nobody, and keep all
// who do need it waiting. If it comes all the same, it goes home at once.
func (p *policy) Withdraw(want wire.Want) {
	p.withdrawn[want.Route.Key] = p.Env.Now
	want.Withdrawn = true
	p.Node.Route(&want)
}

func cancels(withdrawal *wire.Want, m wire.KeyRouted) bool {
	want, isWant := m.(*wire.Want)
	return isWant && want.Taker == withdrawal.Taker && want.Age == withdrawal.Age
}

// AdmitWant implements exec.Policy.
func (p *policy) AdmitWant(want *wire.Want) bool {
	if want.Withdrawn {
		if q := p.Queues.Get(want.Route.Key); q != nil {
			q.Wants = slices.DeleteFunc(q.Wants, func(queued *wire.Want) bool { return cancels(want, queued) })
		}
		return false
	}
	key := want.Route.Key
	if want.Recall != nil {
		p.onRecall(want)
		return false
	}
	p.count(want)
	if want.TakerLoad.Seen && p.contested(key) {
		p.surrender(key, p.Router.Centre())
		p.redirect(want, p.loans[key])
		return false
	}
	return !p.decline(want)
}

// decline turns down a want for a busy object if the operation had better run elsewhere than
// at the taker, and reports whether it did. A lent object's home is never declined,
// and nor is a retiring shelf's successor, to which the operation would only be sent back.
func (p *policy) decline(want *wire.Want) bool {
	if p.Env.View.Successor(p.ID) == want.Taker {
		return false
	}
	o := p.Object(want.Route.Key)
	here := p.Hint(o)
	if breaksTie(want, here) || o.Home == want.Taker || here.Rate < access.Busy || p.strayed(want) ||
		Host([]wire.ObjectHint{here, want.TakerLoad}, p.Env.View, p.loadOf) == want.Taker {
		return false
	}
	p.Router.SendToShelf(&wire.WantAck{Taker: want.Taker, Key: want.Route.Key, Declined: here})
	return true
}

// breaksTie reports whether a want is met however the sides compare: its operation has chased its objects enough, and the
// holders of two busy ones may each be waiting for the other. A light side never declines, so it gets nothing that way, and a hot
// object goes only to a heavier side. Behind a slow holder all operations chase, and each would drag a part of the sale elsewhere.
func breaksTie(want *wire.Want, here wire.ObjectHint) bool {
	return !want.TakerLoad.Seen && want.TakerLoad.Rate >= access.Busy && here.Rate < access.Hot
}

// strayed reports whether an object is wanted by the region of nearly all its users, to meet another busy one there.
// Some of a group have then gone home, and each operation that needs both parts would take a loan until the rest follow.
func (p *policy) strayed(want *wire.Want) bool {
	taker := p.Env.View.Shelf(want.Taker)
	return want.TakerLoad.Rate >= access.Busy && taker != nil && taker.Region != p.Stats.Region() &&
		p.Stats.Of(want.Route.Key).Share(taker.Region) > nearlyAll
}

// Declined sends the waiters to the object.
func (p *policy) Declined(key object.Key, q *exec.Queue, hint wire.ObjectHint) {
	for _, w := range slices.Clone(q.Waiters) {
		if r := w.Request; chasedEnough(r) {
			p.Queues.Dismiss(w) // it stops chasing there instead: see breaksTie
			exec.SetHost(r, hint.Place.Shelf)
			p.sendWithObjects(r, hint.Place.Shelf)
		}
	}
	p.follow(key, q, hint)
}

// Missing sends the waiters after an object that has just left, if it is busy.
func (p *policy) Missing(key object.Key, q *exec.Queue) {
	rate := q.LeftAtRate
	q.LeftAtRate = 0
	if rate >= access.Busy && p.loans[key] == nil {
		p.follow(key, q, wire.ObjectHint{Place: p.Leader.Draft.Forwards.Get(key), Counted: true})
	}
}

// follow has the waiters for a busy object choose their host again, with what is now known
// of the object. Otherwise they would drag it back.
func (p *policy) follow(key object.Key, q *exec.Queue, news wire.ObjectHint) {
	for _, w := range slices.Clone(q.Waiters) {
		if chasedEnough(w.Request) {
			continue
		}
		p.Queues.Dismiss(w)
		r := w.Request
		if hint := &r.ObjectHints[slices.Index(r.Op.Keys, key)]; news.Place.Moves >= hint.Place.Moves {
			*hint = news
		}
		r.Host = 0
		if !news.Seen { // it has left this shelf, and not declined to come
			forgetGuesses(r, key)
		}
		p.Readmit(r)
	}
}

// nextTaker picks the want to satisfy now, if any. Near takers come first, so that an object
// serves a region before it crosses an ocean, but every want gains on them as it ages.
//
// Going by distance seldom brings several objects to one shelf at once. So age alone decides
// while a waiter here needs the object, and once the oldest want starves.
func (p *policy) nextTaker(key object.Key, q *exec.Queue) *wire.Want {
	if len(q.Wants) == 0 {
		return nil
	}
	if w := p.Queues.KeptFor(key); w != nil {
		return p.NextTaker(q.Wants, []*exec.Waiter{w}, func(_, _ *wire.Want) bool { return false })
	}
	return p.NextTaker(q.Wants, nil, func(want, best *wire.Want) bool { return p.due(want) < p.due(best) && !p.Starves(best.Age) })
}

func (p *policy) due(want *wire.Want) object.Millis {
	return want.Age.Began() + detourWeight*object.Millis(p.Env.View.ShelfRoundTrip(p.ID, want.Taker).Milliseconds())
}
