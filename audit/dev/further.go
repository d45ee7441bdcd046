package dev

import (
	"fmt"
	"log"
	"net"
	"net/http"
	"slices"
	"syscall"
	"time"

	"fletchaudit/record"
)

// further has faults that are played only when they are named, mostly because they take long.
var further = map[string]func(*Cluster){
	"corrupt-bit":   func(c *Cluster) { c.corruptEach(flip, spoilable...) },
	"corrupt-block": func(c *Cluster) { c.corruptEach(tear, "*.log", "*.sst") },
	"corrupt-end":   func(c *Cluster) { c.corruptEach(shorten, spoilable...) },
	"corrupt-lost":  func(c *Cluster) { c.corruptEach(lose, append([]string{"marker.manifest.*", "store"}, spoilable...)...) },
	"corrupt-crash": (*Cluster).corruptAfterCrash,
	// This one is far beyond the bound on old disks. It shows that the checker can fail.
	"all-logs-short": (*Cluster).shortenAllLogs,

	"rush-long":     func(c *Cluster) { c.rushes(4, func() {}) },
	"rush-storm":    func(c *Cluster) { c.rushes(2, c.killStorm) },
	"rush-kill-all": func(c *Cluster) { c.rushes(1, func() { c.outage(time.Second, c.proxies...) }) },
	"rush-region":   func(c *Cluster) { c.rushes(1, func() { c.outage(16*time.Second, c.region(c.holder())...) }) },
	"rush-split":    func(c *Cluster) { c.rushes(1, c.split) },
	"rush-clocks":   func(c *Cluster) { c.rushes(1, c.clocks) },
	"rush-drain":    func(c *Cluster) { c.rushes(1, c.drain) },

	"midway-restart": repeatedly((*Cluster).killHeirOfRestart),
	"midway-leave":   repeatedly((*Cluster).killHeirOfLeave),
	"midway-leaver":  repeatedly((*Cluster).killLeaver),
	"midway-join":    repeatedly((*Cluster).killJoiner),

	"fleet-roll":   (*Cluster).roll,
	"fleet-shrink": (*Cluster).shrink,
	"fleet-dark":   (*Cluster).dark,
	"fleet-remove": (*Cluster).removeAlive,
	"fleet-usurp":  (*Cluster).usurp,
}

// rushes plays so many rushes with no gap, and does harm in the last, when the backlog is long.
func (c *Cluster) rushes(count int, harm func()) {
	for range count - 1 {
		time.Sleep(c.run.Rush())
	}
	length := c.run.Rush()
	over := time.After(length)
	time.Sleep(length * 3 / 4)
	harm()
	<-over
}

// roll upgrades one proxy at a time, as docs/operations.md says.
func (c *Cluster) roll() {
	for _, p := range c.shuffled() {
		if c.Upgrade != "" {
			p.Argv[0] = c.Upgrade
		}
		if c.restart(p); !c.awaitWhole() {
			return
		}
	}
}

func (c *Cluster) restart(p *proxy) {
	c.signal(syscall.SIGTERM, p)
	c.awaitGracefulExit(p)
	c.start(p)
}

func (c *Cluster) awaitGracefulExit(p *proxy) {
	if !await(graceful+time.Second, func() bool { return !alive(p.PID) }) {
		c.note(fmt.Errorf("%s outlasted SIGTERM by more than %v", p.Name, graceful))
	}
	c.awaitExit(p)
}

// regions returns the proxies of each region, the hot key's first.
func (c *Cluster) regions() (all [][]*proxy) {
	for _, p := range append([]*proxy{c.holder()}, c.shuffled()...) {
		if !slices.ContainsFunc(all, func(region []*proxy) bool { return region[0].Region == p.Region }) {
			all = append(all, c.region(p))
		}
	}
	return all
}

// shrink drains all but three regions, asks for one drain too many, and then erases one of the three.
// The drained regions join again at the end.
func (c *Cluster) shrink() {
	regions, everyone := c.regions(), c.proxies
	gone, kept := regions[:len(regions)-3], regions[len(regions)-3:]
	for _, region := range gone {
		c.command(kept[0][0], http.MethodPost, "/v1/regions/"+region[0].Region+"/drain", nil)
	}
	c.awaitExit(slices.Concat(gone...)...)
	c.proxies = slices.Concat(kept...)
	c.awaitWhole()
	a := c.Client.Send(kept[0][0].Proxy, http.MethodPost, "/v1/regions/"+kept[1][0].Region+"/drain", nil)
	if log.Printf("  a drain that would leave two regions got %d", a.Status); a.Outcome == record.OK {
		c.note(fmt.Errorf("a drain down to two regions was accepted: %s", a.Body))
	}
	c.replace(some(12), c.region(c.holder())...)
	c.awaitWhole()
	c.proxies = everyone
	c.erase(slices.Concat(gone...)...)
	c.start(slices.Concat(gone...)...)
}

// dark leaves only the hot key's region running, for longer than Fletch's patience.
func (c *Cluster) dark() { c.outage(16*time.Second, slices.Concat(c.regions()[1:]...)...) }

// removeAlive shuts out a holder that seems dead, but is only cut off, and then ends the cut.
func (c *Cluster) removeAlive() {
	p := c.holder()
	c.cutOff(p)
	c.command(c.outside(p)[0], http.MethodPost, "/v1/proxies/"+p.Name+"/remove", nil)
	c.emulate(switches{}, p)
	c.outlive(p)
}

// usurp lets another proxy join under the name of a holder that runs.
func (c *Cluster) usurp() {
	p := c.holder()
	twin := &proxy{Proxy: p.Proxy, Data: p.Data + ".twin"}
	client, peer := c.freeAddress(), c.freeAddress()
	twin.Argv = slices.Concat(p.Argv, []string{"--data", twin.Data,
		"--listen", client, "--advertise-url", "http://" + client, "--peer-listen", peer, "--advertise-addr", peer})
	c.start(twin)
	c.outlive(p, twin)
	c.erase(twin)
}

// outlive gives a proxy that is no longer a member time to do harm, and then joins a new one in its place.
func (c *Cluster) outlive(p *proxy, others ...*proxy) {
	c.cut = append(c.cut, p.Name)
	time.Sleep(12 * time.Second)
	if alive(p.PID) {
		log.Printf("  %s still runs", p.Name)
		c.kill(p)
	}
	c.kill(others...)
	c.erase(p)
	c.start(p)
}

func (c *Cluster) freeAddress() string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if c.note(err); err != nil {
		return ""
	}
	defer listener.Close()
	return listener.Addr().String()
}

func (c *Cluster) awaitWhole() bool {
	whole := c.settles()
	if !whole {
		c.note(fmt.Errorf("the cluster did not become whole by %v", c.Client.Now().Round(time.Second)))
	}
	return whole
}
