package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/lab/baselines"
	"github.com/halden-market/fletch/lab/capacity"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/runner"
	"github.com/halden-market/fletch/lab/workload"
)

// capacityFlags describe a search for the rate that saturates some cores.
type capacityFlags struct {
	runFlags
	cores        int
	start        float64
	longestP99Ms report.Figure
	noCheck      bool
	system       string
	peer         baselines.Config // unless the system is Fletch
}

func init() {
	var f capacityFlags
	command := &cobra.Command{
		Use:   "capacity [WORKLOAD.json]",
		Short: "Find the operations a second that saturate a core, and check a history at that rate",
		Long: `Capacity pins a few proxies to a few cores, and raises the rate by 12% every 5 s
until they fall behind, which takes three minutes at most. Then a new cluster
plays the last rate that held, and its history is checked. The traffic is the last
phase of the workload, by default workloads/peak.json. It needs Linux, taskset and
idle cores. See lab/README.md.`,
		Example: `  fletch-lab capacity --report capacity.json
  fletch-lab capacity --system postgres
  taskset -c 0-7 fletch-lab capacity --shop plain --fletch ../old/bin/fletch`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return f.run(command, append(args, "workloads/peak.json")[0])
		},
	}
	f.addBed(command)
	set := command.Flags()
	set.BoolVar(&f.noCheck, "no-check", false, "stop after the search")
	set.StringVar(&f.system, "system", baselines.Fletch, "or etcd, postgres or postgres-regional, whose servers then get the proxies' cores")
	root.AddCommand(command)
}

// addBed adds the flags that describe the proxies, their cores and their callers.
func (f *capacityFlags) addBed(command *cobra.Command) {
	ofRun := new(cobra.Command)
	f.add(ofRun, true)
	set := command.Flags()
	set.SortFlags = false
	set.IntVar(&f.regions, "regions", 3, "number of regions, from the start of world.json")
	set.IntVar(&f.proxies, "proxies", 2, "proxies in each region")
	set.IntVar(&f.cores, "proxy-cores", 0, "cores for all proxies together: several share one, or each has several (default 6 if there are 14, or else 3)")
	set.Float64Var(&f.start, "start", 0, "the search's first rate (default 1500 for each of those cores)")
	for _, name := range []string{"seed", "hold-for", "report", "shop", "jwt", "callers", "direct", "placement", "replicas", "tls", "http2", "profile", "profile-phase", "fletch", "dir", "keep"} {
		set.AddFlag(ofRun.Flags().Lookup(name))
	}
}

func (f *capacityFlags) run(command *cobra.Command, path string) error {
	w, err := readAdjusted(path, f.adjust)
	if err != nil {
		return err
	}
	if err := findPrograms(command.Context(), f.system, &f.peer); err != nil {
		return err
	}
	if err := f.pin(); err != nil {
		return err
	}
	result, err := f.search(command, w)
	if err != nil {
		return err
	}
	_, _ = fmt.Fprint(command.OutOrStdout(), result)
	if !f.noCheck {
		err = f.check(command, w, result)
	}
	if f.report != "" {
		err = errors.Join(err, writeJSON(f.report, result))
	}
	return err
}

// pin sets the first cores aside for the proxies, and moves this process to the others.
func (f *capacityFlags) pin() error {
	cores, err := allowedCores()
	if err != nil {
		return err
	}
	if f.cores == 0 && len(cores) >= 14 {
		f.cores = 6
	}
	f.cores = cmp.Or(f.cores, 3)
	size := f.regions * f.proxies
	if min(size, f.cores) < 1 || max(size, f.cores)%min(size, f.cores) != 0 || len(cores) < f.cores+2 {
		return fmt.Errorf("--proxy-cores must divide the %d proxies or be a multiple of them, and leave the generator 2 of the %d cores", size, len(cores))
	}
	for ofOne := range slices.Chunk(cores[:f.cores], max(f.cores/size, 1)) {
		f.agent.Cores = append(f.agent.Cores, coreList(ofOne))
	}
	own := cores[f.cores:]
	runtime.GOMAXPROCS(len(own))
	return pin(os.Getpid(), own)
}

// play does a run on the pinned cores. With phaseEnded, that is the only account of it.
func (f *capacityFlags) play(ctx context.Context, command *cobra.Command, w *workload.Workload, phaseEnded func(runner.Reading)) (r *report.Report, err error) {
	layout, err := f.lay(w)
	if err != nil {
		return nil, err
	}
	if f.system != baselines.Fletch {
		peer := f.peer
		peer.Layout, peer.Leader = layout, baselines.BestLeader(f.regions)
		peer.Dir, peer.Cores, peer.PhaseEnded = f.agent.Dir, f.agent.Cores, phaseEnded
		return baselines.Run(ctx, f.system, peer)
	}
	config, err := f.configOf(command, layout)
	if err != nil {
		return nil, err
	}
	config.WaitLimit = time.Minute
	if phaseEnded != nil {
		config.Progress, config.PhaseEnded = nil, phaseEnded
	}
	// The stairs go far beyond what will be played, so their top rate must not decide this.
	generators := min(max(runtime.GOMAXPROCS(0)/4, 1), (f.cores+1)/2, f.regions*f.proxies)
	if phaseEnded == nil {
		generators = 0
	}
	err = f.here(command, config, generators, func(config runner.Config) (err error) {
		r, err = runner.Run(ctx, config)
		return err
	})
	return r, err
}

var errSaturated = errors.New("the search is over")

func (f *capacityFlags) search(command *cobra.Command, w *workload.Workload) (*capacity.Result, error) {
	if f.start < 0 {
		return nil, errors.New("--start must be above 0")
	}
	search := &capacity.Search{Stairs: capacity.Stairs(w, f.regions*f.proxies, cmp.Or(f.start, 1500*float64(f.cores))), Cores: f.cores, LongestP99Ms: f.longestP99Ms}
	ctx, stop := context.WithCancelCause(command.Context())
	defer stop(nil)
	command.PrintErrln(capacity.Heading)
	r, err := f.play(ctx, command, search.Stairs, func(r runner.Reading) {
		step, over := search.Note(r)
		if step != nil {
			command.PrintErrln(step)
		}
		if over {
			stop(errSaturated)
		}
	})
	switch {
	case errors.Is(context.Cause(ctx), errSaturated):
		return search.Result()
	case err == nil:
		err = fmt.Errorf("the play ended before the search: %q", slices.Concat(r.Violations, r.Warnings))
	}
	return nil, err
}

func (f *capacityFlags) check(command *cobra.Command, w *workload.Workload, result *capacity.Result) (err error) {
	result.Check, err = f.play(command.Context(), command, capacity.Steady(w, f.regions*f.proxies, result.Saturated.Rate), nil)
	if err != nil {
		return err
	}
	unsaved := f.runFlags
	unsaved.report = "" // it is part of the result
	return unsaved.deliver(command, result.Check)
}
