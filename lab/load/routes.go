package load

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/client/holders"
	"github.com/halden-market/fletch/internal/world"
	"github.com/halden-market/fletch/lab/workload"
)

// Directory has the addresses of each region's proxies. A shopper whose usual
// proxy is number i uses the region's address i. Any further ones serve shoppers
// who have to turn elsewhere.
type Directory [][]string

// triesPerRegion is how many proxies of one region a shopper tries before the
// next region: the usual one, and two more.
const triesPerRegion = 3

// endpoint is a proxy, as the shoppers of one driver know it.
type endpoint struct {
	address string
	region  int
	heard   atomic.Int64 // when it last showed that it works
	avoided atomic.Int64 // until when; 0 if it is trusted
}

func (e *endpoint) trust(now time.Duration) {
	e.heard.Store(int64(now))
	if e.avoided.Load() != 0 {
		e.avoided.Store(0)
	}
}

// routes chooses proxies.
type routes struct {
	avoid   time.Duration
	chart   atomic.Pointer[chart]
	holders []holders.Cache // by region; nil unless Config.Direct is set

	mu    sync.Mutex
	known map[string]*endpoint
}

type chart struct {
	regions [][]*endpoint
	nearest [][]int // for each region: itself, then the others by distance
}

func (r *routes) set(directory Directory) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c, known := &chart{regions: make([][]*endpoint, len(directory))}, map[string]*endpoint{}
	for region, addresses := range directory {
		for _, address := range addresses {
			e := r.known[address]
			if e == nil || e.region != region {
				e = &endpoint{address: address, region: region}
			}
			c.regions[region] = append(c.regions[region], e)
			known[address] = e
		}
		c.nearest = append(c.nearest, append([]int{region}, world.ByDistance(region, len(directory))...))
	}
	r.known = known
	r.chart.Store(c)
}

// suspect notes a failure or a silence. A proxy that is still answering others is
// not avoided: the trouble is with the operation's objects, and would follow it.
func (r *routes) suspect(e *endpoint, silence, now time.Duration) {
	if heard := time.Duration(e.heard.Load()); heard == 0 || now-heard >= silence/2 {
		e.avoided.Store(int64(now + r.avoid))
	}
}

// usable reports whether to send to a proxy. Once it has been avoided for long
// enough, one operation at a time finds out whether it is back.
func (r *routes) usable(e *endpoint, now time.Duration) bool {
	until := e.avoided.Load()
	return until == 0 || int64(now) >= until && e.avoided.CompareAndSwap(until, int64(now+r.avoid))
}

// usual is where an operation goes first. While its own proxy is avoided, each
// shopper keeps to one stand-in.
func (r *routes) usual(op *workload.Op, loyal bool, now time.Duration) *endpoint {
	c := r.chart.Load()
	own := c.regions[op.Region]
	if e := r.holder(op, own); e != nil && !loyal && r.usable(e, now) {
		return e
	}
	e := own[op.Proxy%len(own)]
	if loyal || r.usable(e, now) {
		return e
	}
	seat := rand.Int()
	if op.Cart() >= 0 {
		seat = op.Cart() / len(own)
	}
	return r.search(c, op.Region, 0, seat, e, now)
}

// holder is the proxy among some that probably has an operation's first key, or nil.
func (r *routes) holder(op *workload.Op, among []*endpoint) *endpoint {
	if r.holders == nil {
		return nil
	}
	guess := r.holders[op.Region].Guess(string(op.Keys[0]))
	if i := slices.IndexFunc(among, func(e *endpoint) bool { return e.address == guess }); i >= 0 {
		return among[i]
	}
	return nil
}

// learn takes the holder that a reply has named. Loading teaches nothing, so that the play begins cold.
func (r *routes) learn(op *workload.Op, holder string) {
	if r.holders != nil && op.Kind != workload.Create {
		r.holders[op.Region].Learn(string(op.Keys[0]), holder)
	}
}

// turn is where an operation goes when it turns away from a proxy for the nth
// time: within its region, then to the nearest, then to the next, and round again.
func (r *routes) turn(region, n int, from *endpoint, now time.Duration) *endpoint {
	c := r.chart.Load()
	ring := n / triesPerRegion % min(3, len(c.regions))
	return r.search(c, region, ring, rand.Int(), from, now)
}

// search finds a usable proxy, from the ring-th nearest region outward. If every
// one is avoided, it takes any of the shopper's own region.
func (r *routes) search(c *chart, region, ring, seat int, not *endpoint, now time.Duration) *endpoint {
	for step := range c.regions {
		list := c.regions[c.nearest[region][(ring+step)%len(c.regions)]]
		for i := range list {
			if e := list[(seat%len(list)+i)%len(list)]; e != not && r.usable(e, now) {
				return e
			}
		}
	}
	own := c.regions[region]
	return own[rand.IntN(len(own))]
}
