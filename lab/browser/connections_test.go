package browser

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/halden-market/fletch/examples/shop"
)

// No two of the six watches fit into one stream.
func TestAPageWithSixStreamsCanStillRead(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	findBrowser(t)
	s := openStadium(t)
	s.keys = nil
	for i := range 6 * 260 {
		s.keys = append(s.keys, shop.BlockKey(1, i, "osaka"))
	}
	s.each(func(i int) error {
		_, err := s.office.Put(t.Context(), s.keys[i], 1)
		return err
	})
	keys, err := json.Marshal(s.keys)
	check(t, err)
	b := openTab(t, s.url+"?200")
	b.await("live()")
	_, err = chromedp.Run(b.ctx, chromedp.Evaluate[int](fmt.Sprintf(`import("/fletch.js").then(async ({ Client }) => {
		const keys = %s, client = new Client({ urls: [%q], token: async () => (await fetch("/login")).text() });
		for (let at = 0; at < keys.length; at += 260) await new Promise(async (resolve) => {
			for await (const event of client.watch(keys.slice(at, at + 260))) if (event.type == "object") resolve();
		});
		for (window.reads = 0; reads < 3; ) await client.get(keys[0]).then(() => reads++, () => {});
	}), 0`, keys, s.proxy.URL)))
	check(t, err)
	b.await("window.reads == 3")
}
