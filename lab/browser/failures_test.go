package browser

import (
	"strings"
	"testing"
)

func TestAConsoleWhoseProxyHasDiedShowsNoOtherKeysPlace(t *testing.T) {
	s := newStage([]string{"osaka", "frankfurt", "virginia"}, 2)
	url, stop := s.serve(t)
	b := openTab(t, url+"/console/#token="+s.token)
	b.awaitText("#health", "Healthy")
	b.enter("#key", "stock/1")
	b.awaitText("#found", "Held by")
	stop()
	b.awaitText("#health", "No answer")
	b.enter("#key", "stock/2")
	b.awaitText("#found", "Its place is unknown")
}

func TestALinkWithATokenWorksOnTheConsolesSignInPage(t *testing.T) {
	s := newStage([]string{"osaka", "frankfurt", "virginia"}, 2)
	url, _ := s.serve(t)
	b := openTab(t, url+"/console/")
	b.await("signin.open")
	b.await(`location.hash = "token=` + s.token + `"`)
	b.awaitText("#health", "Healthy")
	b.await("!location.hash && !signin.open")
}

// troubles lets a test end the page's watch for good, and fail its logins by the window's name, which outlasts a reload.
const troubles = `{
	const send = fetch;
	window.cut = new AbortController();
	window.calls = [];
	window.fetch = (url, init) => {
		if (url.includes("/v1/call/")) return calls.push(init.body), send(url, init);
		if (url === "login" && name.includes("no login")) return Promise.reject(new TypeError("Failed to fetch"));
		if (!url.includes("/v1/watch")) return send(url, init);
		if (cut.signal.aborted) return Promise.resolve(Response.json({ outcome: "refused", code: "forbidden", detail: "no" }, { status: 403 }));
		return send(url, { ...init, signal: AbortSignal.any([cut.signal, init.signal]) });
	};
}`

func TestStorefrontWhenThingsFail(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	findBrowser(t)
	shared := startStorefront(t)
	shared.change("show/aurora/door", "gap_ms", 1)
	for name, play := range map[string]func(*storefront, shopper){
		"checkout names the holds that it shows": func(_ *storefront, b shopper) {
			b.hold("A1")
			b.click("#checkout")
			b.awaitText("#orders", "To pay")
			b.await("JSON.parse(calls.at(-1)).args?.holds.length == 1")
		},
		"offline tabs take no seat": func(_ *storefront, b shopper) {
			b.hold("B1")
			b.await("(cut.abort(), calls.length = 0, true)")
			b.awaitText("#link", "Offline")
			b.click(seat("B2"))
			b.isTold("Please reload")
			b.await("calls.length == 0")
		},
		"maps follow a new price and new rows": func(s *storefront, b shopper) {
			b.awaitText("#sections", "Balcony · €45")
			s.change("show/aurora/section/balcony", "price", 5000)
			b.awaitText("#sections", "Balcony · €50")
			s.change("show/aurora/section/balcony", "rows", map[string]int{"H": 12, "K": 2})
			b.hold("K2")
			b.awaitCount(seat("J1"), 0)
		},
		"logins that fail say so": func(_ *storefront, b shopper) {
			b.await(`(window.name = "no login", location.reload(), true)`)
			b.awaitText("#refusal", "The login does not answer")
			b.await(`regions.value == "tokyo" && document.querySelector("[name=name]").value == "logins"`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := *shared
			s.t = t
			play(&s, s.signIn(strings.Fields(name)[0], "tokyo", 0, troubles))
		})
	}
}
