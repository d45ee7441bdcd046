package main

import (
	"context"
	"encoding/json"
	"reflect"
	"slices"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/examples/shop/demo"
	"github.com/halden-market/fletch/examples/storefront"
)

// clearExamples empties a cluster of `fletch dev` that has nothing but its examples, as they
// were created, so that it counts as new. It leaves any other cluster alone, and reports whether it deleted anything.
func clearExamples(ctx context.Context, c *client.Client) (cleared bool, err error) {
	status, err := c.Status(ctx)
	if err != nil || status.Restore != nil || !slices.ContainsFunc(status.Modules, func(m client.Module) bool { return m.Name == storefront.Module }) {
		return false, err
	}
	var examples []string
	for o, err := range c.Objects(ctx, "") {
		if err != nil || !isExample(o) {
			return false, err
		}
		examples = append(examples, o.Key)
	}
	const keysInTxn = 16
	for keys := range slices.Chunk(examples, keysInTxn) {
		txn := client.Txn{If: map[string]uint64{}, Delete: keys}
		for _, key := range keys {
			txn.If[key] = 1
		}
		if _, err := c.Txn(ctx, txn); err != nil {
			return false, err
		}
	}
	return len(examples) > 0, nil
}

// isExample goes by the value too, since anybody may have put her own under an example's key.
func isExample(o client.Object) bool {
	return o.Version == 1 && (sameJSON(o.Value, demo.Opening(o.Key)) || sameJSON(o.Value, storefront.Opening(o.Key)))
}

// sameJSON ignores white space and the order of members.
func sameJSON(a, b json.RawMessage) bool {
	var first, second any
	return json.Unmarshal(a, &first) == nil && json.Unmarshal(b, &second) == nil && reflect.DeepEqual(first, second)
}
