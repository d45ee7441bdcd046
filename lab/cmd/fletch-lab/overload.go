package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/lab/baselines"
	"github.com/halden-market/fletch/lab/overload"
)

type overloadFlags struct {
	capacityFlags
	workload string
	rate     float64
}

func init() {
	f := overloadFlags{capacityFlags: capacityFlags{system: baselines.Fletch, longestP99Ms: overload.LongestP99Ms}}
	command := &cobra.Command{
		Use:   "overload [TROUBLE...]",
		Short: "Play surges and faults on full proxies, and print what they served and how soon they recovered",
		Long: `Overload pins a few proxies to a few cores, and finds their capacity as the command
of that name does. A new cluster then meets each trouble, and its history is checked.
A trouble is a surge, such as 5x, which lasts 8 s, or a fault at 90% of the capacity:
kill, cut, stutter or slow, which last 5 s. Each takes about a minute. See lab/README.md.`,
		Example: `  fletch-lab overload 2x 5x 10x kill cut stutter slow
  fletch-lab overload 5x --capacity 4000 --callers rude --fletch ../old/bin/fletch
  fletch-lab overload 2x --proxies 1 --proxy-cores 12 --workload lab/plans/overload-block.json`,
		RunE: f.run,
	}
	f.addBed(command)
	command.Flags().StringVar(&f.workload, "workload", "workloads/peak.json", "play the traffic of this `file`'s last phase")
	command.Flags().Float64Var(&f.rate, "capacity", 0, "take this for the operations a second that the proxies can serve, and do not search")
	root.AddCommand(command)
}

func (f *overloadFlags) run(command *cobra.Command, names []string) (err error) {
	troubles := make([]overload.Trouble, len(names))
	for i, name := range names {
		if troubles[i], err = overload.Parse(name); err != nil {
			return err
		}
	}
	w, err := readAdjusted(f.workload, f.adjust)
	if err != nil {
		return err
	}
	if f.rate < 0 {
		return errors.New("--capacity must be above 0")
	}
	if err := f.pin(); err != nil {
		return err
	}
	if f.rate == 0 {
		result, err := f.search(command, w)
		if err != nil {
			return err
		}
		_, _ = fmt.Fprint(command.OutOrStdout(), result)
		f.rate = result.Saturated.Rate
	}
	var rows []overload.Row
	var failures error
	for _, trouble := range troubles {
		r, err := f.play(command.Context(), command, trouble.Workload(w, f.regions*f.proxies, f.rate), nil)
		if err != nil {
			failures = errors.Join(failures, err)
			break
		}
		r.Run.Args = publicArgs(command)
		rows = append(rows, trouble.Row(r, f.rate))
		command.PrintErr(r)
		if !r.OK {
			failures = errors.Join(failures, fmt.Errorf("%s failed, with %d violations", r.Run.Workload, len(r.Violations)))
		}
	}
	_, _ = fmt.Fprintln(command.OutOrStdout(), overload.Heading)
	for _, row := range rows {
		_, _ = fmt.Fprintln(command.OutOrStdout(), row)
	}
	if f.report != "" {
		failures = errors.Join(failures, writeJSON(f.report, rows))
	}
	return failures
}
