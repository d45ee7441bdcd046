package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/dev"
)

func pulling() atlas.Settings {
	settings := atlas.DefaultSettings()
	settings.Placement = atlas.Pull
	return settings
}

func TestAnObjectFollowsItsWritersAndNotItsReaders(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 5, Proxies: 2, Settings: pulling()})
	const key = "seat@osaka"

	_, err := c.at("osaka-2").Put(within(t), key, "sold in Osaka")
	check(t, err)
	before := c.arrowsLeadTo(key, "osaka-2")

	_, err = c.at("frankfurt-2").Put(within(t), key, "sold in Frankfurt")
	check(t, err)
	after := c.arrowsLeadTo(key, "frankfurt-2")
	if after <= before {
		t.Errorf("the count of moves went from %d to %d", before, after)
	}

	expect(t, c.at("virginia-1"), key, `"sold in Frankfurt"`)
	if moves := c.arrowsLeadTo(key, "frankfurt-2"); moves != after {
		t.Errorf("a read took the count of moves from %d to %d", after, moves)
	}
}

// arrowsLeadTo checks that every proxy names the holder at once, and that its
// arrows come to lead there along the tree. It returns the object's count of moves.
func (c *cluster) arrowsLeadTo(key, holder string) (moves uint64) {
	c.t.Helper()
	for _, p := range c.Processes() {
		asked := c.at(p.Name)
		eventually(c.t, func() error {
			location, err := asked.Where(within(c.t), key)
			check(c.t, err)
			if location.Holder != holder || location.Region != c.Process(holder).Region {
				c.t.Fatalf("%s finds %s at %+v, not at %s", p.Name, key, location, holder)
			}
			moves = location.Moves
			if want := c.treePath(p.Name, holder); !slices.Equal(location.Path, want) {
				return fmt.Errorf("the arrows from %s give %v, and the tree %v", p.Name, location.Path, want)
			}
			if way := location.Way; len(way) == 0 || len(way) > 3 || way[0] != p.Name || way[len(way)-1] != holder {
				return fmt.Errorf("a request from %s goes by %v, and not by one hub at most", p.Name, way)
			}
			return nil
		})
	}
	return moves
}

func (c *cluster) treePath(from, to string) []string {
	status, err := c.Process(from).Status(within(c.t))
	check(c.t, err)
	parents := map[string]string{}
	for _, p := range status.Proxies {
		parents[p.Name] = p.Parent
	}
	toRoot := func(name string) (path []string) {
		for ; name != "" && len(path) <= len(parents); name = parents[name] {
			path = append(path, name)
		}
		return path
	}
	up, down := toRoot(from), toRoot(to)
	for i, name := range up {
		if j := slices.Index(down, name); j >= 0 {
			slices.Reverse(down[:j])
			return slices.Concat(up[:i+1], down[:j])
		}
	}
	return nil
}
