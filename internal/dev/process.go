package dev

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Spec says who a proxy is and where it listens.
type Spec struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	// Host is how others reach it. A proxy on 127.0.0.1 listens only there, and
	// any other on all of its machine's addresses.
	Host     string `json:"host"`
	Port     int    `json:"port"`      // for clients
	PeerPort int    `json:"peer_port"` // for other proxies
}

// Process is one proxy, through all its lives. Its methods may be called from
// several goroutines.
type Process struct {
	Spec
	URL  string
	Data string // its data folder
	Log  string // the file that its output is appended to
	// Argv starts it, also when Data is gone or is an older copy.
	Argv []string

	site *Site

	mu       sync.Mutex
	life     *life         // the latest, or nil before the first
	spent    time.Duration // CPU time of the lives that have ended
	paused   bool
	switches switches
}

// life is one run of a proxy's program.
type life struct {
	cmd   *exec.Cmd
	ended chan struct{}
	err   error // set before ended is closed
}

func (l *life) running() bool {
	if l == nil {
		return false
	}
	select {
	case <-l.ended:
		return false
	default:
		return true
	}
}

// Start runs the proxy, and returns without waiting for it to be ready. It does
// nothing if the proxy is running. The proxy dies with the calling program.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life.running() {
		return nil
	}
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	cmd := exec.Command(p.Argv[0], p.Argv[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = append(os.Environ(), p.site.Env...)
	cmd.SysProcAttr = Tether()
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("starting %s: %w", p.Name, err)
	}
	p.life = &life{cmd: cmd, ended: make(chan struct{})}
	p.paused = false
	p.switches = switches{}
	go p.reap(p.life)
	return nil
}

func (p *Process) reap(l *life) {
	l.err = l.cmd.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	if state := l.cmd.ProcessState; state != nil {
		p.spent += state.UserTime() + state.SystemTime()
	}
	close(l.ended)
}

func (p *Process) current() *life {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.life
}

// Running reports whether the proxy's program is there, paused or not.
func (p *Process) Running() bool { return p.current().running() }

// Paused reports whether the proxy is running but frozen.
func (p *Process) Paused() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.paused && p.life.running()
}

// PID is the proxy's process ID, or 0 if it is not running.
func (p *Process) PID() int {
	if l := p.current(); l.running() {
		return l.cmd.Process.Pid
	}
	return 0
}

// Wait returns once the proxy has exited: nil if its status was 0.
func (p *Process) Wait(ctx context.Context) error {
	l := p.current()
	if l == nil {
		return nil
	}
	select {
	case <-ctx.Done():
		return fmt.Errorf("%s is still running: %w", p.Name, ctx.Err())
	case <-l.ended:
	}
	if l.err != nil {
		return fmt.Errorf("%s exited: %w; %s ends with:\n%s", p.Name, l.err, p.Log, p.LogTail())
	}
	return nil
}

// LogTail returns the end of what the proxy has printed.
func (p *Process) LogTail() string {
	log, _ := os.ReadFile(p.Log)
	return strings.TrimSpace(string(log[max(0, len(log)-4096):]))
}

func (p *Process) signal(s syscall.Signal) {
	if l := p.current(); l.running() {
		_ = l.cmd.Process.Signal(s) // fails only if it has just exited
	}
}

// Kill crashes the proxy, and returns when it is dead.
func (p *Process) Kill() {
	if l := p.current(); l != nil {
		_ = l.cmd.Process.Kill()
		<-l.ended
	}
}

// Terminate asks the proxy to hand over its shelves and exit, and waits for that.
func (p *Process) Terminate(ctx context.Context) error {
	p.signal(syscall.SIGTERM)
	p.Resume()
	return p.Wait(ctx)
}

// stopGrace is how long a proxy may take to stop before it is killed.
const stopGrace = 5 * time.Second

// Stop ends the proxy without a handover, as suits a whole cluster going down.
func (p *Process) Stop() {
	p.signal(syscall.SIGINT)
	p.Resume()
	ctx, cancel := context.WithTimeout(context.Background(), stopGrace)
	defer cancel()
	_ = p.Wait(ctx)
	p.Kill()
}

// Pause freezes the proxy.
func (p *Process) Pause() { p.freeze(true, syscall.SIGSTOP) }

// Resume wakes a paused proxy.
func (p *Process) Resume() { p.freeze(false, syscall.SIGCONT) }

func (p *Process) freeze(paused bool, s syscall.Signal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life.running() {
		p.paused = paused
		_ = p.life.cmd.Process.Signal(s)
	}
}

// Usage is what a proxy costs, as the operating system counts it.
type Usage struct {
	CPU time.Duration // over all its lives
	RSS int64         // bytes now; 0 if it is not running
}

// Usage reads the proxy's cost. Only Linux tells that of a running process.
func (p *Process) Usage() Usage {
	for {
		p.mu.Lock()
		usage, l := Usage{CPU: p.spent}, p.life
		running := l.running()
		p.mu.Unlock()
		if !running || runtime.GOOS != "linux" {
			return usage
		}
		stat, err := statOf(l.cmd.Process.Pid)
		if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ESRCH) {
			<-l.ended // its time is about to be added to spent
			continue
		}
		usage.CPU += time.Duration(stat.CPUTime() * float64(time.Second))
		usage.RSS = int64(stat.ResidentMemory())
		return usage
	}
}

func statOf(pid int) (procfs.ProcStat, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return proc.Stat()
}

func (p *Process) copyPath() string { return filepath.Clean(p.Data) + ".copy" }
