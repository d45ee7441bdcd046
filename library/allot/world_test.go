package allot_test

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/library/allot"
)

const home = "osaka"

var (
	counter = shop.CounterKey(0, home)
	prices  = shop.PricesKey(0, home)
	modules = map[string]*procedure.Module{shop.Module: compile(shop.Module, shop.PlainSource), allot.Module: compile(allot.Module, allot.SourceFor(shop.PlainSource))}
)

func compile(name, source string) *procedure.Module {
	module, err := procedure.Compile(name, source)
	if err != nil {
		panic(err)
	}
	return module
}

func block(n int) string { return shop.BlockKey(0, n, home) }

// world runs both modules on one event in a map. Follow-ups wait until the test runs them, in
// whatever order it likes.
type world struct {
	t       testing.TB
	modules map[string]*procedure.Module
	objects map[string][]byte
	pending []*object.FollowUp
	blocks  []string
	sold    map[string][]shop.Line // by block
	revenue int64
	calls   uint64
	writes  map[object.Key]object.Version
	user    *object.User // who makes the next calls; nil for the box office
}

func newWorld(t testing.TB, blocks, seats int) *world {
	w := &world{t: t, modules: maps.Clone(modules), writes: map[object.Key]object.Version{}, sold: map[string][]shop.Line{}, objects: map[string][]byte{counter: shop.NewCounter(0), prices: shop.NewPrices(0)}}
	for n := range blocks {
		w.blocks = append(w.blocks, block(n))
		w.objects[block(n)] = shop.NewBlock(0, n, seats)
	}
	return w
}

// open lends from all blocks. No follow-up has run yet when it returns.
func (w *world) open(terms allot.Terms, regions ...string) {
	w.t.Helper()
	w.must(w.call("allot.open_event", allot.Regions{Regions: regions}, keys(prices)))
	for _, b := range w.blocks {
		w.must(w.call("allot.open_block", terms, keys(b), counter, prices))
	}
}

func keys(keys ...string) []string { return keys }

func (w *world) must(outcome object.Outcome) {
	w.t.Helper()
	if outcome.Status != object.Succeeded {
		w.t.Fatal(outcome.Detail)
	}
}

func (w *world) call(name string, args any, write []string, read ...string) object.Outcome {
	w.t.Helper()
	module, function, _ := strings.Cut(name, ".")
	encoded, _ := json.Marshal(args)
	op := &object.Operation{Writes: uint8(len(write)), Call: &object.Call{Module: module, Function: function, Args: encoded}, User: w.user}
	w.calls++
	op.ID = object.NewOpID(0, w.calls, 0)
	for _, key := range slices.Concat(write, read) {
		op.Keys = append(op.Keys, object.Key(key))
	}
	outcome := w.run(object.Context{}, op)
	if function == shop.Checkout && outcome.Status == object.Succeeded {
		order := parse[shop.Order](w.t, outcome.Result)
		w.revenue += order.Total
		for _, line := range order.Lines {
			w.sold[line.Block] = append(w.sold[line.Block], line)
		}
	}
	return outcome
}

func (w *world) values(op *object.Operation) []object.Value {
	values := make([]object.Value, len(op.Keys))
	for i, key := range op.Keys {
		if value := w.objects[string(key)]; value != nil {
			values[i] = object.Value{Version: 1 + w.writes[key], JSON: value}
		}
	}
	return values
}

func (w *world) run(ctx object.Context, op *object.Operation) object.Outcome {
	w.t.Helper()
	effects := w.modules[op.Call.Module].RunIn(ctx, op, w.values(op))
	if effects.Outcome.Error {
		w.t.Fatalf("%s on %v: %s", op.Call.Function, op.Keys, effects.Outcome.Detail)
	}
	// The lab's checker is told so.
	if effects.Outcome.Status == object.Succeeded && ctx.Allowance == 0 && len(effects.Puts) != int(op.Writes) {
		w.t.Fatalf("%s changed %d of %v", op.Call.Function, len(effects.Puts), op.Keys[:op.Writes])
	}
	for _, put := range effects.Puts {
		w.objects[string(op.Keys[put.Key])] = put.Value
		w.writes[op.Keys[put.Key]]++
	}
	w.pending = append(w.pending, effects.Outcome.FollowUps...)
	return effects.Outcome
}

func (w *world) follow(i int) {
	w.t.Helper()
	f := w.pending[i]
	w.pending = slices.Delete(w.pending, i, i+1)
	// Each fork divides the allowance, and a follow-up that has none left fails with its seats.
	if made := w.run(f.Context(0), f.Operation()).FollowUps; len(made) > 1 && f.Allowance < object.FullAllowance {
		w.t.Fatalf("%s forks a chain that has forked before", f.Call.Function)
	}
}

// rest runs follow-ups, oldest first, until there are none.
func (w *world) rest() {
	w.t.Helper()
	for runs := 0; len(w.pending) > 0; runs++ {
		if runs > 5000 {
			w.t.Fatal("the follow-ups never end")
		}
		w.follow(0)
	}
}

// cart returns the key of a cart, which it creates if need be.
func (w *world) cart(n int, region string) string {
	key := shop.CartKey(n, region)
	if w.objects[key] == nil {
		w.objects[key] = shop.NewCart()
	}
	return key
}

// atAllotments makes a buyer's call in a region.
func (w *world) atAllotments(region, function string, seats int, cart string, blocks ...string) object.Outcome {
	w.t.Helper()
	write := keys(cart)
	for _, b := range blocks {
		write = append(write, allot.Key(b, region))
	}
	if function == shop.Checkout {
		return w.call("allot.checkout", shop.Args{Seats: seats}, write, allot.PriceCopyKey(prices, region))
	}
	return w.call("allot."+function, map[string]int{"seats": seats, "seconds": 60}, write)
}

// atBlocks makes a buyer's call of the exact shop, and holds it to its word.
func (w *world) atBlocks(function string, seats int, cart string, blocks ...string) (outcome object.Outcome) {
	w.t.Helper()
	if function == shop.Checkout {
		outcome = w.call("shop.checkout", shop.Args{Seats: seats}, slices.Concat(keys(cart), blocks, keys(counter)), prices)
	} else {
		outcome = w.call("shop."+function, map[string]int{"seats": seats, "seconds": 60}, append(keys(cart), blocks...))
	}
	if outcome.Detail == shop.SoldOut && !slices.ContainsFunc(blocks, func(b string) bool { return w.free(b).count < seats }) {
		w.t.Fatalf("%d seats of %v are said to be sold out", seats, blocks)
	}
	if outcome.Detail == shop.TryAgain && len(w.pending) == 0 {
		w.t.Fatalf("a buyer of %v is to try again, but nothing is under way", blocks)
	}
	return outcome
}

// seats are some seats of one block.
type seats struct {
	count   int
	numbers []int
}

func (s *seats) add(count int, numbers []int) {
	s.count += count
	s.numbers = append(s.numbers, numbers...)
}

// free finds a block's free seats, wherever they are.
func (w *world) free(key string) (free seats) {
	b := w.block(key)
	free.count = b.Free
	if b.Map != "" {
		taken := make([]bool, b.Seats+1)
		for _, seat := range b.Taken() {
			taken[seat] = true
		}
		for seat := 1; seat <= b.Seats; seat++ {
			if !taken[seat] {
				free.numbers = append(free.numbers, seat)
			}
		}
	}
	for region := range parse[allot.Prices](w.t, w.objects[prices]).Copies {
		a := w.allotment(key, region)
		free.add(a.Free, a.Seats)
	}
	for _, f := range w.pending {
		if target := string(f.Keys[0]); f.Call.Args != nil && (target == key || target == allot.Key(key, f.Keys[0].Region())) {
			args := parse[struct {
				shop.Held
				Returned shop.Held
			}](w.t, f.Call.Args)
			free.add(args.Count, args.Seats)
			free.add(args.Returned.Count, args.Returned.Seats)
		}
	}
	return free
}

func (w *world) held(block string) (held seats) {
	for key, value := range w.objects {
		if strings.HasPrefix(key, "cart/") {
			h := parse[shop.Cart](w.t, value).Holds[block]
			held.add(h.Count, h.Seats)
		}
	}
	return held
}

func (w *world) bought(block string) (bought seats) {
	for _, line := range w.sold[block] {
		bought.add(line.Count, line.Seats)
	}
	return bought
}

// checkSeats demands that each seat is in exactly one place.
func (w *world) checkSeats() {
	w.t.Helper()
	for _, key := range w.blocks {
		b := w.block(key)
		var all seats
		for _, part := range []seats{w.free(key), w.held(key), w.bought(key)} {
			all.add(part.count, part.numbers)
		}
		if all.count != b.Seats || b.Free < 0 || b.Free+b.Lent+b.Held+b.Sold != b.Seats {
			w.t.Fatalf("%d seats can be found of %s", all.count, w.objects[key])
		}
		slices.Sort(all.numbers)
		if b.Map != "" && (len(all.numbers) != b.Seats || len(slices.Compact(slices.Clone(all.numbers))) != b.Seats) {
			w.t.Fatalf("the seats of %s are %v", key, all.numbers)
		}
	}
}

// checkLoans demands that a block without loans has all its free seats, and that none can come to be elsewhere.
func (w *world) checkLoans() {
	w.t.Helper()
	for _, key := range w.blocks {
		b := w.block(key)
		for region := range parse[allot.Prices](w.t, w.objects[prices]).Copies {
			if a := w.allotment(key, region); a.Open && (a.Loans < 1 || b.Loans < a.Loans) {
				w.t.Fatalf("%s has %d loans, and an open allotment %d", key, b.Loans, a.Loans)
			}
		}
		if b.Loans == 0 && w.free(key).count != b.Free {
			w.t.Fatalf("%s has no loans, and only %d of its %d free seats", key, b.Free, w.free(key).count)
		}
	}
}

// checkTotals demands that all has arrived, which it must have once no follow-up is left.
func (w *world) checkTotals() {
	w.t.Helper()
	sold := 0
	for _, key := range w.blocks {
		b := w.block(key)
		sold += b.Sold
		if b.Held != w.held(key).count || b.Sold != w.bought(key).count {
			w.t.Fatalf("%d are held and %d sold of %s", w.held(key).count, w.bought(key).count, w.objects[key])
		}
	}
	if c := parse[shop.Counter](w.t, w.objects[counter]); c.Sold != sold || c.Revenue != w.revenue {
		w.t.Fatalf("%d seats were sold for %d, and the counter is %+v", sold, w.revenue, c)
	}
	book := parse[allot.Prices](w.t, w.objects[prices])
	for key := range maps.Values(book.Copies) {
		if c := parse[allot.PriceCopy](w.t, w.objects[key]); c.Tiers != book.Tiers {
			w.t.Fatalf("%s has %v, and the book %v", key, c.Tiers, book.Tiers)
		}
	}
}

func (w *world) block(key string) allot.Block { return parse[allot.Block](w.t, w.objects[key]) }

func (w *world) allotment(block, region string) allot.Allotment {
	return parse[allot.Allotment](w.t, w.objects[allot.Key(block, region)])
}

// parse gives the zero value for an absent object.
func parse[T any](t testing.TB, data []byte) (value T) {
	t.Helper()
	if err := json.Unmarshal(data, &value); err != nil && data != nil {
		t.Fatalf("%s: %v", data, err)
	}
	return value
}
