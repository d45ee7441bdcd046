package invariants

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/sim/history"
)

const blocksPerEvent = 10

// day runs a shop one call at a time, and records it as if the calls overlapped.
type day struct {
	module        *procedure.Module
	rng           *rand.Rand
	events, carts int
	objects       map[object.Key]object.Value
	keys          []object.Key
	holds         [][]string // the keys of checkouts that can follow holds
	now           time.Duration
	records       []history.Record
}

func play(t testing.TB, source string, events, carts, operations int) []history.Record {
	module, err := procedure.Compile(shop.Module, source)
	if err != nil {
		t.Fatal(err)
	}
	d := day{module: module, rng: rand.New(rand.NewPCG(1, 2)), events: events, carts: carts, objects: map[object.Key]object.Value{}}
	d.stock()
	for range operations {
		d.shop()
	}
	d.now += time.Minute
	for _, key := range d.keys {
		d.read(key)
	}
	return d.records
}

func (d *day) stock() {
	for event := range d.events {
		d.create(shop.CounterKey(event, "r"), shop.NewCounter(event))
		d.create(shop.PricesKey(event, "r"), shop.NewPrices(event))
		for block := range blocksPerEvent {
			d.create(shop.BlockKey(event, block, "r"), shop.NewBlock(event, block, []int{30, 1000, 1000, 5000}[block%4]))
		}
	}
	for cart := range d.carts {
		d.create(shop.CartKey(cart, "r"), shop.NewCart())
	}
}

func (d *day) shop() {
	event := d.rng.IntN(d.events)
	cart, block := shop.CartKey(d.rng.IntN(d.carts), "r"), shop.BlockKey(event, d.rng.IntN(blocksPerEvent), "r")
	keys := []string{cart, block, shop.CounterKey(event, "r"), shop.PricesKey(event, "r")}
	seats := fmt.Sprintf(`{"seats":%d}`, 1+d.rng.IntN(4))
	switch n := d.rng.IntN(100); {
	case n < 60:
		d.read(object.Key(keys[d.rng.IntN(4)]))
		d.records[len(d.records)-1].Shrink()
	case n < 75:
		d.call(shop.Hold, seats, 2, keys[:2])
		d.holds = append(d.holds, keys)
	case n < 87 && len(d.holds) > 0:
		if keys, d.holds = d.holds[0], d.holds[1:]; n < 83 {
			d.call(shop.Checkout, "", 3, keys)
		} else {
			d.call(shop.Release, "", 2, keys[:2])
		}
	case n < 93:
		d.call(shop.Checkout, seats, 3, keys)
	case n < 99:
		d.call(shop.EditCart, `{"note":"ring twice"}`, 1, keys[:1])
	default:
		d.call(shop.Reprice, fmt.Sprintf(`{"tiers":[%d,3,2,1]}`, 4+d.rng.IntN(99)), 1, keys[3:])
	}
}

func (d *day) create(key string, value []byte) {
	d.keys = append(d.keys, object.Key(key))
	d.write(object.Operation{Keys: []object.Key{object.Key(key)}, Writes: 1, Txn: &object.Txn{Put: []object.Put{{Value: value}}}})
}

func (d *day) call(function, args string, writes uint8, keys []string) {
	op := object.Operation{Writes: writes, Call: &object.Call{Module: shop.Module, Function: function, Args: []byte(args)}}
	for _, key := range keys {
		op.Keys = append(op.Keys, object.Key(key))
	}
	d.write(op)
}

func (d *day) write(op object.Operation) {
	op.ID = object.NewOpID(1, d.rng.Uint64(), d.rng.Uint64())
	var values []object.Value
	for _, key := range op.Keys {
		values = append(values, d.objects[key])
	}
	var effects object.Effects
	if op.Call != nil {
		effects = d.module.Run(&op, values)
	} else {
		effects = op.Txn.Run(op.Keys, values)
	}
	for _, put := range effects.Puts {
		d.objects[op.Keys[put.Key]] = object.Value{Version: values[put.Key].Version + 1, JSON: put.Value}
	}
	for _, key := range op.Keys {
		effects.Outcome.Versions = append(effects.Outcome.Versions, d.objects[key].Version)
	}
	d.record(&op, effects.Outcome, 40*time.Millisecond)
}

func (d *day) read(key object.Key) {
	d.record(&object.Operation{Keys: []object.Key{key}}, object.Outcome{Got: []object.Value{d.objects[key]}}, time.Millisecond)
}

func (d *day) record(op *object.Operation, outcome object.Outcome, wait time.Duration) {
	d.now += time.Second / 150_000
	sent := d.now - time.Duration(d.rng.Int64N(int64(wait)))
	r := history.Begin(op, sent)
	r.Answer(outcome, sent+wait)
	d.records = append(d.records, r)
}

func audit(t testing.TB, records []history.Record) {
	report, err := Audit(shop.PlainSource, records, history.Options{})
	if err != nil || !report.OK() {
		t.Fatal(err, report)
	}
}

func TestAnHonestDayPasses(t *testing.T) {
	audit(t, play(t, shop.PlainSource, 2, 200, 3000))
}

func TestAllowsForUnknownOutcomesAndResends(t *testing.T) {
	records := play(t, shop.PlainSource, 2, 200, 1000)
	for i := range records {
		switch r := &records[i]; {
		case r.Op.Call == nil:
		case i%97 == 0:
			r.Outcome = object.Outcome{Status: object.TooOld}
		case i%7 == 0:
			records = append(records, *r, history.Begin(&r.Op, r.Sent))
		}
	}
	audit(t, records)
}

// A crooked shop replays perfectly, so only the books can show these.
func TestCatchesACrookedShop(t *testing.T) {
	for _, c := range []struct {
		line, crooked string
		kind          history.Kind
		says          string
	}{
		{`    block["map"] = chart` + "\n", "", SoldTwice, "belongs to both"},
		{`~BITS[(seat - 1) % 4]`, `~BITS[seat % 4]`, StillForSale, "free in the map"},
		{`counter["sold"] += count`, `counter["sold"] += 1`, Unbalanced, "by its blocks"},
		{`counter["revenue"] += count * price`, `counter["revenue"] += price`, Unexplained, "revenue is"},
		{`cart["tickets"] += count`, `cart["tickets"] = count`, Unbalanced, "by the counters"},
		{`cart["orders"] += 1`, `cart["orders"] += 2`, Unexplained, "orders is"},
		{`cart["edits"] += 1`, `cart["edits"] = 1`, Unexplained, "edits is"},
		{`book["revision"] += 1`, `pass`, Unexplained, "revision is"},
		{`total += count * price`, `total += price`, Unexplained, "its lines add up"},
		{`block["free"] += count`, `pass`, Unbalanced, "free, "},
		{`held["count"] += count`, `held["count"] += count + 1`, Unbalanced, "by the carts"},
	} {
		t.Run(c.line, func(t *testing.T) {
			if !strings.Contains(shop.PlainSource, c.line) {
				t.Fatal("the shop has no such line")
			}
			expect(t, play(t, strings.Replace(shop.PlainSource, c.line, c.crooked, 1), 2, 100, 1500), c.kind, c.says)
		})
	}
}

func TestCatchesADoctoredHistory(t *testing.T) {
	records := play(t, shop.PlainSource, 2, 100, 1000)
	order := slices.IndexFunc(records, func(r history.Record) bool {
		return r.Op.Call != nil && r.Op.Call.Function == shop.Checkout && strings.Contains(string(r.Outcome.Result), `"seats":[1`)
	})
	twin := records[order]
	twin.Op.ID[15]++
	expect(t, append(slices.Clone(records), twin), SoldTwice, "belongs to both")

	refused := slices.Clone(records)
	refused[order].Outcome = object.Outcome{Status: object.Unavailable}
	expect(t, refused, Unexplained, "by the clients' results")

	unread := slices.DeleteFunc(slices.Clone(records), func(r history.Record) bool { return r.IsRead() && r.Op.Keys[0] == twin.Op.Keys[0] })
	expect(t, unread, Unread, string(twin.Op.Keys[0]))
}

func expect(t *testing.T, records []history.Record, kind history.Kind, says string) {
	t.Helper()
	options, err := Options(shop.PlainSource, history.Options{})
	if err != nil {
		t.Fatal(err)
	}
	violations := Check(history.Pack(records, options)).Violations
	if !slices.ContainsFunc(violations, func(v history.Violation) bool { return v.Kind == kind && strings.Contains(v.Message, says) }) {
		t.Errorf("want %q saying %q, got %v", kind, says, violations)
	}
}
