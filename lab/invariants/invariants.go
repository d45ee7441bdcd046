// Package invariants checks a run of the shop as its accountant would, from the
// results that shoppers got and a final read of the objects: no seat is sold
// twice, "sold out" is true, and blocks, allotments, counters, carts and orders all agree.
//
// It never runs the shop's procedures, so it also finds what a replay cannot: a
// mistake in them, or in their interpreter.
package invariants

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/library/allot"
)

// The kinds of violation that the books can show.
const (
	SoldTwice    history.Kind = "seat sold twice"
	StillForSale history.Kind = "taken seat for sale"
	Unbalanced   history.Kind = "objects disagree"
	Unexplained  history.Kind = "results disagree"
	Unread       history.Kind = "no final read"
	FalseSoldOut history.Kind = "false sold out"
	NotArrived   history.Kind = "totals or prices did not arrive"
)

// Options are those with which to check a history of the shop, which has that source, and of its
// allotments. Its only error is a module that does not compile.
func Options(shopSource string, options history.Options) (history.Options, error) {
	modules := map[string]*procedure.Module{}
	for name, source := range map[string]string{shop.Module: shopSource, allot.Module: allot.SourceFor(shopSource)} {
		module, err := procedure.Compile(name, source)
		if err != nil {
			return options, fmt.Errorf("compiling %s: %w", name, err)
		}
		modules[name] = module
	}
	options.Call = func(ctx object.Context, op *object.Operation, values []object.Value) object.Effects {
		return cmp.Or(modules[op.Call.Module], modules[shop.Module]).RunIn(ctx, op, values)
	}
	options.CallsUpdate = true
	return options, nil
}

// Verdict is the check of a history, and what the books say of each block.
type Verdict struct {
	history.Report
	Blocks map[object.Key]Block
}

// Block is what had become of a block's seats by the end.
type Block struct {
	Seats, Held, Sold int
	// SoldOutAnswers counts the times that a buyer heard "sold out".
	SoldOutAnswers int
	// OldestPrice is the longest that a price had been replaced when an allotment still charged it.
	OldestPrice time.Duration
}

// Audit is AuditHistory for records that fit in memory as they are.
func Audit(shopSource string, records []history.Record, options history.Options) (*Verdict, error) {
	options, err := Options(shopSource, options)
	if err != nil {
		return nil, err
	}
	return AuditHistory(history.Pack(records, options)), nil
}

// AuditHistory checks a history of the shop in every way: it replays it, and
// balances the books. The history must have been packed with Options.
func AuditHistory(h *history.History) *Verdict {
	balance := make(chan *Verdict)
	go func() { balance <- Check(h) }()
	verdict := Verdict{Report: *h.Check()}
	books := <-balance
	verdict.Violations = append(verdict.Violations, books.Violations...)
	verdict.Blocks = books.Blocks
	return &verdict
}

// Check balances the books. Once all writes have ended, every key that a call may
// have changed must have been read, and that read recorded with its whole value.
func Check(h *history.History) *Verdict {
	b := &books{accounts: map[object.Key]*account{}, stocks: map[string]*stock{}, uncertainty: h.Uncertainty()}
	for r := range h.Records() {
		b.enter(r)
	}
	blocks := b.balance()
	return &Verdict{b.report, blocks}
}

// Balance checks that the objects of the exact shop agree with each other, as they must in a backup.
func Balance(values map[object.Key]object.Value) []history.Violation {
	b := &books{accounts: map[object.Key]*account{}, stocks: map[string]*stock{}}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if value := values[key]; !bytes.Equal(value.JSON, emptyCart) {
			a := b.account(key)
			a.final = &value
			a.doubtful = true // which calls have run is not known
		}
	}
	b.balance()
	return b.report.Violations
}

func (b *books) enter(r *history.Record) {
	if r.IsRead() {
		b.enterRead(r)
		return
	}
	if r.Op.Call == nil || r.Op.Call.Module != shop.Module && r.Op.Call.Module != allot.Module {
		return
	}
	b.enterDemand(r)
	if r.Outcome.Status == object.Succeeded {
		b.enterCall(r)
	} else if !r.Outcome.Status.Ran() {
		b.enterDoubt(r)
	}
}

type books struct {
	report   history.Report
	accounts map[object.Key]*account
	order    []*account // as first met, which keeps reports the same
	orders   []object.OpID
	holders  []object.Key // carts and allotments

	stocks      map[string]*stock // by a block's key without its region
	soldOut     []soldOut
	uncertainty time.Duration // of the clocks
}

// seat is a numbered seat of some block, and who has bought or holds it.
type seat struct {
	number int32
	owner  owner
}

// owner is a position in books.orders, or the complement of one in books.holders.
// A run sells tens of millions of seats, so this is kept small.
type owner int32

func (b *books) name(o owner) string {
	if o < 0 {
		return string(b.holders[^o])
	}
	return "order " + b.orders[o].String()
}

// account is what the clients know of one object.
type account struct {
	key     object.Key
	version object.Version // the highest that a call left
	// doubtful says that a call of unknown outcome may have added to the totals.
	doubtful bool
	totals
	final *object.Value // as last read whole

	revisions []revision // of a price book
	stock     *stock     // that a block or an allotment sells

	// The rest is about a block.
	lent     int      // free in its allotments, at the end
	charges  []charge // by its allotments
	sold     int      // by the lines of all orders
	takings  int64    // likewise
	held     int      // by all carts, at the end
	assigned []seat   // the numbered ones among those seats
}

// totals sum the results of the calls that wrote an object and succeeded.
type totals struct {
	orders, edits, reprices int
	tickets                 int   // in those orders
	money                   int64 // of those orders
}

func (b *books) account(key object.Key) *account {
	a := b.accounts[key]
	if a == nil {
		a = &account{key: key}
		b.accounts[key], b.order = a, append(b.order, a)
	}
	return a
}

func (b *books) enterCall(r *history.Record) {
	var order shop.Order
	sells := r.Op.Call.Function == shop.Checkout || r.Op.Call.Function == shop.Basket
	if sells && b.decode(r.Outcome.Result, &order, r.Op.ID) {
		b.enterOrder(r, &order)
	}
	if r.Op.Call.Function == shop.Reprice {
		b.enterRevision(r)
	}
	for i, key := range r.Op.Keys[:r.Op.Writes] {
		a := b.account(key)
		a.version = max(a.version, r.Outcome.Versions[i])
		a.add(r.Op.Call.Function, &order)
	}
}

func (t *totals) add(function string, order *shop.Order) {
	switch function {
	case shop.EditCart:
		t.edits++
	case shop.Reprice:
		t.reprices++
	case shop.Checkout, shop.Basket:
		t.orders++
		t.money += order.Total
		for _, line := range order.Lines {
			t.tickets += line.Count
		}
	}
}

func (b *books) enterOrder(r *history.Record, order *shop.Order) {
	var total int64
	buyer := owner(len(b.orders))
	b.orders = append(b.orders, r.Op.ID)
	for _, line := range order.Lines {
		block := b.account(object.Key(line.Block))
		block.sold += line.Count
		block.takings += int64(line.Count) * line.Price
		total += int64(line.Count) * line.Price
		b.assign(block, line.Count, line.Seats, buyer)
		if r.Op.Call.Module == allot.Module {
			block.charges = append(block.charges, charge{line.Price, r.Sent, r.Answered + b.uncertainty})
		}
	}
	if total != order.Total {
		b.report.Add(Unexplained, "%s has a total of %d, but its lines add up to %d", b.name(buyer), order.Total, total)
	}
}

// assign notes who has some seats.
func (b *books) assign(block *account, count int, numbers []int, to owner) {
	if len(numbers) != 0 && len(numbers) != count {
		b.report.Add(Unexplained, "%s has %d seats of %s, but their numbers are %v", b.name(to), count, block.key, numbers)
	}
	for _, number := range numbers {
		if number != int(int32(number)) {
			b.report.Add(Unexplained, "%s has seat %d of %s, which no block has", b.name(to), number, block.key)
		}
		block.assigned = append(block.assigned, seat{int32(number), to})
	}
}

func (b *books) enterDoubt(r *history.Record) {
	for _, key := range r.Op.Keys[:r.Op.Writes] {
		b.account(key).doubtful = true
	}
}

// enterRead relies on the records coming in the order sent.
func (b *books) enterRead(r *history.Record) {
	if r.Outcome.Status == object.Succeeded {
		b.account(r.Op.Keys[0]).final = &r.Outcome.Got[0]
	}
}

func (b *books) decode(data []byte, into, whose any) bool {
	err := json.Unmarshal(data, into)
	if err != nil {
		b.report.Add(Unbalanced, "%v: %v in %s", whose, err, data)
	}
	return err == nil
}
