package sim

import (
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/procedure"
)

// processor is a process's clock of processor time. In some rounds it runs fast, so
// that calls seem costly and are deferred. It never runs so far in one round that
// a call is rejected, which the checker's model of the procedures could not foresee.
type processor struct {
	rng     rng
	longest time.Duration // that a reading adds
	used    time.Duration
	limit   time.Duration // of used, in this round
}

// newProcessor returns nil for a cluster whose calls take no time.
func (c *Cluster) newProcessor() *processor {
	if c.options.CallLap == 0 {
		return nil
	}
	return &processor{rng: newRng(c.rng.Uint64(), clusterStream), longest: c.options.CallLap}
}

func (p *processor) clock() func() time.Duration {
	if p == nil {
		return nil
	}
	return func() time.Duration {
		p.used = min(p.used+p.rng.between(0, p.longest), p.limit)
		return p.used
	}
}

func (p *processor) beginRound() {
	if p == nil {
		return
	}
	p.limit = p.used
	if p.rng.chance(0.4) {
		p.limit += procedure.MaxTime - time.Millisecond
	}
}

// total adds up a count over the proxies that run.
func (c *Cluster) total(count func(node.Stats) uint64) (sum int) {
	for _, m := range c.machines {
		if m.Running() {
			sum += int(count(m.Core().Stats()))
		}
	}
	return sum
}
