package browser

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// outage fails the requests whose URLs have the window's name, which outlasts a reload. They get no further than a gateway.
const outage = `{
	const send = fetch;
	window.name ||= %q;
	const down = () => Response.json({ outcome: "refused", code: "unavailable", detail: "down", sure_for: "*" }, { status: 503 });
	window.fetch = (url, init) => (!url.includes(window.name) ? send(url, init) : url.includes("/v1/") ? Promise.resolve(down()) : Promise.reject(new TypeError("Failed to fetch")));
}`

func TestStorefrontThroughOutages(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	findBrowser(t)
	s := startStorefront(t)
	s.change("show/aurora/door", "gap_ms", 1)
	b := s.signIn("ann", "tokyo", 0, fmt.Sprintf(outage, "nothing"))
	b.hold("A1")
	b.await(`brand.search == "?name=ann&region=tokyo"`)

	// She is new, and her join does not get through.
	b.await(`(window.name = "storefront.join", location.search = "name=bob&region=tokyo", true)`)
	b.awaitText("#notice", "keeps trying")
	b.awaitText("#link", "Reconnecting")
	b.await(`window.name = "nothing"`)
	b.awaitText("#link", "Live")
	b.await(`!notice.textContent.includes("keeps trying")`)
	b.hold("A2")
	b.await(fmt.Sprintf(`(document.querySelector(%q).click(), true)`, seat("A1")))
	b.isTold("Seat A1 is")

	// She comes back from the bank while the shop is out of reach.
	for _, lost := range []string{"regions.json", "/v1/"} {
		b.await(fmt.Sprintf(`(window.name = %q, location.search = "name=bob&region=tokyo&paid=%d", true)`, lost, len(lost)))
		b.awaitText("#notice", "keeps trying")
		b.awaitText("#returned:not([hidden])", "it is safe")
		b.await(`window.name = "nothing"`)
		b.awaitText("#link", "Live")
		b.await(`returned.hidden && !notice.textContent.includes("keeps trying")`)
	}

	b.do(chromedp.EmulateViewport(360, 640))
	b.await(`notice.getBoundingClientRect().top >= document.querySelector("header").getBoundingClientRect().height`)
}

func TestAnEmptyShelfThatRetiresLeavesTheConsoleHealthy(t *testing.T) {
	s := newStage([]string{"osaka", "frankfurt", "virginia"}, 2)
	s.atlas.Shelves[1].State, s.clusterStatus.Shelves[1].Objects = atlas.Retiring, 0
	url, _ := s.serve(t)
	b := openTab(t, url+"/console/#token="+s.token)
	b.do(chromedp.EmulateViewport(1280, 800))
	b.awaitText("#trouble", "is empty")
	b.awaitText("#health", "Healthy")
	b.await(`(missing.textContent = "without 1 silent proxy", missing.getBoundingClientRect().right <= missing.closest("article").getBoundingClientRect().right)`)
}
