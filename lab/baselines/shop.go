package baselines

import (
	"bytes"
	"encoding/json"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/lab/workload"
)

// procedures are those of the shop that a run uses.
type procedures struct{ *procedure.Module }

func compile(layout *workload.Layout) procedures {
	module, err := procedure.Compile(shop.Module, layout.ShopSource())
	if err != nil {
		panic(err) // the source is built in
	}
	return procedures{module}
}

// call runs a procedure, and sorts the holds of the carts that it writes: values
// are checked byte for byte, and a database does not keep the order of a map.
func (p procedures) call(ctx object.Context, op *object.Operation, values []object.Value) object.Effects {
	effects := p.RunIn(ctx, op, values)
	for i, put := range effects.Puts {
		var cart shop.Cart
		if bytes.Count(put.Value, []byte(`"count"`)) > 1 && json.Unmarshal(put.Value, &cart) == nil {
			effects.Puts[i].Value, _ = json.Marshal(cart)
		}
	}
	return effects
}

// expires reports whether an operation is a timer's.
func expires(op *object.Operation) bool { return op.Call != nil && op.Call.Function == shop.Expire }

// contextOf is what an application gives a call that it runs now.
func contextOf(op *object.Operation) object.Context {
	ctx := object.Context{Now: object.Millis(time.Now().UnixMilli())}
	if expires(op) {
		ctx.Allowance = object.FullAllowance
	}
	return ctx
}

var roomy = []object.Value{{Version: 1, JSON: shop.NewCart()}, {Version: 1, JSON: shop.NewBlock(0, 0, 1_000_000)}}

// dated adds the time to the arguments of a call in SQL, and to those of a hold its end and the ID of its
// timer. That ID must be the shop's own, so it comes from the same hold on a block with room.
func (p procedures) dated(op *workload.Op) []byte {
	ctx := contextOf(&op.Operation)
	args := map[string]any{"at": ctx.Now}
	_ = json.Unmarshal(op.Call.Args, &args) // a checkout of what is held has none
	if op.Call.Function == shop.Hold {
		var made shop.Reservation
		_ = json.Unmarshal(p.RunIn(ctx, &op.Operation, roomy).Outcome.Result, &made)
		args["until"], args["timer"] = made.Until, made.Timer
	}
	encoded, _ := json.Marshal(args) // only strings and numbers
	return encoded
}
