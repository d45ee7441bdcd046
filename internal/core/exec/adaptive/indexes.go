package adaptive

import (
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// returnAfter is how many fetches in a row must have queued up, all from one region, before an index goes there.
const returnAfter = 3

// indexes keeps a busy object near those that its calls find by it, as a stadium's plan leads to its blocks.
//
// Demand alone would move such an index to its callers. But each block can be asked for only once the last has
// come and been used, so that index would serve one block in each crossing, however many callers wait. So one whose
// objects come from its own region stays, as if it were tied. One whose callers miss, because fetches from some
// other region queue up behind each other, goes there. It settles, since there the first rule holds for as long as the fetches go on.
//
// The map has those of the second kind.
type indexes map[object.Key]farIndex

type farIndex struct {
	region  atlas.RegionID
	fetches int // in a row
	at      time.Duration
}

// noteFetch takes an object that has just arrived, perhaps for calls that found it.
func (p *policy) noteFetch(key object.Key) {
	o, q := p.Object(key), p.Queues.Get(key)
	if o == nil || q == nil || !o.Exists() {
		return
	}
	for _, w := range q.Waiters {
		if op := w.Request.Op; slices.Contains(op.FoundKeys(), key) {
			for _, named := range op.Named() {
				p.noteIndex(named, o.Home, w.Request.Misses > 0)
			}
		}
	}
}

func (p *policy) noteIndex(key object.Key, lender object.ShelfID, missed bool) {
	now := p.Env.Now
	switch there := p.Env.View.Shelf(lender); {
	case p.Lacks(key) || p.Stats.Rate(key, now) < access.Busy:
	case there == nil || there.Region == p.Stats.Region():
		p.Stats.Of(key).Hold(now)
		delete(p.indexes, key)
	case !missed || p.indexes[key].at == now:
	case p.indexes[key].region == there.Region:
		p.indexes[key] = farIndex{there.Region, p.indexes[key].fetches + 1, now}
	default:
		p.indexes[key] = farIndex{there.Region, 1, now}
	}
}

// returnIndexes moves those that have fetched from afar often enough, and forgets those that have stopped.
func (p *policy) returnIndexes() {
	for _, key := range slices.Sorted(maps.Keys(p.indexes)) {
		switch far, u := p.indexes[key], p.Stats.Of(key); {
		case u == nil || p.Env.Now-far.at > lull:
			delete(p.indexes, key)
		case far.fetches >= returnAfter && p.Env.Now-u.Since >= residence:
			p.migrate(Migration{[]object.Key{key}, far.region}) // which waits for word from the taker, so it takes some tries
		}
	}
}

// forgetGuesses is for a request that goes after an object. If it named that one, it finds its other keys anew
// there. Those that it has may be out of date, and would drag an index back to where they were lent.
func forgetGuesses(r *wire.OpRequest, after object.Key) {
	if r.Op.Found > 0 && slices.Contains(r.Op.Named(), after) {
		r.Misses = max(r.Misses, 1) // so that it is not taken for a new request
		r.Op = r.Op.WithFound(nil)
		r.ObjectHints = r.ObjectHints[:len(r.Op.Keys)]
	}
}
