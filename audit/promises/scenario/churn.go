package scenario

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"promisecheck/load"
	"promisecheck/rig"
)

// churn never lets the cluster rest. Its settings are short, so voters are swapped, shelves retire and receipts expire
// amid the faults. As many proxies as the bound allows return again and again with a disk of any age, or an empty one.
// Shelves may then wait, so an operator truthfully confirms the other disks. diskBeforeShelf judges whether she must.
func churn(o rig.Options, oldDisks int, perSecond float64) func(*Run) {
	const receipts = 15 * time.Second
	o.Init = append(o.Init, "--replace-after", "3s", "--retire-after", "5s", "--receipts", receipts.String())
	return func(r *Run) {
		c := r.start(o)
		c.Record.Change(func() { c.Record.Receipts = receipts })
		l, err := load.New(c.Client)
		r.must(err)
		c.load, l.Odd = l, 0.4
		l.Start(perSecond)
		c.blameFromNow("BRIEF-2 DISK-3")

		forgetful := shuffled(c.Members())[:oldDisks]
		c.each(forgetful, (*rig.Proxy).CopyDisk)
		go c.confirmInOutages(forgetful)
		type harm struct {
			until time.Time
			end   func()
		}
		harmed := map[*rig.Proxy]harm{}
		for end := time.Now().Add(time.Duration(r.Rounds) * 70 * time.Second); time.Now().Before(end); r.sleep(rand.N(1500 * time.Millisecond)) {
			for p, h := range harmed {
				if time.Now().After(h.until) {
					h.end()
					delete(harmed, p)
				}
			}
			p := rig.Any(c.Members())
			if rand.IntN(4) == 0 {
				p = rig.Any(forgetful)
			}
			if _, busy := harmed[p]; busy || len(harmed) >= 3 {
				continue
			}
			until := time.Now().Add(rand.N(rig.Any([]time.Duration{time.Second, 3 * time.Second, 3 * time.Second, 15 * time.Second})))
			if slices.Contains(forgetful, p) {
				harmed[p] = harm{until, c.harmDisk(p)}
			} else {
				harmed[p] = harm{until, c.harm(p)}
			}
		}
		for _, h := range harmed {
			h.end()
		}
		why := c.settle(recovery)
		r.Check("DISK-3", why == "", "%v after the last fault: %s", recovery, why)
		r.Check("DISK-3", c.finish(), "with all proxies up, the load or the last reading did not end")
	}
}

// confirmInOutages confirms all disks but some, whenever the status advises that.
func (c *cluster) confirmInOutages(but []*rig.Proxy) {
	for c.Sleep(4 * time.Second) {
		awake := c.Awake()
		if _, status := c.Command(rig.Any(awake), "status"); strings.Contains(status, "confirm-disk") {
			load.Each(rig.Without(awake, but...), len(awake), func(p *rig.Proxy) { c.confirm([]*rig.Proxy{p}) })
		}
	}
}

// harmDisk mostly gives a proxy its last copy. It may instead take a new one, or empty the disk.
func (c *cluster) harmDisk(p *rig.Proxy) (end func()) {
	switch n := rand.IntN(10); {
	case n < 3 || !p.HasCopy():
		c.run.must(p.CopyDisk())
		return c.harm(p)
	case n < 4:
		rig.Kill(p)
		c.run.must(p.Wipe())
	default:
		rig.Kill(p)
		c.run.must(p.RollBackAndKeep())
	}
	return func() { c.startAll(p) }
}

// harm begins some fault of one proxy.
func (c *cluster) harm(p *rig.Proxy) (end func()) {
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
