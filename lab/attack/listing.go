package attack

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
)

func init() {
	register(Attack{
		Name: "listing", About: "eight clients at every proxy list SIZE objects: keys, values, and a prefix that nothing has",
		Size: 200_000, Prepare: createNumbered, Run: listPages,
	})
}

// numberedKey sorts by its number. Each run of keys that one txn can write is in one region.
func numberedKey(t *Target, n int) string {
	return fmt.Sprintf("%s%09d@%s", Prefix, n, t.Proxies[n/object.MaxKeys%len(t.Proxies)].Region)
}

// createNumbered makes Size objects, each with its number for a value.
func createNumbered(ctx context.Context, t *Target) error {
	const writersPerProxy = 16
	all, ctx := errgroup.WithContext(ctx)
	for i, p := range t.Proxies {
		c, err := client.New(client.Config{URLs: []string{p.URL}, Token: t.Token, TLS: t.tls})
		if err != nil {
			return err
		}
		defer c.Close()
		var batches atomic.Int64
		for range writersPerProxy {
			all.Go(func() error {
				for {
					first := (int(batches.Add(1)-1)*len(t.Proxies) + i) * object.MaxKeys
					if first >= t.Size {
						return nil
					}
					txn := client.Txn{Put: map[string]any{}}
					for n := first; n < min(first+object.MaxKeys, t.Size); n++ {
						txn.Put[numberedKey(t, n)] = n
					}
					if _, err := c.Txn(ctx, txn); err != nil {
						return err
					}
				}
			})
		}
	}
	return all.Wait()
}

func listPages(ctx context.Context, t *Target) error {
	return Swarm(ctx, 8*len(t.Proxies), func(ctx context.Context, goroutine int) error {
		after := rand.IntN(t.Size)
		query := url.Values{"prefix": {Prefix}, "after": {numberedKey(t, after)}}
		switch rand.IntN(3) {
		case 0:
			query.Set("values", "true")
		case 1:
			query.Set("prefix", Prefix+"none/")
		}
		answer := t.Hit(ctx, t.Proxies[goroutine%len(t.Proxies)], http.MethodGet, "/v1/objects?"+query.Encode(), nil)
		if answer.Status != http.StatusOK || ctx.Err() != nil {
			return nil
		}
		var page client.Page
		if err := json.Unmarshal(answer.Body, &page); err != nil {
			return err
		}
		t.Count("keys", len(page.Keys))
		return checkPage(t, &page, after+1)
	})
}

func checkPage(t *Target, page *client.Page, first int) error {
	for i, key := range page.Keys {
		if key != numberedKey(t, first+i) {
			return fmt.Errorf("wrong answer: a page has %s where %s belongs", key, numberedKey(t, first+i))
		}
	}
	for i, o := range page.Objects {
		if string(o.Value) != strconv.Itoa(first+i) {
			return fmt.Errorf("wrong answer: a page has the value %s for %s", o.Value, o.Key)
		}
	}
	return nil
}
