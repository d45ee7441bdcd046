package browser

import (
	"context"
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/examples/shop/demo"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/testprogram"
)

// go test -C lab ./browser -run RealCluster -screenshot "$PWD/docs/console.png"
var screenshot = flag.String("screenshot", "", "run a larger cluster for longer, and save a picture of its console here")

func buildFletch(t *testing.T) string {
	binary, err := testprogram.Fletch(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// startSale runs real proxies with the traffic of fletch dev --demo.
func startSale(t *testing.T, regions, proxies int) *dev.Cluster {
	binary := buildFletch(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitLimit)
	defer cancel()
	cluster, err := dev.Start(ctx, dev.Options{
		Binary: binary, Dir: t.TempDir(), Regions: regions, Proxies: proxies, Modules: map[string]string{shop.Module: shop.Source},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Stop)
	var offices []demo.Office
	for _, p := range cluster.Awake() {
		offices = append(offices, demo.Office{Region: p.Region, URL: p.URL})
	}
	sale, err := demo.Open(ctx, cluster.Token, offices)
	if err != nil {
		t.Fatal(err)
	}
	var playing sync.WaitGroup
	playing.Go(func() { sale.Play(t.Context()) })
	t.Cleanup(playing.Wait)
	return cluster
}

func TestRealCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	findBrowser(t)
	regions, proxies, viewer := 3, 2, "tokyo-2"
	if *screenshot != "" {
		regions = 14
		proxies = 3
		viewer = "paris-2"
	}
	cluster := startSale(t, regions, proxies)
	b := openTab(t, cluster.Process(viewer).URL+"/console/#token="+cluster.Token)
	b.awaitText("#health", "Healthy")
	b.awaitCount("#chart .proxy", regions*proxies)
	b.awaitCount("#chart .edge", regions*proxies-1)
	b.awaitSparks()
	if *screenshot != "" {
		b.do(chromedp.EmulateViewport(1680, 1120, chromedp.EmulateScale(1.25)), chromedp.Reload())
		time.Sleep(5 * time.Minute) // to fill the graphs
	}
	b.await(`parseFloat(document.querySelector("#throughput li.succeeded b")?.textContent) > 0 && operation.value == "shop.checkout"`)
	b.await(`document.querySelector("#hot button")`)
	b.do(chromedp.Click(chromedp.CSS("#hot button")))
	b.awaitText("#found", "Held by")
	b.awaitText("#found li", viewer)
	b.awaitCount("#chart .holder", 1)
	if *screenshot != "" {
		time.Sleep(3 * time.Second) // the first read may have followed an old arrow
		b.photograph(*screenshot)
	}

	victim := cluster.Process("seoul-2")
	victim.Kill()
	b.awaitText("#trouble", victim.Name+" is")
	b.awaitCount("#chart .proxy.down", 1)
}
