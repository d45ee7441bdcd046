package sim

import (
	"math"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/exec"
	"github.com/halden-market/fletch/internal/core/object"
)

// A seed has hundreds of operations, and much of the core acts only at thousands a second. So some
// seeds lower the core's thresholds of load, and add a few bursts that then count as heavy.

// lowShare of all seeds do so.
const lowShare = 0.35

// Thresholds says how far a cluster's thresholds of load are lowered. The zero value leaves them as in production.
type Thresholds struct {
	// Power is what a threshold is raised to. At 0.3, a batch of 64 has 3, a queue of 32,768 has 22, and
	// a parcel of 1 MiB has 64 bytes. A common divisor would leave either the small ones at nothing or the large ones out of reach.
	Power float64
	// Share is the part of them that is lowered. The others stay, since a short queue shields all that lies behind it.
	Share float64
	// Rushes lowers those from which a shelf is in a rush and is swamped, and keeps the windows wide enough for that.
	Rushes bool
}

// scale chooses by a threshold's value, so that a seed lowers the same ones when others are added to the core.
func (t Thresholds) scale(seed uint64) env.Scale {
	if t.Share == 0 && !t.Rushes {
		return nil
	}
	chosen := map[int]int{}
	if t.Rushes {
		chosen = map[int]int{exec.RushFrom: 20, exec.SwampedFrom: 30, exec.SwampedFrom / 2: 15, admission.FirstSize: admission.FirstSize}
	}
	return func(threshold int) int {
		if chosen[threshold] == 0 {
			chosen[threshold] = threshold
			if newRng(seed, thresholdStream+uint64(threshold)<<8).chance(t.Share) {
				chosen[threshold] = max(int(math.Round(math.Pow(float64(threshold), t.Power))), min(threshold, 2))
			}
		}
		return chosen[threshold]
	}
}

func (p *Plan) lowerThresholds(d rng) {
	p.Thresholds = Thresholds{Power: pick(d, 0.2, 0.3, 0.3, 0.45), Share: pick(d, 0.3, 0.6, 1)}
	if p.Load.Padding == largestPadding || d.chance(0.04) {
		p.Load.useLargestValues()
		p.Load.Bursts = 2
		return
	}
	p.Load.Checkouts = pick(d, 0, 300, 600)
	if d.chance(0.4) {
		p.SlowRound = d.between(5*time.Millisecond, 30*time.Millisecond)
		p.Load.Floods = pick(d, 0, 1)
	}
}

// rushAllowance is the further time that a rush may need under lowered thresholds. Those leave a shelf room for as few as two
// waiters of each origin, and each waits for an archive abroad if the key has moved since the rush began.
func (p *Plan) rushAllowance() time.Duration {
	const leastWaiters, turn = 2, 600 * time.Millisecond // to the holder and back, and from there to the archive and back
	if p.Thresholds == (Thresholds{}) {
		return 0
	}
	return time.Duration(p.Load.Rush) * turn / time.Duration(leastWaiters*p.Regions*p.Proxies)
}

// drainsSteadily spends that allowance, but only while a hundred operations, or all that are left, finish in every ten seconds.
func (t *trial) drainsSteadily() bool {
	const step, least = 10 * time.Second, 100
	for end := t.now + t.plan.rushAllowance(); t.now < end && t.clients.busy > 0; {
		goal := max(t.clients.busy-least, 0)
		if !t.Until(step, func() bool { return t.clients.busy <= goal }) {
			return false
		}
	}
	return t.clients.busy == 0
}

// slowDown makes every proxy's rounds long until the storm is over, so that work queues up. That
// is a fault: proxies may find themselves unfit, and hand their shelves over.
func (t *trial) slowDown() {
	usual := t.options
	t.options.Round, t.options.Effort = t.plan.SlowRound, t.plan.SlowRound/2
	t.effortLost = true
	t.nemesis.caused++
	t.After(t.plan.Length, func() {
		t.options.Round, t.options.Effort = usual.Round, usual.Effort
		t.effortLost = false
	})
}

// burst goes straight to the key's holder, if that is known. Another proxy would merge the reads.
func (cs *clients) burst() {
	c, key, m := cs.cluster, cs.keys[1], cs.origin("")
	if s := c.atlas.Shelf(c.checker.current[key].shelf); s != nil {
		m = c.MachineOf(s.Home)
	}
	for range 60 {
		if cs.rng.chance(0.6) {
			cs.readAt(key, m)
		} else {
			cs.sendAt(cs.put(key, cs.newValue()), m)
		}
	}
}

// checkouts makes one key hot for a few seconds, with operations that each bring a quiet object of their
// own. They come in clumps from one region, at one proxy or at several.
func (cs *clients) checkouts(length time.Duration) {
	const cartsPerRegion, longestClump = 12, 8
	carts := map[string][]object.Key{}
	for i, region := range cs.regions {
		for range cartsPerRegion {
			carts[region.Name] = append(carts[region.Name], cs.newKey(keepPrefix, cs.regions[i:i+1]))
		}
	}
	span := cs.rng.between(time.Second, min(length, 5*time.Second))
	begin := cs.rng.between(0, length-span)
	for left := cs.Checkouts; left > 0; {
		region, clump, together := pick(cs.rng, cs.regions...).Name, cs.rng.count(1, longestClump), cs.rng.chance(0.5)
		left -= clump
		cs.later(begin+cs.rng.between(0, span), func() {
			m := cs.originIn(region)
			for range clump {
				if !together {
					m = cs.originIn(region)
				}
				cs.checkOut(pick(cs.rng, carts[region]...), m)
			}
		})
	}
}

func (cs *clients) checkOut(cart object.Key, m *Machine) {
	keys := []object.Key{cart, cs.keys[1]}
	if cs.rng.chance(0.2) {
		slices.Reverse(keys)
	}
	op := cs.operationOn(cs.newID(), keys)
	cs.sendAt(op, m)
	if cs.rng.chance(0.1) {
		cs.later(cs.rng.scale(time.Millisecond, time.Second), func() { cs.read(cart) })
	}
}
