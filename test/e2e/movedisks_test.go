package e2e

import (
	"slices"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/dev"
)

// A write pulls an object, and all proxies stop at once. Only a follower of the taker keeps its disk, and has the only trace of the move.
func TestRealRestoredProxiesKeepOneCopyOfAnObjectThatHadMoved(t *testing.T) {
	t.Parallel()
	settings := atlas.DefaultSettings()
	settings.Placement, settings.Replicas = atlas.Pull, 3
	c := start(t, dev.Options{Regions: 3, Proxies: 2, Settings: settings})
	const key = "seat@osaka"
	_, err := c.at("osaka-1").Put(within(t), key, "free")
	check(t, err)
	where, err := c.at("osaka-1").Where(within(t), key)
	check(t, err)
	status, err := c.at("osaka-1").Status(within(t))
	check(t, err)
	giver := status.Shelves[slices.IndexFunc(status.Shelves, func(s client.ShelfStatus) bool { return s.Holder == where.Holder })]
	var taker, kept, other string
	for _, s := range status.Shelves {
		followers := slices.DeleteFunc(slices.Clone(s.Voters), func(name string) bool { return name == s.Holder })
		for i, name := range followers {
			if s.Holder != giver.Holder && !slices.Contains(giver.Voters, name) && followers[1-i] != giver.Holder {
				taker, kept, other = s.Holder, name, followers[1-i]
			}
		}
	}
	if taker == "" {
		t.Fatalf("no shelf can be the taker: %+v", status.Shelves)
	}
	restored := slices.DeleteFunc(c.Processes(), func(p *dev.Process) bool { return p.Name == kept })
	for _, p := range restored {
		check(t, p.CopyData())
	}
	c.Process(other).Pause() // so the write needs the one that is kept
	_, err = c.at(taker).Put(within(t), key, "sold")
	check(t, err)
	for _, p := range c.Processes() {
		p.Pause()
	}
	c.Process(kept).Kill()
	restoreAll(t, restored)
	check(t, c.Process(kept).Start())

	eventually(t, func() error {
		for _, name := range []string{giver.Holder, taker} {
			if value, err := c.glance(t, name, key); err == nil && value != `"sold"` {
				t.Fatalf("%s reads %s as %s", name, key, value)
			}
		}
		return c.saysOldDisks(t, kept)
	})
}
