package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/examples/shop/demo"
	"github.com/halden-market/fletch/examples/storefront"
	"github.com/halden-market/fletch/internal/cli/backup"
	"github.com/halden-market/fletch/internal/core/atlas"
)

// restoreOverExamples counts a cluster of `fletch dev` as new, if it has nothing but its examples, as they were created.
// It deletes those only if they are all that the cluster objects to, and puts them back if it is refused even so.
func restoreOverExamples(ctx context.Context, c *client.Client, source *backup.Source, options backup.RestoreOptions) (client.Restore, error) {
	restore, refusal := source.Restore(ctx, c, options)
	if e, ok := errors.AsType[*client.Error](refusal); !ok || !strings.Contains(e.Detail, atlas.ErrNotEmpty.Error()) {
		return restore, refusal
	}
	examples, err := untouchedExamples(ctx, c)
	if len(examples) == 0 {
		return restore, cmp.Or(err, refusal)
	}
	if err = deleteExamples(ctx, c, examples); err == nil {
		options.JustEmptied = true
		if restore, err = source.Restore(ctx, c, options); client.OutcomeOf(err) != client.Refused {
			return restore, err // it may have ended, and the examples would then be mixed with its objects
		}
	}
	if err != nil && restore.Stage == "" {
		err = errors.Join(err, putExamplesBack(context.WithoutCancel(ctx), c, examples))
	}
	return restore, err
}

// untouchedExamples returns none if the cluster has any other object.
func untouchedExamples(ctx context.Context, c *client.Client) (examples []client.Object, err error) {
	status, err := c.Status(ctx)
	if err != nil || !slices.ContainsFunc(status.Modules, func(m client.Module) bool { return m.Name == storefront.Module }) {
		return nil, err
	}
	for o, err := range c.Objects(ctx, "") {
		if err != nil || !isExample(o) {
			return nil, err
		}
		examples = append(examples, o)
	}
	return examples, nil
}

func deleteExamples(ctx context.Context, c *client.Client, examples []client.Object) error {
	const keysInTxn = 16
	for some := range slices.Chunk(examples, keysInTxn) {
		txn := client.Txn{If: map[string]uint64{}}
		for _, o := range some {
			txn.If[o.Key] = o.Version
			txn.Delete = append(txn.Delete, o.Key)
		}
		if _, err := c.Txn(ctx, txn); err != nil {
			return err
		}
	}
	return nil
}

// putExamplesBack leaves alone those that exist.
func putExamplesBack(ctx context.Context, c *client.Client, examples []client.Object) error {
	for _, o := range examples {
		_, err := c.Txn(ctx, client.Txn{If: map[string]uint64{o.Key: 0}, Put: map[string]any{o.Key: o.Value}})
		if err != nil && client.OutcomeOf(err) != client.Rejected {
			return fmt.Errorf("the examples were deleted, and could not be put back: %w", err)
		}
	}
	return nil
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
