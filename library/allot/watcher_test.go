package allot_test

import (
	"os"
	"testing"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/internal/shell/testrunner/gotest"
	"github.com/halden-market/fletch/library/allot"
)

// revertedBlock is apart from allot_test.star, where no test can be expected to fail.
const revertedBlock = `
BLOCK, COUNTER, PRICES = "event/7/block/0@osaka", "event/7/counter@osaka", "event/7/prices@osaka"

def test_prices_arrive(t):
    unopened = {"tier": 0, "face": 9000, "seats": 120, "free": 120, "held": 0, "sold": 0, "map": "0" * 30}
    t.put(BLOCK, unopened)
    t.put(COUNTER, {"sold": 0, "revenue": 0})
    t.put(PRICES, {"revision": 0, "tiers": [90]})
    t.call("allot.open_event", write = [PRICES], args = {"regions": ["osaka", "sydney"]})
    t.call("allot.open_block", write = [BLOCK], read = [COUNTER, PRICES])
    t.advance(seconds = 7)
    opened = t.get(BLOCK)
    t.put(BLOCK, unopened)
    t.advance(seconds = 7)
    t.put(BLOCK, opened)
    t.put(PRICES, t.get(PRICES) | {"tiers": [9000]})
    t.advance(minutes = 1)
    t.equal("the copy says %d." % t.get("event/7/price-copy/osaka@sydney")["tiers"][0], "the copy says 9000.")
`

func TestARevertedBlockGoesOnWatchingItsPrices(t *testing.T) {
	if knownbug.Fails(t, 1563, `the copy says 90\.`) {
		return
	}
	t.Chdir(t.TempDir())
	for name, text := range map[string]string{"allot.star": allot.SourceFor(shop.Source), "allot_test.star": revertedBlock} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	gotest.Run(t, "", 1)
}
