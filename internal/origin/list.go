package origin

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/wire"
)

// Page is part of a listing.
type Page struct {
	Status object.Status // Succeeded or Unavailable
	Keys   []object.Key  // ascending; may be fewer than asked for even if more follow
	Next   object.Key    // where to go on; "" at the end
}

// List asks every bucket for the first names that it has lent, and then reads the
// first of those, to leave out stubs. A key that exists all along is lent all
// along, wherever it moves, so it cannot be missed.
func (o *Origin) List(prefix string, after object.Key, limit int, timeout time.Duration, done func(Page)) {
	deadline := o.router.Now + timeout
	var names []object.Key
	heard := map[object.BucketID]bool{}
	o.start(nil, timeout, func(r *request) {
		for i := range o.router.View.Shelves {
			if s := &o.router.View.Shelves[i]; !s.Ended() {
				if r.sends > 2 {
					o.router.Doubt(s.ID)
				}
				o.router.Post(&wire.Names{To: s.ID, Asker: o.asker(r), Prefix: prefix, After: after, Limit: limit + 1})
			}
		}
	}, func(reply wire.Message) bool {
		named, answered := reply.(*wire.Named)
		if !answered {
			done(Page{Status: object.Unavailable})
			return true
		}
		for _, id := range named.Buckets {
			heard[id] = true
		}
		names = append(names, named.Keys...)
		slices.Sort(names)
		names = slices.Compact(names)
		if names = names[:min(len(names), limit+1)]; !o.coversAll(heard) {
			return false
		}
		o.confirm(names, limit, deadline-o.router.Now, done)
		return true
	})
}

func (o *Origin) coversAll(heard map[object.BucketID]bool) bool {
	covers := func(founder object.ShelfID, region string) bool {
		for n := range object.BucketCount(region) {
			if founder != 0 && !heard[object.BucketID{Region: region, Number: uint16(n)}] {
				return false
			}
		}
		return true
	}
	for _, region := range o.router.View.Regions {
		if !covers(region.Founder, region.Name) {
			return false
		}
	}
	return covers(o.router.View.Founder, "")
}

func (o *Origin) confirm(names []object.Key, limit int, timeout time.Duration, done func(Page)) {
	var page Page
	if len(names) > limit {
		names = names[:limit]
		page.Next = names[limit-1]
	}
	o.readAll(names, timeout, func(answers []*wire.Answer) {
		if !allSucceeded(answers) {
			done(Page{Status: object.Unavailable})
			return
		}
		for i, answer := range answers {
			if answer.Outcome.Got[0].Version != 0 {
				page.Keys = append(page.Keys, names[i])
			}
		}
		done(page)
	})
}
