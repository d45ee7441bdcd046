package procedure_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
)

// bench has a module, and objects for its calls.
type bench struct {
	*testing.B
	name    string
	module  *procedure.Module
	objects map[object.Key]*object.Object
}

func newBench(b *testing.B, name, source string, values map[object.Key]string) *bench {
	module, err := procedure.Compile(name, source)
	if err != nil {
		b.Fatal(err)
	}
	objects := map[object.Key]*object.Object{}
	for key, value := range values {
		objects[key] = &object.Object{Key: key, Version: 1, Value: []byte(value)}
	}
	return &bench{b, name, module, objects}
}

func (b *bench) Object(key object.Key) *object.Object { return b.objects[key] }

// time measures a call that writes some keys, and then stores its effects.
func (b *bench) time(function, args string, keys ...object.Key) {
	op := &object.Operation{Keys: keys, Writes: uint8(len(keys)), Call: &object.Call{Module: b.name, Function: function, Args: []byte(args)}}
	var values []object.Value
	for _, key := range keys {
		values = append(values, b.objects[key].Visible())
	}
	run := func() (object.Effects, procedure.Cost) {
		return b.module.RunOn(b, object.Context{Now: 1_800_000_000_000, Region: "osaka"}, op, values, nil, procedure.MaxTime)
	}
	effects, cost := run()
	if effects.Outcome.Status != object.Succeeded {
		b.Fatal(effects.Outcome.Detail)
	}
	b.Run(function, func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			run()
		}
		b.ReportMetric(float64(cost.Time/procedure.StepTime), "steps")
	})
	for _, put := range effects.Puts {
		b.objects[append(keys, effects.Outcome.Found...)[put.Key]].Value = put.Value
	}
}

func read(b *testing.B, path string) string {
	text, err := os.ReadFile("../../../" + path)
	if err != nil {
		b.Fatal(err)
	}
	return string(text)
}

// members joins what a format makes of each number below a count.
func members(count int, format string) string {
	all := make([]string, count)
	for i := range all {
		all[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(all, ",")
}

func BenchmarkStorefront(b *testing.B) {
	const account, section = "show/1/account/ann", "show/1/section/stalls"
	store := newBench(b, "storefront", read(b, "examples/storefront/storefront.star"), map[object.Key]string{
		account: `{"shopper":"ann","place":7,"admitted":true,"holds":{},"orders":[]}`,
		section: `{"price":4500,"hold_seconds":60,"rows":{"A":20,"B":20,"C":20,"D":20},"taken":{` + members(20, `"A%d":"sold"`) + `}}`,
	})
	store.time("hold", `{"seat":"C7"}`, account, section)
	store.time("checkout", "", account)
}

func BenchmarkTutorial(b *testing.B) {
	const account, block = "account/ann", "gig/1/block/a"
	var source strings.Builder
	for _, part := range regexp.MustCompile("(?s)```python\n# tickets.star\n(.*?)```").FindAllStringSubmatch(read(b, "docs/tutorial.md"), -1) {
		source.WriteString(part[1])
	}
	store := newBench(b, "tickets", source.String(), map[object.Key]string{
		account: "", "order/ann/1": "", block: `{"price":4500,"seats":["free"` + strings.Repeat(`,"free"`, 199) + `]}`,
	})
	store.time("hold", `{"seat":7}`, account, block)
	store.time("checkout", "", account)
}

func BenchmarkOneChange(b *testing.B) {
	const source = "def change(objects, seat):\n  objects[0].value['seats'][seat]['state'] = 'held'"
	for _, seats := range []int{5, 5000} {
		value := `{"seats":{` + members(seats, `"seat-%d":{"state":"free","tier":1}`) + `}}`
		b.Run(fmt.Sprintf("%d-bytes", len(value)), func(b *testing.B) {
			newBench(b, "m", source, map[object.Key]string{"k": value}).time("change", `"seat-3"`, "k")
		})
	}
}

// The shop's own benchmark has the plain shop. This is the one that the lab plays.
func BenchmarkTimedShop(b *testing.B) {
	const cart, block, counter, prices = "cart/1@osaka", "event/1/block/1@osaka", "event/1/counter@osaka", "event/1/prices@osaka"
	store := newBench(b, shop.Module, shop.Source, map[object.Key]string{
		cart: string(shop.NewCart()), block: string(shop.NewBlock(1, 1, 5_000_000)), counter: string(shop.NewCounter(1)), prices: string(shop.NewPrices(1)),
	})
	store.time(shop.Hold, `{"seats":2,"seconds":20}`, cart, block)
	store.time(shop.Checkout, "", cart, block, counter, prices)
}
