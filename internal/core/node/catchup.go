package node

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// catchUpPeers is how many proxies must show their atlas to one that has started.
const catchUpPeers = 2

// catchUp keeps a proxy that has just started from serving by an old atlas, with
// its old procedures and revoked tokens. It asks its peers and not the atlas's
// leader, so that a restart does not depend on that.
type catchUp struct {
	done   bool
	heard  []object.ProxyID
	newest atlas.Version // that they have shown
}

func (c *catchUp) onPong(n *Node, from object.ProxyID, m *wire.Pong) {
	if c.done {
		return
	}
	c.newest = max(c.newest, m.Atlas)
	if !slices.Contains(c.heard, from) {
		c.heard = append(c.heard, from)
		// It has missed all news of leaders, and would find out each by a timeout.
		n.send(from, &wire.WhoLeads{Away: true})
	}
	c.review(n)
}

// review decides whether the proxy has caught up, and returns those that it could ask.
func (c *catchUp) review(n *Node) (others []object.ProxyID) {
	for _, other := range n.router.View.Proxies {
		if other.ID != n.config.Self && other.State == atlas.Up {
			others = append(others, other.ID)
		}
	}
	c.done = len(c.heard) >= min(catchUpPeers, len(others)) && n.router.View.Version >= c.newest
	return others
}

func (c *catchUp) tick(n *Node) {
	if c.done {
		return
	}
	others := c.review(n)
	for i := 0; !c.done && len(others) > 0 && i < catchUpPeers+1; i++ {
		n.ping(others[n.host.Rand.IntN(len(others))])
	}
}
