package baselines

import (
	"bytes"
	"encoding/json"
	"sync"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
)

var shopModule = sync.OnceValue(func() *procedure.Module {
	module, err := procedure.Compile(shop.Module, shop.Source)
	if err != nil {
		panic(err) // the source is built in
	}
	return module
})

// callShop runs one of the shop's procedures, and sorts the holds of the carts
// that it writes: values are checked byte for byte, and a database does not keep
// the order of a map.
func callShop(_ object.Context, op *object.Operation, values []object.Value) object.Effects {
	effects := shopModule().Run(op, values)
	for i, put := range effects.Puts {
		var cart shop.Cart
		if bytes.Count(put.Value, []byte(`"count"`)) > 1 && json.Unmarshal(put.Value, &cart) == nil {
			effects.Puts[i].Value, _ = json.Marshal(cart)
		}
	}
	return effects
}
