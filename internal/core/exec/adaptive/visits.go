package adaptive

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A hot object's holder pays for each parcel that it takes, gives back, confirms and forgets, and
// each giver pays a commit. So visits to a hot object share parcels. They queue on their shelf for
// a moment, and the hotter the object, the longer. A shelf that has too few to fill a parcel passes
// them to its region's hub, where those of the whole region queue together.
//
// A queued visit holds nothing. If any of its objects has gone or come by the time it leaves, it is placed again.

const (
	// The time between two parcels is a millisecond for each sharedFrom operations a second on the object.
	sharedFrom = 2000
	widestGap  = 10 * time.Millisecond
	// Visits that will queue at a full holder anyhow spend one part in waitShare of that time here, up to fullGap.
	// Fewer parcels shorten its queue, and so the gap too.
	waitShare = 4
	fullGap   = 25 * time.Millisecond
	// hubGap is the least gap at which visits go by the hub. Below it, few would meet there.
	hubGap = 4 * time.Millisecond
	// A shelf sends its own parcels if they have enoughVisits each. That also bounds what a hub is sent.
	enoughVisits = 2
	mostVisits   = 64
	// spacingMemory is about how many visits their spacing is averaged over.
	spacingMemory = 16
)

// visitQueue is the visits that wait to go to one shelf.
type visitQueue struct {
	to       object.ShelfID
	requests []*wire.OpRequest
	leaveAt  time.Duration // the earliest time for the next parcel
	gap      time.Duration

	lastAt  time.Duration // when the last visit came
	spacing time.Duration // between visits, on average
}

// visit sends a request abroad with the objects that it has seen.
func (p *policy) visit(r *wire.OpRequest, to object.ShelfID) {
	gap := p.gapFor(r, to)
	if gap == 0 || p.emptyHanded(r) {
		p.Counts.Visits++
		p.sendWithObjects(r, to)
		return
	}
	q := p.visitsTo(to)
	q.note(gap, p.Env.Now)
	if gap >= hubGap && q.spacing*enoughVisits > gap && p.passToHub(r) {
		return
	}
	q.requests = append(q.requests, r)
	if p.Env.Now >= q.leaveAt || len(q.requests) == p.Env.Scale.Of(mostVisits) {
		p.sendVisits(q)
	} else {
		p.Env.Note(&r.Route, wire.MovingOut)
	}
}

// gapFor is the time between the parcels of visits like a request's, or 0 if it need not share one.
// In a rush all of a shelf's hot objects count together, since a sale may be spread over many blocks.
func (p *policy) gapFor(r *wire.OpRequest, to object.ShelfID) time.Duration {
	var rate float32
	for _, hint := range r.ObjectHints {
		rate = max(rate, hint.Rate)
	}
	if rate >= access.Hot {
		rate = max(rate, p.Router.Rush(to).Demand)
	}
	return min(time.Duration(int(rate)/p.Env.Scale.Of(sharedFrom))*time.Millisecond, widestGap)
}

func (p *policy) visitsTo(to object.ShelfID) *visitQueue {
	i := slices.IndexFunc(p.visits, func(q *visitQueue) bool { return q.to == to })
	if i < 0 {
		i = len(p.visits)
		p.visits = append(p.visits, &visitQueue{to: to, lastAt: p.Env.Now, spacing: widestGap})
	}
	return p.visits[i]
}

func (q *visitQueue) note(gap, now time.Duration) {
	q.gap = gap
	q.spacing += (now - q.lastAt - q.spacing) / spacingMemory
	q.lastAt = now
}

// passToHub sends a request and its objects to the hub's shelf, and reports whether it did. Only
// a request's first shelf does so, and only if that takes no commit.
func (p *policy) passToHub(r *wire.OpRequest) bool {
	hub := p.Router.ShelfOf(p.Router.Tree.Hub(p.Env.Region))
	first := slices.IndexFunc(r.Op.Keys, p.Holds)
	if r.Stops > 1 || first < 0 || !p.Leader.CanGive(hub) || p.Router.LedRemotely(hub) || p.Router.LedRemotely(p.ID) {
		return false
	}
	for _, key := range r.Op.Keys {
		if p.Holds(key) && (p.keptFrom(key, r.Age()) || !p.Leader.CanExpress(hub, key)) {
			return false
		}
	}
	p.Leader.Give(hub, p.takeAlong(r, hub, nil)...)
	routeTo(r, first)
	p.Node.Route(r)
	return true
}

// sendVisits sends a queue's requests, behind one parcel with all their objects.
func (p *policy) sendVisits(q *visitQueue) {
	requests := q.requests
	q.requests = nil
	q.leaveAt = p.Env.Now + max(q.gap, min(p.Router.Rush(q.to).Wait/waitShare, fullGap))

	var parcel []shelf.Transfer
	var leaving, left []*wire.OpRequest
	var firstKeys []object.Key
	for _, r := range requests {
		packed := func(t shelf.Transfer) bool { return slices.Contains(r.Op.Keys, t.Key) }
		if !p.canCarryAll(r) || p.holdsUnseen(r) || slices.ContainsFunc(parcel, packed) {
			left = append(left, r)
			continue
		}
		before := len(parcel)
		parcel = p.takeAlong(r, q.to, parcel)
		leaving = append(leaving, r)
		firstKeys = append(firstKeys, firstKey(parcel[before:]))
	}
	p.Leader.Give(q.to, parcel...)
	p.Counts.Visits += uint64(len(leaving))
	for i, r := range leaving {
		p.sendBehind(r, firstKeys[i], q.to)
	}
	for _, r := range left {
		p.Readmit(r)
	}
}

// holdsUnseen reports whether one of a request's objects has come here since it was placed. That may be the hot one.
func (p *policy) holdsUnseen(r *wire.OpRequest) bool {
	for i, hint := range r.ObjectHints {
		if !hint.Seen && p.Holds(r.Op.Keys[i]) {
			return true
		}
	}
	return false
}

// Release implements exec.Policy.
func (p *policy) Release() (released bool) {
	for i := 0; i < len(p.visits); i++ { // placing a request again may add to the list
		if q := p.visits[i]; len(q.requests) > 0 && p.Env.Now >= q.leaveAt {
			p.sendVisits(q)
			released = true
		}
	}
	return released
}

// Wake implements exec.Policy.
func (p *policy) Wake() (at time.Duration, needed bool) {
	for _, q := range p.visits {
		if len(q.requests) > 0 && (!needed || q.leaveAt < at) {
			at, needed = q.leaveAt, true
		}
	}
	return at, needed
}

func (p *policy) dropIdleQueues() {
	p.visits = slices.DeleteFunc(p.visits, func(q *visitQueue) bool { return len(q.requests) == 0 && p.Env.Now-q.lastAt > time.Second })
}
