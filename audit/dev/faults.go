package dev

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"

	"fletchaudit/record"
)

const (
	yearMS   = 365 * 24 * 3600 * 1000
	graceful = 15 * time.Second // what docs/operations.md gives a proxy after SIGTERM
)

// beyondBounds leaves shelves with three restarted voters of five, where docs/guarantees.md asks for four.
// Fletch does not get over it without an operator.
const beyondBounds = "kill-all-erase"

// Each fault undoes itself before it returns. Most aim at the holder of the hot key.
var faults = map[string]func(*Cluster){
	"kill":           func(c *Cluster) { c.outage(some(3), c.holder()) },
	"kill-leader":    func(c *Cluster) { c.outage(some(3), c.atlasLeader()) },
	"kill-all":       func(c *Cluster) { c.outage(time.Second, c.proxies...) },
	"kill-storm":     (*Cluster).killStorm,
	"terminate":      func(c *Cluster) { c.restart(c.holder()) },
	"pause":          func(c *Cluster) { c.pause(some(5), c.holder()) },
	"pause-region":   func(c *Cluster) { c.pause(some(5), c.region(c.holder())...) },
	"stutter":        (*Cluster).stutter,
	"empty-disk":     func(c *Cluster) { c.replace(some(2), c.holder()) },
	"old-disk":       (*Cluster).oldDisk,
	"first-disk":     (*Cluster).oldestDisk,
	"region-down":    func(c *Cluster) { c.outage(16*time.Second, c.region(c.holder())...) },
	"region-erased":  func(c *Cluster) { c.replace(some(5), c.region(c.holder())...) },
	"region-mourned": func(c *Cluster) { c.outage(75*time.Second, c.region(c.holder())...) },
	"churn":          (*Cluster).churn,
	"isolate":        func(c *Cluster) { c.partition(some(6), c.holder()) },
	"isolate-region": func(c *Cluster) { c.partition(16*time.Second, c.region(c.holder())...) },
	"split":          (*Cluster).split,
	"clocks":         (*Cluster).clocks,
	"clock-isolate":  (*Cluster).clockAndIsolation,
	"slow-kill":      (*Cluster).slowThenKill,
	"old-disk-cut":   (*Cluster).oldDiskInPartition,
	beyondBounds:     (*Cluster).killAllAndEraseRegion,
	"drain":          (*Cluster).drain,
	record.AllClocks: (*Cluster).allClocks,
	"kill-all-old":   (*Cluster).killAllWithOldDisk,
	"two-old-disks":  func(c *Cluster) { c.twoOldDisks(false) },
	"kill-all-two":   func(c *Cluster) { c.twoOldDisks(true) },
	"both-ends":      (*Cluster).bothEnds,
	"isolate-abroad": (*Cluster).isolateAbroad,
	"rush":           func(c *Cluster) { time.Sleep(c.run.Rush()) },
	"rush-kill":      (*Cluster).killDuringRush,
}

// Faults returns the names that Harm knows.
func Faults() []string {
	return slices.Concat(slices.Sorted(maps.Keys(faults)), slices.Sorted(maps.Keys(further)))
}

// Choose returns the faults in a list with commas between. A name that ends in a dash stands for all that start so.
func Choose(list string) (names []string, err error) {
	for name := range strings.SplitSeq(list, ",") {
		found := slices.DeleteFunc(Faults(), func(known string) bool {
			return known != name && (!strings.HasSuffix(name, "-") || !strings.HasPrefix(known, name))
		})
		if len(found) == 0 {
			return nil, fmt.Errorf("there is no fault %q", name)
		}
		names = append(names, found...)
	}
	return names, nil
}

func fault(name string) func(*Cluster) {
	if harm, ok := faults[name]; ok {
		return harm
	}
	return further[name]
}

// Usual returns, shuffled, the faults that Fletch says it gets over.
func Usual() []string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(faults)), func(name string) bool { return name == beyondBounds })
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// some returns from half to one and a half times so many seconds.
func some(seconds time.Duration) time.Duration {
	return seconds*time.Second/2 + rand.N(seconds*time.Second)
}

func (c *Cluster) shuffled() []*proxy {
	all := slices.Clone(c.proxies)
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

// named returns that proxy, or any if the cluster could not name one.
func (c *Cluster) named(name string) *proxy {
	all := c.shuffled()
	return all[max(0, slices.IndexFunc(all, func(p *proxy) bool { return p.Name == name }))]
}

func (c *Cluster) holder() *proxy { return c.holderOf(c.run.HotKey()) }

func (c *Cluster) holderOf(key string) *proxy {
	var where struct{ Holder string }
	_ = json.Unmarshal(c.Client.Send(c.shuffled()[0].Proxy, http.MethodGet, "/v1/where/"+key, nil).Body, &where)
	return c.named(where.Holder)
}

func (c *Cluster) atlasLeader() *proxy {
	status, _ := c.Client.Status(c.shuffled()[0].Proxy)
	return c.named(status.AtlasLeader)
}

func (c *Cluster) region(of *proxy) []*proxy {
	return slices.DeleteFunc(c.shuffled(), func(p *proxy) bool { return p.Region != of.Region })
}

func (c *Cluster) outside(of *proxy) []*proxy {
	return slices.DeleteFunc(c.shuffled(), func(p *proxy) bool { return p.Region == of.Region })
}

func (c *Cluster) outage(d time.Duration, targets ...*proxy) {
	c.kill(targets...)
	time.Sleep(d)
	c.start(targets...)
}

func (c *Cluster) replace(d time.Duration, targets ...*proxy) {
	c.kill(targets...)
	c.erase(targets...)
	time.Sleep(d)
	c.start(targets...)
}

func (c *Cluster) pause(d time.Duration, targets ...*proxy) {
	c.signal(syscall.SIGSTOP, targets...)
	time.Sleep(d)
	c.signal(syscall.SIGCONT, targets...)
}

func (c *Cluster) cutOff(targets ...*proxy) {
	var s switches
	for _, p := range targets {
		s.Island = append(s.Island, p.Name)
	}
	c.emulate(s, targets...)
}

func (c *Cluster) partition(d time.Duration, targets ...*proxy) {
	c.cutOff(targets...)
	time.Sleep(d)
	c.emulate(switches{}, targets...)
}

// split leaves no telling which half is the reachable one, so it counts as cutting off all.
func (c *Cluster) split() {
	c.partition(some(6), c.shuffled()[:len(c.proxies)/2]...)
	for _, p := range c.proxies {
		c.cut = append(c.cut, p.Name)
	}
}

// bothEnds harms the sale's holder together with a proxy abroad, while baskets travel between them.
func (c *Cluster) bothEnds() {
	harms := []func(time.Duration, ...*proxy){c.outage, c.pause, c.partition}
	for range 6 {
		p := c.holder()
		harms[rand.IntN(len(harms))](some(2), p, c.outside(p)[0])
		time.Sleep(some(2))
	}
}

// isolateAbroad strands a region's baskets at the sale, whose holder then dies with them.
func (c *Cluster) isolateAbroad() {
	p := c.holder()
	abroad := c.region(c.outside(p)[0])
	c.cutOff(abroad...)
	c.outage(some(3), p)
	c.emulate(switches{}, abroad...)
}

func (c *Cluster) killDuringRush() {
	p := c.holder()
	time.Sleep(c.run.Rush() / 2)
	c.outage(some(3), p)
}

// killStorm catches many proxies in the middle of moves, with whole disks.
func (c *Cluster) killStorm() {
	for range 10 {
		c.outage(some(1)/2, c.shuffled()[0])
		time.Sleep(some(1) / 2)
	}
}

// stutter pauses holders for about as long as a lease or an election takes.
func (c *Cluster) stutter() {
	for range 6 {
		c.pause(rand.N(2*time.Second), c.holder())
		time.Sleep(some(1) / 2)
	}
}

// churn lets one proxy leave while another is killed, and then joins a new one.
func (c *Cluster) churn() {
	p := c.holder()
	other := c.outside(p)[0]
	c.askToLeave(p, other)
	c.outage(some(2), other)
	c.succeed(p)
}

func (c *Cluster) askToLeave(p, via *proxy) {
	c.command(via, http.MethodPost, "/v1/proxies/"+p.Name+"/leave", nil)
}

// succeed waits for proxies to leave, and joins new ones in their places.
func (c *Cluster) succeed(leavers ...*proxy) {
	c.awaitExit(leavers...)
	c.erase(leavers...)
	c.start(leavers...)
}

func (c *Cluster) drain() {
	p := c.holder()
	c.command(c.outside(p)[0], http.MethodPost, "/v1/regions/"+p.Region+"/drain", nil)
	c.succeed(c.region(p)...)
}

// allClocks makes every receipt expire at once, which may cost answers but must never run a write twice.
func (c *Cluster) allClocks() {
	c.run.OnlyWitnessed(func() {
		c.emulate(switches{SkewMS: 600_000}, c.proxies...)
		time.Sleep(some(6))
		c.emulate(switches{}, c.proxies...)
		time.Sleep(3 * time.Second) // The proxies hear of each other's clocks.
	})
}

// clocks makes two proxies at a time jump, by seconds, by more than receipts last, and by a year.
func (c *Cluster) clocks() {
	for _, ms := range []int64{yearMS, -yearMS, 600_000, -3000} {
		p := c.holder()
		other := c.outside(p)[0]
		c.emulate(switches{SkewMS: ms}, p)
		c.emulate(switches{SkewMS: -ms}, other)
		time.Sleep(some(3))
		c.emulate(switches{}, p, other)
	}
}

// clockAndIsolation tempts a holder to believe that its lease still runs.
func (c *Cluster) clockAndIsolation() {
	p := c.holder()
	c.emulate(switches{Island: []string{p.Name}, SkewMS: -3_600_000}, p)
	c.pause(some(2), p)
	time.Sleep(some(4))
	c.emulate(switches{}, p)
}

// slowThenKill makes a holder die with much that it has sent and not saved elsewhere.
func (c *Cluster) slowThenKill() {
	p := c.holder()
	c.emulate(switches{SlowMS: 300}, p)
	time.Sleep(some(3))
	c.outage(some(2), p)
}
