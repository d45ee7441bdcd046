package dev

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"syscall"
	"time"

	"fletchaudit/record"
)

// The copies of a disk lie beside it, with these suffixes.
const (
	firstDisk  = ".first"
	recentDisk = ".recent"
)

func (c *Cluster) erase(targets ...*proxy) {
	for _, p := range targets {
		c.note(os.RemoveAll(p.Data))
	}
}

// copyDisk keeps the disk as a crash at this instant would leave it.
func (c *Cluster) copyDisk(p *proxy, suffix string) {
	c.signal(syscall.SIGSTOP, p)
	time.Sleep(50 * time.Millisecond) // A system call that is under way ends first.
	c.note(errors.Join(os.RemoveAll(p.Data+suffix), os.CopyFS(p.Data+suffix, os.DirFS(p.Data))))
	c.signal(syscall.SIGCONT, p)
}

func (c *Cluster) copyDisks() {
	for _, p := range c.proxies {
		c.copyDisk(p, firstDisk)
	}
}

func (c *Cluster) restoreDisk(p *proxy, suffix string) {
	c.erase(p)
	c.note(os.CopyFS(p.Data, os.DirFS(p.Data+suffix)))
}

// oldDisk brings a holder back at once, without the last seconds of what it acknowledged.
func (c *Cluster) oldDisk() {
	p := c.holder()
	c.copyDisk(p, recentDisk)
	time.Sleep(some(3))
	c.kill(p)
	c.restoreDisk(p, recentDisk)
	c.start(p)
}

// oldestDisk brings back the disk from before the load, which may be that of an earlier life.
func (c *Cluster) oldestDisk() {
	p := c.holder()
	c.kill(p)
	c.restoreDisk(p, firstDisk)
	c.start(p)
}

// oldDiskInPartition lets a stale voter return while a region that may know better is cut off.
func (c *Cluster) oldDiskInPartition() {
	p := c.holder()
	away := c.region(c.outside(p)[0])
	c.copyDisk(p, recentDisk)
	c.cutOff(away...)
	time.Sleep(some(3))
	c.kill(p)
	c.restoreDisk(p, recentDisk)
	c.emulate(switches{}, away...)
	informed := c.region(c.outside(p)[0])
	c.cutOff(informed...)
	c.start(p)
	time.Sleep(some(5))
	c.emulate(switches{}, informed...)
}

// killAllAndEraseRegion leaves only what other regions' disks had at the instant of the crash.
func (c *Cluster) killAllAndEraseRegion() {
	lost := c.region(c.holder())
	c.kill(c.proxies...)
	c.erase(lost...)
	c.start(c.proxies...)
}

func (c *Cluster) killAllWithOldDisk() {
	p := c.holder()
	c.copyDisk(p, recentDisk)
	time.Sleep(some(3))
	c.kill(c.proxies...)
	c.restoreDisk(p, recentDisk)
	c.start(c.proxies...)
}

// twoOldDisks takes the last seconds from the holder and another of its voters. Fletch outvotes two
// only if all five answer within a second, so the others are up before those two start.
func (c *Cluster) twoOldDisks(killAll bool) {
	p := c.holder()
	old := []*proxy{p, c.voterBeside(p)}
	var others []*proxy
	if killAll {
		others = slices.DeleteFunc(c.shuffled(), func(q *proxy) bool { return slices.Contains(old, q) })
	}
	for _, q := range old {
		c.copyDisk(q, recentDisk)
	}
	time.Sleep(some(3))
	c.kill(slices.Concat(old, others)...)
	for _, q := range old {
		c.restoreDisk(q, recentDisk)
	}
	c.start(others...)
	for _, q := range others {
		c.command(q, http.MethodGet, record.Alive, nil)
	}
	if killAll {
		time.Sleep(3 * time.Second) // Their links come up.
	}
	c.start(old...)
}

// voterBeside returns another voter of a shelf that p leads, from its own region if there is one.
func (c *Cluster) voterBeside(p *proxy) *proxy {
	status, _ := c.Client.Status(p.Proxy)
	for _, q := range slices.Concat(c.region(p), c.outside(p)) {
		for _, shelf := range status.Shelves {
			if q != p && shelf.Holder == p.Name && slices.Contains(shelf.Voters, q.Name) {
				return q
			}
		}
	}
	return c.outside(p)[0]
}
