package timed

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/client/holders"
	"github.com/halden-market/fletch/lab/workload"
)

// triesPerRegion is how many proxies of one region a shopper tries before the next region.
const triesPerRegion = 3

// routes chooses proxies for one region's shoppers, as package load does.
type routes struct {
	region  *region
	seats   [][]*member   // the cluster's directory, which only the control changes
	nearest []int         // this region, then the others by distance
	known   []opinion     // by member
	holders holders.Cache // by name; empty unless the layout is Direct
}

type opinion struct {
	heard        time.Duration
	avoidedUntil time.Duration // 0 if it is trusted
}

func (r *routes) of(n *member) *opinion {
	for len(r.known) <= n.index {
		r.known = append(r.known, opinion{})
	}
	return &r.known[n.index]
}

func (r *routes) trust(n *member) { *r.of(n) = opinion{heard: r.region.now} }

// suspect notes a failure or a silence. A proxy that is still answering others is not avoided.
func (r *routes) suspect(n *member) {
	if o := r.of(n); r.region.now-o.heard >= silence/2 {
		o.avoidedUntil = r.region.now + avoidFor
	}
}

// admit reports whether to send to a proxy. Once it has been avoided for long enough,
// one operation at a time finds out whether it is back.
func (r *routes) admit(n *member) bool {
	o := r.of(n)
	if o.avoidedUntil > r.region.now {
		return false
	}
	if o.avoidedUntil != 0 {
		o.avoidedUntil = r.region.now + avoidFor
	}
	return true
}

// usual is where an operation goes first.
func (r *routes) usual(op *workload.Op) *member {
	own := r.seats[r.region.index]
	guess := r.holders.Guess(string(op.Keys[0]))
	if i := slices.IndexFunc(own, func(n *member) bool { return n.name == guess }); i >= 0 && r.admit(own[i]) {
		return own[i]
	}
	n := own[op.Proxy%len(own)]
	if op.Kind == workload.Create || r.admit(n) {
		return n
	}
	if op.Cart() >= 0 {
		return r.search(0, op.Cart()/len(own), n)
	}
	return r.search(0, r.region.rand.Int(), n)
}

// turn is where an operation goes when it turns away from a proxy for the nth time.
func (r *routes) turn(n int, from *member) *member {
	return r.search(n/triesPerRegion%min(3, len(r.seats)), r.region.rand.Int(), from)
}

func (r *routes) search(ring, seat int, not *member) *member {
	for step := range r.seats {
		list := r.seats[r.nearest[(ring+step)%len(r.seats)]]
		for i := range list {
			if n := list[(seat%len(list)+i)%len(list)]; n != not && r.admit(n) {
				return n
			}
		}
	}
	own := r.seats[r.region.index]
	return own[r.region.rand.IntN(len(own))]
}
