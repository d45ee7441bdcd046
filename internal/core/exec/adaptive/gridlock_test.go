package adaptive_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
)

// Every operation needs a private object and one or two groups of shared ones,
// which start all over the world. Times are simulated, so they repeat exactly.
func TestBusyObjectsThatAreNeededTogetherEndUpTogether(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	const groups, seconds, rate = 40, 10, 1500
	c, err := sim.Start(sim.Options{Regions: 10, Proxies: 4})
	if err != nil {
		t.Fatal(err)
	}
	machines, random := c.Machines(), rand.New(rand.NewPCG(1, 2))
	key := func(at int, format string, args ...any) object.Key {
		a := c.Atlas()
		return object.Key(fmt.Sprintf(format, args...) + "@" + a.Regions[a.Proxy(machines[at].ID()).Region].Name)
	}
	submit := func(at int, done func(), keys ...object.Key) {
		values := map[object.Key]string{}
		for _, key := range keys {
			values[key] = "1"
		}
		machines[at].Submit(c.Write(values), 30*time.Second, func(a node.Answer) {
			if a.Outcome.Status == object.Succeeded {
				done()
			}
		})
	}
	for at := range groups {
		submit(at, func() {}, key(at, "total/%d", at), key(at, "part/%d/0", at), key(at, "part/%d/1", at), key(at, "part/%d/2", at), key(at, "part/%d/3", at))
		for n := range seconds * rate / len(machines) {
			submit(at, func() {}, key(at, "own/%d/%d", at, n))
		}
	}
	c.Advance(3 * time.Second)

	waits := make([][]time.Duration, seconds)
	for n := range seconds * rate {
		at, began := n%len(machines), c.Now()
		keys := []object.Key{key(at, "own/%d/%d", at, n/len(machines))}
		for range 1 + random.IntN(2) {
			group := random.IntN(groups)
			keys = append(keys, key(group, "total/%d", group), key(group, "part/%d/%d", group, random.IntN(4)))
		}
		submit(at, func() { waits[n/rate] = append(waits[n/rate], c.Now()-began) }, keys...)
		c.Advance(time.Second / rate)
	}
	c.Advance(10 * time.Second)

	for second, w := range waits {
		slices.Sort(w)
		if len(w) < rate {
			t.Fatalf("second %d: only %d of %d operations succeeded", second, len(w), rate)
		}
		t.Logf("second %d: p50 %v, p99 %v, longest %v", second, w[rate/2], w[rate*99/100], w[rate-1])
		if second >= seconds-3 && w[rate-1] > 400*time.Millisecond {
			t.Errorf("second %d: an operation took %v, which is more than one visit", second, w[rate-1])
		}
	}
}
