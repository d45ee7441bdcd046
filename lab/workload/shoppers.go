package workload

import (
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// Shoppers are the people of a Share. No proxy's shoppers depend on
// another's, so a workload can be split by proxy over many machines. Any
// goroutine may call any method.
type Shoppers struct {
	*Layout
	towns    []*town
	byRegion []*town    // nil for the regions of others
	sources  [][]source // by phase
}

// town is a share's shoppers in one region.
type town struct {
	*Layout
	region  int
	proxies []int           // at least one, in order
	floors  []time.Duration // by an event's home
	// allotments names the region whose allotments its shoppers use.
	allotments string

	mu   sync.Mutex
	rand *rand.Rand
	// browsers draws who reads an event. It is apart from rand, so that a seed has the same operations with any token.
	browsers *rand.Rand
	carts    *carts
	// held has the holds that wait for a checkout or a release, oldest first.
	held map[till]*queue[hold]
	// waiting has those same holds. A shared cart may hold seats of one block twice,
	// but one checkout buys them all.
	waiting map[claim]bool
	// expiring has the holds that nobody will come back for. Their carts are fresh again once they have expired.
	expiring queue[hold]
	// lending has the events with allotments.
	lending []int
	// visitors are the carts made by OpenCart that still exist. They are numbered
	// from len(carts.uses) up to nextVisitor, leaving out the carts of other shares' proxies.
	visitors    queue[int32]
	nextVisitor int32
}

// till identifies the traffic that made a hold, and that alone may check it out: a sale at one proxy, through all the
// phases that have it, or with the zero value the region's usual traffic.
type till struct{ event, blocks, proxy int }

// Shoppers makes the shoppers of at least one region.
func (l *Layout) Shoppers(regions []int) *Shoppers { return l.ShoppersOf(l.Whole(regions...)) }

// ShoppersOf makes the shoppers of at least one proxy.
func (l *Layout) ShoppersOf(share Share) *Shoppers {
	s := &Shoppers{Layout: l, byRegion: make([]*town, l.Regions)}
	for region, proxies := range share {
		if len(proxies) == 0 {
			continue
		}
		t := &town{
			Layout: l, region: region, proxies: proxies, held: map[till]*queue[hold]{}, waiting: map[claim]bool{},
			carts: newCarts(l.share(l.Carts, region), l.Proxies),
		}
		t.rand = rand.New(rand.NewPCG(l.Seed, 2<<32|t.stream()))
		t.browsers = rand.New(rand.NewPCG(l.Seed, 6<<32|t.stream()))
		if l.Allotments != nil {
			t.lending = l.SaleEvents()
		}
		t.allotments = RegionName(l.allotmentRegion(region))
		t.nextVisitor = int32(len(t.carts.uses))
		for home := range l.Regions {
			t.floors = append(t.floors, l.floor(region, home))
		}
		s.towns = append(s.towns, t)
		s.byRegion[region] = t
	}
	for i := range l.Phases {
		s.sources = append(s.sources, s.sourcesOf(&l.Phases[i]))
	}
	return s
}

// stream tells a town's random numbers from those of every other town and share.
func (t *town) stream() uint64 { return uint64(t.proxies[0])<<16 | uint64(t.region) }

func (t *town) has(proxy int) bool { return slices.Contains(t.proxies, proxy) }

// newVisitor numbers a cart that no other share can have.
func (t *town) newVisitor() int32 {
	for !t.has(t.carts.proxyOf(t.nextVisitor)) {
		t.nextVisitor++
	}
	t.nextVisitor++
	return t.nextVisitor - 1
}

// Own lists the regions that these shoppers are in.
func (s *Shoppers) Own() (regions []int) {
	for _, t := range s.towns {
		regions = append(regions, t.region)
	}
	return regions
}

// Ask draws an arrival's operation. Done must follow.
func (s *Shoppers) Ask(a Arrival) *Op {
	t := a.source.town
	t.mu.Lock()
	defer t.mu.Unlock()
	t.freeExpired(a.Due)
	return visit{t, a.source, &Op{Region: t.region, cart: noCart}, a.Due}.draw()
}

// Done tells a shopper how their operation ended, and when. A refusal means
// that every attempt was refused.
func (s *Shoppers) Done(op *Op, status object.Status, now time.Duration) {
	if op.cart == noCart {
		return
	}
	t := s.byRegion[op.Region]
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case op.Kind == OpenCart && status == object.Succeeded, op.Kind == AbandonCart && status.Refused():
		t.visitors.push(op.cart)
	case op.Kind == OpenCart, op.Kind == AbandonCart:
	case op.Kind == AbandonHold && status == object.Succeeded && op.holdFor > 0:
		t.expiring.push(hold{op.claim, now, op.holdFor})
	case op.Kind == AbandonHold && status == object.Succeeded: // its shopper never returns
	case op.Kind == HoldSeats && status == object.Succeeded, op.continues && status.Refused():
		t.keep(op, now)
	case status.Ran(), status.Refused(), op.IsRead():
		t.carts.release(op.cart)
	default: // it may still be under way, so the cart is never fresh again
	}
}

// keep passes an operation's use of its cart on to its hold.
func (t *town) keep(op *Op, now time.Duration) {
	if t.waiting[op.claim] {
		t.carts.release(op.cart)
		return
	}
	t.waiting[op.claim] = true
	if op.continues && op.holdFor > 0 {
		now = op.heldSince
	}
	op.queue.push(hold{op.claim, now, op.holdFor})
}

func (t *town) freeExpired(now time.Duration) {
	for len(t.expiring) > 0 && now > t.expiring[0].since+t.expiring[0].lasts+thinking {
		t.carts.release(t.expiring.pop().cart)
	}
}

// InventoryInBatches is Inventory as transactions, each of which reads as many keys as it may.
func (s *Shoppers) InventoryInBatches(region, proxy int) iter.Seq[*Op] {
	return func(yield func(*Op) bool) {
		var batch *Op
		for read := range s.Inventory(region, proxy) {
			if batch == nil {
				batch = read
				batch.Txn = &object.Txn{}
			} else {
				batch.Keys = append(batch.Keys, read.Keys[0])
			}
			batch.Txn.Get = append(batch.Txn.Get, uint8(len(batch.Keys)-1))
			if len(batch.Keys) == object.MaxKeys {
				if !yield(batch) {
					return
				}
				batch = nil
			}
		}
		if batch != nil {
			yield(batch)
		}
	}
}

// Inventory yields a read of every object of a region that starts at a proxy or
// was ever written for one of its visitors, and of its share of the region's allotments.
func (s *Shoppers) Inventory(region, proxy int) iter.Seq[*Op] {
	t := s.byRegion[region]
	read := func(key string) *Op {
		return &Op{Operation: readOf(key), Kind: Audit, Class: Class{Regional, Reading}, Region: region, Proxy: proxy, cart: noCart}
	}
	return func(yield func(*Op) bool) {
		for key := range s.objectsAt(region, proxy) {
			if !yield(read(key)) {
				return
			}
		}
		for i, key := range s.allotmentsIn(region) {
			if i%s.Proxies == proxy && !yield(read(key)) {
				return
			}
		}
		t.mu.Lock()
		first, end := int32(len(t.carts.uses)), t.nextVisitor
		t.mu.Unlock()
		for cart := first; cart < end; cart++ {
			if t.carts.proxyOf(cart) == proxy && !yield(read(s.cartKey(region, cart))) {
				return
			}
		}
	}
}
