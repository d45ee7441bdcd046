package transport

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

func TestAProxyThatItsNeighboursCannotReachIsDialedOnlyFromNearby(t *testing.T) {
	t.Parallel()
	const each = rescuers / 4
	c := planCluster(t, repeat(each, "a", "b", "c", "d", "e", "f", "g")...)
	target, far := c.nodes[0], c.nodes[each+rescuers:]
	c.runWithCable([]*node{target}, c.nodes[1:each]).limit(1, 1)
	standing := target.linksTo()
	for _, from := range slices.Backward(c.nodes[1:]) {
		c.reach(from, target, 1)
	}
	for _, n := range far {
		if slices.Contains(target.linksTo(), n.id) && !slices.Contains(standing, n.id) {
			t.Errorf("proxy %d has dialed it", n.id)
		}
	}
}

func TestTheWideSearchesOfALargeFleetShareItsRegions(t *testing.T) {
	const regions = 40
	a := &atlas.Atlas{Regions: make([]atlas.Region, regions)}
	for i := range regions {
		a.Proxies = append(a.Proxies, atlas.Proxy{ID: object.ProxyID(i + 1), Name: fmt.Sprint(i), Region: atlas.RegionID(i)})
	}
	table := newPeerTable(newBase(1, slog.New(slog.DiscardHandler)))
	table.setAtlas(a)
	for _, p := range table.peers[2:] {
		p.conn = &conn{peer: p}
	}
	tried := map[*peer]bool{}
	for failed := 1; failed <= wideSearches; failed++ {
		candidates := table.candidates(table.peer(2), failed)
		if len(candidates) > regions/wideSearches {
			t.Errorf("search %d tries %d regions", failed, len(candidates))
		}
		for _, p := range candidates {
			tried[p] = true
		}
	}
	if len(tried) != regions-2 {
		t.Errorf("%d regions were tried", len(tried))
	}
}
