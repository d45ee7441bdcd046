package workload

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
)

// thinking is how long a shopper looks at held seats before deciding.
const thinking = time.Second

// visit draws one operation, under its town's lock.
type visit struct {
	*town
	from *source
	op   *Op
	now  time.Duration
}

func (v visit) draw() *Op {
	op := v.op
	op.Kind = Kind(v.from.mix.draw(v.rand))
	op.Proxy = v.from.proxy
	if v.from.sale == nil {
		op.Proxy = v.proxies[v.rand.IntN(len(v.proxies))]
	}
	op.Floor = v.floors[v.region]
	v.fill()

	op.Class.Activity = op.Kind.activity()
	if v.from.sale != nil {
		op.Class.Scope = OnSale
		if v.Allotments != nil {
			op.divert(v.allotments)
		}
	}
	v.logIn()
	op.Usual = op.Proxy
	if v.chance(v.from.Roam) {
		op.Proxy = other(v.rand, v.Proxies, op.Proxy)
	}
	if op.IsRead() {
		op.Floor = 0
	} else {
		op.RegionalFloor = v.floors[v.region]
		op.Duplicate = v.chance(v.from.Duplicate)
	}
	return op
}

// logIn makes the operation its shopper's own, if the shop allows her that. One on an event with
// allotments stays the service's, since the check needs to be told of the library's follow-ups.
func (v visit) logIn() {
	op := v.op
	boxOffice := op.Txn != nil || op.Call != nil && slices.Contains([]string{shop.Reprice, shop.Basket, shop.Reserve}, op.Call.Function)
	if !v.Users || boxOffice || op.lends {
		return
	}
	cart := op.cart
	if cart == noCart {
		cart = v.carts.peek(v.browsers, op.Proxy)
	}
	op.User = &object.User{Subject: strconv.Itoa(v.cartNumber(v.region, cart))}
}

func (v visit) fill() {
	switch v.op.Kind {
	case ReadBlock:
		event := v.about(v.event())
		v.op.Operation = readOf(v.blockKey(event, v.block()))
	case ReadPrice:
		v.op.Operation = readOf(v.pricesKey(v.about(v.event())))
	case ReadCart:
		v.op.Operation = readOf(v.anyCart())
	case EditCart:
		v.call(shop.EditCart, fmt.Appendf(nil, `{"note":"gate-%d"}`, v.rand.IntN(1000)), v.anyCart())
	case Reprice:
		v.call(shop.Reprice, v.prices(), v.pricesKey(v.about(v.event())))
	case HoldSeats, AbandonHold:
		v.hold()
	case ReleaseSeats:
		v.release()
	case Checkout:
		v.checkout()
	default:
		v.passBy()
	}
}

func (v visit) hold() {
	switch {
	case v.Plain && v.op.Kind == HoldSeats:
		v.callOnBlock(shop.Hold, v.seats())
	case v.Plain:
		v.callOnBlock(shop.Reserve, v.seatsFor(v.from.HoldFor))
	default:
		v.op.holdFor = cmp.Or(seconds(v.from.HoldFor), shop.HoldTime)
		v.callOnBlock(shop.Hold, v.seatsFor(v.op.holdFor.Seconds()))
	}
}

func (v visit) release() {
	if !v.resume() {
		v.callOnBlock(shop.Release, nil)
		return
	}
	h := v.op.claim
	v.call(shop.Release, nil, v.cartKey(v.region, h.cart), v.blockKey(h.event, h.block))
}

func (v visit) callOnBlock(function string, args []byte) {
	cart, event, block := v.freshCart(), v.about(v.event()), v.block()
	v.op.claim, v.op.queue = claim{v.op.cart, event, block}, v.holds()
	v.call(function, args, cart, v.blockKey(event, block))
}

func (v visit) checkout() {
	switch {
	case v.chance(v.from.CrossEvent) && v.Events > 1:
		a := v.about(v.event())
		b := v.about(v.eventBesides(a))
		v.call(shop.Basket, v.seats(), v.freshCart(), v.blockKey(a, v.block()),
			v.blockKey(b, v.from.blocks.draw(v.rand)), v.CounterKey(a), v.CounterKey(b))
	case v.resume():
		h := v.op.claim
		v.buy(nil, v.cartKey(v.region, h.cart), h.event, h.block)
	default:
		v.buy(v.seats(), v.freshCart(), v.about(v.event()), v.someBlocks()...)
	}
}

func (v visit) buy(args []byte, cart string, event int, blocks ...int) {
	keys := append(make([]string, 0, object.MaxKeys), cart)
	for _, block := range blocks {
		keys = append(keys, v.blockKey(event, block))
	}
	v.call(shop.Checkout, args, append(keys, v.CounterKey(event))...)
	v.op.Keys = append(v.op.Keys, object.Key(v.pricesKey(event)))
}

// passBy opens a visitor's cart, or abandons one if there is any.
func (v visit) passBy() {
	op := v.op
	if op.Kind == AbandonCart && len(v.visitors) > 0 {
		op.cart = v.visitors.pop()
		op.Txn = &object.Txn{Put: []object.Put{{}}}
	} else {
		op.Kind = OpenCart
		op.cart = v.newVisitor()
		op.Txn = &object.Txn{If: []object.Condition{{}}, Put: []object.Put{{Value: emptyCart}}}
	}
	op.Keys = []object.Key{object.Key(v.cartKey(v.region, op.cart))}
	op.Writes = 1
	if v.from.sale == nil {
		op.Proxy = v.carts.proxyOf(op.cart)
	}
}

// call makes the operation a call that writes all the given keys.
func (v visit) call(function string, args []byte, written ...string) {
	op := v.op
	op.Call = &object.Call{Module: shop.Module, Function: function, Args: args}
	op.finds = v.Finding && (function == shop.Checkout || function == shop.Basket)
	op.Keys, op.Writes = make([]object.Key, len(written), len(written)+1), uint8(len(written))
	for i, key := range written {
		op.Keys[i] = object.Key(key)
	}
	if v.HotFirst && len(written) > 1 {
		op.Keys[0], op.Keys[1] = op.Keys[1], op.Keys[0]
	}
}

// resume goes on with the oldest hold, if its shopper has had time to think.
func (v visit) resume() bool {
	holds := v.holds()
	for len(*holds) > 0 && (*holds)[0].forgotten(v.now) {
		delete(v.waiting, (*holds)[0].claim)
		v.expiring.push(holds.pop())
	}
	if len(*holds) == 0 || v.now-(*holds)[0].since < thinking {
		return false
	}
	h := holds.pop()
	delete(v.waiting, h.claim)
	v.op.claim = h.claim
	v.op.queue = holds
	v.op.continues = true
	v.op.heldSince, v.op.holdFor = h.since, h.lasts
	v.op.cart, v.op.Proxy = h.cart, v.carts.proxyOf(h.cart)
	v.about(h.event)
	return true
}

func (v visit) holds() *queue[hold] {
	var at till
	if sale := v.from.sale; sale != nil {
		at = till{sale.Event, sale.Blocks, v.from.proxy}
	}
	if v.held[at] == nil {
		v.held[at] = new(queue[hold])
	}
	return v.held[at]
}

func (v visit) anyCart() string {
	v.op.cart = v.carts.any(v.rand, v.op.Proxy)
	return v.cartKey(v.region, v.op.cart)
}

func (v visit) freshCart() string {
	v.op.cart, v.op.Crowded = v.carts.drawFresh(v.rand, v.op.Proxy, v.from.sale != nil)
	return v.cartKey(v.region, v.op.cart)
}

// about notes that the operation concerns an event. Of two, the farther counts.
func (v visit) about(event int) int {
	v.op.lends = v.op.lends || slices.Contains(v.lending, event)
	if home := v.Home(event); home != v.region {
		v.op.Class.Scope = Remote
		v.op.Floor = max(v.op.Floor, v.floors[home])
	}
	return event
}

func (v visit) event() int {
	if v.from.sale != nil {
		return v.from.sale.Event
	}
	return v.usualEvent()
}

func (v visit) usualEvent() int {
	home := v.region
	if v.chance(v.from.Remote) {
		home = other(v.rand, v.Regions, v.region)
	}
	return v.from.events[:v.share(v.Events, home)].draw(v.rand)*v.Regions + home
}

// redraws bounds the search for something different, which a steep skew or a
// region with one event could make endless.
const redraws = 16

func (v visit) eventBesides(first int) int {
	for range redraws {
		if event := v.usualEvent(); event != first {
			return event
		}
	}
	return other(v.rand, v.Events, first)
}

func (v visit) blocks() weights {
	if v.from.sale != nil {
		return v.from.blocks[:v.from.sale.Blocks]
	}
	return v.from.blocks
}

func (v visit) block() int { return v.blocks().draw(v.rand) }

func (v visit) someBlocks() []int {
	least, most := v.from.checkoutBlocks()
	all := len(v.blocks())
	chosen := make([]int, min(least+v.rand.IntN(most-least+1), all))
	for i := range chosen {
		block := v.block()
		for try := 0; slices.Contains(chosen[:i], block); try++ {
			block = (block + 1) % all
			if try < redraws {
				block = v.block()
			}
		}
		chosen[i] = block
	}
	return chosen
}

var seatArgs = [...][]byte{[]byte(`{"seats":1}`), []byte(`{"seats":2}`), []byte(`{"seats":3}`), []byte(`{"seats":4}`)}

func (v visit) seats() []byte { return seatArgs[v.rand.IntN(len(seatArgs))] }

func (v visit) seatsFor(seconds float64) []byte {
	if v.from.PickedSeat > 0 && v.SeatsPerBlock <= shop.MaxNumberedSeats && v.Allotments == nil {
		seat := 1 + int(min(v.rand.ExpFloat64()*v.from.PickedSeat, float64(v.SeatsPerBlock-1)))
		return fmt.Appendf(nil, `{"seats":1,"seat":%d,"seconds":%g}`, seat, seconds)
	}
	return fmt.Appendf(nil, `{"seats":%d,"seconds":%g}`, 1+v.rand.IntN(len(seatArgs)), seconds)
}

func (v visit) prices() []byte {
	tiers, percent := shop.FacePrices(), 80+v.rand.Int64N(70)
	for i := range tiers {
		tiers[i] = tiers[i] * percent / 100
	}
	return fmt.Appendf(nil, `{"tiers":[%d,%d,%d,%d]}`, tiers[0], tiers[1], tiers[2], tiers[3])
}

func (v visit) chance(share float64) bool { return v.rand.Float64() < share }
