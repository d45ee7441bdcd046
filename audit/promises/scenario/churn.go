package scenario

import (
	"math/rand/v2"
	"slices"
	"time"

	"promisecheck/load"
	"promisecheck/rig"
)

// churn never lets the cluster rest. Its settings are short, so voters are swapped, shelves retire and receipts expire
// amid the faults. One proxy again and again returns with a disk of any age, which is inside the bound.
func churn(o rig.Options, perSecond float64) func(*Run) {
	return func(r *Run) {
		const receipts = 15 * time.Second
		o := o
		o.Init = append(slices.Clone(o.Init), "--replace-after", "3s", "--retire-after", "5s", "--receipts", receipts.String())
		c := r.start(o)
		c.Record.Change(func() { c.Record.Receipts = receipts })
		l, err := load.New(c.Client)
		r.must(err)
		c.load, l.Odd = l, 0.4
		l.Start(perSecond)
		c.blameFromNow("BRIEF-1 DISK-1")

		forgetful := rig.Any(c.Members())
		r.must(forgetful.CopyDisk())
		type harm struct {
			until time.Time
			end   func()
		}
		harmed := map[*rig.Proxy]harm{}
		for end := time.Now().Add(time.Duration(r.Rounds) * 80 * time.Second); time.Now().Before(end); r.sleep(rand.N(1500 * time.Millisecond)) {
			for p, h := range harmed {
				if time.Now().After(h.until) {
					h.end()
					delete(harmed, p)
				}
			}
			p := rig.Any(c.Members())
			if rand.IntN(4) == 0 {
				p = forgetful
			}
			if _, busy := harmed[p]; busy || len(harmed) >= 3 {
				continue
			}
			lasts := rand.N(rig.Any([]time.Duration{time.Second, 3 * time.Second, 3 * time.Second, 15 * time.Second}))
			harmed[p] = harm{time.Now().Add(lasts), c.harm(p, p == forgetful)}
		}
		for _, h := range harmed {
			h.end()
		}
		why := c.settle(recovery)
		r.Check("LIVE-1", why == "", "%v after the last fault: %s", recovery, why)
		r.Check("LIVE-1", c.finish(), "with all proxies up, the load or the last reading did not end")
	}
}

// harm begins some fault of one proxy.
func (c *cluster) harm(p *rig.Proxy, forgetful bool) (end func()) {
	if forgetful && rand.IntN(4) > 0 {
		rig.Kill(p)
		c.run.must(p.RollBackAndKeep())
		return func() { c.startAll(p) }
	}
	if forgetful {
		c.run.must(p.CopyDisk())
	}
	others := shuffled(rig.Without(c.Members(), p))
	switch rand.IntN(9) {
	case 0, 1:
		rig.Kill(p)
		return func() { c.startAll(p) }
	case 2:
		p.Pause()
		return p.Resume
	case 3:
		return c.Cut(p)
	case 4:
		return c.Sever(p)
	case 5:
		return c.Mute(p)
	case 6:
		return c.Part([]*rig.Proxy{p}, others[:len(others)/2])
	case 7:
		return c.Part(others[:len(others)/2], []*rig.Proxy{p})
	default:
		return c.Slow(rand.N(time.Second), []*rig.Proxy{p}, others[:len(others)/2])
	}
}
