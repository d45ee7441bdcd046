package scenario

import (
	"math/rand/v2"
	"slices"
	"time"

	"promisecheck/rig"
)

// weather overlaps random faults for a while, up to two at a time, and returns once all have ended. Beside those of the churn it has
// faults of whole regions and of single links, and it aims at the atlas's leader. Some proxies return with old or empty disks.
func (c *cluster) weather(d time.Duration, forgetful ...*rig.Proxy) {
	type spell struct {
		until time.Time
		at    *rig.Proxy
		end   func()
	}
	var spells []spell
	for end := time.Now().Add(d); time.Now().Before(end); c.run.sleep(rand.N(3 * time.Second)) {
		spells = slices.DeleteFunc(spells, func(s spell) bool {
			over := time.Now().After(s.until)
			if over {
				s.end()
			}
			return over
		})
		p := c.aim(forgetful)
		if len(spells) >= 2 || slices.ContainsFunc(spells, func(s spell) bool { return s.at == p }) {
			continue
		}
		harm := c.harm
		if slices.Contains(forgetful, p) {
			harm = c.harmDisk
		} else if c.freezes && rand.IntN(2) == 0 {
			harm = c.freeze
		} else if rand.IntN(2) == 0 {
			harm = c.harmLinks
		}
		spells = append(spells, spell{time.Now().Add(rand.N(7 * time.Second)), p, harm(p)})
	}
	for _, s := range spells {
		s.end()
	}
}

func (c *cluster) aim(forgetful []*rig.Proxy) *rig.Proxy {
	var favourite []*rig.Proxy
	switch rand.IntN(4) {
	case 0:
		favourite = forgetful
	case 1, 2:
		var s rig.Status
		rig.Any(c.Members()).Send(rig.Request{Path: "/v1/status", Patience: 500 * time.Millisecond}).Into(&s)
		favourite = c.Named(s.AtlasLeader)
	}
	if len(favourite) == 0 {
		return rig.Any(c.Members())
	}
	return rig.Any(favourite)
}

// harmLinks begins some fault of the network around one proxy.
func (c *cluster) harmLinks(p *rig.Proxy) (end func()) {
	one, region := []*rig.Proxy{p}, c.In(p.Region)
	abroad := shuffled(rig.Without(c.Members(), region...))
	switch rand.IntN(6) {
	case 0: // bug 195
		return c.partBothWays(one, abroad[:1+rand.IntN(2)])
	case 1: // bug 155
		return c.partBothWays(region, c.In(abroad[0].Region))
	case 2: // bug 150
		return c.Sever(p, abroad[0])
	case 3: // bug 190
		return c.Cut(append(abroad[:len(abroad)/2], p)...)
	case 4:
		return c.Part(abroad[:2], one)
	default:
		return c.Sever(region...)
	}
}

func (c *cluster) partBothWays(some, others []*rig.Proxy) (end func()) {
	there, back := c.Part(some, others), c.Part(others, some)
	return func() {
		there()
		back()
	}
}
