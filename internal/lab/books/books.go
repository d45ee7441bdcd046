// Package books checks a run of the shop as its accountant would, from the
// results that shoppers got and a final read of the objects: no seat is sold
// twice, and blocks, counters, carts and orders all agree.
//
// It never runs the shop's procedures, so it also finds what a replay cannot: a
// mistake in them, or in their interpreter.
package books

import (
	"encoding/json"
	"fmt"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/lab/history"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/procedure"
)

// The kinds of violation that the books can show.
const (
	SoldTwice    history.Kind = "seat sold twice"
	StillForSale history.Kind = "taken seat for sale"
	Unbalanced   history.Kind = "objects disagree"
	Unexplained  history.Kind = "results disagree"
	Unread       history.Kind = "no final read"
)

// Audit checks a history of the shop in every way: with history.Check, replaying
// the shop's procedures, and with Check. Its only error is a shop that does not
// compile.
func Audit(records []history.Record, options history.Options) (*history.Report, error) {
	module, err := procedure.Compile(shop.Module, shop.Source)
	if err != nil {
		return nil, fmt.Errorf("compiling the shop: %w", err)
	}
	options.Call = module.Run
	balance := make(chan []history.Violation)
	go func() { balance <- Check(records) }()
	report := history.Check(records, options)
	report.Violations = append(report.Violations, <-balance...)
	return report, nil
}

// Check balances the books. Once all writes have ended, every key that a call may
// have changed must have been read, and that read recorded with its whole value.
func Check(records []history.Record) []history.Violation {
	b := &books{accounts: map[object.Key]*account{}, seats: map[seat]string{}, entered: map[object.OpID]bool{}}
	for i := range records {
		b.enterCall(&records[i])
	}
	for i := range records {
		b.enterDoubt(&records[i])
		b.enterRead(&records[i])
	}
	b.balance()
	return b.report.Violations
}

type books struct {
	report   history.Report
	accounts map[object.Key]*account
	order    []*account      // as first met, which keeps reports the same
	seats    map[seat]string // who has bought or holds each
	entered  map[object.OpID]bool
}

type seat struct {
	block  string
	number int
}

// account is what the clients know of one object.
type account struct {
	key     object.Key
	version object.Version // the highest that a call left
	// doubtful says that a call of unknown outcome may have added to the totals.
	doubtful bool
	totals
	final *history.Record

	// The rest is about a block.
	sold     int   // by the lines of all orders
	takings  int64 // likewise
	held     int   // by all carts, at the end
	assigned []int // the numbers of those seats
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

func isShopCall(r *history.Record) bool { return r.Op.Call != nil && r.Op.Call.Module == shop.Module }

func (b *books) enterCall(r *history.Record) {
	if !isShopCall(r) || !r.Outcome.Status.Ran() || b.entered[r.Op.ID] {
		return
	}
	b.entered[r.Op.ID] = true
	if r.Outcome.Status != object.Succeeded || len(r.Outcome.Versions) != len(r.Op.Keys) {
		return
	}
	var order shop.Order
	if r.Op.Call.Function == shop.Checkout && b.decode(r.Outcome.Result, &order, r.Op.ID) {
		b.enterOrder(r.Op.ID, &order)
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
	case shop.Checkout:
		t.orders++
		t.money += order.Total
		for _, line := range order.Lines {
			t.tickets += line.Count
		}
	}
}

func (b *books) enterOrder(id object.OpID, order *shop.Order) {
	var total int64
	buyer := "order " + id.String()
	for _, line := range order.Lines {
		block := b.account(object.Key(line.Block))
		block.sold += line.Count
		block.takings += int64(line.Count) * line.Price
		total += int64(line.Count) * line.Price
		b.assign(line.Block, line.Count, line.Seats, buyer)
	}
	if total != order.Total {
		b.report.Add(Unexplained, "%s has a total of %d, but its lines add up to %d", buyer, order.Total, total)
	}
}

// assign notes who has some seats.
func (b *books) assign(block string, count int, numbers []int, owner string) {
	if len(numbers) != 0 && len(numbers) != count {
		b.report.Add(Unexplained, "%s has %d seats of %s, but their numbers are %v", owner, count, block, numbers)
	}
	for _, number := range numbers {
		if other, taken := b.seats[seat{block, number}]; taken {
			b.report.Add(SoldTwice, "seat %d of %s belongs to both %s and %s", number, block, other, owner)
		}
		b.seats[seat{block, number}] = owner
	}
	a := b.account(object.Key(block))
	a.assigned = append(a.assigned, numbers...)
}

func (b *books) enterDoubt(r *history.Record) {
	if status := r.Outcome.Status; isShopCall(r) && !status.Ran() && !status.Refused() && !b.entered[r.Op.ID] {
		for _, key := range r.Op.Keys[:r.Op.Writes] {
			b.account(key).doubtful = true
		}
	}
}

func (b *books) enterRead(r *history.Record) {
	if !r.IsRead() || r.Outcome.Status != object.Succeeded || len(r.Outcome.Got) != 1 || history.IsDigest(r.Outcome.Got[0].JSON) {
		return
	}
	if a := b.account(r.Op.Keys[0]); a.final == nil || a.final.Sent < r.Sent {
		a.final = r
	}
}

func (b *books) decode(data []byte, into, whose any) bool {
	err := json.Unmarshal(data, into)
	if err != nil {
		b.report.Add(Unbalanced, "%v: %v in %s", whose, err, data)
	}
	return err == nil
}
