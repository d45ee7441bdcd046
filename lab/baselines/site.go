package baselines

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/halden-market/fletch/internal/dev/loopback"
	"github.com/halden-market/fletch/lab/report"
)

// site owns all that a baseline uses on this machine: a folder, ports and processes.
type site struct {
	dir       string
	authority *authority
	cores     []string // for the servers; none means any

	mu       sync.Mutex
	ports    loopback.Ports
	servers  []*server
	cleanups []func()
}

type server struct {
	name, log string
	pid       int
	ended     chan struct{}
}

func newSite(parent string) (*site, error) {
	dir, err := os.MkdirTemp(parent, "fletch-peer-")
	if err != nil {
		return nil, err
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	authority, err := newAuthority(dir)
	return &site{dir: dir, authority: authority}, err
}

func (s *site) onClose(cleanup func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cleanups = append(s.cleanups, cleanup)
}

func (s *site) close() {
	for _, cleanup := range slices.Backward(s.cleanups) {
		cleanup()
	}
	s.ports.Release()
	_ = os.RemoveAll(s.dir)
}

// address reserves a port on the loopback address.
func (s *site) address() (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	port, err := s.ports.Take()
	return fmt.Sprintf("127.0.0.1:%d", port), err
}

// relay opens a relay, which waits for serve.
func (s *site) relay() (relay, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		s.onClose(func() { _ = listener.Close() })
	}
	return relay{listener}, err
}

// launch starts a server. It gets the signal stop when the site closes or this
// program dies. A nil user is this program's.
func (s *site) launch(name string, user *syscall.Credential, stop syscall.Signal, argv ...string) error {
	log, err := os.Create(filepath.Join(s.dir, name+".log"))
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	if len(s.cores) > 0 {
		argv = append([]string{"taskset", "-c", strings.Join(s.cores, ",")}, argv...)
	}
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir = s.dir
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: stop, Credential: user}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("starting %s: %w", name, err)
	}
	started := &server{name, log.Name(), cmd.Process.Pid, make(chan struct{})}
	go func() {
		_ = cmd.Wait()
		close(started.ended)
	}()
	s.onClose(func() {
		_ = cmd.Process.Signal(stop)
		<-started.ended
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.servers = append(s.servers, started)
	return nil
}

// checkAlive is an error if any server has exited.
func (s *site) checkAlive() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, server := range s.servers {
		select {
		case <-server.ended:
			log, _ := os.ReadFile(server.log)
			err = errors.Join(err, fmt.Errorf("%s exited, saying:\n%s", server.name, log[max(0, len(log)-2048):]))
		default:
		}
	}
	return err
}

// await tries something until it works, a server exits, or time is up.
func (s *site) await(ctx context.Context, what string, try func() error) error {
	for {
		err := try()
		if err == nil {
			return nil
		}
		if fatal := errors.Join(ctx.Err(), s.checkAlive()); fatal != nil {
			return fmt.Errorf("waiting for %s: %w", what, errors.Join(err, fatal))
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// usage reads each server's CPU time so far and its memory now, with those of its
// children. Memory that they share is counted once.
func (s *site) usage() []report.Cost {
	costs := make([]report.Cost, len(s.servers))
	for i, server := range s.servers {
		costs[i].Proxy = server.name
	}
	all, _ := procfs.AllProcs()
	owners := map[procfs.Proc]int{}
	for _, proc := range all {
		stat, err := proc.Stat()
		i := slices.IndexFunc(s.servers, func(server *server) bool { return server.pid == stat.PID || server.pid == stat.PPID })
		if err == nil && i >= 0 {
			const tick = time.Second / 100
			costs[i].CPU += tick * time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime)
			owners[proc] = i
		}
	}
	for proc, i := range owners { // slow, so it comes after the times
		if memory, err := proc.ProcSMapsRollup(); err == nil {
			costs[i].PeakRSS += int64(memory.Pss)
		}
	}
	return costs
}
