package allot_test

import (
	"testing"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/library/allot"
)

// BenchmarkAtTheBlock shows what lending to 40 regions costs the block's holder.
func BenchmarkAtTheBlock(b *testing.B) {
	w := newWorld(b, 1, 50_000)
	cart := w.cart(0, home)
	hold := &object.Operation{
		Keys: []object.Key{object.Key(cart), object.Key(block(0))}, Writes: 2,
		Call: &object.Call{Module: shop.Module, Function: shop.Hold, Args: []byte(`{"seats":2}`)},
	}
	measure := func(name string, ctx object.Context, op *object.Operation) {
		b.Run(name, func(b *testing.B) {
			module, values := modules[op.Call.Module], w.values(op)
			for b.Loop() {
				module.RunIn(ctx, op, values)
			}
		})
	}
	measure("hold", object.Context{}, hold)
	w.open(allot.Terms{}, regions(40)...)
	w.rest()
	measure("hold while it lends", object.Context{}, hold)
	w.must(w.buy("r0", 2))
	w.follow(0)
	measure("report", w.pending[0].Context(0), w.pending[0].Operation())
}
