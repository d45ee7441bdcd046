package browser

import "testing"

// failsJoins lets a join take effect, and then fails it when the test says so. A lost answer does that too, after the client's timeout.
const failsJoins = `{
	const send = fetch;
	const failure = new Promise((resolve) => {
		window.failJoin = () => resolve(Response.json({ outcome: "refused", code: "forbidden", detail: "no", sure_for: "*" }, { status: 403 }));
	});
	window.fetch = (url, init) => send(url, init).then((answer) => (url.includes("storefront.join") ? failure.then((f) => f.clone()) : answer));
}`

func TestAPageWhoseJoinHasFailedSellsOnceItIsLiveAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	findBrowser(t)
	s := startStorefront(t)
	s.change("show/aurora/door", "gap_ms", 1)
	b := s.signIn("ann", "tokyo", 0, failsJoins)
	b.awaitCount(seat("A1")+".free[aria-disabled=false]", 1) // she is admitted, so nothing else writes the door
	b.await(`(failJoin(), true)`)
	b.isTold("Please reload")
	s.change("show/aurora/door", "gap_ms", 2)
	b.awaitText("#link", "Live")
	b.hold("A1")
}
