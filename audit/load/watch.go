package load

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"fletchaudit/record"
)

const (
	watchEvery = 100 * time.Millisecond
	prompt     = 200 * time.Millisecond // a health check that takes longer has failed
)

// Watch asks every proxy for its health, again and again, until end is called. The lapses tell
// the checker when a proxy could not have kept a promise, without a word from whoever harmed it.
func (c *Client) Watch(proxies []Proxy) (end func() []record.Lapse) {
	ctx, stop := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	lapses := make([][]record.Lapse, len(proxies))
	unready := make([][]record.Lapse, len(proxies))
	for i, p := range proxies {
		watching.Go(func() { lapses[i] = c.watch(ctx, p, record.Alive) })
		watching.Go(func() { unready[i] = c.watch(ctx, p, record.Ready) })
	}
	return func() []record.Lapse {
		stop()
		watching.Wait()
		return slices.Concat(append(lapses, unready...)...)
	}
}

func (c *Client) watch(ctx context.Context, p Proxy, check string) (lapses []record.Lapse) {
	passed, failing := c.Now(), false
	for previous := passed; sleep(ctx, watchEvery); previous = c.Now() {
		a := c.Send(p, http.MethodGet, check, nil)
		// Timed from before the sleep, so that a stall of the audit's own shows too.
		failed := a.Status != http.StatusOK || a.Done-previous > watchEvery+prompt
		if failed && !failing {
			lapses = append(lapses, record.Lapse{Proxy: p.Name, Check: check, From: passed})
		}
		if failed || failing {
			lapses[len(lapses)-1].To = c.Now()
		}
		if failing = failed; !failed {
			passed = a.Sent
		}
	}
	return lapses
}
