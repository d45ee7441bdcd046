//go:build slow

package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/follow"
)

// heldUp is a table that calls a function after each step.
type heldUp struct {
	*follow.Table
	after func(follow.Step)
}

func (h heldUp) Keep(ctx context.Context, step follow.Step) error {
	defer h.after(step)
	return h.Table.Keep(ctx, step)
}

func TestATableIsNoFresherThanThePagesThatItHas(t *testing.T) {
	t.Parallel()
	c, url, _ := threeOrders(t)
	table, err := follow.ToPostgres(url, "orders", "the test", time.Hour)
	check(t, err)
	defer func() { _ = table.Close() }()
	cluster, err := client.New(client.Config{URLs: []string{c.Process("osaka-1").URL}, Token: c.Token})
	check(t, err)
	defer cluster.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	wentOn := ""
	after := func(step follow.Step) {
		switch {
		case wentOn != "":
			expectRows(t, url, "orders_cursor WHERE caught_up_at > '"+wentOn+"'", 0)
			stop()
		case step.CaughtUp:
			time.Sleep(8 * time.Second) // the next page is read meanwhile
			wentOn = psql(t, url, "SELECT now()")
		}
	}
	follower := follow.Follower{Cluster: cluster, Feed: "orders", To: heldUp{table, after}, Note: t.Logf}
	follower.Read.From = client.FromOldest
	check(t, follower.Run(ctx))
}

func TestAFollowerOutlastsALockTimeout(t *testing.T) {
	t.Parallel()
	url := postgres(t)
	table, err := follow.ToPostgres(url, "orders", "the test", time.Hour)
	check(t, err)
	defer func() { _ = table.Close() }()
	_, err = table.Resume(t.Context())
	check(t, err)
	psql(t, url, `CREATE FUNCTION locked() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE lock_not_available; END';
		CREATE TRIGGER locked BEFORE UPDATE ON orders_cursor EXECUTE FUNCTION locked()`)
	err = table.Keep(t.Context(), follow.Step{})
	if _, passing := errors.AsType[follow.Passing](err); !passing {
		t.Errorf("a step ends with %v", err)
	}
}
