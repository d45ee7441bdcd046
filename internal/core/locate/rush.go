package locate

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// rushFor is how long a rush lasts after an answer has told of it. That outlasts a failover,
// so that the new holder is spared before it has measured anything.
const rushFor = 3 * time.Second

type rushNews struct {
	wire.Rush
	from object.ProxyID
	at   time.Duration
}

// NoteRush takes what an answer says of a rush on its shelf.
func (r *Router) NoteRush(a *wire.Answer) {
	if a.Rush != nil {
		r.rushes[a.Shelf] = rushNews{*a.Rush, a.Holder, r.env.Now}
	}
}

// Rush is what a shelf's holder has lately said of a rush. It is zero if there is none.
func (r *Router) Rush(shelf object.ShelfID) wire.Rush {
	news, heard := r.rushes[shelf]
	if heard && news.from != r.Holder(shelf) {
		news.Front = 0 // that was the last holder's
	}
	return news.Rush
}

// RushHeardAt is when a shelf's holder has last told of a rush.
func (r *Router) RushHeardAt(shelf object.ShelfID) time.Duration { return r.rushes[shelf].at }

// AnyRush reports whether some shelf has lately told of a rush.
func (r *Router) AnyRush() bool { return len(r.rushes) > 0 }

// RushedShelf is the shelf of an object that is hot and seems to be in a rush, and otherwise 0.
func (r *Router) RushedShelf(key object.Key) object.ShelfID {
	if !r.AnyRush() || r.HotRate(key) == 0 {
		return 0
	}
	shelf := r.Arrows.Place(key).Shelf
	if _, heard := r.rushes[shelf]; !heard || r.Outages.Stranded(shelf) {
		return 0
	}
	return shelf
}
