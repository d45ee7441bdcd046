// Package agent is one machine's part in a run of the lab. Its Host keeps the
// machine's proxies, and its Generator plays some regions' shoppers. A runner
// drives both through a Link, whether in the same process or over the network.
//
// The protocol is the exported methods of those two, and nothing else. No message
// names a program, an argument or a path: an agent runs only the fletch program
// that its own command line gave it, and touches only its own folder.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/lab/report"
)

// Config is what a machine's own command line decides.
type Config struct {
	Binary string // the fletch program; local.FindBinary's if empty
	Dir    string // each run gets a folder in it; the system's temporary one if empty
	Keep   bool   // leave that folder behind
	Tune   bool   // the process is the agent's own, so Play may tune the runtime
	// Shared says that the machine makes load too. Its proxies then run at a lower
	// priority, so that they cannot ease their load by starving the generator.
	Shared bool
	// Cores, if there are any, are dealt to the proxies in turn. Each then runs on its one alone, by taskset.
	Cores []string
	// ClusterVersion is that at which the lab's own program starts a cluster; the newest if 0.
	ClusterVersion uint16
}

// None is the argument or the reply of a call that has none.
type None struct{}

// Agent serves one run.
type Agent struct {
	config    Config
	server    *rpc.Server
	host      *Host
	generator *Generator
	// ctx ends with the run.
	ctx    context.Context
	stop   context.CancelFunc
	failed atomic.Bool // says the runner

	mu  sync.Mutex
	run string // the first that it heard of
}

// New makes an agent. Close must follow.
func New(config Config) *Agent {
	s := &Agent{config: config, server: rpc.NewServer()}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.host = &Host{agent: s, proxies: map[string]*proxy{}}
	s.generator = &Generator{agent: s}
	if err := errors.Join(s.server.Register(s.host), s.server.Register(s.generator), s.server.Register(&Control{s})); err != nil {
		panic(err) // a method of the wrong shape
	}
	return s
}

// Link connects a runner in the same process.
func (s *Agent) Link() *Link { return Pipe(s.server) }

// Serve answers runners until one of them ends the run, or none has been
// connected for some time.
func (s *Agent) Serve(ctx context.Context, l net.Listener, waitLimit time.Duration) error {
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	lonely := time.AfterFunc(waitLimit, func() { abandon(fmt.Errorf("nothing heard from the runner for %v", waitLimit)) })
	defer lonely.Stop()
	defer func() { _ = l.Close() }()
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				abandon(err)
				return
			}
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			go s.server.ServeConn(watched{conn, func() { lonely.Reset(waitLimit) }})
		}
	}()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-s.ctx.Done():
		return nil
	}
}

// watched tells of every read that brings something.
type watched struct {
	net.Conn
	heard func()
}

func (w watched) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	if n > 0 {
		w.heard()
	}
	return n, err
}

// plainName is what the name of a run, a proxy, a region or a machine may be, so
// that none can pass for a path or a flag.
var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9.:_-]*$`)

// folder makes the folder of the agent's run.
func (s *Agent) folder(run string) (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !plainName.MatchString(run) {
		return "", fmt.Errorf("bad name for a run: %q", run)
	}
	s.run = cmp.Or(s.run, run)
	if s.run != run {
		return "", fmt.Errorf("this machine is still serving the run %s: stop its fletch-lab", s.run)
	}
	return s.dir(), os.MkdirAll(s.dir(), 0o700)
}

func (s *Agent) dir() string { return filepath.Join(cmp.Or(s.config.Dir, os.TempDir()), s.run) }

// Close stops the proxies and the load. It returns the run's folder if anything
// is left in it: everything if the Config says to keep it, or else the logs and
// the history if the run failed.
func (s *Agent) Close(failed bool) (left string) {
	s.stop()
	data := s.host.close()
	s.generator.close()
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.run == "":
		return ""
	case s.config.Keep:
	case failed || s.failed.Load():
		for _, dir := range data {
			_ = os.RemoveAll(dir)
		}
	default:
		_ = os.RemoveAll(s.dir())
		return ""
	}
	return s.dir()
}

// Control has the calls that concern a whole agent.
type Control struct{ agent *Agent }

// Ping shows that the runner is still there.
func (d *Control) Ping(None, *None) error { return nil }

// Describe says what the machine is.
func (d *Control) Describe(_ None, machine *report.Machine) error {
	*machine = report.ThisMachine()
	return nil
}

// Finish ends the run, a moment after the reply has left.
func (d *Control) Finish(failed bool, _ *None) error {
	d.agent.failed.Store(failed)
	time.AfterFunc(200*time.Millisecond, d.agent.stop)
	return nil
}
