package browser

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/debugger"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/lab/rest"
)

const stadiumBlocks, tabCount = 200, 10

// stadiumPage watches the shopper's cart, all blocks, and one more that is the tab's own. It notes each state that goes back
// or is older than a read before the watch, and whether it has a stream's connection itself.
const stadiumPage = `<link rel="icon" href="data:,"><script type="module">
	import { Client } from "/fletch.js";
	const send = fetch;
	window.fetch = (url, init) => {
		if (url.includes("/v1/watch")) window.stream = init.signal;
		return send(url, init);
	};
	const fletch = new Client({ urls: [%q], token: async () => (await fetch("/login")).text() });
	const block = (i) => "event/0/block/" + i + "@osaka";
	const cart = "cart/7@osaka", own = block(location.search.slice(1));
	const keys = [own, cart, ...Array.from({ length: %d }, (_, i) => block(i))];
	const versions = { [block(0)]: (await fletch.get(block(0))).version - 1 };
	Object.assign(window, { values: {}, stale: new Set(), wrong: [] });
	window.live = () => Object.keys(values).length == keys.length && stale.size == 0;
	window.shows = (want) => live() && keys.every((key) => JSON.stringify(values[key]) == JSON.stringify(want[key]));
	window.buy = async () => {
		await fletch.call("shop.hold", { write: [cart, own], args: { seats: 1, seconds: 600 } });
		await fletch.call("shop.checkout", { write: [cart, own, "event/0/counter@osaka"], read: ["event/0/prices@osaka"] });
	};
	window.pry = () => fletch.watch(["cart/8@osaka"]).next().catch((error) => (window.refusal = error.status));
	for await (const { type, key, version, value } of fletch.watch(keys)) {
		if (type == "stale") stale.add(key);
		else if (type == "live") stale.delete(key);
		else if (version <= versions[key] || !keys.includes(key)) wrong.push(key + " " + version);
		else [versions[key], values[key]] = [version, value];
	}
</script>`

// stadium is a cluster with one event, and a site whose pages use only one of its proxies.
type stadium struct {
	t      *testing.T
	url    string
	proxy  *dev.Process
	office *client.Client
	keys   []string
}

func openStadium(t *testing.T) *stadium {
	cluster, err := dev.Start(t.Context(), dev.Options{
		Binary: buildFletch(t), Dir: t.TempDir(), Regions: 3, Proxies: 1, Modules: map[string]string{shop.Module: shop.Source},
	})
	check(t, err)
	t.Cleanup(cluster.Stop)
	proxy := cluster.Process("seoul-1")
	login, err := issuer.NewKey("ES256")
	check(t, err)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/fletch.js":
			http.ServeFile(w, r, "../../examples/storefront/page/fletch.min.js")
		case "/login":
			token, _ := rest.SignToken(login, "7")
			_, _ = io.WriteString(w, token)
		default:
			w.Header().Set("Content-Type", "text/html")
			fmt.Fprintf(w, stadiumPage, proxy.URL, stadiumBlocks)
		}
	}))
	t.Cleanup(site.Close)
	s := &stadium{t: t, url: site.URL, proxy: proxy}
	s.office, err = client.New(client.Config{URLs: []string{cluster.Process("osaka-1").URL}, Token: cluster.Token})
	check(t, err)
	t.Cleanup(s.office.Close)
	_, err = s.office.PutIssuer(t.Context(), "login", client.IssuerSpec{Issuer: issuer.ID, Audiences: []string{issuer.Audience}, JWKS: issuer.Publish(login)})
	check(t, err)
	check(t, s.office.SetOrigins(t.Context(), site.URL))
	values := []json.RawMessage{shop.NewPrices(0), shop.NewCounter(0), shop.NewCart()}
	s.keys = []string{shop.PricesKey(0, "osaka"), shop.CounterKey(0, "osaka"), shop.CartKey(7, "osaka")}
	for i := range stadiumBlocks + tabCount {
		s.keys, values = append(s.keys, shop.BlockKey(0, i, "osaka")), append(values, shop.NewBlock(0, i, shop.MaxNumberedSeats))
	}
	s.each(func(i int) error {
		_, err := s.office.Put(t.Context(), s.keys[i], values[i])
		return err
	})
	return s
}

func (s *stadium) each(do func(key int) error) {
	var all errgroup.Group
	all.SetLimit(32)
	for i := range s.keys {
		all.Go(func() error { return do(i) })
	}
	check(s.t, all.Wait())
}

// changing keeps some blocks changing while something is done. Then all tabs that it returns must come to show what reads give.
func (s *stadium) changing(during func() []*tab) {
	ctx, stop := context.WithCancel(s.t.Context())
	var writing sync.WaitGroup
	for range 4 {
		writing.Go(func() {
			for ctx.Err() == nil {
				block := rand.N(3)
				_, _ = s.office.Put(s.t.Context(), shop.BlockKey(0, block, "osaka"), shop.NewBlock(0, block, 990+rand.N(10)))
			}
		})
	}
	tabs := during()
	stop()
	writing.Wait()
	final := make([][2]any, len(s.keys))
	s.each(func(i int) error {
		o, err := s.office.Get(s.t.Context(), s.keys[i])
		final[i] = [2]any{o.Key, o.Value}
		return err
	})
	want, err := json.Marshal(final)
	check(s.t, err)
	for _, b := range tabs {
		b.await(fmt.Sprintf("shows(Object.fromEntries(%s))", want))
		if wrong, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("wrong.join()")); wrong != "" || err != nil {
			s.t.Fatalf("a tab was shown states that were old or not its own: %s %v", wrong, err)
		}
	}
}

// beside opens another tab of the same browser.
func (b *tab) beside(url string) *tab {
	ctx, closeTab := chromedp.NewContext(b.ctx)
	b.t.Cleanup(closeTab)
	other := &tab{b.t, ctx}
	other.do(chromedp.Navigate(url))
	return other
}

func (b *tab) carries() bool {
	carries, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("window.stream?.aborted === false"))
	check(b.t, err)
	return carries
}

func (b *tab) become(state page.SetWebLifecycleStateState) {
	_, err := chromedp.Call(b.ctx, page.SetWebLifecycleState, page.SetWebLifecycleStateParams{State: state})
	check(b.t, err)
}

func TestTenTabsEachWatchAStadiumAndBuy(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	findBrowser(t)
	s := openStadium(t)
	browser := openTab(t, "about:blank")
	var tabs, carriers []*tab
	setCarriersAside := func() {
		carriers = slices.DeleteFunc(slices.Clone(tabs), func(b *tab) bool { return !b.carries() })
		tabs = slices.DeleteFunc(tabs, func(b *tab) bool { return slices.Contains(carriers, b) })
	}
	step := func(name string, do func()) {
		began := time.Now()
		s.changing(func() []*tab { do(); return tabs })
		t.Log(name, "took", time.Since(began).Round(time.Millisecond))
	}
	step("opening and buying", func() {
		for i := range tabCount {
			tabs = append(tabs, browser.beside(fmt.Sprint(s.url, "/?", stadiumBlocks+i)))
		}
		for _, b := range tabs {
			b.await("window.live?.()")
		}
		for i, b := range tabs {
			b.await("buy()")
			b.await(fmt.Sprint("values['cart/7@osaka'].orders == ", i+1))
		}
	})
	step("pausing their proxy", func() {
		s.proxy.Pause()
		defer s.proxy.Resume()
		for _, b := range tabs {
			b.await("stale.size == Object.keys(values).length")
		}
	})
	step("a watch that is refused", func() {
		tabs[0].await("pry()")
		tabs[0].await("window.refusal == 403")
	})
	step("freezing the tabs that have connections", func() {
		setCarriersAside()
		for _, b := range carriers {
			b.become(page.SetWebLifecycleStateStateFrozen)
		}
	})
	step("thawing them", func() {
		for _, b := range carriers {
			b.become(page.SetWebLifecycleStateStateActive)
		}
		tabs = append(tabs, carriers...)
	})
	step("closing the tabs that have connections", func() {
		setCarriersAside()
		for _, b := range carriers {
			check(t, chromedp.Cancel(b.ctx))
		}
	})
	if len(tabs) < tabCount/2 {
		t.Errorf("%d tabs had connections", len(carriers))
	}
}

// Chromium drops what is broadcast to a tab that is paused in the debugger.
func TestATabThatMissesMessagesCatchesUp(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	findBrowser(t)
	s := openStadium(t)
	browser := openTab(t, "about:blank")
	var tabs []*tab
	for i := range 3 {
		tabs = append(tabs, browser.beside(fmt.Sprint(s.url, "/?", stadiumBlocks+i)))
		tabs[i].await("window.live?.()")
	}
	s.changing(func() []*tab { return tabs })
	follower := tabs[slices.IndexFunc(tabs, func(b *tab) bool { return !b.carries() })]
	follower.await("(setInterval(() => { if (window.halt) { halt = false; debugger; } }, 10), true)")
	_, err := chromedp.Call(follower.ctx, debugger.Enable, debugger.EnableParams{})
	check(t, err)
	pauses := chromedp.Events(follower.ctx, debugger.Paused)
	follower.await("window.halt = true")
	for _, err := range pauses {
		check(t, err)
		break
	}
	block := shop.BlockKey(0, 7, "osaka")
	_, err = s.office.Put(t.Context(), block, json.RawMessage(shop.NewBlock(0, 7, 1)))
	check(t, err)
	for _, b := range tabs {
		if b != follower {
			b.await(fmt.Sprintf("values[%q].seats == 1", block))
		}
	}
	_, err = chromedp.Call(follower.ctx, debugger.Resume, debugger.ResumeParams{})
	check(t, err)
	s.changing(func() []*tab { return tabs })
}
