package e2e

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

// All voters of a shelf are restored the moment that a write has been confirmed. Only its origin knows of it.
func TestRealRestoredVotersStopAndSayWhy(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 2})
	const key = "seat@osaka"
	_, err := c.at("osaka-1").Put(within(t), key, "free")
	check(t, err)
	where, err := c.at("osaka-1").Where(within(t), key)
	check(t, err)
	status, err := c.at("osaka-1").Status(within(t))
	check(t, err)
	shelf := status.Shelves[slices.IndexFunc(status.Shelves, func(s client.ShelfStatus) bool { return s.Holder == where.Holder })]
	origin := c.Processes()[slices.IndexFunc(c.Processes(), func(p *dev.Process) bool { return !slices.Contains(shelf.Voters, p.Name) })]
	eachVoter := func(do func(*dev.Process) error) {
		for _, name := range shelf.Voters {
			check(t, do(c.Process(name)))
		}
	}
	eachVoter((*dev.Process).CopyData)
	_, err = c.at(origin.Name).Put(within(t), key, "sold")
	check(t, err)
	eachVoter(func(p *dev.Process) error { p.Pause(); return nil })
	eachVoter((*dev.Process).RollBack)
	eachVoter((*dev.Process).Start)

	eventually(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if got, err := c.at(where.Holder).Get(ctx, key); err == nil {
			t.Fatalf("%s is read as %s", key, got.Value)
		}
		status, err := c.at(origin.Name).Status(within(t))
		if err == nil && !slices.ContainsFunc(status.Outages, func(o client.Outage) bool { return o.Cause == "old_disks" && slices.Contains(o.Groups, shelf.ID) }) {
			err = fmt.Errorf("the outages are %+v", status.Outages)
		}
		return err
	})
}
