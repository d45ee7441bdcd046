package runner

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/fleet"
	"github.com/halden-market/fletch/lab/followups"
	"github.com/halden-market/fletch/lab/invariants"
)

// afterExpiries is what a backup's objects must become in a restored cluster, which runs its
// follow-ups. Each expiry gives back its own seats, so their order makes no difference.
func afterExpiries(shopSource string, values map[object.Key]object.Value, pending []*object.FollowUp) (map[object.Key]object.Value, error) {
	options, err := invariants.Options(shopSource, history.Options{})
	if err != nil {
		return nil, err
	}
	values = maps.Clone(values)
	for _, f := range pending {
		before := make([]object.Value, len(f.Keys))
		for i, key := range f.Keys {
			before[i] = values[key]
		}
		for _, put := range options.Call(f.Context(f.Due()), f.Operation(), before).Puts {
			values[f.Keys[put.Key]] = object.Value{Version: before[put.Key].Version + 1, JSON: put.Value}
		}
	}
	return values, nil
}

// awaitExpiries returns once a cluster has no follow-up left.
func awaitExpiries(ctx context.Context, admin *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, followups.Patience)
	defer cancel()
	for {
		page, err := admin.ListFollowUps(ctx, client.Pending, "", 0)
		if err != nil || page.Pending+len(page.Unanswered) == 0 {
			return err
		}
		if !fleet.Sleep(ctx, time.Second) {
			return fmt.Errorf("%d follow-ups are still pending: %w", page.Pending, context.Cause(ctx))
		}
	}
}
