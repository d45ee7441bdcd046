package sim

import "github.com/halden-market/fletch/internal/wire"

// Inject delivers a message at once and past all watchers. With it a story can
// delay or repeat one that it has seen.
func (c *Cluster) Inject(from, to *Machine, m wire.Message) {
	c.agenda.add(c.now, event{from: from.life, to: to.life, message: m})
}
