package locate

import (
	"maps"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// freshFor is how long a holder's own answer is as new as the hub's arrow. The hub
// takes about as long to hear of a move.
const freshFor = 50 * time.Millisecond

// Answered turns the arrow of an object that a holder has just answered about.
func (r *Router) Answered(holder object.ProxyID, a object.Arrow) {
	r.Arrows.Turn(a.Key, a.Place)
	r.sightings.note(a)
	if a.Place.Shelf != 0 && !r.env.Near(holder) && r.Holder(a.Place.Shelf) == holder {
		r.fresh[a.Key] = r.env.Now
	}
}

// MaybeRemote reports whether an object seems to be in another region, but has not just answered from there.
// One in a rush is taken to stay, since the hub could not vouch for each of its operations.
func (r *Router) MaybeRemote(key object.Key) bool {
	if at, heard := r.fresh[key]; heard && r.env.Now-at < freshFor || r.RushedShelf(key) != 0 {
		return false
	}
	target := r.env.View.Shelf(r.Aim(&wire.Route{Key: key}))
	return target == nil || target.Region != r.env.Region && !r.LedRemotely(target.ID)
}

// hotFor is how long an object counts as hot after an answer has said so. A sale's buyers on
// one proxy may be seconds apart.
const hotFor = 10 * time.Second

type heat struct {
	rate float32
	at   time.Duration
	// hosted is set if its holder invited guests.
	hosted bool
}

// NoteRate takes a holder's word of an object's operations a second, or 0 if it is not hot.
func (r *Router) NoteRate(key object.Key, rate float32, rush *wire.Rush) {
	if rate > 0 {
		r.hot[key] = heat{rate, r.env.Now, rush != nil && rush.Hosting}
	} else {
		delete(r.hot, key)
	}
}

// HotRate is an object's operations a second if it was lately said to be hot, and otherwise 0.
func (r *Router) HotRate(key object.Key) float32 { return r.hot[key].rate }

// Hosted reports whether an object is hot, and its last answer invited guests. That outlasts a move or a silence of its shelf,
// after which the holder could least afford the visits that come in their place.
func (r *Router) Hosted(key object.Key) bool { return r.hot[key].hosted }

// AnyHot reports whether some object is.
func (r *Router) AnyHot() bool { return len(r.hot) > 0 }

func (r *Router) forgetStale() {
	maps.DeleteFunc(r.hot, func(_ object.Key, h heat) bool { return r.env.Now-h.at >= hotFor })
	maps.DeleteFunc(r.rushes, func(_ object.ShelfID, news rushNews) bool { return r.env.Now-news.at >= rushFor })
	maps.DeleteFunc(r.fresh, func(_ object.Key, at time.Duration) bool { return r.env.Now-at >= freshFor })
}
