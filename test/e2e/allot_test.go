package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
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
	_, err := office.Deploy(ctx, shop.Module, shop.PlainSource)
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

// Show 7 plays in Osaka, with allotments. The other show plays in Tokyo, and the box office never lends its seats.
func TestABuyerGetsASeatOfTheBlockThatSheNames(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	office, admin := c.at("osaka-1"), c.terminal("osaka-1", c.Token)
	_, err := office.Deploy(within(t), shop.Module, shop.PlainSource)
	check(t, err)
	for _, show := range []struct {
		event int
		city  string
	}{{7, "osaka"}, {7, "tokyo"}, {8, "tokyo"}} {
		for key, value := range map[string]json.RawMessage{
			shop.BlockKey(show.event, 0, show.city): shop.NewBlock(show.event, 0, 100), shop.CartKey(1, "seoul"): shop.NewCart(),
			shop.CounterKey(show.event, show.city): shop.NewCounter(show.event), shop.PricesKey(show.event, show.city): shop.NewPrices(show.event),
		} {
			_, err := office.Put(within(t), key, value)
			check(t, err)
		}
	}
	admin.types("deploy --library allot", 0, "allot is at version")
	admin.types(`call allot.open_event -w event/7/prices@osaka --args {"regions":["seoul"]}`, 0, "seoul")
	admin.types("call allot.open_block -w event/7/block/0@osaka -r event/7/counter@osaka -r event/7/prices@osaka", 0, "percent")
	buyer := allot.Buyer{Client: c.at("seoul-1"), Cart: shop.CartKey(1, "seoul")}
	eventually(t, func() error {
		if o, err := office.Get(within(t), buyer.Allotment("event/7/block/0@osaka")); err != nil || !o.Exists() {
			return fmt.Errorf("no allotment yet: %w", err)
		}
		return nil
	})
	for name, block := range map[string]string{"control in Osaka": "event/7/block/0@osaka", "control with another number": "event/8/block/0@tokyo", "the same number": "event/7/block/0@tokyo"} {
		t.Run(name, func(t *testing.T) {
			bought, err := buyer.Checkout(within(t), 1, block)
			check(t, err)
			if !strings.Contains(string(bought.Result), block) {
				t.Errorf("she asked for a seat of %s, and has bought %s", block, bought.Result)
			}
		})
	}
}
