package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/lab/capacity"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/runner"
)

// holderFlags describe a search for the writes a second that one event sustains.
type holderFlags struct {
	runFlags
	sale              capacity.Sale
	cores, generators int
}

func init() {
	var f holderFlags
	command := &cobra.Command{
		Use:   "holder",
		Short: "Find the writes a second that one event's holder sustains, and check the history",
		Long: `Holder plays one on-sale from all proxies, and raises its rate by 8% every 3 s until
two steps in a row fall behind. Whichever proxy holds the event has some cores to
itself. The whole history is checked, and the last line has the best rate that
held. It needs Linux and taskset, and is meant for 32 idle cores. See lab/README.md.`,
		Example: `  fletch-lab holder --rate 18000 --fletch ../old/bin/fletch
  fletch-lab holder --rate 25000 --blocks 1
  fletch-lab holder --rate 25000 --feed
  fletch-lab holder --rate 20000 --kill`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.run(command) },
	}
	ofRun := new(cobra.Command)
	f.add(ofRun, false)
	set := command.Flags()
	set.SortFlags = false
	set.Float64Var(&f.sale.Rate, "rate", 18000, "the first step's writes a second")
	set.BoolVar(&f.sale.Steady, "steady", false, "stay at that rate for 12 s")
	set.BoolVar(&f.sale.Kills, "kill", false, "stay at that rate, and kill the holder")
	set.IntVar(&f.sale.Blocks, "blocks", 40, "the event's blocks that are on sale, up to 40")
	set.Float64Var(&f.sale.Reads, "reads", 0.1, "reads for each write")
	set.Uint64Var(&f.sale.Seed, "seed", 0, "the workload's seed (default a new one)")
	set.IntVar(&f.regions, "regions", 5, "number of regions, from the start of world.json")
	set.IntVar(&f.proxies, "proxies", 3, "proxies in each region")
	set.IntVar(&f.cores, "holder-cores", 4, "cores that the holder has to itself")
	set.IntVar(&f.generators, "generators", 0, "processes that play the shoppers (default one for five cores)")
	set.StringVar(&f.jwt, "jwt", "none", "the `algorithm` of shoppers' JWTs: ES256, RS256, EdDSA or none")
	set.Uint16Var(&f.agent.ClusterVersion, "cluster-version", 0, "start the cluster at this version, unless --fletch is given; 3 has no guests (default the newest)")
	for _, name := range []string{"hot-first", "feed", "backup-at", "report", "profile", "profile-phase", "fletch", "dir", "keep"} {
		set.AddFlag(ofRun.Flags().Lookup(name))
	}
	root.AddCommand(command)
}

func (f *holderFlags) run(command *cobra.Command) error {
	if f.sale.Rate < 1 || f.sale.Reads < 0 || f.sale.Blocks < 1 || f.sale.Blocks > 40 {
		return errors.New("--rate must be at least 1, --reads at least 0, and --blocks from 1 to 40")
	}
	if f.sale.Seed == 0 {
		f.sale.Seed = uint64(time.Now().UnixMilli())
	}
	bed, err := f.layBed()
	if err != nil {
		return err
	}
	search := &capacity.SaleSearch{Sale: f.sale, Workload: f.sale.Workload(f.regions)}
	r, err := f.play(command, search, bed)
	if err != nil {
		return err
	}
	out := command.OutOrStdout()
	if f.sale.Kills {
		_, _ = fmt.Fprintln(out, capacity.Failover(r))
	}
	if f.report != "" {
		err = r.Write(f.report)
	}
	if !r.OK {
		return errors.Join(err, fmt.Errorf("the run of seed %d failed: %q", f.sale.Seed, r.Violations))
	}
	_, _ = fmt.Fprintf(out, "seed %d, %d operations right: %.0f writes a second\n", f.sale.Seed, r.CheckedOps, search.Best())
	return err
}

func (f *holderFlags) play(command *cobra.Command, search *capacity.SaleSearch, bed *holderBed) (r *report.Report, err error) {
	layout, err := f.lay(search.Workload)
	if err != nil {
		return nil, err
	}
	config, err := f.configOf(command, layout)
	if err != nil {
		return nil, err
	}
	enough := make(chan struct{})
	stop := sync.OnceFunc(func() { close(enough) })
	config.WaitLimit, config.Enough, config.FirstEventHeld = time.Minute, enough, bed.setHolder
	var turn sync.Mutex
	config.PhaseEnded = func(reading runner.Reading) {
		turn.Lock()
		defer turn.Unlock()
		holder, busy := bed.note(reading.Costs)
		step, over := search.Note(reading, holder, busy)
		if len(search.Steps) == 1 {
			_, _ = fmt.Fprintln(command.OutOrStdout(), capacity.SaleHeading)
		}
		if step != nil {
			_, _ = fmt.Fprintln(command.OutOrStdout(), step)
		}
		if over {
			stop()
		}
	}
	if f.generators == 0 {
		f.generators = min(max(len(bed.shared)/5, 1), f.regions*f.proxies)
	}
	err = f.here(command, config, f.generators, func(config runner.Config) (err error) {
		r, err = runner.Run(command.Context(), config)
		return err
	})
	return r, err
}

// holderBed keeps some cores for whichever proxy holds the event. All other processes share the rest.
type holderBed struct {
	own, shared []int

	mu          sync.Mutex
	holder      string
	pids        map[string]int
	busy, total float64 // the shared cores' seconds, at the last reading
}

// layBed has each proxy start on as many cores as a holder gets, so that it believes that it has so many.
func (f *holderFlags) layBed() (*holderBed, error) {
	cores, err := allowedCores()
	if err != nil {
		return nil, err
	}
	if f.cores < 1 || len(cores) <= f.cores {
		return nil, fmt.Errorf("--holder-cores must be at least 1, and leave some of the %d cores to the rest", len(cores))
	}
	b := &holderBed{shared: cores[:len(cores)-f.cores], own: cores[len(cores)-f.cores:], pids: map[string]int{}}
	for group := range slices.Chunk(cores[len(cores)%f.cores:], f.cores) {
		f.agent.Cores = append(f.agent.Cores, coreList(group))
	}
	runtime.GOMAXPROCS(len(b.shared))
	return b, pin(os.Getpid(), b.shared)
}

func (b *holderBed) setHolder(name string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if was := b.holder; name != was {
		b.holder = name
		b.place(was)
		b.place(name)
	}
}

// place does nothing for a proxy that is dead, or not known yet.
func (b *holderBed) place(name string) {
	cores := b.shared
	if name == b.holder {
		cores = b.own
	}
	if pid := b.pids[name]; pid != 0 {
		_ = pin(pid, cores)
	}
}

// note places the processes that are new. It returns the holder, and the share of the shared cores that has been busy since its last call.
func (b *holderBed) note(costs []report.Cost) (holder string, busyShare float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, cost := range costs {
		if b.pids[cost.Proxy] != cost.PID {
			b.pids[cost.Proxy] = cost.PID
			b.place(cost.Proxy)
		}
	}
	var busy, total float64
	if fs, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := fs.Stat() // without it the share is not a number
		for _, core := range b.shared {
			c := stat.CPU[int64(core)]
			used := c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
			busy, total = busy+used, total+used+c.Idle+c.Iowait
		}
	}
	busyShare = (busy - b.busy) / (total - b.total)
	b.busy, b.total = busy, total
	return b.holder, busyShare
}
