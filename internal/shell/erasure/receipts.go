package erasure

import (
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// wrongLead is how far ahead of the cluster's time only a wrong clock can have let a receipt be dated.
const wrongLead = object.MaxLead + 5000

// receiptWaits knows which receipts each erasure must outlast. It tells receipts apart by the seconds of their IDs.
//
// A date does not show whether a receipt is older than an erasure, since clocks may have been wrong for either. The logs do: an
// erasure waits for all the receipts that this proxy's replicas have when it first looks, whatever their dates.
// Receipts also arrive with objects from other shelves. So it waits for any that right clocks could have let run before it, and
// for those that are dated in the future here or at another proxy, which tells this one of them.
// One may have left a shelf before its proxies' first looks, and reached another after theirs. So it also waits for those that were
// dated well ahead when they moved from or to here (env.MovedReceipts), until the look at which its wait could first have ended.
type receiptWaits struct {
	mu    sync.Mutex
	waits map[atlas.Version]receiptWait // by the erasure's ID
	// ahead has the seconds that were in the future, each with the last erasure that was under way then. Untold is what other proxies may not know of that.
	ahead, untold map[int64]atlas.Version
	// cleared is the last erasure whose wait had ended in an earlier run. This run's first look adds nothing to such a wait.
	cleared atlas.Version
}

// receiptWait is for the receipts that are dated up to object.MaxLead after a time, and those of some later seconds.
type receiptWait struct {
	at    object.Millis
	later []int64
	// newest is the last second of any that has been seen here, but for those of the future.
	newest int64
	// closed is set once no further seconds are added, or clients with fast clocks could hold it up for good.
	closed bool
}

func (w receiptWait) isFor(second int64) bool {
	return second <= secondOf(w.at+object.MaxLead) || slices.Contains(w.later, second)
}

func newReceiptWaits() *receiptWaits {
	return &receiptWaits{waits: map[atlas.Version]receiptWait{}, ahead: map[int64]atlas.Version{}, untold: map[int64]atlas.Version{}}
}

func secondOf(at object.Millis) int64 { return int64(at) / 1000 }

// begun is false again once the clock has gone back far behind the wait's time, or it would be for receipts that are yet to be made.
func (r *receiptWaits) begun(id atlas.Version, now object.Millis) bool {
	w, found := r.waits[id]
	return found && w.at <= now+object.MaxLead
}

// worthALook reports whether an erasure's wait has yet to begin, or may have ended, given how long receipts are kept.
func (r *receiptWaits) worthALook(id atlas.Version, now, kept object.Millis) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.begun(id, now) || r.waits[id].at+kept <= now
}

// see takes what a look has found, while some erasures, at least one, are to be done.
func (r *receiptWaits) see(erasures []atlas.Erasure, finds shelf.Finds, now, kept object.Millis) {
	seconds := maps.Clone(finds.Seconds)
	maps.Copy(seconds, finds.Moved)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range erasures {
		switch at := min(e.At, now); {
		case r.begun(e.ID, now):
		case e.ID <= r.cleared:
			r.waits[e.ID] = receiptWait{at: at, closed: true}
		default:
			later := slices.DeleteFunc(slices.Collect(maps.Keys(seconds)), func(s int64) bool { return s <= secondOf(at+object.MaxLead) })
			r.waits[e.ID] = receiptWait{at: at, later: later}
		}
		w := r.waits[e.ID]
		for s := range seconds {
			if finds.Moved[s] && !w.closed && !w.isFor(s) {
				w.later = append(w.later, s)
			}
			if w.isFor(s) && r.ahead[s] == 0 && s <= secondOf(now+wrongLead) {
				w.newest = max(w.newest, s)
			}
		}
		w.closed = w.closed || w.at+kept <= now
		r.waits[e.ID] = w
	}
	last := erasures[len(erasures)-1].ID
	for s := range seconds {
		if s > secondOf(now+wrongLead) && r.ahead[s] < last {
			r.ahead[s], r.untold[s] = last, last
		}
	}
}

// over reports whether an erasure that has been seen waits for none of some receipts.
func (r *receiptWaits) over(id atlas.Version, seconds map[int64]bool, now, kept object.Millis) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	w := r.waits[id]
	for s := range seconds {
		if w.isFor(s) || r.ahead[s] >= id {
			return false
		}
	}
	return w.at+kept <= now
}

// firstUnexpired is the ID of the first erasure with a receipt that has been seen here, and may still be somewhere. Shelves sweep ten times in a receipt's life.
func (r *receiptWaits) firstUnexpired(now, kept object.Millis) atlas.Version {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := atlas.Version(math.MaxUint64)
	for id, w := range r.waits {
		if w.newest >= secondOf(now-kept-kept/10) && w.newest <= secondOf(now+wrongLead) {
			first = min(first, id)
		}
	}
	return first
}

// anyAhead reports whether some erasure waits for receipts that were dated in the future.
func (r *receiptWaits) anyAhead() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.ahead) > 0
}

// tell has a function pass on what other proxies may not know, and keeps that for the next time unless it has reached all.
func (r *receiptWaits) tell(all func(map[int64]atlas.Version) (reached bool)) {
	if len(r.untold) > 0 && all(r.untold) { // only the goroutine that calls see uses it
		clear(r.untold)
	}
}

// hear takes what another proxy tells.
func (r *receiptWaits) hear(ahead map[int64]atlas.Version) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for s, id := range ahead {
		r.ahead[s] = max(r.ahead[s], id)
	}
}

// end forgets the erasures up to some ID.
func (r *receiptWaits) end(through atlas.Version) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ended := func(_ int64, id atlas.Version) bool { return id <= through }
	maps.DeleteFunc(r.waits, func(id atlas.Version, _ receiptWait) bool { return id <= through })
	maps.DeleteFunc(r.ahead, ended)
	maps.DeleteFunc(r.untold, ended)
}
