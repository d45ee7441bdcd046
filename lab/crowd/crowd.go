// Package crowd sends a crowd of shoppers to one real proxy, and measures how soon they are in, what they
// cost it, and what the buyers who were there already lose meanwhile. It needs Linux.
//
// Each shopper has a TLS connection, a loopback address and a JWT of her own. The buyers have a process
// of their own, so that their waits are the proxy's doing and not that of the crowd's goroutines.
package crowd

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/halden-market/fletch/lab/report"
)

// Options describe a measurement.
type Options struct {
	Binary, Dir string   // as for a dev.Cluster
	Buyers      []string // a command that runs Buy
	Shoppers    int
	AtOnce      int // how many connect at a time; all if 0
	// Failover has the crowd connect to another proxy first, which is then killed.
	Failover  bool
	Blocks    int // of 1,000 numbered seats
	Rate      int // the buyers' writes a second
	MemoryMiB int // each proxy's budget
	// Watch is how long the crowd then watches all blocks, if at all. WholeStates has it ask for no changes.
	Watch       time.Duration
	WholeStates bool
	// ClusterVersion is the newest if 0. An earlier release needs its own.
	ClusterVersion uint8
	// ProxyCores are those of the measured proxy, and OtherCores those of the other proxies and the buyers. See dev.Pinned.
	ProxyCores, OtherCores string
	// Profiles, if set, is a folder for profiles of the proxy's processor time.
	Profiles string
	Progress io.Writer
}

// Report is what a crowd did to a proxy.
type Report struct {
	Commit     string         `json:"commit"`
	Machine    report.Machine `json:"machine"`
	Violations []string       `json:"violations"`
	Quiet      Spell          `json:"without_crowd"`
	Arrival    Arrival        `json:"arrival"`
	Watching   *Watching      `json:"watching,omitempty"`
}

func (r *Report) violate(format string, args ...any) {
	r.Violations = append(r.Violations, fmt.Sprintf(format, args...))
}

// step is one part of a measurement, which fills in its part of the report.
type step struct {
	name string
	do   func(context.Context, *Report) error
}

// Measure starts a cluster, sends the crowd to its first proxy, and stops it. An error means that nothing could be judged.
func Measure(ctx context.Context, o Options) (*Report, error) {
	s := &scene{Options: o}
	defer s.close()
	r := &Report{Commit: report.Commit(), Machine: report.ThisMachine(), Violations: []string{}}
	for _, step := range []step{
		{"starting the cluster", s.start},
		{"opening the sale", s.openSale},
		{"signing the shoppers' tokens", s.logIn},
		{"buying without a crowd", s.buyAlone},
		{"the crowd arrives", s.arrive},
		{"the crowd watches, if it should", s.watch},
	} {
		fmt.Fprintln(o.Progress, step.name)
		if err := step.do(ctx, r); err != nil {
			return nil, fmt.Errorf("%s: %w", step.name, err)
		}
	}
	return r, nil
}

// quietTime is how long the buyers are measured alone. They warm up for as long before.
const quietTime = 4 * time.Second

func (s *scene) buyAlone(ctx context.Context, r *Report) (err error) {
	for range 2 {
		if r.Quiet, err = s.buying(r, func() error { return sleep(ctx, quietTime) }); err != nil {
			return err
		}
	}
	return nil
}

func sleep(ctx context.Context, length time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
	return ctx.Err()
}

func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "no crowd:  %v\n%v%v", r.Quiet, r.Arrival, r.Watching)
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "VIOLATION: %s\n", violation)
	}
	return text.String()
}
