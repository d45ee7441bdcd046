package e2e

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/dev"
)

var shelfMiB = flag.Int("shelf", 16, "the `MiB` on the shelf that is rebuilt; the machine needs about eight times that")

func TestALargeShelfIsRebuiltAndSurvivesARestart(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), longestWait+time.Duration(*shelfMiB)*time.Second/2)
	defer cancel()
	// With three replicas in three regions, every proxy has one of every shelf.
	options := dev.Options{Regions: 3, Proxies: 1, Args: []string{"--memory", fmt.Sprintf("%dMiB", 1024+4**shelfMiB)}}
	c := start(t, options)
	key := func(i int) string { return fmt.Sprintf("large/%d@osaka", i) }
	value := func(i int) string { return fmt.Sprintf(`"%9d%s"`, i, strings.Repeat("x", object.MaxValueBytes-11)) }
	count, osaka := *shelfMiB<<20/object.MaxValueBytes, c.at("osaka-1")
	var writers errgroup.Group
	writers.SetLimit(8)
	for i := range count {
		writers.Go(func() error { _, err := osaka.Put(ctx, key(i), json.RawMessage(value(i))); return err })
	}
	check(t, writers.Wait())

	// Each in turn, so that in the end no proxy has anything but what a snapshot brought it.
	for _, p := range c.Processes() {
		p.Kill()
		check(t, p.Wipe())
		began := time.Now()
		check(t, p.Start())
		check(t, c.WaitSettled(ctx))
		t.Logf("%s was rebuilt in %v, and has %d MiB", p.Name, time.Since(began), p.Usage().RSS>>20)
	}
	for _, p := range c.Processes() {
		p.Kill()
	}
	for _, p := range c.Processes() {
		check(t, p.Start())
	}
	check(t, c.WaitSettled(ctx))
	for i := range count {
		got, err := osaka.Get(ctx, key(i))
		check(t, err)
		if string(got.Value) != value(i) {
			t.Fatalf("%s has changed", key(i))
		}
	}
}
