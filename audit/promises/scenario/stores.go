package scenario

import (
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"promisecheck/load"
	"promisecheck/rig"
)

// damagedDisks stops three proxies, and again and again starts them on those disks with the same damage to each, so that none can mend another.
// They may refuse to start, but must not serve less than was confirmed. The control damages nothing.
func damagedDisks(r *Run) {
	c := r.start(size(3, 1))
	keys := c.spread(10)
	for _, p := range c.Members() { // so that there are tables too
		p.Terminate()
		c.startAll(p)
		c.mustSettle()
	}
	r.need(c.unserved(keys[:len(keys)/2], failover) == 0, "the keys could not be written again")
	r.sleep(2 * time.Second) // until the length of the log is on record
	rig.Kill(c.Members()...)
	c.each(c.Members(), func(p *rig.Proxy) error { return exec.Command("cp", "-a", p.Data, p.Data+".copy").Run() })
	c.beyondBound = true
	c.blameFromNow("DISK-4")

	for _, pattern := range []string{"log/*.log", "log/*.sst", "log/MANIFEST-*", "log/marker.manifest.*", "log/SEAL", "synced"} {
		for _, how := range []string{"flip", "flip", "zero", "cut", "remove"} {
			place := rand.Float64()
			for _, p := range c.Members() {
				r.must(p.RollBackAndKeep())
				files, _ := filepath.Glob(filepath.Join(p.Data, "store", pattern))
				r.need(len(files) > 0, "%s has no store/%s", p, pattern)
				if !r.Control {
					r.must(damage(slices.Max(files), how, place))
				}
			}
			for _, p := range c.Members() {
				p.Doomed = true
				c.startAll(p)
			}
			stopped := func() bool { return len(c.Awake()) < 3 }
			r.until(failover, func() bool { return stopped() || c.Try(load.Get(keys[0]), c.first(), time.Second).Final() })
			served := !stopped() && len(c.Unserved(keys, load.Get, failover)) == 0
			r.Check("DISK-4", served || stopped(), "after the damage %q at %.3f of store/%s, the proxies neither stop nor serve", how, place, pattern)
			rig.Kill(c.Members()...)
		}
	}
}

// damage harms a file at some share of its length, of which zeros at the end are no part.
func damage(file, how string, place float64) error {
	content, err := os.ReadFile(file)
	used := len(content)
	for used > 0 && content[used-1] == 0 {
		used--
	}
	at := int(place * float64(used))
	switch {
	case how == "remove":
		return os.Remove(file)
	case used == 0:
	case how == "flip":
		content[at] ^= 1 << rand.IntN(8)
	case how == "zero":
		clear(content[at:min(at+512, used)])
	case how == "cut":
		content = content[:at]
	}
	return errors.Join(err, os.WriteFile(file, content, 0o600))
}

// powerCuts gives each proxy a file system of its own, and cuts the power of all under load, again and again.
// Some cuts come while the proxies are still starting.
func powerCuts(r *Run) {
	c := r.start(size(3, 2))
	rig.Kill(c.Members()...)
	var volumes []*rig.Volume
	for _, p := range c.Members() {
		v, err := p.MoveToVolume()
		r.cleanup(func() {
			rig.Kill(p)
			_ = v.Unmount()
		})
		r.must(err)
		volumes = append(volumes, v)
	}
	c.startAll(c.Members()...)
	c.mustSettle()
	l, err := load.New(c.Client)
	r.must(err)
	c.load, l.Odd = l, 0.4
	l.Start(300)
	c.blameFromNow("SAVE-3 SAVE-2 SAVE-1")
	cut := func() {
		for _, p := range c.Members() {
			p.MayExit()
		}
		failures := make(chan error, len(volumes))
		load.Each(volumes, len(volumes), func(v *rig.Volume) { failures <- v.CutPower() })
		rig.Kill(c.Members()...)
		for _, v := range volumes {
			r.must(errors.Join(<-failures, v.RestorePower()))
		}
		c.startAll(c.Members()...)
	}
	for range 6 * r.Rounds {
		r.sleep(rand.N(5 * time.Second))
		cut()
		for rand.IntN(2) == 0 {
			r.sleep(rand.N(rig.Any([]time.Duration{200 * time.Millisecond, 3 * time.Second})))
			cut()
		}
		left := c.unserved(l.Keys(), recovery)
		stopped := rig.Without(c.Members(), c.Awake()...)
		r.need(r.Check("SAVE-3", left == 0 && len(stopped) == 0, "%v after a power cut, %d objects are not served, and %v have stopped", recovery, left, stopped), "it did not get over a power cut")
	}
	c.mustFinish()
}
