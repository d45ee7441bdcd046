// Package runner takes a run of the lab from start to finish: it starts the
// cluster, loads the objects, plays the workload and its faults, reads everything
// back, checks the merged history and writes the report.
//
// It works the same with one agent in its own process as with hundreds over
// the network. A report is ok only if every one of those steps was completed.
package runner

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/fault"
	"github.com/halden-market/fletch/lab/fleet"
	"github.com/halden-market/fletch/lab/load"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

// Config describes a run.
type Config struct {
	Layout *workload.Layout
	agent.Access
	// OtherProgram says that the proxies may be of another commit than the lab. Their program then
	// creates the cluster, and of Bundle only the settings count.
	OtherProgram bool
	// NoDelays leaves the world's delays to the network.
	NoDelays bool
	// TraceShare is the share of requests that are traced, for report.TimeUse.
	TraceShare float64
	// HTTP2 is that of rest.Client.
	HTTP2 bool
	// Issuer signs the shoppers' JWTs, if the layout has Users. If it is nil they get one for ES256.
	Issuer   *issuer.Key
	Machines []*fleet.Machine
	// Generators are each dealt some proxies' shoppers, or with GeneratorPerRegion one
	// region's.
	Generators         []*agent.Link
	GeneratorPerRegion bool
	// WatcherGenerators is how many of the last Generators play all watchers, and nothing else.
	// With none, each plays the watchers of its own proxies.
	WatcherGenerators int
	// WaitLimit bounds each wait for machines to appear or the cluster to settle.
	WaitLimit time.Duration
	// PlayUnsettled, unless it is 0, is after how long the run goes on with a warning, though the cluster has not
	// settled. Among hundreds of rented machines, one may be too sick for that ever to happen.
	PlayUnsettled time.Duration
	// Rules, if they have no times, are those that lab/README.md describes.
	Rules   load.Rules
	Profile Profile
	Backup  Backup
	Feed    Feed
	// Progress gets a running account, unless it is nil.
	Progress io.Writer
	// PhaseEnded, unless it is nil, hears what each phase came to as soon as it is over.
	PhaseEnded func(Reading)
	// FirstEventHeld, unless it is nil, hears a few times a second which proxy holds event 0.
	FirstEventHeld func(proxy string)
	// Enough may be closed to end the play early. All that has been played is still checked.
	Enough <-chan struct{}
	// These are called, unless nil, as soon as the run has no more use for those machines.
	ReleaseProxies, ReleaseGenerators func()
}

type runner struct {
	Config
	run        string
	origin     time.Time
	display    *display
	fleet      *fleet.Fleet
	faults     *fault.Player
	generators []*generator
	backup     *takenBackup // nil unless there is one to check
	consumer   *consumer    // likewise
	baseline   bool         // see agent.Created
	// abort ends the run early. It is nil once the first phase has begun.
	abort context.CancelCauseFunc
	costs [][]report.Cost // by phase
	// steps names the report's StageSeconds, in order.
	steps []string

	mu     sync.Mutex
	report report.Report
}

// Run does a run. It returns an error if the first phase could not begin, or if
// it was interrupted; whatever goes wrong later is a violation in the report.
func Run(ctx context.Context, config Config) (*report.Report, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	c := newRunner(config, stop)
	defer c.display.clear()
	defer c.sayTimes()
	if err := c.useProxies(ctx); err != nil {
		return nil, err
	}
	c.judge(ctx)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.report
	r.OK = len(r.Violations) == 0
	r.Conceal(c.hosts())
	return &r, nil
}

// useProxies leaves nothing behind that would speak to their machines again.
func (c *runner) useProxies(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if err := c.setUp(ctx); err != nil {
		return err
	}
	stopFeed, err := c.startFeed(ctx)
	if err != nil {
		return err
	}
	c.play(ctx)
	stopFeed()
	c.readBack(ctx)
	c.fail(c.drainFeed(ctx))
	c.fail(c.checkTable(ctx))
	return nil
}

func (c *runner) hosts() (names []string) {
	for _, m := range c.Machines {
		names = append(names, m.Host)
	}
	for _, link := range c.Generators {
		if host, _, err := net.SplitHostPort(link.Name); err == nil {
			names = append(names, host)
		}
	}
	return names
}

func newRunner(config Config, abort context.CancelCauseFunc) *runner {
	l, now := config.Layout, time.Now()
	c := &runner{Config: config, origin: now, abort: abort, display: newDisplay(config.Progress)}
	c.run = "fletch-lab-" + now.Format("20060102-150405-") + strings.ToLower(rand.Text()[:6])
	c.report = *report.Begin(l, len(config.Generators))
	shopping := len(config.Generators) - config.WatcherGenerators
	for i, share := range l.Deal(shopping) {
		if config.GeneratorPerRegion {
			share = l.Whole(i)
		}
		g := &generator{link: config.Generators[i], share: share, watcherShare: share, origin: now}
		if config.WatcherGenerators > 0 {
			g.watcherShare = l.Whole()
		}
		c.generators = append(c.generators, g)
	}
	for i, share := range l.DealWatchers(config.WatcherGenerators) {
		c.generators = append(c.generators, &generator{link: config.Generators[shopping+i], share: l.Whole(), watcherShare: share, origin: now})
	}
	return c
}

func (c *runner) setUp(ctx context.Context) (err error) {
	c.fleet, err = fleet.New(fleet.Config{
		Run: c.run, Access: c.Access, NoDelays: c.NoDelays, TraceShare: c.TraceShare, Regions: c.Layout.Regions, Proxies: c.Layout.Proxies,
		Machines: c.Machines, Died: c.died, Rerouted: func(d load.Directory) { c.reroute(ctx, d) },
	})
	if err != nil {
		return err
	}
	c.faults = fault.NewPlayer(c.fleet, c.Layout, c.display.say)
	for _, step := range []func(context.Context) error{c.start, c.prepare, c.load, c.warm} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.abort = nil
	return context.Cause(ctx)
}

func (c *runner) start(ctx context.Context) error {
	defer c.timed("start")()
	c.display.say("starting %d proxies in %d regions", c.fleet.Size(), c.Layout.Regions)
	if err := c.create(ctx); err != nil {
		return err
	}
	if err := c.fleet.Start(ctx, c.WaitLimit); err != nil {
		return err
	}
	c.describeMachines(ctx)
	ctx, cancel := context.WithTimeout(ctx, c.WaitLimit)
	defer cancel()
	if err := c.settle(ctx); err != nil {
		return err
	}
	if err := c.awaitReady(ctx); err != nil {
		return err
	}
	for name, source := range c.Layout.Modules() {
		if c.baseline {
			source = forBaseline(source)
		}
		if err := c.fleet.Deploy(ctx, name, source); err != nil {
			return err
		}
	}
	return nil
}

func (c *runner) create(ctx context.Context) error {
	if !c.OtherProgram {
		return nil
	}
	created, err := c.fleet.Create(ctx, c.WaitLimit)
	if err != nil {
		return err
	}
	c.Bundle = created.Bundle
	c.baseline = created.Baseline
	if c.baseline && (c.Layout.Shop() != workload.Plain || c.Layout.Users) {
		return errors.New("this program has neither time nor users: it needs --shop plain")
	}
	return nil
}

func (c *runner) settle(ctx context.Context) error {
	waiting, cancel := context.WithTimeout(ctx, cmp.Or(c.PlayUnsettled, c.WaitLimit))
	defer cancel()
	err := c.fleet.Settle(waiting, func(up int) { c.display.show("%d of %d proxies are up; settling", up, c.fleet.Size()) })
	switch {
	case err == nil:
	case c.PlayUnsettled > 0 && ctx.Err() == nil:
		c.warn("the run goes on, though the cluster has not settled: %v", err)
	default:
		return fmt.Errorf("the cluster did not settle: %w", err)
	}
	return nil
}

// awaitReady waits for each proxy to have been ready once. With PlayUnsettled, it does without a twentieth of them,
// or one, from that long after it began.
func (c *runner) awaitReady(ctx context.Context) error {
	if c.PlayUnsettled == 0 {
		return c.fleet.Await(ctx, c.fleet.Serving()...)
	}
	late, err := c.fleet.AwaitMost(ctx, c.PlayUnsettled, max(c.fleet.Size()/20, 1))
	if err == nil && len(late) > 0 {
		c.warn("the run goes on, though these proxies were never ready: %s", strings.Join(late, ", "))
	}
	return err
}

func (c *runner) describeMachines(ctx context.Context) {
	alike := map[report.Machine]int{}
	var all sync.WaitGroup
	for _, m := range c.Machines {
		all.Go(func() {
			machine, _ := agent.Call[report.Machine](ctx, m.Link, "Control.Describe", agent.None{})
			c.mu.Lock()
			defer c.mu.Unlock()
			alike[machine]++
		})
	}
	all.Wait()
	for machine, count := range alike {
		c.report.Run.ProxyMachines = append(c.report.Run.ProxyMachines, report.Fleet{Count: count, Machine: machine})
	}
}

func (c *runner) prepare(ctx context.Context) error {
	defer c.timed("prepare")()
	layout, err := json.Marshal(c.Layout)
	if err != nil {
		return err
	}
	plan := agent.Plan{Run: c.run, Access: c.Access, Layout: layout, Directory: c.fleet.Directory(), NoDelays: c.NoDelays, HTTP2: c.HTTP2, Rules: c.Rules}
	if plan.IssuerKey, err = c.trustIssuer(ctx); err != nil {
		return err
	}
	return c.each(func(g *generator) error {
		plan := plan
		plan.Number = slices.Index(c.generators, g)
		plan.Share = g.share
		plan.WatcherShare = g.watcherShare
		if _, err := agent.Retry[agent.None](ctx, g.link, c.WaitLimit, "Generator.Prepare", plan); err != nil {
			return err
		}
		return g.compareClocks(ctx)
	})
}

// trustIssuer registers the shoppers' issuer, and returns its key, if there is one. Its limits are
// counted like any, but are out of reach, since an overloaded sale shares few carts.
func (c *runner) trustIssuer(ctx context.Context) (key []byte, err error) {
	if !c.Layout.Users {
		return nil, nil
	}
	if c.Issuer == nil {
		if c.Issuer, err = issuer.NewKey("ES256"); err != nil {
			return nil, err
		}
	}
	spec := client.IssuerSpec{Issuer: issuer.ID, Audiences: []string{issuer.Audience}, JWKS: issuer.Publish(c.Issuer), Rate: 10_000, Connections: 10_000}
	if err := c.fleet.Trust(ctx, spec); err != nil {
		return nil, err
	}
	return json.Marshal(c.Issuer)
}

func (c *runner) load(ctx context.Context) error {
	c.display.say("loading %d objects", c.Layout.Objects())
	if err := c.stage(ctx, agent.Load, time.Time{}); err != nil {
		return err
	}
	return c.faults.Prepare(ctx, c.fleet.Serving()...)
}

func (c *runner) warm(ctx context.Context) error {
	settled := c.timed("settle")
	if err := c.settle(ctx); err != nil {
		return err
	}
	settled()
	if err := c.stage(ctx, agent.Warm, time.Time{}); err != nil {
		return err
	}
	return c.each(func(g *generator) error { return g.compareClocks(ctx) })
}

func (c *runner) reroute(ctx context.Context, directory load.Directory) {
	c.fail(c.each(func(g *generator) error {
		_, err := ask[agent.None](ctx, g, "Route", directory)
		return err
	}))
}

func (c *runner) each(do func(*generator) error) error {
	var all errgroup.Group
	for _, g := range c.generators {
		all.Go(func() error { return do(g) })
	}
	return all.Wait()
}

// died notes the end of a proxy that nobody ordered. A crash fails the run, even
// though the promises may have held.
func (c *runner) died(death agent.Death) {
	err := fmt.Errorf("%s died: %s", death.Proxy, death.Detail)
	c.mu.Lock()
	abort := c.abort
	c.mu.Unlock()
	switch {
	case abort != nil:
		abort(err)
	case death.Crashed:
		c.fail(err)
	default:
		c.warn("%v", err)
	}
}

func (c *runner) fail(err error) {
	if err == nil {
		return
	}
	c.display.say("%v", err)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report.Violations = append(c.report.Violations, err.Error())
}

func (c *runner) warn(format string, args ...any) {
	c.display.say(format, args...)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report.Warnings = append(c.report.Warnings, fmt.Sprintf(format, args...))
}

func (c *runner) timed(step string) (done func()) {
	began := time.Now()
	return func() {
		c.steps = append(c.steps, step)
		c.report.Run.StageSeconds[step] = report.Figure(time.Since(began).Seconds())
	}
}

func (c *runner) sayTimes() {
	var times []string
	for _, step := range c.steps {
		times = append(times, fmt.Sprintf("%s %v", step, c.report.Run.StageSeconds[step]))
	}
	c.display.say("seconds: %s", strings.Join(times, ", "))
}
