package dev

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"fletchaudit/record"
	"fletchaudit/salvage"
)

// A Stranding says how hard an audit of `fletch recover` is.
type Stranding struct {
	Regions bool // two whole regions die, and not just most voters of the hot key's shelf
	Rough   bool // the command is interrupted, and the shelf's other voters crash while it works
}

// Strand kills most voters of the hot key's shelf, has `fletch recover` revive all that is stranded, and then
// brings the dead back. They are cut off before they die, so that acknowledged writes are lost.
func (c *Cluster) Strand(hotKey string, how Stranding, s *salvage.Story) {
	time.Sleep(10 * time.Second)
	voters := c.votersOf(c.holderOf(hotKey))
	doomed := voters[:len(voters)/2+1]
	if how.Regions {
		doomed = c.twoRegionsOf(voters[0])
	}
	s.Struck = c.Client.Now()
	c.cutOff(doomed...)
	time.Sleep(some(3))
	c.kill(doomed...)
	time.Sleep(15 * time.Second)
	via := living(c.shuffled())[0]
	shelves := c.stranded(via)
	log.Printf("%d proxies are dead, and shelves %v are stranded", len(doomed), shelves)
	if how.Rough {
		c.disturb(via, shelves, living(voters))
	}
	s.Report, s.Recovered = c.report(via, shelves), c.Client.Now()
	if again := c.report(via, shelves); !bytes.Equal(again, s.Report) {
		c.note(fmt.Errorf("recover reported otherwise the second time: %.300s", again))
	}
	time.Sleep(10 * time.Second)
	c.start(doomed...)
	c.awaitWhole()
	time.Sleep(5 * time.Second)
	c.note(c.crashed())
	c.scanLogs()
	s.Troubles = c.troubles
}

func living(all []*proxy) []*proxy {
	return slices.DeleteFunc(slices.Clone(all), func(p *proxy) bool { return p.PID == 0 })
}

func (c *Cluster) disturb(via *proxy, shelves []string, survivors []*proxy) {
	_, _ = askToRecover(via, shelves, some(1)) // It is interrupted on purpose.
	for _, p := range survivors {
		c.outage(some(1), p)
		c.command(p, http.MethodGet, record.Ready, nil)
	}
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

func (c *Cluster) report(via *proxy, shelves []string) []byte {
	report, err := askToRecover(via, shelves, recovery)
	c.note(err)
	return report
}

func askToRecover(via *proxy, shelves []string, limit time.Duration) ([]byte, error) {
	ctx, stop := context.WithTimeout(context.Background(), limit)
	defer stop()
	args := []string{"recover", "--accept-data-loss", "--json", "--via", via.Name, "--cluster", filepath.Join(filepath.Dir(via.Data), "cluster.json")}
	var complaints bytes.Buffer
	command := exec.CommandContext(ctx, via.Argv[0], append(args, shelves...)...)
	command.Stderr = &complaints
	report, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("fletch recover: %w: %s %s", err, report, &complaints)
	}
	return report, nil
}
