// Package monitoring holds a real cluster to the tools that watch it: Prometheus, with the queries of
// the dashboard and the alerts, and the OpenTelemetry Collector's receiver. It is a module of its own,
// to keep their libraries out of make test. Run it with make monitoring.
package monitoring

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/testprogram"
)

// longestWait ends a test that is stuck, and says nothing about how fast Fletch should be.
const longestWait = 3 * time.Minute

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually repeats an attempt until it works.
func eventually(t *testing.T, attempt func() error) {
	t.Helper()
	for deadline := time.Now().Add(longestWait); ; time.Sleep(100 * time.Millisecond) {
		if err := attempt(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// The shop has one event in Osaka, and one shopper in Frankfurt.
var (
	cart  = shop.CartKey(1, "frankfurt")
	block = shop.BlockKey(0, 0, "osaka")
	sale  = client.Call{
		Write: []string{cart, block, shop.CounterKey(0, "osaka")}, Read: []string{shop.PricesKey(0, "osaka")}, Args: shop.Args{Seats: 1},
	}
)

// startShop runs one proxy in each of four regions, with the world's delays and some more flags.
func startShop(t *testing.T, args ...string) *dev.Cluster {
	binary, err := testprogram.Fletch(t.TempDir())
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), longestWait)
	defer cancel()
	c, err := dev.Start(ctx, dev.Options{Binary: binary, Dir: t.TempDir(), Regions: 4, Proxies: 1, Args: args, Modules: map[string]string{shop.Module: shop.Source}})
	check(t, err)
	t.Cleanup(c.Stop)
	_, err = connect(t, c, "frankfurt-1", client.Config{}).Put(ctx, cart, json.RawMessage(shop.NewCart()))
	check(t, err)
	venue := connect(t, c, "osaka-1", client.Config{})
	for key, value := range map[string][]byte{block: shop.NewBlock(0, 0, 1_000_000), sale.Write[2]: shop.NewCounter(0), sale.Read[0]: shop.NewPrices(0)} {
		_, err := venue.Put(ctx, key, json.RawMessage(value))
		check(t, err)
	}
	return c
}

func connect(t *testing.T, c *dev.Cluster, proxy string, config client.Config) *client.Client {
	config.URLs = []string{c.Process(proxy).URL}
	config.Token = c.Token
	config.Timeout = longestWait
	connected, err := client.New(config)
	check(t, err)
	t.Cleanup(connected.Close)
	return connected
}
