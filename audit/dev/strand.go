package dev

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"fletchaudit/salvage"
)

// Strand kills most voters of the hot key's shelf, or their two whole regions. It has `fletch recover` revive
// all that is stranded, and then brings the dead back. They are cut off before they die, so that writes are lost.
func (c *Cluster) Strand(hotKey string, wholeRegions bool, s *salvage.Story) {
	time.Sleep(10 * time.Second)
	voters := c.votersOf(c.holderOf(hotKey))
	doomed := voters[:len(voters)/2+1]
	if wholeRegions {
		doomed = c.twoRegionsOf(voters[0])
	}
	c.cutOff(doomed...)
	time.Sleep(some(3))
	c.kill(doomed...)
	time.Sleep(15 * time.Second)
	survivor := c.shuffled()[0]
	for survivor.PID == 0 {
		survivor = c.shuffled()[0]
	}
	shelves := c.stranded(survivor)
	log.Printf("%d proxies are dead, and shelves %v are stranded", len(doomed), shelves)
	s.Report, s.Recovered = c.recover(survivor, shelves), c.Client.Now()
	if again := c.recover(survivor, shelves); !bytes.Equal(again, s.Report) {
		c.note(fmt.Errorf("recover reported otherwise the second time: %.300s", again))
	}
	time.Sleep(10 * time.Second)
	c.start(doomed...)
	c.awaitWhole()
	time.Sleep(5 * time.Second)
	c.note(c.crashed())
	s.Troubles = c.troubles
}

// votersOf returns the voters of a shelf that p leads, p first.
func (c *Cluster) votersOf(p *proxy) []*proxy {
	status, _ := c.Client.Status(p.Proxy)
	for _, shelf := range status.Shelves {
		if shelf.Holder == p.Name {
			others := slices.DeleteFunc(c.shuffled(), func(q *proxy) bool { return q == p || !slices.Contains(shelf.Voters, q.Name) })
			return append([]*proxy{p}, others...)
		}
	}
	return []*proxy{p}
}

// twoRegionsOf returns all proxies of p's region, and of the other region with most voters of its shelf.
func (c *Cluster) twoRegionsOf(p *proxy) []*proxy {
	count := map[string]int{}
	for _, q := range c.votersOf(p) {
		count[q.Region]++
	}
	other := slices.MaxFunc(c.outside(p), func(a, b *proxy) int { return count[a.Region] - count[b.Region] })
	return slices.Concat(c.region(p), c.region(other))
}

func (c *Cluster) stranded(ask *proxy) (ids []string) {
	status, err := c.Client.Status(ask.Proxy)
	c.note(err)
	for _, shelf := range status.Shelves {
		if shelf.Stranded {
			ids = append(ids, strconv.Itoa(shelf.ID))
		}
	}
	return ids
}

func (c *Cluster) recover(via *proxy, shelves []string) []byte {
	ctx, stop := context.WithTimeout(context.Background(), recovery)
	defer stop()
	args := []string{"recover", "--accept-data-loss", "--json", "--via", via.Name, "--cluster", filepath.Join(filepath.Dir(via.Data), "cluster.json")}
	var complaints bytes.Buffer
	command := exec.CommandContext(ctx, via.Argv[0], append(args, shelves...)...)
	command.Stderr = &complaints
	report, err := command.Output()
	if err != nil {
		c.note(fmt.Errorf("fletch recover: %w: %s %s", err, report, &complaints))
		return nil
	}
	return report
}
