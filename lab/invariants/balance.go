package invariants

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/library/allot"
)

// sheet has the final values of the objects.
type sheet struct {
	blocks   []entry[allot.Block]
	counters []entry[shop.Counter]
	books    map[int]*account // by event
	carts    sale             // all of them together
	// partial says that some object was deleted or not read, so that no sum over
	// all objects can be expected to agree.
	partial bool
}

type entry[T any] struct {
	*account
	value T
}

type sale struct {
	tickets int
	money   int64
}

func (b *books) balance() map[object.Key]Block {
	s := sheet{books: map[int]*account{}}
	for _, a := range b.order {
		b.close(a, &s)
	}
	for _, a := range b.order {
		b.checkSeats(a)
	}
	b.balanceEvents(&s)
	b.checkSoldOut()
	blocks := make(map[object.Key]Block, len(s.blocks))
	for i := range s.blocks {
		e := &s.blocks[i]
		blocks[e.key] = Block{e.value.Seats, e.value.Held, e.value.Sold, e.stock.soldOut, b.oldestPrice(e, s.books[e.value.Event])}
	}
	return blocks
}

func (b *books) balanceEvents(s *sheet) {
	events := map[int]sale{}
	for i := range s.blocks {
		block := &s.blocks[i]
		b.balanceBlock(block, s.partial)
		sum := events[block.value.Event]
		events[block.value.Event] = sale{sum.tickets + block.value.Sold, sum.money + block.takings}
	}
	if s.partial {
		return
	}
	var all sale
	for _, counter := range s.counters {
		event := events[counter.value.Event]
		delete(events, counter.value.Event)
		agree(b, counter.key, "sold", counter.value.Sold, "its blocks", event.tickets)
		agreeWithOrders(b, counter.account, "revenue", counter.value.Revenue, event.money)
		all = sale{all.tickets + counter.value.Sold, all.money + counter.value.Revenue}
	}
	for _, event := range slices.Sorted(maps.Keys(events)) {
		if events[event].tickets > 0 {
			b.report.Add(Unbalanced, "event %d has sold %d seats, and has no counter", event, events[event].tickets)
		}
	}
	agree(b, "the carts", "tickets", s.carts.tickets, "the counters", all.tickets)
	agree(b, "the carts", "spent", s.carts.money, "the counters", all.money)
}

// close puts an object's final value on the sheet.
func (b *books) close(a *account, s *sheet) {
	called := a.version > 0 || a.doubtful
	if a.final == nil || a.final.Version == 0 {
		if called && a.final == nil {
			b.report.Add(Unread, "%s was written, and never read whole", a.key)
		}
		s.partial = s.partial || called
		return
	}
	final := a.final
	if final.Version < a.version {
		b.report.Add(Unread, "%s reached version %d, and its last whole read has version %d", a.key, a.version, final.Version)
		s.partial = true
		return
	}
	if !called && bytes.Equal(final.JSON, emptyCart) {
		return // most are, and decoding millions of them is slow
	}
	var head struct{ Kind string }
	if !bytes.HasPrefix(final.JSON, []byte("{")) || !b.decode(final.JSON, &head, a.key) {
		return
	}
	switch head.Kind {
	case shop.KindBlock:
		block := finalEntry[allot.Block](b, a)
		a.stock = cmp.Or(b.stockOf(a.key), &stock{})
		a.stock.block = a.key
		a.stock.seats = block.value.Seats
		s.blocks = append(s.blocks, block)
	case allot.KindAllotment:
		b.closeAllotment(finalEntry[allot.Allotment](b, a))
	case shop.KindCounter:
		s.counters = append(s.counters, finalEntry[shop.Counter](b, a))
	case shop.KindPrices:
		book := finalEntry[allot.Prices](b, a)
		s.books[book.value.Event] = a
		agreeWithOrders(b, a, "revision", book.value.Revision, a.reprices)
		b.checkCopies(book)
	case shop.KindCart:
		b.balanceCart(finalEntry[shop.Cart](b, a), s)
	}
}

var emptyCart = shop.NewCart()

func finalEntry[T any](b *books, a *account) entry[T] {
	e := entry[T]{account: a}
	b.decode(a.final.JSON, &e.value, a.key)
	return e
}

func (b *books) balanceCart(cart entry[shop.Cart], s *sheet) {
	agreeWithOrders(b, cart.account, "orders", cart.value.Orders, cart.orders)
	agreeWithOrders(b, cart.account, "tickets", cart.value.Tickets, cart.tickets)
	agreeWithOrders(b, cart.account, "spent", cart.value.Spent, cart.money)
	agreeWithOrders(b, cart.account, "edits", cart.value.Edits, cart.edits)
	s.carts = sale{s.carts.tickets + cart.value.Tickets, s.carts.money + cart.value.Spent}
	for _, block := range slices.Sorted(maps.Keys(cart.value.Holds)) {
		held := cart.value.Holds[block]
		a := b.account(object.Key(block))
		b.holders = append(b.holders, cart.key)
		b.assign(a, held.Count, held.Seats, ^owner(len(b.holders)-1))
		a.held += held.Count
	}
}

func (b *books) checkSeats(block *account) {
	seats := block.assigned
	slices.SortStableFunc(seats, func(x, y seat) int { return cmp.Compare(x.number, y.number) })
	for i := 1; i < len(seats); i++ {
		if first, second := seats[i-1], seats[i]; first.number == second.number {
			b.report.Add(SoldTwice, "seat %d of %s belongs to both %s and %s", first.number, block.key, b.name(first.owner), b.name(second.owner))
		}
	}
}

func (b *books) balanceBlock(block *entry[allot.Block], partial bool) {
	v := &block.value
	if min(v.Free, v.Lent, v.Held, v.Sold) < 0 || v.Free+v.Lent+v.Held+v.Sold != v.Seats {
		b.report.Add(Unbalanced, "%s has %d seats, but %d free, %d lent, %d held and %d sold", block.key, v.Seats, v.Free, v.Lent, v.Held, v.Sold)
	}
	if block.sold > v.Seats {
		b.report.Add(SoldTwice, "%s has %d seats, and orders for %d", block.key, v.Seats, block.sold)
	}
	agreeWithOrders(b, block.account, "sold", v.Sold, block.sold)
	if !partial {
		agree(b, block.key, "held", v.Held, "the carts", block.held)
		agree(b, block.key, "lent", v.Lent, "its allotments", block.lent)
	}
	if v.Map == "" {
		return
	}
	taken := v.Taken()
	agree(b, block.key, "lent + held + sold", v.Lent+v.Held+v.Sold, "its map", len(taken))
	for _, s := range block.assigned {
		if _, marked := slices.BinarySearch(taken, int(s.number)); !marked {
			b.report.Add(StillForSale, "seat %d of %s belongs to %s, and is free in the map", s.number, block.key, b.name(s.owner))
		}
	}
}

func agree[N int | int64](b *books, whose object.Key, field string, have N, source string, want N) {
	if have != want {
		b.report.Add(Unbalanced, "%s: %s is %d, but by %s it is %d", whose, field, have, source, want)
	}
}

// agreeWithOrders compares a total with the results that clients got. A call of
// unknown outcome can only have added to it.
func agreeWithOrders[N int | int64](b *books, a *account, field string, have, want N) {
	if have < want || have > want && !a.doubtful {
		b.report.Add(Unexplained, "%s: %s is %d, but by the clients' results it is %d", a.key, field, have, want)
	}
}
