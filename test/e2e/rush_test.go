//go:build quiet

package e2e

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

var (
	rushTurns = flag.Int("rush.turns", 30000, "of the costly procedure's loop; 30,000 take about 2 ms")
	rushCalm  = flag.Int("rush.calm", 60, "costly calls a second, before and after the rush")
	rushRate  = flag.Int("rush.rate", 400, "costly calls a second, for the three seconds of the rush")
	rushTail  = flag.Int("rush.tail", 70, "seconds of calm after the rush")
	rushHedge = flag.Duration("rush.hedge", 0, "the clients' HedgeAfter; 0 is their default")
	rushPort  = flag.Int("rush.port", 0, "where to start looking for free ports")
)

const rushSource = `def buy(objects, turns):
    for _ in range(turns):
        pass
    objects[0].value = 1
    objects[1].value += 1
`

// rushTally is what became of the calls that were due in five seconds.
type rushTally struct {
	waits  []time.Duration // of those that succeeded
	failed int
}

// A backend in each region calls a procedure of about 2 ms, on a new order and on one shared stock, with the Go client
// as it comes. They use about half of what the holder allows for costly calls. Then they ask for too much, for three seconds.
func TestCostlyCallsAreServedAgainAfterARush(t *testing.T) {
	regions := []string{"osaka", "tokyo", "seoul", "frankfurt", "virginia"}
	c := start(t, dev.Options{Regions: len(regions), Proxies: 3, FirstPort: *rushPort})
	check(t, c.Deploy(within(t), "slow", rushSource))
	_, err := c.at("osaka-1").Put(within(t), "stock@osaka", 0)
	check(t, err)
	var backends []*client.Client
	for _, region := range regions {
		backends = append(backends, connect(t, client.Config{URLs: c.URLsFrom(region), Token: c.Token, HedgeAfter: *rushHedge}))
	}

	const rushAt, rushFor = 10, 3
	var mu sync.Mutex
	var calls sync.WaitGroup
	tallies, began, n := make([]rushTally, (rushAt+*rushTail)/5), time.Now(), 0
	for second := range 5 * len(tallies) {
		rate := *rushCalm
		if second >= rushAt && second < rushAt+rushFor {
			rate = *rushRate
		}
		for i := range rate {
			due := began.Add(time.Duration(second)*time.Second + time.Duration(i)*time.Second/time.Duration(rate))
			time.Sleep(time.Until(due))
			n++
			backend, order := backends[n%len(regions)], fmt.Sprintf("order/%d@%s", n, regions[n%len(regions)])
			calls.Go(func() {
				_, err := backend.Call(t.Context(), "slow.buy", client.Call{Write: []string{order, "stock@osaka"}, Args: *rushTurns})
				mu.Lock()
				defer mu.Unlock()
				if tally := &tallies[second/5]; err != nil {
					tally.failed++
				} else {
					tally.waits = append(tally.waits, time.Since(due))
				}
			})
		}
	}
	calls.Wait()

	var table strings.Builder
	median := func(tally rushTally) time.Duration {
		if len(tally.waits) == 0 {
			return 0
		}
		return slices.Sorted(slices.Values(tally.waits))[len(tally.waits)/2].Round(time.Millisecond)
	}
	for i, tally := range tallies {
		fmt.Fprintf(&table, "\ndue from %3d s: %4d served, median %7v; %4d failed", 5*i, len(tally.waits), median(tally), tally.failed)
	}
	t.Log(&table)
	if before := tallies[rushAt/5-1]; before.failed > 0 || median(before) > time.Second/2 {
		t.Fatal("this machine is too slow for the calm rate: lower -rush.calm")
	}
	if last := tallies[len(tallies)-1]; last.failed > 0 || median(last) > time.Second {
		t.Errorf("%d s after the rush, %d of %d calls failed, and the others waited %v",
			*rushTail-5-rushFor, last.failed, last.failed+len(last.waits), median(last))
	}
}
