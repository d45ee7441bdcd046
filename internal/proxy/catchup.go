package proxy

import (
	"slices"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/wire"
)

// witnesses is how many proxies must show their atlas to one that has started.
const witnesses = 2

// catchUp keeps a proxy that has just started from serving by an old atlas, with
// its old procedures and revoked tokens. It asks its peers and not the atlas's
// leader, so that a restart does not depend on that.
type catchUp struct {
	done   bool
	heard  []object.ProxyID
	newest atlas.Version // that they have shown
}

func (c *catchUp) onPong(p *Proxy, from object.ProxyID, m *wire.Pong) {
	if c.done {
		return
	}
	c.newest = max(c.newest, m.Atlas)
	if !slices.Contains(c.heard, from) {
		c.heard = append(c.heard, from)
		// It has missed all news of leaders, and would find out each by a timeout.
		p.send(from, &wire.WhoLeads{Away: true})
	}
	c.review(p)
}

// review decides whether the proxy has caught up, and returns those that it could ask.
func (c *catchUp) review(p *Proxy) (others []object.ProxyID) {
	for _, other := range p.router.View.Proxies {
		if other.ID != p.config.Self && other.State == atlas.Up {
			others = append(others, other.ID)
		}
	}
	c.done = len(c.heard) >= min(witnesses, len(others)) && p.router.View.Version >= c.newest
	return others
}

func (c *catchUp) tick(p *Proxy) {
	if c.done {
		return
	}
	others := c.review(p)
	for i := 0; !c.done && len(others) > 0 && i < witnesses+1; i++ {
		p.ping(others[p.host.Rand.IntN(len(others))])
	}
}
