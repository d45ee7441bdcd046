package dev

import (
	"math/rand/v2"
	"syscall"
	"time"
)

// repeatedly does harm to the hot key's holder five times, since each must hit a short moment.
func repeatedly(harm func(c *Cluster, holder *proxy)) func(*Cluster) {
	return func(c *Cluster) {
		for range 5 {
			if harm(c, c.holder()); !c.awaitWhole() {
				return
			}
		}
	}
}

// together calls a and b in either order, with at most gap between them.
func together(gap time.Duration, a, b func()) {
	if rand.IntN(2) == 0 {
		a, b = b, a
	}
	a()
	time.Sleep(rand.N(gap))
	b()
}

// killHeirOfRestart kills the proxy to which a graceful stop would hand the shelf.
func (c *Cluster) killHeirOfRestart(p *proxy) {
	heir := c.voterBeside(p)
	together(200*time.Millisecond, func() { c.signal(syscall.SIGTERM, p) }, func() { c.kill(heir) })
	c.awaitGracefulExit(p)
	c.start(p, heir)
}

func (c *Cluster) killHeirOfLeave(p *proxy) {
	heir := c.voterBeside(p)
	together(time.Second, func() { c.askToLeave(p, c.outside(heir)[0]) }, func() { c.kill(heir) })
	time.Sleep(some(3))
	c.start(heir)
	c.succeed(p)
}

// killLeaver kills a proxy that is leaving, and lets it finish with its own disk.
func (c *Cluster) killLeaver(p *proxy) {
	c.askToLeave(p, c.outside(p)[0])
	time.Sleep(rand.N(2 * time.Second))
	if alive(p.PID) {
		_ = syscall.Kill(p.PID, syscall.SIGKILL) // It may leave at this very moment.
	}
	c.stopped = append(c.stopped, p.Name)
	c.awaitExit(p)
	c.start(p)
	c.succeed(p)
}

// killJoiner kills a proxy that is joining, or the atlas's leader that lets it in.
func (c *Cluster) killJoiner(p *proxy) {
	victim := []*proxy{p, c.atlasLeader()}[rand.IntN(2)]
	c.replace(0, p)
	time.Sleep(rand.N(some(1)))
	c.outage(some(1), victim)
}
