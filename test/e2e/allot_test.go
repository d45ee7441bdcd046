package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/client/allot"
	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/dev"
)

// The commands are those of docs/allotments.md. Nobody buys in Seoul, so its seats must come back.
func TestABoxOfficeOpensAllotmentsAndBuyersEmptyThem(t *testing.T) {
	t.Parallel()
	const seats = 150
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	office, ctx := c.at("osaka-1"), within(t)
	block, counter, prices := shop.BlockKey(7, 0, "osaka"), shop.CounterKey(7, "osaka"), shop.PricesKey(7, "osaka")
	_, err := office.Deploy(ctx, shop.Module, shop.Source)
	check(t, err)
	create := func(key string, value json.RawMessage) {
		_, err := office.Put(ctx, key, value)
		check(t, err)
	}
	create(block, shop.NewBlock(7, 0, seats))
	create(counter, shop.NewCounter(7))
	create(prices, shop.NewPrices(7))

	admin := c.terminal("osaka-1", c.Token)
	admin.types("deploy --library allotments", 1, "try allot")
	admin.types("deploy --library allot", 0, "allot is at version")
	admin.types(`call allot.open_event -w `+prices+` --args {"regions":["osaka","tokyo","seoul"]}`, 0, "seoul")
	admin.types("call allot.open_block -w "+block+" -r "+counter+" -r "+prices, 0, "percent")

	var buyers sync.WaitGroup
	bought := make([][]int, 6)
	for n := range bought {
		region := []string{"osaka", "tokyo"}[n%2]
		buyer := allot.Buyer{Client: c.at(region + "-1"), Cart: shop.CartKey(n, region)}
		create(buyer.Cart, shop.NewCart())
		buyers.Go(func() {
			for {
				var order shop.Order
				result, err := buyer.Checkout(ctx, 1+n%3, block)
				if e, _ := errors.AsType[*client.Error](err); e != nil && e.Detail == allot.SoldOut {
					return
				} else if err != nil || json.Unmarshal(result.Result, &order) != nil {
					t.Errorf("%s: %v", result.Result, err)
					return
				}
				bought[n] = append(bought[n], order.Lines[0].Seats...)
			}
		})
	}
	buyers.Wait()
	if all := slices.Sorted(slices.Values(slices.Concat(bought...))); len(all) != seats || len(slices.Compact(all)) != seats {
		t.Fatalf("the buyers got %v", bought)
	}
	eventually(t, func() error {
		var totals shop.Counter
		o, err := office.Get(ctx, counter)
		if err == nil && (json.Unmarshal(o.Value, &totals) != nil || totals.Sold != seats) {
			return fmt.Errorf("the counter is %s", o.Value)
		}
		return err
	})
}
