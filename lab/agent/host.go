package agent

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/lab/rest"
)

// Access is what it takes to use a cluster.
type Access struct {
	Bundle dev.Bundle
	TLS    bool // for clients; proxies always use it among themselves
}

// Trust is how a client verifies the proxies, or nil without TLS.
func (a *Access) Trust() (*tls.Config, error) {
	if !a.TLS {
		return nil, nil
	}
	config, err := a.Bundle.ClientTLS()
	if err == nil {
		config.ClientSessionCache = tls.NewLRUClientSessionCache(1024)
	}
	return config, err
}

// Roster is all that a host needs to know. It is sent over and over, so that a
// machine that has lost its power, or its disk, picks up where it should be.
type Roster struct {
	Run string
	Access
	NoDelays bool
	// TraceShare is the share of their requests that the proxies trace.
	TraceShare float64
	Seeds      []dev.Spec
	// Proxies are those that should be running here. First is the name of the one
	// that bootstraps the cluster, until it has done so.
	Proxies []dev.Spec
	First   string
}

// Death is a proxy's end that nobody ordered.
type Death struct {
	Proxy   string
	Crashed bool // it failed, as against being killed or leaving in good order
	Detail  string
}

// Host keeps a machine's proxies.
type Host struct {
	steal     StealMeter
	collector collector
	agent     *Agent

	// creating guards created, which is nil unless Create has made the cluster here.
	creating sync.Mutex
	created  *Created

	mu      sync.Mutex
	site    *dev.Site
	admin   *rest.Admin
	proxies map[string]*proxy
	deaths  []Death
}

// proxy is a process, and what the host knows about it.
type proxy struct {
	*dev.Process
	// orders keeps one order from overtaking another.
	orders sync.Mutex
	// life counts starts and ordered stops. A process that ends while it is
	// unchanged has died by itself. It is guarded by Host.mu.
	life    int
	leaving atomic.Bool
	meter   meter
	// endStutter is guarded by orders.
	endStutter context.CancelFunc
	stuttering sync.WaitGroup
}

// Staff starts the roster's proxies that this host has not heard of, and reports
// all deaths so far.
func (h *Host) Staff(roster Roster, deaths *[]Death) error {
	if err := h.open(&roster); err != nil {
		return err
	}
	for _, spec := range roster.Proxies {
		p, isNew, err := h.proxy(spec)
		if err == nil && isNew {
			err = h.launch(p, spec.Name == roster.First)
		}
		if err != nil {
			return err
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	*deaths = slices.Clone(h.deaths)
	return nil
}

func (h *Host) open(roster *Roster) error {
	site, err := h.siteOf(roster)
	h.mu.Lock()
	defer h.mu.Unlock()
	if err != nil || h.site != nil {
		return err
	}
	trust, err := roster.Trust()
	if err := errors.Join(err, checkSpecs(roster.Seeds...)); err != nil {
		return err
	}
	if roster.TraceShare > 0 {
		if site.Args, err = h.collector.start(h.agent.ctx, roster.TraceShare); err != nil {
			return err
		}
	}
	h.site = site
	h.admin = rest.NewAdmin(roster.Bundle.AdminToken, trust)
	go h.watchMemory()
	return nil
}

func (h *Host) siteOf(roster *Roster) (*dev.Site, error) {
	dir, err := h.agent.folder(roster.Run)
	binary := h.agent.config.Binary
	if err == nil && binary == "" {
		binary, err = dev.FindBinary()
	}
	return &dev.Site{
		Binary: binary, Dir: dir, Bundle: &roster.Bundle, NoDelays: roster.NoDelays, Seeds: roster.Seeds, TLS: roster.TLS,
		ClusterVersion: format.Version(h.agent.config.ClusterVersion),
	}, err
}

func checkSpecs(specs ...dev.Spec) error {
	for _, s := range specs {
		if !plainName.MatchString(s.Name) || !plainName.MatchString(s.Region) || !plainName.MatchString(s.Host) {
			return fmt.Errorf("bad proxy: %+v", s)
		}
	}
	return nil
}

func (h *Host) proxy(spec dev.Spec) (p *proxy, isNew bool, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if p := h.proxies[spec.Name]; p != nil {
		return p, false, nil
	}
	if h.site == nil || h.agent.ctx.Err() != nil {
		return nil, false, errors.New("this machine has no roster")
	}
	if err := checkSpecs(spec); err != nil {
		return nil, false, err
	}
	process, err := h.site.Process(spec)
	if err != nil {
		return nil, false, err
	}
	if cores := h.agent.config.Cores; len(cores) > 0 {
		process.Argv = append([]string{"taskset", "-c", cores[len(h.proxies)%len(cores)]}, process.Argv...)
	}
	h.proxies[spec.Name] = &proxy{Process: process}
	return h.proxies[spec.Name], true, nil
}

func (h *Host) launch(p *proxy, first bool) error {
	p.orders.Lock()
	defer p.orders.Unlock()
	if !first {
		return h.start(p)
	}
	h.creating.Lock()
	defer h.creating.Unlock()
	if h.created == nil {
		if err := p.Bootstrap(); err != nil {
			return err
		}
	}
	if err := h.start(p); err != nil || h.created != nil && h.created.Baseline {
		return err
	}
	return p.Found(h.agent.ctx)
}

const niceness = 10

func (h *Host) start(p *proxy) error {
	if p.Running() {
		return nil
	}
	if err := p.Start(); err != nil {
		return err
	}
	if pid := p.PID(); pid != 0 && h.agent.config.Shared {
		_ = syscall.Setpriority(syscall.PRIO_PGRP, pid, niceness) // fails only if it has exited, or is nicer already
	}
	go h.awaitExit(p, h.nextLife(p))
	return h.writeManifest()
}

func (h *Host) nextLife(p *proxy) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	p.life++
	return p.life
}

// awaitExit waits for a life to end, and notes it if no order explains it.
func (h *Host) awaitExit(p *proxy, life int) {
	err := p.Wait(h.agent.ctx)
	h.mu.Lock()
	defer h.mu.Unlock()
	if p.life != life || h.agent.ctx.Err() != nil {
		return
	}
	exit, exited := errors.AsType[*exec.ExitError](err)
	switch {
	case err == nil && p.leaving.Load():
	case err == nil:
		h.deaths = append(h.deaths, Death{p.Name, false, "it exited by itself; its log ends with:\n" + p.LogTail()})
	case exited && exit.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL:
		h.deaths = append(h.deaths, Death{p.Name, false, "it was killed from outside, or for want of memory"})
	default:
		h.deaths = append(h.deaths, Death{p.Name, true, causeOfDeath(p.Log, err)})
	}
}

var panicStart = regexp.MustCompile(`(?m)^(panic|fatal error): `)

// causeOfDeath prefers the start of a panic to the end of the log, which would
// only show some other goroutine's stack.
func causeOfDeath(logFile string, exit error) string {
	log, _ := os.ReadFile(logFile)
	panics := panicStart.FindAllIndex(log, -1)
	if len(panics) == 0 {
		return exit.Error()
	}
	last := log[panics[len(panics)-1][0]:]
	return string(last[:min(len(last), 4096)])
}

func (h *Host) all() []*proxy {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Values(h.proxies))
}

// writeManifest lets someone look at the cluster with the fletch command.
func (h *Host) writeManifest() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	manifest := dev.Manifest{Token: h.site.Bundle.AdminToken}
	for _, name := range slices.Sorted(maps.Keys(h.proxies)) {
		p := h.proxies[name]
		manifest.Proxies = append(manifest.Proxies, dev.ManifestProxy{Name: name, Region: p.Region, URL: p.URL, PID: p.PID(), Data: p.Data, Argv: p.Argv})
	}
	text, err := json.Marshal(manifest)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(h.site.Dir, "cluster.json"), text, 0o600)
}

// close kills every proxy, and returns the folders with their data.
func (h *Host) close() (data []string) {
	var all sync.WaitGroup
	for _, p := range h.all() {
		all.Go(p.Kill)
		data = append(data, p.Data, p.Data+".copy")
	}
	all.Wait()
	return data
}
