//go:build quiet

package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

// A deadline of two seconds, which is longer than HedgeAfter, is the control.
func TestAClientWithShortDeadlinesLeavesASilentProxy(t *testing.T) {
	c := start(t, dev.Options{Regions: 3, Proxies: 2, NoDelays: true, Dir: t.TempDir(), FirstPort: firstTestPort()})
	healthy := c.at("tokyo-1")
	c.Process("osaka-1").Pause()
	defer c.Process("osaka-1").Resume()
	_, err := healthy.Put(within(t), "k@tokyo", 1)
	check(t, err)
	time.Sleep(5 * time.Second)
	for _, deadline := range []time.Duration{2 * time.Second, 800 * time.Millisecond} {
		service := connect(t, client.Config{Token: c.Token, URLs: []string{c.Process("osaka-1").URL, c.Process("tokyo-1").URL}})
		served := 0
		for range 15 {
			ctx, cancel := context.WithTimeout(t.Context(), deadline)
			if _, err := service.Get(ctx, "k@tokyo"); err == nil {
				served++
			}
			cancel()
		}
		if served < 5 {
			t.Errorf("with a deadline of %v, %d of 15 reads were served", deadline, served)
		}
	}
}
