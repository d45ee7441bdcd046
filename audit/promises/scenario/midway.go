package scenario

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"promisecheck/load"
	"promisecheck/rig"
)

// faultsMidway kill a proxy in the middle of a planned change. Each must hit a short moment, so it is played three times.
var faultsMidway = slices.Repeat([]fault{
	{"kill the heir of a restart", "BRIEF-1", func(c *cluster, p *rig.Proxy) {
		heir := c.heirOf(p)
		var took time.Duration
		together(200*time.Millisecond, func() { took = p.Terminate() }, func() { rig.Kill(heir) })
		c.run.Check("LIVE-6", took < 16*time.Second, "%s took %v to stop", p, took)
		c.startAll(p, heir)
	}},
	{"kill the heir of a leave", "BRIEF-1", func(c *cluster, p *rig.Proxy) {
		heir := c.heirOf(p)
		together(time.Second, func() { c.askToLeave(p, heir) }, func() { rig.Kill(heir) })
		c.run.sleep(rand.N(3 * time.Second))
		c.startAll(heir)
		c.succeed(p)
	}},
	{"kill a leaver", "BRIEF-1", func(c *cluster, p *rig.Proxy) {
		c.askToLeave(p)
		c.run.sleep(rand.N(2 * time.Second))
		rig.Kill(p)
		p.Doomed = true
		c.startAll(p)
		c.succeed(p)
	}},
	{"kill a joiner, or the atlas's leader", "BRIEF-1 OPS-1", func(c *cluster, p *rig.Proxy) {
		victim := rig.Any(append(c.Named(c.status().AtlasLeader), p))
		c.joinEmpty(p)
		c.run.sleep(rand.N(time.Second))
		rig.Kill(victim)
		c.run.sleep(rand.N(time.Second))
		c.startAll(victim)
	}},
}, 3)

var faultsOfTheFleet = []fault{
	{"kill all regions but one", "BRIEF-1", func(c *cluster, p *rig.Proxy) {
		others := rig.Without(c.Members(), c.In(p.Region)...)
		rig.Kill(others...)
		c.run.sleep(16 * time.Second)
		c.startAll(others...)
	}},
	{"remove a holder that is only cut off", "BRIEF-1 OPS-2", func(c *cluster, p *rig.Proxy) {
		p.MayExit()
		heal := c.Cut(p)
		c.run.sleep(12 * time.Second)
		c.adminBeside("/v1/proxies/"+p.Name+"/remove", p)
		heal()
		p.AwaitExit(12 * time.Second)
		c.joinEmpty(p)
	}},
	{"join under a running holder's name", "OPS-1 OPS-2", func(c *cluster, p *rig.Proxy) {
		p.MayExit()
		c.startAll(c.AddNamed(p.Name, p.Region))
		c.run.Check("OPS-1", p.AwaitExit(recovery), "%s runs on, %v after another took its name", p, recovery)
		rig.Kill(p)
		p.Forget()
	}},
	{"drain down to three regions, and erase one of those", "OPS-3 SAVE-1", shrink},
	{"damage each kind of file", "DISK-4", func(c *cluster, _ *rig.Proxy) {
		for _, pattern := range []string{"store/log/*.log", "store/log/MANIFEST-*", "proxy.key", "ca.pem"} {
			p := c.holder(c.load.Hot)
			rig.Kill(p)
			if !c.stopsAtDamage(p, c.newestFile(p, pattern), p) {
				c.becomesWhole("damage to " + pattern)
			}
			c.joinEmpty(p)
			c.becomesWhole("damage to " + pattern + ", and an empty disk")
		}
	}},
	{"kill all, and damage one log", "DISK-4 SAVE-2", func(c *cluster, p *rig.Proxy) {
		rig.Kill(c.Members()...)
		file := c.newestFile(p, "store/log/*.log")
		whole, err := os.ReadFile(file)
		c.run.must(err)
		if c.stopsAtDamage(p, file, c.Members()...) { // the others now wait for it
			c.run.must(os.WriteFile(file, whole, 0o600))
			c.startAll(p)
		}
	}},
	{"kill the holder of a rush", "BRIEF-1", rushAnd(func(_ *cluster, p *rig.Proxy) []*rig.Proxy { return []*rig.Proxy{p} })},
	{"kill the region of a rush", "BRIEF-1", rushAnd(func(c *cluster, p *rig.Proxy) []*rig.Proxy { return c.In(p.Region) })},
	{"kill all in a rush", "BRIEF-1", rushAnd(func(c *cluster, _ *rig.Proxy) []*rig.Proxy { return c.Members() })},
}

// rushAnd overloads one object with costly calls, and kills some proxies when the backlog is long.
func rushAnd(victims func(c *cluster, holder *rig.Proxy) []*rig.Proxy) func(*cluster, *rig.Proxy) {
	return func(c *cluster, p *rig.Proxy) {
		key, proxies := "rush@"+p.Region, c.Members()
		c.write(key, 0)
		doomed := victims(c, c.holder(key))
		var killer sync.WaitGroup
		killer.Go(func() {
			time.Sleep(4 * time.Second)
			rig.Kill(doomed...)
		})
		c.crowd(500, 6*time.Second, func(client int) {
			if !c.Try(load.Call("buy_slowly", slowTurns, []string{key}), proxies[client%len(proxies)], load.Timeout).Final() {
				time.Sleep(100 * time.Millisecond)
			}
		})
		killer.Wait()
		c.startAll(doomed...)
	}
}

// together calls a and b in either order, with at most gap between their starts. Only a may end the scenario.
func together(gap time.Duration, a, b func()) {
	var other sync.WaitGroup
	defer other.Wait()
	other.Go(func() {
		time.Sleep(rand.N(gap))
		b()
	})
	time.Sleep(rand.N(gap))
	a()
}

// heirOf is the voter to which a proxy would hand its shelf.
func (c *cluster) heirOf(p *rig.Proxy) *rig.Proxy {
	_, voters := c.votersAt(p)
	near := rig.Where(voters[1:], func(v *rig.Proxy) bool { return v.Region == p.Region })
	return append(near, voters[1])[0]
}

// adminBeside needs a command to succeed, and sends it to none of some proxies.
func (c *cluster) adminBeside(path string, not ...*rig.Proxy) {
	reply := rig.Any(rig.Without(c.Awake(), not...)).Do("POST", path, "")
	c.run.need(reply.Status == 200, "POST %s: %v", path, reply)
}

func (c *cluster) askToLeave(p *rig.Proxy, dying ...*rig.Proxy) {
	p.MayExit()
	c.adminBeside("/v1/proxies/"+p.Name+"/leave", append(dying, p)...)
}

// succeed waits for proxies to leave, and joins as many in their regions.
func (c *cluster) succeed(leavers ...*rig.Proxy) {
	c.awaitLeave(leavers...)
	for _, p := range leavers {
		c.startAll(c.Add(p.Region))
	}
}

func (c *cluster) awaitLeave(leavers ...*rig.Proxy) {
	for _, p := range leavers {
		c.run.Check("LIVE-6", p.AwaitExit(2*recovery), "%s has not left after %v", p, 2*recovery)
		rig.Kill(p)
		p.Forget()
	}
}

func (c *cluster) joinEmpty(group ...*rig.Proxy) {
	rig.Kill(group...)
	c.each(group, (*rig.Proxy).Wipe)
	c.startAll(group...)
}

// shrink drains two regions of five, and asks for one drain too many. New proxies join in the drained regions at the end.
func shrink(c *cluster, p *rig.Proxy) {
	second := rig.Any(rig.Without(c.Members(), c.In(p.Region)...))
	gone := append(c.In(p.Region), c.In(second.Region)...)
	for _, p := range gone {
		p.MayExit()
	}
	c.adminBeside("/v1/regions/"+p.Region+"/drain", gone...)
	c.adminBeside("/v1/regions/"+second.Region+"/drain", gone...)
	c.awaitLeave(gone...)
	c.becomesWhole("a drain of two regions")
	reply := c.first().Do("POST", "/v1/regions/"+rig.Any(c.Members()).Region+"/drain", "")
	c.run.Check("OPS-3", reply.Status != 200, "a drain down to two regions was accepted")
	c.joinEmpty(c.In(c.holder(c.load.Hot).Region)...)
	c.becomesWhole("the loss of one region of three")
	c.succeed(gone...)
}

func (c *cluster) newestFile(p *rig.Proxy, pattern string) string {
	files, _ := filepath.Glob(filepath.Join(p.Data, pattern))
	c.run.need(len(files) > 0, "%s has no %s", p, pattern)
	return slices.Max(files)
}

// stopsAtDamage harms a file of p, and starts the dead, of which p is one. If it stops, it must say why.
func (c *cluster) stopsAtDamage(p *rig.Proxy, file string, dead ...*rig.Proxy) bool {
	how := rig.Any([]string{"flip", "zero", "cut", "remove"})
	c.run.must(damage(file, how, rand.Float64()))
	before, _ := os.ReadFile(p.Log)
	p.Doomed = true
	defer func() { p.Doomed = false }()
	c.startAll(dead...)
	if !p.AwaitExit(5 * time.Second) {
		return false
	}
	log, _ := os.ReadFile(p.Log)
	said := string(log[len(before):])
	explained := !strings.Contains(said, "panic:") && (strings.Contains(said, "corrupt") || strings.Contains(said, "damaged"))
	c.run.Check("DISK-4", explained, "after the damage %q of %s, %s only said: %s", how, file, p, p.LastWords())
	return true
}
