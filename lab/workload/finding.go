package workload

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
)

// findingSource is added to the plain shop. It takes the keys from its arguments, and not from the cart,
// so that it can stand for any checkout of a workload, and gives exactly that one's answer.
const findingSource = `
priority("find", "high")

def find(objects, args, ctx):
    objects += ctx.need(write = args["write"], read = args["read"])
    return _sell(objects, args.get("args"), ctx, args["at_face"])
`

// AsSent returns a request of the operation as it goes to a proxy. In the finding shop a checkout names
// only its first key. The history still has the one that names all, and so holds the two to be the same.
func (op *Op) AsSent(request *object.Operation) *object.Operation {
	if !op.finds {
		return request
	}
	args, _ := json.Marshal(struct { // keys are ASCII, and the arguments are the lab's own
		Write  []object.Key   `json:"write"`
		Read   []object.Key   `json:"read"`
		Args   jsontext.Value `json:"args,omitzero"`
		AtFace bool           `json:"at_face"`
	}{op.Keys[1:op.Writes], op.Keys[op.Writes:], op.Call.Args, op.Call.Function == shop.Basket})
	sent := *request
	sent.Keys, sent.Writes, sent.Call = op.Keys[:1], 1, &object.Call{Module: shop.Module, Function: "find", Args: args}
	return &sent
}
