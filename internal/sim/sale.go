package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/library/allot"
)

var saleSources = [][2]string{{shop.Module, shop.PlainSource}, {allot.Module, allot.SourceFor(shop.PlainSource)}}

var saleModules = sync.OnceValue(func() map[string]*procedure.Module {
	modules := map[string]*procedure.Module{}
	for _, m := range saleSources {
		module, err := procedure.Compile(m[0], m[1])
		if err != nil {
			panic(err)
		}
		modules[m[0]] = module
	}
	return modules
})

// AddSale has some buyers come to a sale with allotments. It takes the place of the plan's other
// follow-ups, whose operator drops those that are in his way.
func (p *Plan) AddSale(buyers int) {
	p.Load.Buyers = buyers
	p.Load.FollowUps = 0
}

// sale plays a box office and its buyers, beside all other clients. Once the faults are over,
// further buyers come until they hear "sold out". Its tally holds the library to its promises.
type sale struct {
	*clients
	draw            rng
	seats           int // in each block
	blocks, carts   []object.Key
	counter, prices object.Key
}

func newSale(cs *clients, seed uint64) *sale {
	return &sale{clients: cs, draw: newRng(seed, saleStream)}
}

// stock creates the event and the carts, before there are faults.
func (s *sale) stock() error {
	if s.Buyers == 0 {
		return nil
	}
	for _, m := range saleSources {
		if v := s.cluster.Deploy(s.cluster.anyRunning().Name, m[0], m[1]); v.Status != object.Succeeded {
			return fmt.Errorf("deploying %s failed: %s", m[0], v.Detail)
		}
	}
	home := pick(s.draw, s.regions...).Name
	s.seats = pick(s.draw, s.Buyers/4+20, s.Buyers, 2*s.Buyers, shop.MaxNumberedSeats+1)
	s.counter = s.create(shop.CounterKey(0, home), shop.NewCounter(0))
	s.prices = s.create(shop.PricesKey(0, home), shop.NewPrices(0))
	for n := range s.draw.count(1, 2) {
		s.blocks = append(s.blocks, s.create(shop.BlockKey(0, n, home), shop.NewBlock(0, n, s.seats)))
	}
	for n := range 12 {
		s.carts = append(s.carts, s.create(shop.CartKey(n, pick(s.draw, s.regions...).Name), shop.NewCart()))
	}
	return s.awaitAnswers()
}

func (s *sale) create(key string, value []byte) object.Key {
	s.insist(s.cluster.Write(map[object.Key]string{object.Key(key): string(value)}))
	return object.Key(key)
}

// insist sends an operation until it has an outcome.
func (s *sale) insist(op *object.Operation) *clientOp {
	e := s.send(op)
	e.patient = true
	return e
}

func (s *sale) awaitAnswers() error {
	if !s.cluster.Until(settleLimit, func() bool { return s.busy == 0 }) {
		return fmt.Errorf("the sale waits for %s", s.unfinished())
	}
	return nil
}

func (s *sale) call(module, function string, args any, write []object.Key, read ...object.Key) *object.Operation {
	encoded, _ := json.Marshal(args)
	op := s.cluster.Call(module, function, write, read, encoded)
	if !s.stopped { // the last buyers have right clocks, so they are owed an outcome
		op.ID = s.newID()
	}
	return op
}

func (s *sale) start(length time.Duration) {
	if s.Buyers == 0 {
		return
	}
	s.open()
	for range s.Buyers {
		s.later(s.draw.between(0, length), s.visit)
	}
	for range s.draw.count(1, 10) {
		s.later(s.draw.between(0, length), s.manage)
	}
}

// open opens the allotments while the faults begin.
func (s *sale) open() {
	var regions allot.Regions
	for _, r := range s.regions {
		regions.Regions = append(regions.Regions, r.Name)
		made := []object.Key{object.Key(allot.PriceCopyKey(string(s.prices), r.Name))}
		for _, block := range s.blocks {
			made = append(made, object.Key(allot.Key(string(block), r.Name)))
		}
		s.knownKeys.sent(&object.Operation{Keys: made, Writes: uint8(len(made))})
	}
	s.insist(s.call(allot.Module, allot.OpenEvent, regions, []object.Key{s.prices})).then = func() {
		for _, block := range s.blocks {
			s.openBlock(block)
		}
	}
}

func (s *sale) openBlock(block object.Key) {
	terms := allot.Terms{Percent: pick(s.draw, 0, 90), Least: pick(s.draw, 0, 1, 2), ReportAfter: pick(s.draw, 0, 1)}
	s.insist(s.call(allot.Module, allot.OpenBlock, terms, []object.Key{block}, s.counter, s.prices))
}

func (s *sale) manage() {
	switch block := pick(s.draw, s.blocks...); s.draw.IntN(8) {
	case 0:
		s.send(s.call(allot.Module, allot.CloseBlock, nil, []object.Key{block}))
	case 1:
		s.openBlock(block)
	default:
		s.send(s.call(shop.Module, shop.Reprice, shop.Args{Tiers: []int64{1 + s.draw.Int64N(99), 1 + s.draw.Int64N(99), 1, 1}}, []object.Key{s.prices}))
	}
}

// purchase is what a buyer wants.
type purchase struct {
	function string
	cart     object.Key
	blocks   []object.Key
	Seats    int     `json:"seats,omitempty"`
	Seconds  float64 `json:"seconds,omitempty"`
}

func (s *sale) visit() {
	d := s.draw
	p := purchase{function: shop.Checkout, cart: pick(d, s.carts...), blocks: []object.Key{pick(d, s.blocks...)}}
	switch n := d.IntN(10); {
	case n < 2:
	case n < 4:
		p.function = shop.Release
	case n < 7:
		p.function = pick(d, shop.Hold, shop.Hold, shop.Reserve)
		p.Seats = d.count(1, 4)
		p.Seconds = d.scale(10*time.Millisecond, 5*time.Second).Seconds()
	default:
		p.Seats = d.count(1, 4)
		p.blocks = pick(d, p.blocks, s.blocks)
	}
	s.buy(p, func(object.Outcome) {})
}

// buy asks the allotments and then the blocks, as the clients' helpers do. It leaves "try again" to the next buyer.
func (s *sale) buy(p purchase, done func(object.Outcome)) {
	region := p.cart.Region()
	near, far := []object.Key{p.cart}, append([]object.Key{p.cart}, p.blocks...)
	for _, block := range p.blocks {
		near = append(near, object.Key(allot.Key(string(block), region)))
	}
	var nearPrices, farPrices []object.Key
	if p.function == shop.Checkout {
		far = append(far, s.counter)
		nearPrices = append(nearPrices, object.Key(allot.PriceCopyKey(string(s.prices), region)))
		farPrices = append(farPrices, s.prices)
	}
	s.send(s.call(allot.Module, p.function, p, near, nearPrices...)).ran = func(outcome object.Outcome) {
		if outcome.Detail == allot.AskTheBlock {
			s.send(s.call(shop.Module, p.function, p, far, farPrices...)).ran = done
		} else {
			done(outcome)
		}
	}
}

// finish demands that the buyers of one region can have every seat that is left, and that totals and prices then arrive.
func (s *sale) finish() error {
	if s.Buyers == 0 {
		return nil
	}
	c := s.cluster
	misled := c.clocks.outvoted != 0
	if misled {
		c.Until(settleLimit, func() bool { return !c.clocks.misledSince(c.now) && c.Wall() > c.clocks.exposed })
	}
	began := c.now // the time that resolve takes is no extra time for the follow-ups
	if err := s.resolve(); err != nil {
		return err
	}
	if err := s.awaitFollowUps(began); err != nil {
		if misled {
			return nil // a follow-up that was dated by clocks that ran ahead waits for that date
		}
		return err
	}
	for _, block := range s.blocks {
		for _, cart := range s.carts {
			s.buy(purchase{function: pick(s.draw, shop.Checkout, shop.Release), cart: cart, blocks: []object.Key{block}}, func(object.Outcome) {})
		}
	}
	if err := s.awaitAnswers(); err != nil {
		return err
	}
	for _, block := range s.blocks {
		s.buyUp(block, 10, s.cluster.now+settleLimit)
	}
	bought := s.awaitBuyers()
	if err := errors.Join(bought, s.awaitFollowUps(c.now)); err != nil {
		return err
	}
	return s.checkTotals()
}

// resolve gets an outcome for each call whose buyer gave up on it. A late copy could otherwise run
// after the last count, or after touchEverything has overwritten the sale's objects.
func (s *sale) resolve() error {
	for _, e := range s.clientOps {
		if e.Op.Call != nil && saleModules()[e.Op.Call.Module] != nil && e.mayHaveRun && !e.Outcome.Status.Ran() {
			e.over = false
			e.patient = true
			s.busy++
			s.attempt(e, s.origin(""))
		}
	}
	return s.awaitAnswers()
}

// buyUp buys from a block until it hears that one seat is too many.
func (s *sale) buyUp(block object.Key, seats int, giveUp time.Duration) {
	s.buy(purchase{function: shop.Checkout, cart: s.carts[0], blocks: []object.Key{block}, Seats: seats}, func(outcome object.Outcome) {
		switch {
		case outcome.Detail == shop.SoldOut && seats == 1:
		case outcome.Detail == shop.SoldOut:
			s.buyUp(block, 1, giveUp)
		case outcome.Status == object.Succeeded:
			s.buyUp(block, seats, s.cluster.now+settleLimit)
		case s.cluster.now > giveUp:
			violate("without faults, a buyer of %s still hears %q after %v", block, outcome.Detail, settleLimit)
		default:
			s.buyUp(block, seats, giveUp)
		}
	})
}

// awaitBuyers has no limit but buyUp's own, since one buyer needs minutes for a large block.
func (s *sale) awaitBuyers() error {
	for {
		before := len(s.clientOps)
		if err := s.awaitAnswers(); err == nil || len(s.clientOps) == before {
			return err
		}
	}
}

// awaitFollowUps waits until all have run. It retries those that have failed, as the manual tells an
// operator to: a proxy with an old atlas may not have known their procedure.
func (s *sale) awaitFollowUps(since time.Duration) error {
	c := s.cluster
	for end := since + settleLimit; len(c.followUps.unfinished()) > 0; c.Advance(time.Second) {
		if c.now > end {
			return fmt.Errorf("follow-ups of the sale are unfinished: %v", c.followUps.unfinished())
		}
		for _, found := range c.FollowUps(c.anyRunning().Name, node.FollowUpQuery{State: wire.Failed, Limit: 1000}).Found {
			c.Step(c.anyRunning(), found, object.RetryFollowUp, func(node.Answer) {})
		}
	}
	return nil
}

func (s *sale) checkTotals() error {
	var counter shop.Counter
	var book allot.Prices
	s.current(s.counter, &counter)
	s.current(s.prices, &book)
	if tally := s.tally(); counter.Sold != s.seats*len(s.blocks) || counter.Sold != tally.sold || counter.Revenue != tally.revenue {
		return fmt.Errorf("%d blocks of %d seats are sold out, buyers got %d for %d, and the counter is %+v", len(s.blocks), s.seats, tally.sold, tally.revenue, counter)
	}
	for _, r := range s.regions {
		var priceCopy allot.PriceCopy
		if key := object.Key(book.Copies[r.Name]); key != "" {
			s.current(key, &priceCopy)
			if priceCopy.Tiers != book.Tiers {
				return fmt.Errorf("%s has %v, and the book %v", key, priceCopy.Tiers, book.Tiers)
			}
		}
	}
	return nil
}

func (s *sale) current(key object.Key, into any) {
	e := s.read(key)
	if s.awaitAnswers() != nil || json.Unmarshal(e.Outcome.Got[0].JSON, into) != nil {
		violate("%s cannot be read: %s", key, brief(e.Outcome))
	}
}

// tally is what buyers have, by the outcomes in the logs.
type tally struct {
	taken   map[string]int          // by block: held or sold
	owned   map[string]map[int]bool // by block: the numbers of those
	sold    int
	revenue int64
	// takenIn is what taken was at the end of each version of a block that has been replaced.
	takenIn map[blockVersion]int
}

type blockVersion struct {
	block   object.Key
	version object.Version
}

// tally goes through the sale's calls in the order of their commits. At each it checks that no
// seat has two owners, and that "sold out" is true.
func (s *sale) tally() tally {
	checker := s.cluster.checker
	var calls []*object.Operation
	for _, e := range s.clientOps {
		calls = append(calls, &e.Op)
	}
	for i := range s.cluster.followUps.runs {
		calls = append(calls, &s.cluster.followUps.runs[i].Op)
	}
	calls = slices.DeleteFunc(calls, func(op *object.Operation) bool {
		_, ran := checker.outcome(op.ID)
		return !ran || op.Call == nil || saleModules()[op.Call.Module] == nil
	})
	slices.SortFunc(calls, func(a, b *object.Operation) int { return checker.rank(a.ID) - checker.rank(b.ID) })
	t := tally{taken: map[string]int{}, owned: map[string]map[int]bool{}, takenIn: map[blockVersion]int{}}
	for _, block := range s.blocks {
		t.owned[string(block)] = map[int]bool{}
	}
	for _, op := range calls {
		outcome, _ := checker.outcome(op.ID)
		t.enter(op, outcome, s.seats)
	}
	return t
}

func (t *tally) enter(op *object.Operation, outcome object.Outcome, seats int) {
	var asked shop.Args
	var result struct {
		shop.Line
		shop.Order
	}
	_ = json.Unmarshal(op.Call.Args, &asked) // many calls have neither
	_ = json.Unmarshal(outcome.Result, &result)
	for i, version := range outcome.Versions {
		replaced := blockVersion{op.Keys[i], version - 1}
		if _, known := t.takenIn[replaced]; !known {
			t.takenIn[replaced] = t.taken[string(op.Keys[i])]
		}
	}
	// A rejection on its cart's shelf may commit after the version that it read was replaced. The check of
	// the history shows that the version was current during the buyer's wait.
	lacks := func(key object.Key) bool {
		taken, replaced := t.takenIn[blockVersion{key, outcome.Versions[slices.Index(op.Keys, key)]}]
		if !replaced {
			taken = t.taken[string(key)]
		}
		return t.owned[string(key)] != nil && seats-taken < asked.Seats
	}
	switch function := op.Call.Function; {
	case outcome.Error:
		violate("%s has failed: %s", brief(op), outcome.Detail)
	case outcome.Detail == shop.SoldOut && !slices.ContainsFunc(op.Keys, lacks):
		violate("%s heard \"sold out\" with %v of %d seats taken", brief(op), t.taken, seats)
	case outcome.Status != object.Succeeded:
	case function == shop.Hold, function == shop.Reserve:
		t.take(result.Line, seats)
	case function == shop.Release, function == allot.Expire && result.Block != "":
		t.taken[result.Block] -= result.Count
		for _, seat := range result.Seats {
			delete(t.owned[result.Block], seat)
		}
	case function == shop.Checkout:
		t.revenue += result.Total
		for _, line := range result.Lines {
			t.sold += line.Count
			if asked.Seats > 0 {
				t.take(line, seats)
			}
		}
	}
}

func (t *tally) take(line shop.Line, seats int) {
	t.taken[line.Block] += line.Count
	if t.taken[line.Block] > seats {
		violate("%s has %d seats, and buyers have %d", line.Block, seats, t.taken[line.Block])
	}
	for _, seat := range line.Seats {
		if t.owned[line.Block][seat] {
			violate("seat %d of %s has two owners", seat, line.Block)
		}
		t.owned[line.Block][seat] = true
	}
}
