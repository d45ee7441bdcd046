// Package dev starts `fletch dev`, and does harm to its proxies by the means that cluster.json gives.
package dev

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"fletchaudit/load"
	"fletchaudit/record"
)

// recovery is how long a cluster may take to become whole after its faults have ended.
const recovery = 2 * time.Minute

type proxy struct {
	load.Proxy
	PID  int
	Data string
	Argv []string
}

// A Cluster is a running `fletch dev`. Its methods are for one goroutine.
type Cluster struct {
	Client   *load.Client
	Upgrade  string // the program that a rolling restart changes to, if any
	dev      *exec.Cmd
	proxies  []*proxy
	run      *load.Run
	troubles []string
	cut      []string // the proxies that the present fault has cut off
	stopped  []string // and those that it has paused or killed
}

// Start runs `fletch dev` in a new folder dir, with further flags, and waits until it is whole.
func Start(fletch, dir string, flags ...string) (*Cluster, error) {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	command, err := spawn(append([]string{fletch, "dev", "--dir", dir}, flags...), filepath.Join(dir, "dev.log"))
	if err != nil {
		return nil, err
	}
	c := &Cluster{dev: command}
	var described struct {
		Token   string
		Proxies []*proxy
	}
	ready := await(recovery, func() bool {
		text, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
		return err == nil && json.Unmarshal(text, &described) == nil || !alive(command.Process.Pid)
	})
	c.Client, c.proxies = load.NewClient(described.Token, nil), described.Proxies
	if !ready || c.proxies == nil || !await(recovery, c.whole) {
		c.Stop()
		return nil, fmt.Errorf("fletch dev did not come up: see %s", dir)
	}
	c.copyDisks()
	return c, nil
}

func spawn(argv []string, logFile string) (*exec.Cmd, error) {
	log, err := os.OpenFile(logFile, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(argv[0], argv[1:]...)
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return nil, err
	}
	go func() { _ = command.Wait() }()
	return command, nil
}

// Stop ends every process.
func (c *Cluster) Stop() {
	c.kill(c.proxies...)
	_ = c.dev.Process.Signal(os.Interrupt)
	await(10*time.Second, func() bool { return !alive(c.dev.Process.Pid) })
}

// Proxies returns where clients may send requests.
func (c *Cluster) Proxies() []load.Proxy {
	var all []load.Proxy
	for _, p := range c.proxies {
		all = append(all, p.Proxy)
	}
	return all
}

// Harm plays the named faults in turn, and lets the cluster become whole after each. That keeps
// within Fletch's bound on old disks. It stops at the first that is not got over.
func (c *Cluster) Harm(ctx context.Context, names []string, run *load.Run, rec *record.Record) {
	c.run = run
	for _, name := range names {
		time.Sleep(3 * time.Second)
		if ctx.Err() != nil {
			break
		}
		from := c.Client.Now()
		c.cut, c.stopped = nil, nil
		fault(name)(c)
		ended := c.Client.Now()
		whole := c.settles()
		rec.Faults = append(rec.Faults, record.Fault{Name: name, From: from, To: c.Client.Now(), Cut: c.cut, Stopped: c.stopped})
		log.Printf("%-16s from %4.0f s to %4.0f s, whole %.1f s later", name, from.Seconds(), ended.Seconds(), (c.Client.Now() - ended).Seconds())
		if err := c.crashed(); err != nil || !whole {
			c.note(errors.Join(fmt.Errorf("the cluster did not become whole after %s", name), err))
			break
		}
	}
	c.scanLogs()
	rec.Troubles = append(rec.Troubles, c.troubles...)
}

// settles waits until the cluster is whole or a proxy has crashed, and reports whether either came in time.
func (c *Cluster) settles() bool {
	return await(recovery, func() bool { return c.crashed() != nil || c.whole() })
}

// scanLogs looks for panics, which would otherwise pass wherever a proxy is expected to exit.
func (c *Cluster) scanLogs() {
	logs, _ := filepath.Glob(filepath.Join(filepath.Dir(c.proxies[0].Data), "*.log"))
	for _, path := range logs {
		text, err := os.ReadFile(path)
		if c.note(err); bytes.Contains(text, []byte("\ngoroutine ")) {
			c.note(fmt.Errorf("a proxy panicked: see %s", path))
		}
	}
}

func (c *Cluster) note(err error) {
	if err != nil {
		c.troubles = append(c.troubles, err.Error())
	}
}

func (c *Cluster) crashed() error {
	for _, p := range c.proxies {
		if !alive(p.PID) {
			return fmt.Errorf("%s ended by itself: see %s.log", p.Name, p.Data)
		}
	}
	return nil
}

// whole reports whether every proxy is ready, and sees a settled cluster in which all are up.
// They are asked at once, because each of the load's deploys unsettles the cluster for a moment.
func (c *Cluster) whole() bool {
	var asking sync.WaitGroup
	content := make([]bool, len(c.proxies))
	for i, p := range c.proxies {
		asking.Go(func() { content[i] = c.content(p) })
	}
	asking.Wait()
	return !slices.Contains(content, false)
}

func (c *Cluster) content(p *proxy) bool {
	status, err := c.Client.Status(p.Proxy)
	up := 0
	for _, member := range status.Proxies {
		if member.State == "up" {
			up++
		}
	}
	return err == nil && status.Settled && up == len(c.proxies) &&
		c.Client.Send(p.Proxy, http.MethodGet, record.Ready, nil).Status == http.StatusOK
}

func await(limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func alive(pid int) bool { return pid != 0 && syscall.Kill(pid, 0) == nil }

func (c *Cluster) signal(signal syscall.Signal, targets ...*proxy) {
	for _, p := range targets {
		c.stopped = append(c.stopped, p.Name)
		if p.PID != 0 && syscall.Kill(p.PID, signal) != nil {
			c.note(fmt.Errorf("%s ended by itself: see %s.log", p.Name, p.Data))
		}
	}
}

func (c *Cluster) awaitExit(targets ...*proxy) {
	for _, p := range targets {
		if !await(recovery, func() bool { return !alive(p.PID) }) {
			c.note(fmt.Errorf("%s did not exit", p.Name))
			c.signal(syscall.SIGKILL, p)
		}
		p.PID = 0
	}
}

func (c *Cluster) kill(targets ...*proxy) {
	c.signal(syscall.SIGKILL, targets...)
	c.awaitExit(targets...)
}

func (c *Cluster) start(targets ...*proxy) {
	for _, p := range targets {
		command, err := spawn(p.Argv, p.Data+".log")
		if c.note(err); err == nil {
			p.PID = command.Process.Pid
		}
	}
}

// switches is the body of PUT /v1/emulation. Its zero value is a healthy proxy.
type switches struct {
	Island []string `json:"island,omitempty"` // the only proxies that it can talk to
	SlowMS int64    `json:"slow_ms,omitempty"`
	SkewMS int64    `json:"skew_ms,omitempty"`
}

func (c *Cluster) emulate(s switches, targets ...*proxy) {
	body, _ := json.Marshal(s)
	c.cut = append(c.cut, s.Island...)
	for _, p := range targets {
		c.command(p, http.MethodPut, "/v1/emulation", body)
	}
}

func (c *Cluster) command(p *proxy, method, path string, body []byte) {
	if !await(recovery, func() bool { return c.Client.Send(p.Proxy, method, path, body).Outcome == record.OK }) {
		c.note(fmt.Errorf("%s did not accept %s %s", p.Name, path, body))
	}
}
