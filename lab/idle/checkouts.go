package idle

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/lab/report"
)

// The shop has one event, at home at the measured proxy, that never sells out.
const (
	home   = "osaka"
	carts  = 500
	blocks = 20
	seats  = 1 << 40
)

var pricesKey, counterKey = shop.PricesKey(0, home), shop.CounterKey(0, home)

// Waits sums up some checkouts, each timed from when it was due.
type Waits struct {
	Count int           `json:"checkouts"`
	P50   report.Figure `json:"p50_ms"`
	P99   report.Figure `json:"p99_ms"`
	Max   report.Figure `json:"max_ms"`
}

func openShop(ctx context.Context, till *client.Client) error {
	objects := map[string]json.RawMessage{pricesKey: shop.NewPrices(0), counterKey: shop.NewCounter(0)}
	for i := range carts {
		objects[shop.CartKey(i, home)] = shop.NewCart()
	}
	for i := range blocks {
		objects[shop.BlockKey(0, i, home)] = shop.NewBlock(0, i, seats)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for key, value := range objects {
		group.Go(func() error {
			_, err := till.Put(ctx, key, value)
			return err
		})
	}
	return group.Wait()
}

// checkOut buys at an even rate, in an open loop. Any failure ends it.
func checkOut(ctx context.Context, till *client.Client, rate int, duration time.Duration) (Waits, error) {
	waits := make([]time.Duration, max(1, int(duration.Seconds()*float64(rate))))
	group, ctx := errgroup.WithContext(ctx)
	began := time.Now()
	for i := 0; i < len(waits) && ctx.Err() == nil; i++ {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(due))
		group.Go(func() error {
			_, err := till.Call(ctx, shop.Module+"."+shop.Checkout, client.Call{
				Write: []string{shop.CartKey(i%carts, home), shop.BlockKey(0, i%blocks, home), counterKey},
				Read:  []string{pricesKey},
				Args:  shop.Args{Seats: 1},
			})
			waits[i] = time.Since(due)
			return err
		})
	}
	err := group.Wait()
	slices.Sort(waits)
	n := len(waits)
	return Waits{n, report.Ms(waits[n/2]), report.Ms(waits[n*99/100]), report.Ms(waits[n-1])}, err
}
