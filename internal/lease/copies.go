package lease

import (
	"math"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/route"
	"github.com/halden-market/fletch/internal/wire"
)

const (
	// popular is the reads a second from which a lease saves more messages than renewing it costs.
	popular = 3
	// renewAhead, plus a round trip, is how long before its end a lease is renewed.
	renewAhead = 120 * time.Millisecond
	maxCopies  = 16384
)

// Copies are the leases that a hub has, and its count of the reads that leave its region.
type Copies struct {
	// Served counts the reads that were answered from a copy.
	Served uint64

	router *route.Router
	ticket uint64
	byKey  map[object.Key]*copied
	order  []*copied
}

type copied struct {
	key           object.Key
	rate          float64 // reads a second, as of readAt
	readAt        time.Duration
	reads, served uint32 // since the last Rent

	ticket  uint64 // of the one Rent whose answer counts; 0 if there is none
	askedAt time.Duration
	lease   *wire.Lease
	until   time.Duration
}

// NewCopies starts with none. The first ticket must be random, so that no lease
// meant for an earlier run of the proxy is taken for one of its own.
func NewCopies(router *route.Router, firstTicket uint64) *Copies {
	return &Copies{router: router, ticket: firstTicket, byKey: map[object.Key]*copied{}}
}

// Answer answers a read that is about to leave the region, if it can.
func (cs *Copies) Answer(m *wire.Read) bool {
	r, key := cs.router, m.Seek.Key
	c := cs.byKey[key]
	if c == nil {
		if len(cs.order) >= maxCopies {
			return false
		}
		c = &copied{key: key}
		cs.byKey[key], cs.order = c, append(cs.order, c)
	}
	c.rate, c.readAt, c.reads = c.rateAt(r.Now)+1, r.Now, c.reads+1
	if r.Now >= c.until {
		return false
	}
	c.served++
	cs.Served++
	r.Carry(m.Asker.Proxy, &wire.Answer{
		Ticket: m.Asker.Ticket, Holder: r.Holder(c.lease.Place.Shelf),
		Outcome: object.Outcome{Got: []object.Value{c.lease.Value}}, Places: []object.Place{c.lease.Place},
	})
	return true
}

func (c *copied) rateAt(now time.Duration) float64 {
	return c.rate * math.Exp(-(now - c.readAt).Seconds())
}

// Accept takes a lease. It runs from when it was asked for, and is cut by a tenth
// in case the two clocks run at different rates.
func (cs *Copies) Accept(m *wire.Lease) {
	if c := cs.byKey[m.Key]; c != nil && c.ticket == m.Ticket {
		c.ticket, c.lease, c.until = 0, m, c.askedAt+m.Length*9/10
	}
}

// Vacate gives up a lease, and any that is still on its way.
func (cs *Copies) Vacate(from object.ProxyID, m *wire.Recall) {
	if c := cs.byKey[m.Key]; c != nil {
		c.ticket, c.lease, c.until = 0, nil, 0
	}
	cs.router.Send(from, &wire.Vacated{To: m.From, Key: m.Key, Hub: cs.router.Self, Term: m.Term, Serial: m.Serial})
}

// Tick asks for leases on what is read often, and forgets what is not.
func (cs *Copies) Tick() {
	now, least := cs.router.Now, float64(popular)
	if cs.router.View.Settings.Leases == atlas.EagerLeases {
		least = 0.05
	}
	cs.order = slices.DeleteFunc(cs.order, func(c *copied) bool {
		rate := c.rateAt(now)
		if rate >= least {
			cs.rent(c)
		} else if rate < least/8 {
			delete(cs.byKey, c.key)
		}
		return rate < least/8
	})
}

func (cs *Copies) rent(c *copied) {
	r := cs.router
	s := r.View.Shelf(r.Aim(&wire.Seek{Key: c.key}))
	if s == nil || s.Region == r.Region {
		return
	}
	ahead := r.View.RoundTrip(r.Region, s.Region) + renewAhead
	if r.Now < c.until-ahead || (c.ticket != 0 || c.lease == nil) && r.Now < c.askedAt+ahead {
		return
	}
	cs.ticket++
	c.ticket, c.askedAt = cs.ticket, r.Now
	r.Post(&wire.Rent{To: s.ID, Key: c.key, Hub: r.Self, Ticket: c.ticket, Reads: c.reads, Served: c.served})
	c.reads, c.served = 0, 0
}
