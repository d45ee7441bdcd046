package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/series"
	"github.com/halden-market/fletch/lab/split"
)

type seriesFlags struct {
	split.Plan
	series.Machine
	runners int
	shared  []string // flags of node, for every run
}

func init() {
	var flags seriesFlags
	command := &cobra.Command{
		Use:   "series LIST --index I --machines N --hosts PATTERN --reports DIR [-- FLAG...]",
		Short: "Be one machine of a series of split runs, each checked while the next one plays",
		Long: `Series is node for a list of runs. Each line of LIST has a name, a workload and any
flags of node. Flags after -- are for every run. Each run gets new processes and new data.

The first --runners machines take turns: while one checks a history, another starts the next
run. Each leaves NAME.json and NAME.log in its --reports folder, also for a run that failed.
The series goes on after a failure, and exits with 0 only if every run was ok. See lab/README.md.`,
		Example: `  # 3 runners, 10 generators, and 40 machines of ten proxies each
  export ` + secretVariable + `=...
  fletch-lab series lab/plans/bad-days.txt --index $I --machines 53 --runners 3 --generators 10 --hosts lab-%d --reports out`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			flags.shared = args[1:]
			return flags.run(command, args[0])
		},
	}
	set := command.Flags()
	addPlan(command, &flags.Plan, &flags.Index)
	set.IntVar(&flags.runners, "runners", 2, "machines that take turns to conduct a run and check it; they count in --machines")
	set.StringVar(&flags.Reports, "reports", ".", "the `folder` for this runner's reports and logs")
	set.StringVar(&flags.Dir, "dir", os.TempDir(), "make the runs' folders in this one")
	set.BoolVar(&flags.KeepLogs, "keep-logs", false, "leave the logs, metrics and histories of runs that passed, too")
	set.DurationVar(&flags.WaitLimit, "wait-limit", 2*time.Minute, "how long to wait for machines to appear, and for a cluster to settle")
	set.DurationVar(&flags.PlayLimit, "play-limit", 5*time.Minute, "how much longer than its phases a run may keep the machines")
	set.DurationVar(&flags.CheckLimit, "check-limit", 20*time.Minute, "how long a run's check may take")
	root.AddCommand(command)
}

func (f *seriesFlags) run(command *cobra.Command, list string) error {
	secret, err := agent.NewSecret(os.Getenv(secretVariable))
	if err != nil {
		return fmt.Errorf("%s: %w", secretVariable, err)
	}
	addrs, err := f.Addrs()
	if err != nil {
		return err
	}
	if f.runners < 1 || f.runners >= len(addrs) || f.Index < 0 || f.Index >= len(addrs) {
		return fmt.Errorf("--runners must be from 1, and --index from 0, to %d", len(addrs)-1)
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	f.IsRunner = f.Index < f.runners
	f.Generates = f.Generators == 0 || f.Index < f.runners+f.Generators
	f.Board = agent.Dial(addrs[0], secret)
	f.Progress = command.ErrOrStderr()
	f.Command = func(ctx context.Context, run series.Run) *exec.Cmd {
		node := exec.CommandContext(ctx, cmp.Or(run.Lab, self), append([]string{"node"}, f.nodeArgs(run, addrs)...)...)
		node.Env = append(os.Environ(), secretVariable+"="+os.Getenv(secretVariable)+"/"+run.Name)
		return node
	}
	f.Publish = func(run series.Run, r *report.Report) { f.conceal(run, r, addrs) }
	if err := errors.Join(f.read(list, addrs), os.MkdirAll(f.Reports, 0o755)); err != nil {
		return err
	}
	if f.Index == 0 {
		listener, err := secret.Listen(split.ListenAddr(addrs[0]))
		if err != nil {
			return err
		}
		defer func() { _ = listener.Close() }()
		go f.KeepBoard(listener)
	}
	return f.Serve(command.Context())
}

// nodeArgs makes all runners machine 0 of their own runs.
func (f *seriesFlags) nodeArgs(run series.Run, addrs []string) []string {
	args := []string{
		run.Workload, "--index", strconv.Itoa(max(f.Index-f.runners+1, 0)), "--hosts", strings.Join(addrs[f.runners-1:], ","),
		"--generators", strconv.Itoa(f.Generators), "--wait-limit", f.WaitLimit.String(), "--dir", f.Folder(run),
		"--report", f.Report(run),
	}
	if run.Lab == "" { // an older one keeps the machines until it exits
		args = append(args, "--release-fd", strconv.Itoa(series.ReleaseFD))
	}
	return slices.Concat(args, f.shared, run.Flags)
}

// conceal does for the report of an older lab what this one does itself.
func (f *seriesFlags) conceal(run series.Run, r *report.Report, addrs []string) {
	command := new(nodeFlags).command()
	if command.ParseFlags(f.nodeArgs(run, addrs)) == nil {
		r.Run.Args = publicArgs(command)
	}
	var hosts []string
	for _, addr := range addrs {
		host, _, _ := net.SplitHostPort(addr)
		hosts = append(hosts, host)
	}
	r.Conceal(hosts)
}

// read tries every line now, so that a mistake does not wait for its turn.
func (f *seriesFlags) read(list string, addrs []string) error {
	text, err := os.ReadFile(list)
	if err != nil {
		return err
	}
	if f.Runs, err = series.Parse(string(text)); err != nil {
		return fmt.Errorf("%s: %w", list, err)
	}
	for i := range f.Runs {
		if err := describe(&f.Runs[i], f.nodeArgs(f.Runs[i], addrs)); err != nil {
			return fmt.Errorf("%s: %w", f.Runs[i].Name, err)
		}
	}
	return nil
}

func describe(run *series.Run, args []string) error {
	var flags nodeFlags
	command := flags.command()
	if err := command.ParseFlags(args); err != nil {
		return err
	}
	_, err := flags.Roles(flags.regions, flags.proxies)
	if err := errors.Join(err, command.ValidateArgs(command.Flags().Args()), flags.parseSettings()); err != nil {
		return err
	}
	if _, err := exec.LookPath(run.Lab); run.Lab != "" && err != nil {
		return err
	}
	layout, err := flags.layout(run.Workload)
	if err == nil {
		run.Title = layout.Name
		run.Length = layout.Length()
	}
	return err
}
