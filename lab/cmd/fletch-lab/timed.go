package main

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/runtimetune"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/timed"
	"github.com/halden-market/fletch/lab/workload"
)

// timedFlags describe a workload's run on the simulator in which work takes time.
type timedFlags struct {
	workload string
	run      runFlags
	config   timed.Config
	trace    []float64
	quiet    bool
	profile  string
}

// add leaves out the flags that sim has anyway: --seed, --regions, --proxies and --parallel.
func (f *timedFlags) add(set *pflag.FlagSet) {
	f.run.settings = atlas.DefaultSettings()
	set.StringVar(&f.workload, "workload", "", "play this workload `file`, with work that takes time; the flags below go with it")
	set.Float64Var(&f.run.adjust.Scale, "scale", 1, "multiply rates and the numbers of events and carts, but not sales")
	set.Float64Var(&f.run.adjust.Rate, "rate", 0, "replace the highest rate of any phase; the others keep their ratio to it")
	set.Float64Var(&f.run.adjust.Seconds, "seconds", 1, "multiply the lengths of phases and the times of any faults")
	set.Float64Var(&f.run.adjust.HoldFor, "hold-for", 0, "the `seconds` after which holds expire")
	set.IntVar(&f.run.watchers, "watchers", 0, "give each phase's first sale so many watchers")
	// For what these switches gain and why they are off, see atlas.Pull, atlas.Settings and workload.Layout.
	set.StringVar(&f.run.placement, "placement", "adaptive", "adaptive or pull")
	set.IntVar(&f.run.settings.Replicas, "replicas", f.run.settings.Replicas, "voters per shelf")
	f.run.shop.add(set)
	set.Var(&f.config.Callers, "callers", callersUsage)
	set.BoolVar(&f.run.direct, "direct", false, directUsage)
	set.StringVar(&f.run.report, "report", "", "write the report to this JSON `file`")
	set.IntVar(&f.config.Cores, "cores", 8, "cores of each machine, which has up to ten proxies of one region")
	set.Float64Var(&f.config.Slowdown, "slowdown", 1, "multiply all costs of processor time")
	set.Float64Var(&f.config.Weak.Slowdown, "weak-slowdown", 0, "multiply those of the first region once more")
	set.Float64Var(&f.config.Weak.Holder, "weak-holder", 0, "multiply those of whichever proxy holds event 0 once more")
	set.Float64Var(&f.config.Weak.Bandwidth, "weak-bandwidth", 0, "the `megabytes` that a machine of the first region can send in a second")
	set.BoolVar(&f.config.SkipCheck, "no-check", false, "keep no history, and check nothing")
	set.DurationVar(&f.config.Until, "until", 0, "stop at this time of the play, without a report")
	set.BoolVarP(&f.quiet, "quiet", "q", false, "print no timeline")
	set.IntVar(&f.config.Busiest, "busiest", 0, "show where the time of so many proxies went, each second")
	set.BoolVar(&f.config.Logs, "logs", false, "show the proxies' logs")
	set.Float64SliceVar(&f.trace, "trace", nil, "show the hops of the slowest operations due between these two `seconds`")
	set.IntVar(&f.config.Trace.Count, "trace-count", 5, "how many operations to show")
	set.StringVar(&f.config.Trace.Class, "trace-class", "checkout", "show only classes whose names contain this")
	set.DurationVar(&f.config.Trace.Below, "trace-below", 0, "show only operations that took less")
	set.StringVar(&f.profile, "cpu-profile", "", "profile the simulator, and so all its cores, into this `file`")
}

func (f *timedFlags) play(command *cobra.Command) error {
	if err := f.prepare(command); err != nil {
		return err
	}
	if f.profile != "" {
		file, err := os.Create(f.profile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	fitHeap(f.config.Layout)
	r, err := timed.Run(command.Context(), f.config)
	if errors.Is(err, timed.ErrCutShort) {
		return nil
	}
	if err != nil {
		return err
	}
	return f.run.deliver(command, r)
}

func (f *timedFlags) prepare(command *cobra.Command) (err error) {
	if f.config.Cores < 1 || f.config.Slowdown <= 0 || f.config.Threads < 1 || f.config.Trace.Count < 0 {
		return errors.New("--cores, --slowdown, --parallel and --trace-count must be above 0")
	}
	if f.trace != nil {
		if len(f.trace) != 2 || f.trace[0] >= f.trace[1] {
			return fmt.Errorf("--trace is FROM,TO in seconds, such as 20,21, and not %v", f.trace)
		}
		f.config.Trace.From = time.Duration(f.trace[0] * float64(time.Second))
		f.config.Trace.To = time.Duration(f.trace[1] * float64(time.Second))
	}
	if !f.quiet {
		f.config.Progress = command.ErrOrStderr()
	}
	if f.config.Layout, err = f.run.layout(f.workload); err != nil {
		return err
	}
	err = f.run.parseSettings()
	f.config.Settings = f.run.settings
	return err
}

// fitHeap spends memory on speed, up to two fifths of the machine's.
func fitHeap(l *workload.Layout) {
	const bytesPerObject = 24 << 10
	limit := report.ThisMachine().MemoryGiB * 2 / 5
	if limit == 0 {
		return
	}
	runtimetune.ReserveHugePages(min(limit, 4+l.Objects()*bytesPerObject>>30))
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(200)
		debug.SetMemoryLimit(int64(limit) << 30)
	}
}
