package shop_test

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/sim/property"
)

type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

// store runs the shop's procedures on objects in a map.
type store struct {
	t       failer
	module  *procedure.Module
	objects map[string][]byte
}

const carts, events, blocks = 3, 2, 2

func cart(n int) string        { return shop.CartKey(n, "osaka") }
func block(e, n int) string    { return shop.BlockKey(e, n, "osaka") }
func counter(event int) string { return shop.CounterKey(event, "osaka") }
func prices(event int) string  { return shop.PricesKey(event, "osaka") }

func newStore(t failer, seats int) *store {
	module, err := procedure.Compile(shop.Module, shop.PlainSource)
	if err != nil {
		t.Fatalf("%v", err)
	}
	s := &store{t, module, map[string][]byte{}}
	for n := range carts {
		s.objects[cart(n)] = shop.NewCart()
	}
	for e := range events {
		s.objects[counter(e)], s.objects[prices(e)] = shop.NewCounter(e), shop.NewPrices(e)
		for n := range blocks {
			s.objects[block(e, n)] = shop.NewBlock(e, n, seats)
		}
	}
	return s
}

func (s *store) prepare(function string, args any, write []string, read ...string) (*object.Operation, []object.Value) {
	encoded, _ := json.Marshal(args)
	op := &object.Operation{Writes: uint8(len(write)), Call: &object.Call{Module: shop.Module, Function: function, Args: encoded}}
	var values []object.Value
	for _, key := range slices.Concat(write, read) {
		op.Keys = append(op.Keys, object.Key(key))
		values = append(values, object.Value{Version: 1, JSON: s.objects[key]})
	}
	return op, values
}

func (s *store) call(function string, args any, write []string, read ...string) object.Outcome {
	s.t.Helper()
	effects := s.module.Run(s.prepare(function, args, write, read...))
	if effects.Outcome.Status == object.Succeeded && len(effects.Puts) != len(write) {
		s.t.Fatalf("%s changed %d of %v", function, len(effects.Puts), write)
	}
	for _, put := range effects.Puts {
		s.objects[write[put.Key]] = put.Value
	}
	return effects.Outcome
}

func parse[T any](t failer, data []byte) (value T) {
	t.Helper()
	if err := json.Unmarshal(data, &value); err != nil {
		t.Fatalf("%s: %v", data, err)
	}
	return value
}

func keys(keys ...string) []string { return keys }

func TestADayInTheShop(t *testing.T) {
	s := newStore(t, 6)
	sale := keys(cart(0), block(0, 1), counter(0))
	for i, step := range []struct {
		function    string
		args        any
		write, read []string
		want        string // the result, or the reason for rejection
	}{
		{shop.Hold, shop.Args{Seats: 2}, keys(cart(1), block(0, 1)), nil, `{"block":"event/0/block/1@osaka","count":2,"seats":[1,2]}`},
		{shop.Hold, shop.Args{Seats: 3}, keys(block(0, 1), cart(0)), nil, `{"block":"event/0/block/1@osaka","count":3,"seats":[3,4,5]}`},
		{shop.Hold, shop.Args{Seats: 2}, keys(cart(2), block(0, 1)), nil, "sold out"},
		{shop.Release, nil, keys(cart(1), block(0, 1)), nil, `{"block":"event/0/block/1@osaka","count":2,"seats":[1,2]}`},
		{shop.Release, nil, keys(cart(1), block(0, 1)), nil, "nothing held"},
		{shop.Reprice, shop.Args{Tiers: []int64{9, 7, 5, 3}}, keys(prices(0)), nil, `{"revision":1}`},
		{shop.Reprice, shop.Args{Tiers: []int64{9, 7, 5, -3}}, keys(prices(0)), nil, "a price is 1 to 10000000 cents"},
		{shop.Checkout, shop.Args{}, sale, keys(prices(0)), `{"total":21,"lines":[{"block":"event/0/block/1@osaka","count":3,"price":7,"seats":[3,4,5]}]}`},
		{shop.Checkout, nil, sale, keys(prices(0)), "nothing held"},
		{shop.Checkout, shop.Args{Seats: -1}, sale, keys(prices(0)), "ask for 1 to 10 seats"},
		{shop.Basket, shop.Args{Seats: 1}, keys(cart(0), block(0, 1), counter(1)), nil, "no counter for event/0/block/1@osaka"},
		{shop.Checkout, shop.Args{Seats: 1}, keys(cart(9), block(0, 1), counter(0)), keys(prices(0)), "no such object: cart/9@osaka"},
		{shop.Basket, shop.Args{Seats: 3}, keys(counter(1), block(0, 1), cart(2), block(1, 0), counter(0)), nil,
			`{"total":63000,"lines":[{"block":"event/0/block/1@osaka","count":3,"price":9000,"seats":[1,2,6]},` +
				`{"block":"event/1/block/0@osaka","count":3,"price":12000,"seats":[1,2,3]}]}`},
		{shop.Checkout, shop.Args{Seats: 1}, sale, keys(prices(0)), "sold out"},
		{shop.EditCart, shop.Args{Note: "ring twice"}, keys(cart(0)), nil, `{"edits":1}`},
	} {
		outcome := s.call(step.function, step.args, step.write, step.read...)
		if got := string(outcome.Result) + outcome.Detail; got != step.want {
			t.Fatalf("step %d, %s:\n got %s\nwant %s", i, step.function, got, step.want)
		}
	}
}

// A caller who may write carts can put any value in one, and may name any keys.
func TestNoChoiceOfKeysGetsAnotherPrice(t *testing.T) {
	s := newStore(t, 6)
	s.call(shop.Reprice, shop.Args{Tiers: []int64{50000, 50000, 50000, 50000}}, keys(prices(0)))
	cheap := []byte(`{"kind":"prices","event":0,"revision":0,"tiers":[1,1,1,1]}`)
	s.objects["cart/book@osaka"], s.objects["cart/0/prices@osaka"], s.objects["notes/event/0/prices@osaka"] = cheap, cheap, cheap
	s.objects["cart/counter@osaka"], s.objects["cart/0/block/0@osaka"] = shop.NewCounter(0), shop.NewBlock(0, 0, 6)
	sale := keys(cart(0), block(0, 0), counter(0))
	for name, c := range map[string]struct {
		function    string
		write, read []string
	}{
		"no price book":                {shop.Checkout, sale, nil},
		"another event's book":         {shop.Checkout, sale, keys(prices(1))},
		"another event's counter too":  {shop.Checkout, keys(cart(0), block(0, 0), counter(1)), keys(prices(1))},
		"a book outside event/":        {shop.Checkout, sale, keys("notes/event/0/prices@osaka")},
		"a book that is absent":        {shop.Checkout, sale, keys("event/0/prices")},
		"a cart that poses as a book":  {shop.Checkout, sale, keys("cart/book@osaka")},
		"a cart that is named as one":  {shop.Checkout, sale, keys("cart/0/prices@osaka")},
		"a cart that poses as counter": {shop.Checkout, keys(cart(0), block(0, 0), "cart/counter@osaka"), keys(prices(0))},
		"a cart that poses as a block": {shop.Hold, keys(cart(0), "cart/0/block/0@osaka"), nil},
	} {
		if outcome := s.call(c.function, shop.Args{Seats: 1}, c.write, c.read...); outcome.Status != object.Rejected {
			t.Errorf("%s: got %s", name, outcome.Result)
		}
	}
}

// TestTheBooksBalance checks README.md's "What always holds" after any calls.
func TestTheBooksBalance(t *testing.T) {
	property.Check(t, func(r *property.Rand) {
		s := newStore(t, property.Pick(r, 1, 7, 30, 1000, 1001))
		var orders []shop.Order
		for range r.Between(1, 80) {
			c, e := cart(r.Between(0, carts-1)), r.Between(0, events-1)
			b, args := block(e, r.Between(0, blocks-1)), shop.Args{Seats: r.Between(1, 4)}
			var outcome object.Outcome
			switch r.Between(0, 4) {
			case 0:
				outcome = s.call(shop.Hold, args, keys(c, b))
			case 1:
				outcome = s.call(shop.Release, nil, keys(c, b))
			case 2:
				outcome = s.call(shop.Checkout, nil, keys(c, b, counter(e)), prices(e))
			case 3:
				outcome = s.call(shop.Checkout, args, keys(c, block(e, 0), block(e, 1), counter(e)), prices(e))
			case 4:
				outcome = s.call(shop.Basket, args, keys(c, b, block(1-e, 0), counter(0), counter(1)))
			}
			if outcome.Status == object.Succeeded {
				orders = append(orders, parse[shop.Order](t, outcome.Result))
			} else if !slices.Contains([]string{"sold out", "nothing held", "too many seats"}, outcome.Detail) {
				t.Fatalf("rejected: %s", outcome.Detail)
			}
		}
		s.audit(orders)
	})
}

func (s *store) audit(orders []shop.Order) {
	sold, held, seats := map[string]int{}, map[string]int{}, map[string][]int{}
	var paid, spent, revenue int64
	tickets := 0
	for _, order := range orders {
		paid += order.Total
		for _, line := range order.Lines {
			sold[line.Block] += line.Count
			seats[line.Block] = append(seats[line.Block], line.Seats...)
		}
	}
	for n := range carts {
		c := parse[shop.Cart](s.t, s.objects[cart(n)])
		spent, tickets = spent+c.Spent, tickets+c.Tickets
		for key, hold := range c.Holds {
			held[key] += hold.Count
			seats[key] = append(seats[key], hold.Seats...)
		}
	}
	for e := range events {
		c := parse[shop.Counter](s.t, s.objects[counter(e)])
		revenue, tickets = revenue+c.Revenue, tickets-c.Sold
		for n := range blocks {
			key := block(e, n)
			b := parse[shop.Block](s.t, s.objects[key])
			c.Sold -= b.Sold
			slices.Sort(seats[key])
			numbered := b.Seats <= shop.MaxNumberedSeats
			if b.Sold != sold[key] || b.Held != held[key] || b.Free+b.Held+b.Sold != b.Seats || b.Free < 0 ||
				!reflect.DeepEqual(b.Taken(), seats[key]) || numbered && len(seats[key]) != b.Held+b.Sold {
				s.t.Fatalf("%s is %+v, but %d were sold, %d held, and these seats named: %v", key, b, sold[key], held[key], seats[key])
			}
		}
		if c.Sold != 0 {
			s.t.Fatalf("counter %d is %d off its blocks", e, c.Sold)
		}
	}
	if tickets != 0 || paid != spent || paid != revenue {
		s.t.Fatalf("carts and counters are %d tickets apart; paid %d, spent %d, revenue %d", tickets, paid, spent, revenue)
	}
}

func BenchmarkShop(b *testing.B) {
	for _, kind := range []struct {
		name  string
		seats int
	}{{"numbered", 1000}, {"general", 5_000_000}} {
		s, two := newStore(b, kind.seats), shop.Args{Seats: 2}
		for range 101 {
			s.call(shop.Checkout, shop.Args{Seats: 3}, keys(cart(0), block(0, 0), block(0, 1), counter(0)), prices(0))
		}
		s.call(shop.Hold, two, keys(cart(1), block(0, 0)))
		run := func(name, function string, args any, write []string, read ...string) {
			op, values := s.prepare(function, args, write, read...)
			b.Run(kind.name+"/"+name, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if outcome := s.module.Run(op, values).Outcome; outcome.Status != object.Succeeded {
						b.Fatal(outcome.Detail)
					}
				}
			})
		}
		op, _ := s.prepare(shop.Checkout, two, keys(cart(0), block(0, 0), counter(0)), prices(0))
		op.User = &object.User{Subject: "0"}
		b.Run(kind.name+"/rules-of-checkout", func(b *testing.B) {
			rules := s.module.Rules()
			for b.Loop() {
				if _, allowed := rules.MayCall(op); !allowed {
					b.Fatal(rules.Explain(op))
				}
			}
		})
		run("hold", shop.Hold, two, keys(cart(0), block(0, 0)))
		run("checkout-held", shop.Checkout, nil, keys(cart(1), block(0, 0), counter(0)), prices(0))
		run("checkout-outright", shop.Checkout, two, keys(cart(0), block(0, 0), counter(0)), prices(0))
		run("checkout-two-blocks", shop.Checkout, two, keys(cart(0), block(0, 0), block(0, 1), counter(0)), prices(0))
		run("basket", shop.Basket, two, keys(cart(0), block(0, 0), block(1, 0), counter(0), counter(1)))
		run("edit-cart", shop.EditCart, shop.Args{Note: "gate-7"}, keys(cart(0)))
	}
}

// Show 0 is on tour, and has blocks, a counter and a price book in each city.
func TestABlockIsSoldOnlyWithTheCounterAndThePricesOfItsOwnRegion(t *testing.T) {
	s := newStore(t, 6)
	farBlock, farCounter, farPrices := shop.BlockKey(0, 0, "tokyo"), shop.CounterKey(0, "tokyo"), shop.PricesKey(0, "tokyo")
	s.objects[farBlock], s.objects[farCounter], s.objects[farPrices] = shop.NewBlock(0, 0, 6), shop.NewCounter(0), shop.NewPrices(0)
	for _, other := range [][2]string{{counter(0), farPrices}, {farCounter, prices(0)}} {
		if sale := s.call(shop.Checkout, shop.Args{Seats: 1}, keys(cart(0), block(0, 0), other[0]), other[1]); sale.Status != object.Rejected {
			t.Errorf("a seat in Osaka is sold with %v", other)
		}
	}
	s.call(shop.Basket, shop.Args{Seats: 1}, keys(cart(0), block(0, 0), farBlock, counter(0), farCounter))
	for _, key := range keys(counter(0), farCounter) {
		if sold := parse[shop.Counter](t, s.objects[key]).Sold; sold != 1 {
			t.Errorf("%s has counted %d seats", key, sold)
		}
	}
}

func TestAnEventsNameMayBeginLikeThatOfItsCounterOrItsPrices(t *testing.T) {
	s := newStore(t, 6)
	for _, event := range keys("event/counterpoint", "event/prices-slashed") {
		seats, sales, book := event+"/block/0@osaka", event+"/counter@osaka", event+"/prices@osaka"
		s.objects[seats], s.objects[sales], s.objects[book] = shop.NewBlock(0, 0, 6), shop.NewCounter(0), shop.NewPrices(0)
		if sale := s.call(shop.Checkout, shop.Args{Seats: 1}, keys(cart(0), seats, sales), book); sale.Status != object.Succeeded {
			t.Errorf("%s: %s", event, sale.Detail)
		}
	}
}
