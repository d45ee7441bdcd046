package gather_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/lab/sim"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/proxy"
)

// Under pull, 40 proxies write three shared objects that start in three regions:
// half of the operations need one of them, and half need all. Times are simulated.
func TestPulledObjectsTourTogetherAndStopWhenNobodyWaits(t *testing.T) {
	const seconds, rate = 12, 400
	settings := atlas.DefaultSettings()
	settings.Placement = atlas.Pull
	c, err := sim.Start(sim.Options{Regions: 10, Proxies: 4, Settings: settings})
	if err != nil {
		t.Fatal(err)
	}
	machines := c.Machines()
	shared := []object.Key{"part@osaka", "total@london", "rates@virginia"}
	var waits []time.Duration
	for n := range seconds * rate {
		at, began := machines[n%len(machines)], c.Now()
		region := c.Atlas().Regions[c.Atlas().Proxy(at.ID()).Region].Name
		values := map[object.Key]string{object.Key(fmt.Sprintf("own/%d@%s", n, region)): "1"}
		for _, key := range shared[:1+n/len(machines)%2*2] {
			values[key] = "1"
		}
		at.Submit(c.Write(values), 30*time.Second, func(a proxy.Answer) {
			if a.Outcome.Status == object.Succeeded {
				waits = append(waits, c.Now()-began)
			}
		})
		c.Advance(time.Second / rate)
	}
	if !c.Until(30*time.Second, func() bool { return len(waits) == seconds*rate }) {
		t.Fatalf("only %d of %d operations succeeded", len(waits), seconds*rate)
	}
	slices.Sort(waits)
	median, longest := waits[len(waits)/2], waits[len(waits)-1]
	if t.Logf("p50 %v, longest %v", median, longest); median > 1500*time.Millisecond || longest > 6*time.Second {
		t.Error("a lap takes about 2 s, so the objects did not tour well")
	}

	moves := func() (sum uint64) {
		for _, m := range machines {
			sum += m.Core().Stats().Moves
		}
		return sum
	}
	c.Advance(2 * time.Second)
	before := moves()
	if c.Advance(10 * time.Second); moves() != before {
		t.Errorf("%d moves were made when nobody had waited for 2 s", moves()-before)
	}
}
