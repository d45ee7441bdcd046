package locate

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// FullEvery is how often a shelf repeats that it is too full to be the centre.
	FullEvery = 2 * time.Second
	// fullLife is how long that is believed without being repeated.
	fullLife = 5 * FullEvery / 2
)

// Centre is the first in rank of the open shelves that are neither stranded nor full, or 0 if there is none.
func (r *Router) Centre() object.ShelfID {
	for _, id := range r.env.View.Ranked() {
		if !r.Outages.Stranded(id) && !r.Full(id) {
			return id
		}
	}
	return 0
}

// NoteFull takes a shelf's word that it has all the contested objects that it can serve.
func (r *Router) NoteFull(id object.ShelfID) { r.fullUntil[id] = r.env.Now + fullLife }

// Full reports whether a shelf has lately said so.
func (r *Router) Full(id object.ShelfID) bool { return r.env.Now < r.fullUntil[id] }
