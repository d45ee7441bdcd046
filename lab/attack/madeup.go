package attack

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/core/watch"
)

// These attacks ask for keys that fit a rule and do not exist. No two accounts share one.
func init() {
	const reads = "crowd-made-up-reads"
	register(Attack{
		Name: reads, About: "SIZE accounts each read 19 made-up keys a second", Size: 300, Shoppers: true,
		Run: func(ctx context.Context, t *Target) error {
			crowd, err := t.Crowd(t.Size)
			if err != nil {
				return err
			}
			return atFullRate(ctx, crowd, func(ctx context.Context, i int) {
				crowd[i].Hit(ctx, t.Proxies[0], http.MethodGet, "/v1/objects/"+madeUpKey(), nil)
			})
		},
	}, Attack{
		Name: "crowd-made-up-watches", About: "SIZE accounts each keep a watch of 64 made-up keys", Size: 300,
		Shoppers: true, NoDearerThan: reads,
		Run: func(ctx context.Context, t *Target) error { return watchMadeUp(ctx, t, keysPerWatch, listen) },
	}, Attack{
		Name: "crowd-fleeting-watches", About: "the same, but they hang up at once and watch 64 others", Size: 300,
		Shoppers: true, NoDearerThan: reads,
		Run: func(ctx context.Context, t *Target) error { return watchMadeUp(ctx, t, keysPerWatch, func(held) {}) },
	}, Attack{
		Name: "crowd-made-up-stadiums", About: "SIZE accounts each keep a watch of as many made-up keys as one may have", Size: 300,
		Shoppers: true, NoDearerThan: reads,
		Run: func(ctx context.Context, t *Target) error { return watchMadeUp(ctx, t, watch.MaxKeys, listen) },
	}, Attack{
		Name: "crowd-fleeting-stadiums", About: "the same, but they hang up at once and watch as many others", Size: 300,
		Shoppers: true, NoDearerThan: reads,
		Run: func(ctx context.Context, t *Target) error { return watchMadeUp(ctx, t, watch.MaxKeys, func(held) {}) },
	})
}

// madeUpKey names no region, so its bucket may be anywhere.
func madeUpKey() string { return fmt.Sprintf("%s%x", Prefix, rand.Uint64()) }

// watchMadeUp has each account watch new keys whenever keep returns or she has been refused.
func watchMadeUp(ctx context.Context, t *Target, count int, keep func(held)) error {
	crowd, err := t.Crowd(t.Size)
	if err != nil {
		return err
	}
	began := time.Now()
	return Swarm(ctx, len(crowd), func(ctx context.Context, i int) error {
		time.Sleep(time.Until(began.Add(holdingPause * time.Duration(i) / time.Duration(len(crowd)))))
		keys := make([]string, count)
		for k := range keys {
			keys[k] = "key=" + madeUpKey()
		}
		c, err := crowd[i].Dial(ctx, t.Proxies[0])
		if err != nil {
			return err
		}
		holdOne(ctx, t, held{c, bufio.NewReader(c)}, get("/v1/watch?"+strings.Join(keys, "&"), crowd[i].Token), keep)
		_ = c.Close()
		time.Sleep(holdingPause)
		return nil
	})
}
