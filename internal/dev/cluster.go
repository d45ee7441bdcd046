// Package dev runs real proxies as processes on this machine, and does to them
// what a fleet's life would: it kills, pauses, wipes, rolls back, isolates, adds
// and retires them.
//
// A Process is one proxy, made from a Site, which is one machine's part in a
// cluster. A Cluster is a whole cluster on one site. Any number of clusters can
// run side by side, and no process outlives the program that started it.
package dev

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/dev/loopback"
	"github.com/halden-market/fletch/internal/world"
)

// Options describe a cluster on this machine.
type Options struct {
	Binary string // the fletch program; FindBinary's if empty
	// Dir holds the data, the logs and cluster.json. If it holds a cluster
	// already, that one is resumed, and the shape and settings must be the same.
	Dir string
	// The cluster has Proxies proxies in each of the first Regions regions of
	// package world, named osaka-1, osaka-2 and so on.
	Regions, Proxies int
	Settings         atlas.Settings    // atlas.DefaultSettings() if zero
	Modules          map[string]string // procedures to deploy: source by name
	ClusterVersion   format.Version    // at which a new cluster starts; the newest if 0
	FirstPort        int               // where to start looking for free ports; random if 0
	NoDelays         bool              // add none of the world's delays
	TLS              bool              // serve clients over TLS
	Args, Env        []string          // more for every fletch serve

	Cores func(proxy string) string // as for a Site
}

// Cluster is a whole cluster on this machine. It never restarts a proxy by
// itself. Its methods may be called from several goroutines.
type Cluster struct {
	Site    *Site
	Token   string // may do anything
	Resumed bool   // Dir held the cluster already

	mu        sync.Mutex
	plan      *plan
	ports     loopback.Ports
	processes []*Process
}

// Start launches a cluster, waits until it has settled, deploys the modules and
// writes cluster.json. The context bounds only that wait: Stop ends the cluster.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c, err := Launch(options)
	if err != nil {
		return nil, err
	}
	if err := c.open(ctx, options.Modules); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// Launch starts a cluster's processes. It waits only for a new cluster's first.
func Launch(options Options) (*Cluster, error) {
	c := &Cluster{ports: loopback.Ports{Next: options.FirstPort}}
	if err := c.launch(options); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) launch(options Options) (err error) {
	if options.Binary == "" {
		if options.Binary, err = FindBinary(); err != nil {
			return err
		}
	}
	if c.plan, c.Resumed, err = planFor(options, &c.ports); err != nil {
		return err
	}
	c.Token = c.plan.Bundle.AdminToken
	c.Site = &Site{
		Binary: options.Binary, Dir: options.Dir, Bundle: c.plan.Bundle, NoDelays: options.NoDelays, Cores: options.Cores,
		Seeds: c.plan.seeds(), TLS: options.TLS, Args: options.Args, Env: options.Env, ClusterVersion: options.ClusterVersion,
	}
	if err := os.Remove(c.ManifestPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, spec := range c.plan.Specs {
		p, err := c.Site.Process(spec)
		if err != nil {
			return err
		}
		c.processes = append(c.processes, p)
	}
	if !c.Resumed {
		if err := c.processes[0].Bootstrap(); err != nil {
			return err
		}
		if err := c.plan.save(options.Dir); err != nil {
			return err
		}
	}
	for _, p := range c.processes {
		if err := p.Start(); err != nil {
			return err
		}
	}
	if !c.plan.Founding {
		return nil
	}
	return c.processes[0].Found(context.Background())
}

func (c *Cluster) open(ctx context.Context, modules map[string]string) error {
	if err := c.WaitSettled(ctx); err != nil {
		return err
	}
	for name, source := range modules {
		if err := c.Deploy(ctx, name, source); err != nil {
			return err
		}
	}
	return c.WriteManifest()
}

// Processes lists all proxies, dead or alive, region by region and then in the
// order in which they joined.
func (c *Cluster) Processes() []*Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.processes)
}

// Process finds a proxy by its name, or returns nil.
func (c *Cluster) Process(name string) *Process {
	for _, p := range c.Processes() {
		if p.Name == name {
			return p
		}
	}
	return nil
}

// Awake lists the proxies that are running and not paused.
func (c *Cluster) Awake() []*Process {
	return slices.DeleteFunc(c.Processes(), func(p *Process) bool { return !p.Running() || p.Paused() })
}

var errNobody = errors.New("no proxy is running")

// WaitSettled returns once the proxies that are awake are all ready, are the only
// ones up, and report the cluster settled.
func (c *Cluster) WaitSettled(ctx context.Context) error {
	awake := c.Awake()
	if len(awake) == 0 {
		return errNobody
	}
	if err := each(ctx, awake, (*Process).WaitReady); err != nil {
		return err
	}
	if err := c.noteFormed(); err != nil {
		return err
	}
	return awake[0].WaitSettled(ctx, len(awake))
}

// noteFormed must come before the cluster has data, since the first proxy's folder may later be an old copy.
func (c *Cluster) noteFormed() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.plan.Founding {
		return nil
	}
	c.plan.Founding = false
	return c.plan.save(c.Site.Dir)
}

// WaitUp returns once the proxies that are awake have all joined and answer, which
// is all that a cluster with too few regions can do.
func (c *Cluster) WaitUp(ctx context.Context) error { return each(ctx, c.Awake(), (*Process).WaitUp) }

// Deploy installs a module of procedures.
func (c *Cluster) Deploy(ctx context.Context, module, source string) error {
	awake := c.Awake()
	if len(awake) == 0 {
		return errNobody
	}
	return awake[0].Deploy(ctx, module, source)
}

// Join starts a new proxy in a region of the world, under the next free name
// there. It does not wait: see Process.WaitReady.
func (c *Cluster) Join(region string) (*Process, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	spec, err := c.plan.add(region, &c.ports)
	if err != nil {
		return nil, err
	}
	if err := c.plan.save(c.Site.Dir); err != nil {
		return nil, err
	}
	p, err := c.Site.Process(spec)
	if err != nil {
		return nil, err
	}
	c.processes = append(c.processes, p)
	return p, p.Start()
}

// Listen opens a port beside the proxies', which none of them will be given.
func (c *Cluster) Listen() (net.Listener, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	port, err := c.ports.Take()
	if err != nil {
		return nil, err
	}
	return net.Listen("tcp", net.JoinHostPort(loopback.Host, strconv.Itoa(port)))
}

// URLsFrom lists the addresses of all proxies, nearest to a region first.
func (c *Cluster) URLsFrom(region string) (urls []string) {
	processes := c.Processes()
	slices.SortStableFunc(processes, func(a, b *Process) int {
		return cmp.Compare(world.Between(region, a.Region), world.Between(region, b.Region))
	})
	for _, p := range processes {
		urls = append(urls, p.URL)
	}
	return urls
}

// Isolate cuts a group of proxies off from all others. They still hear each other.
func (c *Cluster) Isolate(ctx context.Context, group ...*Process) error {
	var names []string
	for _, p := range group {
		names = append(names, p.Name)
	}
	return together(group, func(p *Process) error { return p.Isolate(ctx, names) })
}

// Heal ends the isolation of a group.
func (c *Cluster) Heal(ctx context.Context, group ...*Process) error {
	return together(group, func(p *Process) error { return p.Heal(ctx) })
}

// Stop ends every proxy and leaves the data, so that Start can resume it.
func (c *Cluster) Stop() {
	_ = together(c.Processes(), func(p *Process) error { p.Stop(); return nil })
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ports.Release()
}

// Manifest is the content of cluster.json.
type Manifest struct {
	Token   string          `json:"token"`
	Proxies []ManifestProxy `json:"proxies"`
}

// ManifestProxy is one proxy in cluster.json.
type ManifestProxy struct {
	Name   string   `json:"name"`
	Region string   `json:"region"`
	URL    string   `json:"url"`
	PID    int      `json:"pid"`
	Data   string   `json:"data"`
	Argv   []string `json:"argv"`
}

// ManifestPath is where cluster.json is.
func (c *Cluster) ManifestPath() string { return filepath.Join(c.Site.Dir, "cluster.json") }

// WriteManifest brings cluster.json up to date.
func (c *Cluster) WriteManifest() error {
	manifest := Manifest{Token: c.Token}
	for _, p := range c.Processes() {
		manifest.Proxies = append(manifest.Proxies, ManifestProxy{p.Name, p.Region, p.URL, p.PID(), p.Data, p.Argv})
	}
	return writeJSON(c.ManifestPath(), manifest)
}

// together does something to all processes at once, and reports the first error.
func together(processes []*Process, do func(*Process) error) error {
	var all errgroup.Group
	for _, p := range processes {
		all.Go(func() error { return do(p) })
	}
	return all.Wait()
}

// each waits for something of all processes, and gives up at the first failure.
func each(ctx context.Context, processes []*Process, wait func(*Process, context.Context) error) error {
	all, ctx := errgroup.WithContext(ctx)
	for _, p := range processes {
		all.Go(func() error { return wait(p, ctx) })
	}
	return all.Wait()
}
