package agent

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/lab/watchers"
	"github.com/halden-market/fletch/lab/workload"
)

// GeneratorsFor is how many generators one machine should use for a workload, and how many more for
// its watchers alone. Each attempt under way needs a file, so they have room for the usual traffic
// to hang for a second and sales for ten, as far as there are two cores for each.
func GeneratorsFor(l *workload.Layout) (shopping, watching int) {
	const usualHangs, salesHang = 1, 10 // seconds
	var attempts float64
	for region := range l.Regions {
		usual, sales := l.Demand(region)
		for _, sale := range sales {
			attempts += usualHangs*usual + salesHang*sale
		}
	}
	room := connectionLimit() * 3 / 4
	shopping = max(min(int(math.Ceil(attempts/float64(room))), runtime.NumCPU()/2, l.Regions*l.Proxies), 1)
	if streams := watchers.Connections(l, l.Watchers()); streams > room/4 {
		watching = 1 + streams*4/3/room // with room for an uneven deal
	}
	return shopping, watching
}

const childSecretVariable = "FLETCH_LAB_GENERATOR_SECRET"

// Child is a generator in a process of its own, on the runner's machine.
type Child struct {
	*Link
	command *exec.Cmd
}

// StartChild runs a program that calls ServeParent. It dies with this process at the latest.
func StartChild(argv ...string) (*Child, error) {
	password := rand.Text()
	secret, err := NewSecret(password)
	if err != nil {
		return nil, err
	}
	command := exec.Command(argv[0], argv[1:]...)
	command.Env = append(os.Environ(), childSecretVariable+"="+password)
	command.Stderr = os.Stderr
	command.SysProcAttr = dev.Tether()
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("starting a generator: %w", err)
	}
	addr, err := bufio.NewReader(output).ReadString('\n')
	if err != nil {
		return nil, fmt.Errorf("starting a generator: %w", errors.Join(err, command.Wait()))
	}
	return &Child{Dial(strings.TrimSpace(addr), secret), command}, nil
}

// Close ends the process. Its history stays in the run's folder.
func (c *Child) Close() {
	_ = c.command.Process.Kill() // fails only if it has exited
	_ = c.command.Wait()
}

// ServeParent is the life of a Child. It tells its parent its address, and keeps its history in the run's folder in dir.
func ServeParent(ctx context.Context, dir string, parent io.Writer) error {
	secret, err := NewSecret(os.Getenv(childSecretVariable))
	if err != nil {
		return fmt.Errorf("only fletch-lab run starts this: %w", err)
	}
	l, err := secret.Listen("127.0.0.1:0")
	if err != nil {
		return err
	}
	s := New(Config{Dir: dir, Keep: true, Tune: true})
	defer s.Close(false)
	if _, err := fmt.Fprintln(parent, l.Addr()); err != nil {
		return errors.Join(err, l.Close())
	}
	return s.Serve(ctx, l, 24*time.Hour)
}
