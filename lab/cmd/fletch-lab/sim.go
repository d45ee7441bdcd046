package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/internal/sim"
)

const slowSeed = 20 * time.Second

// campaign is a run of many seeds.
type campaign struct {
	first, seeds     uint64
	fresh            bool
	limit            time.Duration
	workers          int
	failures         int
	regions, proxies int
	followUps        int
	buyers           int
	feeds            bool
	backups          int
	upgrade          bool
	thresholds       string
	guests           string
	faults           []string
	verbosity        int
	since            time.Duration

	out  io.Writer
	next atomic.Uint64

	mu          sync.Mutex // guards out, and all below
	ran, failed int
	risen       int // seeds whose cluster version rose during the faults
	total       sim.Result
}

func init() {
	c := &campaign{}
	var timed timedFlags
	command := &cobra.Command{
		Use:   "sim",
		Short: "Run the production core under a simulated network, disk and clock",
		Long: `Each seed draws a cluster, a workload and faults, plays them, and checks every
promise. A seed replays exactly, on the same commit.

With --workload it plays that file instead, on 40 regions of 10 proxies unless told
otherwise. Work then takes time, and the report is the same as that of run.`,
		Example: `  fletch-lab sim --seeds 1000
  fletch-lab sim --fresh --for 5m
  fletch-lab sim --seed 4711 -vv > trace.txt
  fletch-lab sim --regions 40 --proxies 25 --faults crash,outage
  fletch-lab sim --workload workloads/peak.json --report peak.json
  fletch-lab sim --workload workloads/rolling-deploy.json --no-check --busiest 3 --trace 20,21 --until 30s`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !slices.Contains([]string{"", "on", "off"}, c.guests) {
				return fmt.Errorf("guests can be on or off, but not %q", c.guests)
			}
			if timed.workload != "" {
				timed.run.regions = cmp.Or(c.regions, 40)
				timed.run.proxies = cmp.Or(c.proxies, 10)
				timed.config.Threads = c.workers
				if cmd.Flags().Changed("seed") {
					timed.run.adjust.Seed = c.first
				}
				return timed.play(cmd)
			}
			if c.limit > 0 && !cmd.Flags().Changed("seeds") {
				c.seeds = 1 << 62
			}
			return c.run(cmd.Context(), cmd.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&c.first, "seed", 1, "the first seed")
	flags.Uint64Var(&c.seeds, "seeds", 1, "how many seeds to run")
	flags.BoolVar(&c.fresh, "fresh", false, "start from a random seed")
	flags.DurationVar(&c.limit, "for", 0, "start no more seeds after this long")
	flags.IntVar(&c.workers, "parallel", runtime.GOMAXPROCS(0), "seeds to run at once")
	flags.IntVar(&c.failures, "failures", 1, "stop after this many seeds have failed")
	flags.IntVar(&c.regions, "regions", 0, "regions, instead of what the seed draws")
	flags.IntVar(&c.proxies, "proxies", 0, "proxies per region, instead of what the seed draws")
	flags.StringSliceVar(&c.faults, "faults", nil, fmt.Sprintf("kinds of fault, instead of what the seed draws: none, or some of %v", sim.Faults()))
	flags.IntVar(&c.followUps, "follow-ups", 0, "calls that make follow-ups, instead of what the seed draws")
	flags.BoolVar(&c.feeds, "feeds", false, "add change feeds, and consumers that are checked against what has committed")
	flags.IntVar(&c.buyers, "buyers", 0, "add a sale with allotments, and so many buyers, in place of the seed's follow-ups")
	flags.IntVar(&c.backups, "backups", 0, "backups to take, instead of what the seed draws")
	flags.BoolVar(&c.upgrade, "upgrade", false, "upgrade the cluster during the faults")
	flags.StringVar(&c.thresholds, "thresholds", "", "the core's thresholds of load, instead of what the seed draws: low or production")
	flags.StringVar(&c.guests, "guests", "", "a sale that is large enough for guest calls, on or off, instead of what the seed draws")
	flags.CountVarP(&c.verbosity, "verbose", "v", "trace faults, clients and logs; twice, messages too; three times, also Raft's")
	flags.DurationVar(&c.since, "since", 0, "trace messages only from this simulated time on")
	flags.SortFlags = false
	timed.add(flags)
	for _, name := range []string{"seeds", "fresh", "for", "failures", "faults", "follow-ups", "buyers", "upgrade", "thresholds", "verbose", "since"} {
		command.MarkFlagsMutuallyExclusive("workload", name)
	}
	root.AddCommand(command)
}

func (c *campaign) run(ctx context.Context, out io.Writer) error {
	if err := c.prepare(); err != nil {
		return err
	}
	c.out = out
	interrupted := ctx.Done()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if c.limit > 0 {
		defer time.AfterFunc(c.limit, stop).Stop()
	}
	began := time.Now()
	var workers sync.WaitGroup
	for range c.workers {
		workers.Go(func() { c.work(ctx, stop) })
	}
	finished := make(chan struct{})
	go func() {
		workers.Wait()
		close(finished)
	}()
	var cutShort error
	select {
	case <-finished:
	case <-interrupted:
		cutShort = errors.New("interrupted: the seeds under way have no verdict")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.summarize(time.Since(began))
	if c.failed > 0 {
		return fmt.Errorf("%d of %d seeds broke a promise", c.failed, c.ran)
	}
	return cutShort
}

func (c *campaign) prepare() error {
	for _, name := range c.faults {
		if name != "none" && !slices.Contains(sim.Faults(), sim.Fault(name)) {
			return fmt.Errorf("there is no fault named %q: use none, or some of %v", name, sim.Faults())
		}
	}
	if c.regions != 0 && (c.regions < 3 || c.regions > 40) || c.proxies < 0 || c.workers < 1 {
		return errors.New("use 3 to 40 regions, and at least one proxy and one seed at a time")
	}
	if !slices.Contains([]string{"", "low", "production"}, c.thresholds) {
		return fmt.Errorf("the thresholds can be low or production, but not %q", c.thresholds)
	}
	if c.fresh {
		c.first = rand.Uint64N(1 << 40)
	}
	if c.verbosity > 0 {
		c.workers = 1
	}
	// A seed's heap is small and short-lived, so the default collects far too often.
	debug.SetGCPercent(400)
	return nil
}

func (c *campaign) work(ctx context.Context, stop func()) {
	for ctx.Err() == nil {
		n := c.next.Add(1) - 1
		if n >= c.seeds {
			return
		}
		plan := c.plan(c.first + n)
		if enough := c.record(plan, c.play(plan)); enough {
			stop()
		}
	}
}

func (c *campaign) plan(seed uint64) sim.Plan {
	plan := sim.Draw(seed)
	if c.thresholds != "" {
		plan = sim.DrawWith(seed, c.thresholds == "low")
	}
	plan.DrawFreezes()
	plan.DrawLinkFaults()
	plan.Resize(c.regions, c.proxies)
	plan.Load.FollowUps = cmp.Or(c.followUps, plan.Load.FollowUps)
	if c.feeds {
		plan.AddFeeds()
	}
	if c.buyers != 0 {
		plan.AddSale(c.buyers)
	}
	plan.Load.Backups = cmp.Or(c.backups, plan.Load.Backups)
	plan.Upgrade = plan.Upgrade || c.upgrade
	if c.faults != nil {
		plan.Faults = nil
		plan.First = ""
	}
	for _, name := range c.faults {
		if name == "none" {
			plan.RoughStart = false
			plan.Handicap = ""
		} else {
			plan.Faults = append(plan.Faults, sim.Fault(name))
		}
	}
	plan.DrawNeeds()
	switch c.guests {
	case "on":
		plan.AddGuests()
	case "":
		plan.DrawGuests()
	}
	return plan
}

func (c *campaign) play(plan sim.Plan) sim.Result {
	if c.verbosity > 0 {
		trace := bufio.NewWriter(c.out)
		defer func() { _ = trace.Flush() }()
		plan.Trace, plan.Detail, plan.Since = trace, sim.Detail(c.verbosity-1), c.since
	}
	// A core that loops for ever would otherwise leave no clue.
	defer time.AfterFunc(slowSeed, func() {
		fmt.Fprintf(os.Stderr, "seed %d, with %d proxies, is still running after %v\n", plan.Seed, plan.Regions*plan.Proxies, slowSeed)
	}).Stop()
	return sim.Run(plan)
}

// record counts a result, and reports whether enough seeds have failed.
func (c *campaign) record(plan sim.Plan, result sim.Result) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ran++
	c.total.Simulated += result.Simulated
	c.total.Operations += result.Operations
	c.total.Faults += result.Faults
	c.total.Messages += result.Messages
	c.total.Throttled += result.Throttled
	c.total.Guests += result.Guests
	c.total.Upgrade.Refusals += result.Upgrade.Refusals
	if result.Upgrade.Risen {
		c.risen++
	}
	c.total.Digest ^= result.Digest
	if result.Err != nil {
		c.failed++
		c.printf("seed %d FAILED: %s\n    plan: %v\n    replay: %s\n",
			plan.Seed, strings.ReplaceAll(result.Err.Error(), "\n", "\n    "), plan, c.replay(plan.Seed))
	}
	if c.ran%5000 == 0 {
		c.printf("%d seeds so far\n", c.ran)
	}
	return c.failed >= c.failures
}

func (c *campaign) replay(seed uint64) string {
	command := fmt.Sprintf("fletch-lab sim --seed %d", seed)
	if c.regions != 0 {
		command += fmt.Sprintf(" --regions %d", c.regions)
	}
	if c.proxies != 0 {
		command += fmt.Sprintf(" --proxies %d", c.proxies)
	}
	if c.buyers != 0 {
		command += fmt.Sprintf(" --buyers %d", c.buyers)
	}
	if c.followUps != 0 {
		command += fmt.Sprintf(" --follow-ups %d", c.followUps)
	}
	if c.upgrade {
		command += " --upgrade"
	}
	if c.thresholds != "" {
		command += " --thresholds " + c.thresholds
	}
	if c.guests != "" {
		command += " --guests " + c.guests
	}
	if c.feeds {
		command += " --feeds"
	}
	if c.backups != 0 {
		command += fmt.Sprintf(" --backups %d", c.backups)
	}
	if c.faults != nil {
		command += " --faults " + strings.Join(c.faults, ",")
	}
	return command + " -v"
}

func (c *campaign) summarize(took time.Duration) {
	c.printf("from seed %d: %d operations (%d attempts throttled, %d guest calls), %d faults and %d messages in %v, simulated in %v; digest %016x\n",
		c.first, c.total.Operations, c.total.Throttled, c.total.Guests, c.total.Faults, c.total.Messages,
		c.total.Simulated.Round(time.Second), took.Round(time.Millisecond), c.total.Digest)
	if c.upgrade {
		c.printf("the version rose during the faults in %d seeds, and an old build gave up %d times\n", c.risen, c.total.Upgrade.Refusals)
	}
	c.printf("seeds: %d passed, %d failed\n", c.ran-c.failed, c.failed)
}

func (c *campaign) printf(format string, args ...any) { _, _ = fmt.Fprintf(c.out, format, args...) }
