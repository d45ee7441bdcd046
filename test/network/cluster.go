//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
)

const (
	clientPort, peerPort = 25100, 25200

	countSource = `
def add(objects, args):
    for o in objects:
        o.value += 1
    return [o.value for o in objects]
`
)

type cluster struct {
	options options
	dir     string
	regions []string
	wan     *wan
	proxies []*proxy
}

type proxy struct {
	*host
	process *exec.Cmd
	dead    atomic.Bool
	// alone knows only this proxy. usual goes on to its neighbours, and then to the next region.
	alone, usual *client.Client
}

func (p *proxy) url() string { return "http://" + p.addr(clientPort) }

type tokens struct {
	Admin string `json:"admin_token"`
	Join  string `json:"join_token"`
}

func (c *cluster) start(ctx context.Context) (err error) {
	if c.wan, err = newWAN(ctx, c.regions, c.options.proxies, c.options.tcp); err != nil {
		return err
	}
	for _, h := range c.wan.hosts {
		c.proxies = append(c.proxies, &proxy{host: h})
	}
	first := c.proxies[0]
	out, err := command(ctx, c.options.program, append(c.flags("init", first), strings.Fields("--json "+c.options.initFlags)...)...)
	var t tokens
	if err = cmp.Or(err, json.Unmarshal(out, &t)); err != nil {
		return err
	}
	for _, p := range c.proxies {
		if err := errors.Join(c.connect(p, t), c.serve(ctx, p, t)); err != nil {
			return err
		}
		if p == first {
			if err := eventually(ctx, func() error { _, err := p.alone.ConfirmDisk(ctx, p.name); return err }); err != nil {
				return err
			}
		}
	}
	return cmp.Or(c.settle(ctx), c.load(ctx), c.settle(ctx))
}

func (c *cluster) flags(verb string, p *proxy) []string {
	return []string{
		verb, "--data", filepath.Join(c.dir, p.name), "--name", p.name, "--region", p.region,
		"--advertise-addr", p.addr(peerPort), "--advertise-url", p.url(), "--plain-http",
	}
}

func (c *cluster) connect(p *proxy, t tokens) (err error) {
	nearest := slices.Concat(c.proxies[p.index-1:], c.proxies[:p.index-1])
	distance := func(q *proxy) time.Duration { return c.wan.links[[2]string{p.region, q.region}].delay }
	slices.SortStableFunc(nearest, func(a, b *proxy) int { return cmp.Compare(distance(a), distance(b)) })
	var urls []string
	for _, q := range nearest[:2*c.options.proxies] {
		urls = append(urls, q.url())
	}
	if p.usual, err = client.New(client.Config{URLs: urls, Token: t.Admin}); err != nil {
		return err
	}
	p.alone, err = client.New(client.Config{URLs: urls[:1], Token: t.Admin, Timeout: 2 * time.Second})
	return err
}

func (c *cluster) serve(ctx context.Context, p *proxy, t tokens) (err error) {
	serve := exec.CommandContext(ctx, c.options.program, append(c.flags("serve", p), "--memory", "2GiB")...)
	if first := c.proxies[0]; p != first {
		serve.Args = append(serve.Args, "--join", first.addr(peerPort), "--join-token", t.Join)
	}
	if serve.Stderr, err = os.Create(c.logOf(p)); err != nil {
		return err
	}
	serve.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err = p.inside(serve.Start); err == nil {
		p.process = serve
	}
	return err
}

func (c *cluster) stop() {
	for _, p := range c.proxies {
		if p.process != nil {
			_ = p.process.Process.Kill()
			_ = p.process.Wait()
		}
	}
	_ = os.RemoveAll(c.dir)
}

func (c *cluster) logOf(p *proxy) string { return filepath.Join(c.dir, p.name+".log") }

func (c *cluster) logs() string {
	var all strings.Builder
	for _, p := range c.proxies {
		text, _ := os.ReadFile(c.logOf(p))
		fmt.Fprintf(&all, "--- %s\n%s", p.name, text)
	}
	return all.String()
}

func (c *cluster) printLogs() { fmt.Fprint(os.Stderr, c.logs()) }

func key(kind string, i int, region string) string { return fmt.Sprintf("%s/%d@%s", kind, i, region) }

func (c *cluster) load(ctx context.Context) error {
	if _, err := c.proxies[0].usual.Deploy(ctx, "count", countSource); err != nil {
		return err
	}
	o := c.options
	return cmp.Or(
		c.create(ctx, "counter", "all", o.counters, 0),
		c.create(ctx, "busy", "all", 1, 0),
		c.create(ctx, "idle", o.objectsIn, o.objects*o.proxies, strings.Repeat("x", o.valueSize)),
	)
}

// create makes some objects in a region or in all, through each of its proxies in turn.
func (c *cluster) create(ctx context.Context, kind, in string, each int, value any) error {
	const batchSize = 16
	var all errgroup.Group
	all.SetLimit(200)
	for batch := 0; batch*batchSize < each; batch++ {
		for r, region := range c.regions {
			via := c.proxies[r*c.options.proxies+batch%c.options.proxies]
			if !via.is(in) {
				continue
			}
			put := map[string]any{}
			for i := batch * batchSize; i < min(each, (batch+1)*batchSize); i++ {
				put[key(kind, i, region)] = value
			}
			all.Go(func() error {
				_, err := via.usual.Txn(ctx, client.Txn{Put: put})
				return err
			})
		}
	}
	return all.Wait()
}

func (c *cluster) anyLive() *proxy {
	for {
		if p := c.proxies[rand.IntN(len(c.proxies))]; !p.dead.Load() {
			return p
		}
	}
}

func (c *cluster) status(ctx context.Context) (client.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	return c.anyLive().usual.Status(ctx)
}

// completeStatus goes past the proxies that cannot reach the atlas's leader.
func (c *cluster) completeStatus(ctx context.Context) (s client.Status) {
	for i := 0; i < len(c.proxies) && !s.Complete; i++ {
		s, _ = c.proxies[i].alone.Status(ctx)
	}
	return s
}

func (c *cluster) settle(ctx context.Context) error {
	return eventually(ctx, func() error {
		if s, err := c.status(ctx); !s.Settled || len(s.Shelves) != len(c.proxies) {
			return cmp.Or(err, errors.New("the cluster does not settle"))
		}
		return nil
	})
}

// unrepaired counts the shelves that lack a voter, and the objects that retiring shelves have yet to give.
func unrepaired(s client.Status) (short, objects int) {
	for _, shelf := range s.Shelves {
		if shelf.Short {
			short++
		}
		if shelf.State == "retiring" {
			objects += shelf.Objects
		}
	}
	return short, objects
}

func (c *cluster) awaitRepair(ctx context.Context) error {
	return eventually(ctx, func() error {
		s, err := c.status(ctx)
		if short, objects := unrepaired(s); len(s.Shelves) == 0 || short+objects > 0 {
			return cmp.Or(err, fmt.Errorf("long after the network was mended, %d shelves lack a voter, and %d objects have yet to move", short, objects))
		}
		return nil
	})
}

// longestWait ends a step that is stuck, and says nothing about how fast Fletch should be.
const longestWait = 90 * time.Second

func eventually(ctx context.Context, try func() error) error {
	for end := time.Now().Add(longestWait); ; time.Sleep(300 * time.Millisecond) {
		if err := try(); err == nil || ctx.Err() != nil || time.Now().After(end) {
			return err
		}
	}
}
