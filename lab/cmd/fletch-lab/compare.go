package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/internal/world"
	"github.com/halden-market/fletch/lab/baselines"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

var allSystems = []string{baselines.Fletch, baselines.Etcd, baselines.Postgres, baselines.PostgresRegional}

// contest is one workload, to be played by several systems.
type contest struct {
	regions, proxies     int
	adjust               workload.Adjustment
	systems              []string
	leader, report, shop string
	fletchFlags          []string
	peers                baselines.Config
}

func init() {
	var c contest
	command := &cobra.Command{
		Use:   "compare WORKLOAD.json [-- FLAGS FOR FLETCH'S RUN]",
		Short: "Play a workload against Fletch, etcd and PostgreSQL, and report the ratios",
		Long: `Compare starts each system in turn on this machine, plays the same workload
against it with the same delays, and checks every answer. Faults are left out.
It exits with 0 only if every system kept every promise. See lab/peers.md.`,
		Example: `  fletch-lab compare workloads/peak.json --scale 0.1 --report peers.json
  fletch-lab compare workloads/hot-block.json --scale 0.1 --systems fletch,postgres -- --placement pull`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if len(args) > 1 && command.ArgsLenAtDash() != 1 {
				return errors.New("name one workload; flags for Fletch's run go after --")
			}
			c.fletchFlags = args[1:]
			if err := c.prepare(command.Context(), args[0]); err != nil {
				return err
			}
			return c.run(command)
		},
	}
	set := command.Flags()
	set.SortFlags = false
	set.IntVar(&c.regions, "regions", 10, "number of regions, from the start of world.json")
	set.IntVar(&c.proxies, "proxies", 4, "proxies in each region")
	addAdjustment(set, &c.adjust)
	set.StringVar(&c.shop, "shop", workload.Exact, "exact, or plain: without expiry, time or shoppers' tokens")
	set.StringVar(&c.report, "report", "", "write the ratios and each system's report to this JSON `file`")
	set.StringSliceVar(&c.systems, "systems", allSystems, "the systems to play")
	set.StringVar(&c.leader, "leader", "", "the `region` of etcd's leader and of the only primary (default the best for the farthest shopper)")
	set.StringVar(&c.peers.Etcd, "etcd", "", "etcd's `program` (default the repository's bin/etcd, built if it is missing)")
	set.StringVar(&c.peers.Postgres, "postgres", "", "the `folder` of PostgreSQL's server programs (default Debian's, or in PATH)")
	set.StringVar(&c.peers.Dir, "dir", "", "keep data in this folder while running (default the temporary folder)")
	root.AddCommand(command)
}

// prepare finds every mistake that it can before the first system has run.
func (c *contest) prepare(ctx context.Context, path string) (err error) {
	if c.peers.Layout, err = c.layout(path); err != nil {
		return err
	}
	if c.leader == "" {
		c.leader = workload.RegionName(baselines.BestLeader(c.regions))
	}
	var known bool
	c.peers.Leader, known = world.Index(c.leader)
	if !known || c.peers.Leader >= c.regions {
		return fmt.Errorf("%s is none of the first %d regions of world.json", c.leader, c.regions)
	}
	for _, system := range c.systems {
		if err := findPrograms(ctx, system, &c.peers); err != nil {
			return err
		}
	}
	return nil
}

// findPrograms fills in those that a system needs, unless they were named.
func findPrograms(ctx context.Context, system string, peers *baselines.Config) (err error) {
	switch {
	case !slices.Contains(allSystems, system):
		err = fmt.Errorf("no system %q: try some of %v", system, allSystems)
	case system == baselines.Etcd && peers.Etcd == "":
		peers.Etcd, err = baselines.BuildEtcd(ctx)
	case (system == baselines.Postgres || system == baselines.PostgresRegional) && peers.Postgres == "":
		peers.Postgres, err = baselines.FindPostgres()
	}
	return err
}

func (c *contest) layout(path string) (*workload.Layout, error) {
	w, err := readAdjusted(path, c.adjust)
	if err != nil {
		return nil, err
	}
	for i := range w.Phases {
		w.Phases[i].Faults = nil
	}
	layout, err := w.Lay(c.regions, c.proxies)
	if err != nil {
		return nil, err
	}
	if c.shop == workload.Allotted {
		return nil, errors.New("the peers have no allotments: for Fletch alone, put --shop allotted after --")
	}
	return layout, (&shopFlags{name: c.shop}).apply(layout)
}

func (c *contest) run(command *cobra.Command) error {
	debug.SetGCPercent(200) // each collection makes the load late
	var entries []baselines.Entry
	for _, system := range c.systems {
		command.PrintErrf("%s: loading %d objects, then playing for %v\n", system, c.peers.Layout.Objects(), c.peers.Layout.Length())
		entries = append(entries, c.play(command, system))
		if err := command.Context().Err(); err != nil {
			return err
		}
		debug.FreeOSMemory()
	}
	comparison := baselines.Compare(entries)
	_, err := fmt.Fprint(command.OutOrStdout(), comparison)
	if c.report != "" {
		err = errors.Join(err, writeJSON(c.report, comparison))
	}
	if !comparison.OK {
		err = errors.Join(err, errors.New("a system failed"))
	}
	return err
}

func (c *contest) play(command *cobra.Command, system string) baselines.Entry {
	entry := baselines.Entry{System: system}
	if system == baselines.Etcd || system == baselines.Postgres {
		entry.Leader = c.leader
	}
	var err error
	switch system {
	case baselines.Fletch:
		entry.Report, err = c.playFletch(command)
	default:
		entry.Report, err = baselines.Run(command.Context(), system, c.peers)
	}
	if err != nil {
		entry.Report, entry.Error = nil, err.Error()
	}
	return entry
}

// playFletch uses the run command itself, so that Fletch is measured here exactly
// as it is everywhere else.
func (c *contest) playFletch(command *cobra.Command) (*report.Report, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(c.peers.Dir, "fletch-compare-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	workloadFile, reportFile := filepath.Join(dir, "workload.json"), filepath.Join(dir, "report.json")
	if err := writeJSON(workloadFile, c.peers.Layout.Workload); err != nil {
		return nil, err
	}
	run := exec.CommandContext(command.Context(), self, append([]string{
		"run", workloadFile, "--report", reportFile, "--dir", c.peers.Dir, "--shop", c.shop,
		"--regions", strconv.Itoa(c.regions), "--proxies", strconv.Itoa(c.proxies),
	}, c.fletchFlags...)...)
	run.Stderr = command.ErrOrStderr()
	run.Cancel = func() error { return run.Process.Signal(os.Interrupt) }
	failure := run.Run()
	r, err := report.Read(reportFile)
	if err != nil {
		return nil, errors.Join(failure, err)
	}
	return r, nil
}
