package series

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/fleet"
	"github.com/halden-market/fletch/lab/report"
)

// syncEvery is how often each machine speaks to the board.
const syncEvery = 200 * time.Millisecond

// ReleaseFD is the file that a runner's process closes once the next run may start.
const ReleaseFD = 3

// Machine is one machine's part in a series.
type Machine struct {
	Runs  []Run
	Index int
	// A machine is a runner, or makes load, or only has proxies.
	IsRunner, Generates bool
	Board               *agent.Link
	// Command makes this machine's process for a run. A runner's writes the report.
	Command func(ctx context.Context, run Run) *exec.Cmd
	// Publish, unless it is nil, may change a report once it has been written.
	Publish func(Run, *report.Report)
	// Dir gets a folder for each run, which stays only if the run has failed, or with KeepLogs.
	Dir      string
	KeepLogs bool
	// Reports gets the report and the log of each run of which this was the runner.
	Reports string
	// WaitLimit bounds the silence of the board, and of a runner.
	WaitLimit time.Duration
	// PlayLimit bounds how much longer than its phases a run keeps the proxies' machines,
	// and CheckLimit how long it goes on after that.
	PlayLimit, CheckLimit time.Duration
	Progress              io.Writer
}

// Folder is where a run's processes keep their files.
func (m *Machine) Folder(run Run) string { return filepath.Join(m.Dir, "fletch-lab-"+run.Name) }

// Report is where a run's report goes.
func (m *Machine) Report(run Run) string { return filepath.Join(m.Reports, run.Name+".json") }

// KeepBoard serves the board until the listener is closed.
func (m *Machine) KeepBoard(l net.Listener) {
	began := time.Now()
	board := &Board{silence: m.WaitLimit, turns: make(Turns, len(m.Runs)), heard: map[int]time.Time{}}
	board.changed = func(run int, turn Turn, lost bool) {
		m.say("%7.1fs  run %d of %d, %s, on runner %d: %v", time.Since(began).Seconds(), run+1, len(m.Runs), m.Runs[run].Name, turn.Runner, turn.Stage)
		if lost {
			m.reportFailure(m.Runs[run], errors.New("its runner was lost"))
		}
	}
	server := rpc.NewServer()
	if err := server.Register(board); err != nil {
		panic(err) // a method of the wrong shape
	}
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		go server.ServeConn(conn)
	}
}

// Serve takes part in every run, and returns an error if any has failed.
func (m *Machine) Serve(ctx context.Context) error {
	var current *part
	defer func() { current.end() }()
	for served := -1; fleet.Sleep(ctx, syncEvery); {
		note := Note{Machine: m.Index, Free: m.IsRunner}
		if current != nil {
			note = Note{Machine: m.Index, Run: served, Stage: current.stage()}
		}
		turns, err := agent.Retry[Turns](ctx, m.Board, m.WaitLimit, "Board.Sync", note)
		if err != nil {
			return err
		}
		if len(turns) != len(m.Runs) {
			return errors.New("machine 0 has another list of runs")
		}
		if current != nil && m.isDone(turns[served]) {
			current.end()
			current = nil
		}
		next := turns.first(Playing)
		switch {
		case turns.over():
			return m.finish(turns)
		case current != nil && !m.IsRunner && current.hasExited():
			current = nil
		case current == nil && next > served && (!m.IsRunner || turns[next].Runner == m.Index):
			m.tidy(turns)
			served = next
			current = m.begin(ctx, m.Runs[next])
		}
	}
	return context.Cause(ctx)
}

// isDone reports whether a run has no more use for this machine.
func (m *Machine) isDone(turn Turn) bool {
	return turn.Stage.over() || turn.Stage == Checking && !m.IsRunner && !m.Generates
}

func (m *Machine) tidy(turns Turns) {
	for run, turn := range turns {
		if turn.Stage == Passed && !m.KeepLogs {
			_ = os.RemoveAll(m.Folder(m.Runs[run]))
		}
	}
}

func (m *Machine) finish(turns Turns) error {
	m.tidy(turns)
	if m.Index == 0 {
		time.Sleep(10 * syncEvery) // for the others to hear it
	}
	var failed []string
	for run, turn := range turns {
		if turn.Stage == Failed {
			failed = append(failed, m.Runs[run].Name)
		}
	}
	if len(failed) > 0 {
		return fmt.Errorf("%d of %d runs failed: %v", len(failed), len(turns), failed)
	}
	return nil
}

// part is a machine's process for one run.
type part struct {
	stop             context.CancelCauseFunc
	released, exited chan struct{}
	err              error // once exited is closed
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (p *part) hasExited() bool { return isClosed(p.exited) }

func (p *part) stage() Stage {
	switch exited := p.hasExited(); {
	case exited && p.err == nil:
		return Passed
	case exited:
		return Failed
	case isClosed(p.released):
		return Checking
	}
	return Playing
}

func (p *part) end() {
	if p != nil {
		p.stop(nil)
		<-p.exited
	}
}

func (m *Machine) begin(ctx context.Context, run Run) *part {
	p := &part{released: make(chan struct{}), exited: make(chan struct{})}
	ctx, p.stop = context.WithCancelCause(ctx)
	command := m.Command(ctx, run)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = 15 * time.Second
	go func() {
		defer close(p.exited)
		defer p.stop(nil)
		if !m.IsRunner {
			command.Stderr = m.Progress
			p.err = command.Run()
			return
		}
		p.err = m.conduct(command, run, p)
		if m.publish(run) != nil {
			p.err = errors.Join(context.Cause(ctx), p.err, errors.New("see "+run.Name+".log"))
			m.reportFailure(run, p.err)
		}
	}()
	return p
}

// conduct runs a runner's process, and stops it if it takes too long.
func (m *Machine) conduct(command *exec.Cmd, run Run, p *part) error {
	_ = os.Remove(m.Report(run))
	log, err := os.Create(filepath.Join(m.Reports, run.Name+".log"))
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	release, theirs, err := os.Pipe()
	if err != nil {
		return err
	}
	defer func() { _ = release.Close() }()
	command.Stdout = log
	command.Stderr = log
	command.ExtraFiles = []*os.File{theirs}
	if err := errors.Join(command.Start(), theirs.Close()); err != nil {
		return err
	}
	playLimit := time.AfterFunc(run.Length+m.PlayLimit, func() { p.stop(errors.New("it kept the machines for too long")) })
	_, _ = io.Copy(io.Discard, release)
	playLimit.Stop()
	close(p.released)
	checkLimit := time.AfterFunc(m.CheckLimit, func() { p.stop(errors.New("its check took too long")) })
	defer checkLimit.Stop()
	return command.Wait()
}

func (m *Machine) publish(run Run) error {
	r, err := report.Read(m.Report(run))
	if err != nil || m.Publish == nil {
		return err
	}
	m.Publish(run, r)
	return r.Write(m.Report(run))
}

// reportFailure stands in for a report, so that no run can drop out of the figures.
func (m *Machine) reportFailure(run Run, why error) {
	r := report.Report{
		Violations: []string{"the run ended without a report: " + why.Error()},
		Run:        report.Run{Workload: run.Title, Commit: report.Commit()},
	}
	if err := r.Write(m.Report(run)); err != nil {
		m.say("%v", err)
	}
}

func (m *Machine) say(format string, args ...any) {
	_, _ = fmt.Fprintf(m.Progress, format+"\n", args...)
}
