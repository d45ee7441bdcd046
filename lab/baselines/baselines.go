// Package baselines plays Fletch's workloads against the systems that Halden could
// use in its place: etcd and PostgreSQL.
//
// A baseline gets the same shoppers, load driver and wide-area delays as Fletch, and
// its history passes the same checker. It keeps the same promises: it answers
// only what is on disks in two regions, and stores a receipt with each write.
// Where there is a choice, the baseline is favoured. lab/peers.md lists the choices.
package baselines

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/clock"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/fleet"
	"github.com/halden-market/fletch/lab/followups"
	"github.com/halden-market/fletch/lab/invariants"
	"github.com/halden-market/fletch/lab/load"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/runner"
	"github.com/halden-market/fletch/lab/workload"
)

// The baselines.
const (
	Etcd             = "etcd"
	Postgres         = "postgres"          // one primary for the world
	PostgresRegional = "postgres-regional" // one primary in each region
)

// Config says what to play, and with which programs.
type Config struct {
	Layout *workload.Layout
	// Leader is the region of etcd's leader, and of the only PostgreSQL primary.
	Leader int
	// Etcd is etcd's program, and Postgres the folder of PostgreSQL's.
	Etcd, Postgres string
	// Dir is where a folder for the data is made; empty for the system's default.
	Dir string
	// Cores, if there are any, are shared by all servers, which run on no others.
	Cores []string
	// PhaseEnded, unless it is nil, hears what each phase came to as soon as it is over.
	PhaseEnded func(runner.Reading)
}

// database is a running baseline, together with the application in front of it.
type database interface {
	// serve takes an operation from a shopper's region to the application and
	// the answer back, delays included.
	serve(from int, op *workload.Op) object.Outcome
	// loaded lets it prepare for the load, once it has all the objects.
	loaded(ctx context.Context) error
}

// Run starts a baseline, plays the workload without its faults, and checks the history.
func Run(ctx context.Context, name string, config Config) (*report.Report, error) {
	site, err := newSite(config.Dir)
	if err != nil {
		return nil, err
	}
	defer site.close()
	site.cores = config.Cores
	db, err := start(ctx, name, site, config)
	if err != nil {
		return nil, err
	}
	return measure(ctx, site, db, config)
}

func start(ctx context.Context, name string, site *site, config Config) (database, error) {
	if config.Layout.Regions < 3 {
		return nil, errors.New("surviving the loss of a region takes at least 3")
	}
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	switch name {
	case Etcd:
		return startEtcd(ctx, site, config)
	case Postgres:
		return startPostgres(ctx, site, config, []int{config.Leader})
	case PostgresRegional:
		return startPostgres(ctx, site, config, allRegions(config.Layout))
	}
	return nil, fmt.Errorf("there is no peer %q", name)
}

func measure(ctx context.Context, site *site, db database, config Config) (*report.Report, error) {
	layout := config.Layout
	path := filepath.Join(site.dir, "history")
	writer, err := history.Create(path)
	if err != nil {
		return nil, err
	}
	r := report.Begin(layout, 1)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	front := &front{database: db}
	front.timers = &timers{ctx: ctx, serve: func(op *workload.Op) object.Outcome { return front.pass(everywhere, op) }}
	driver := load.New(load.Config{
		System: front, Shoppers: layout.Shoppers(allRegions(layout)), Directory: directory(layout), History: writer, Delays: true,
	})
	phases, err := play(ctx, driver, site, front, config)
	r.SetPhases(phases)
	if err = errors.Join(err, writer.Close(), site.checkAlive()); err != nil {
		return nil, err
	}
	return r, check(path, layout, r)
}

func play(ctx context.Context, driver *load.Driver, site *site, front *front, config Config) ([]report.Phase, error) {
	if err := driver.Load(ctx); err != nil {
		return nil, err
	}
	if err := front.loaded(ctx); err != nil {
		return nil, err
	}
	const lead = 200 * time.Millisecond
	start, readings := driver.Now()+lead, make(chan []runner.Reading, 1)
	go func() { readings <- readPhases(ctx, time.Now().Add(lead), driver, site, config) }()
	front.playing.Store(true)
	if err := driver.Play(ctx, start); err != nil {
		return nil, err
	}
	phases := report.Phases(&config.Layout.Workload, slices.Concat(driver.Samples()...))
	for i, reading := range <-readings {
		p := &phases[i]
		p.Charge(reading.Costs)
		p.AppCPUUsPerOp = report.Figure(float64(reading.Application.Microseconds()) / max(float64(p.AnsweredPerS)*p.Seconds, 1))
	}
	if err := driver.Resolve(ctx); err != nil {
		return nil, err
	}
	front.playing.Store(false)
	return phases, driver.Audit(ctx)
}

// readPhases measures what a baseline does and uses in each phase. Its application is this process.
func readPhases(ctx context.Context, start time.Time, driver *load.Driver, site *site, config Config) (phases []runner.Reading) {
	if !fleet.Sleep(ctx, time.Until(start)) {
		return nil
	}
	var steal agent.StealMeter
	steal.Read()
	done, used, own := driver.Progress(), site.usage(), clock.ProcessTime()
	for i := range config.Layout.Phases {
		if !fleet.Sleep(ctx, time.Until(start.Add(config.Layout.Start(i+1)))) {
			return nil
		}
		doneBefore, usedBefore, ownBefore := done, used, own
		stolen := steal.Read()
		done, used, own = driver.Progress(), site.usage(), clock.ProcessTime()
		lately := runner.Reading{Phase: i, Progress: done, Costs: slices.Clone(used), Application: own - ownBefore}
		lately.Add(&doneBefore, -1)
		for server := range used {
			lately.Costs[server].CPU -= usedBefore[server].CPU
			lately.Costs[server].Stolen = stolen
		}
		phases = append(phases, lately)
		if config.PhaseEnded != nil {
			config.PhaseEnded(lately)
		}
	}
	return phases
}

// check replays the history with the shop's own procedures, so it also shows
// that those written in SQL do the same. Then it checks the shop's invariants.
func check(path string, layout *workload.Layout, r *report.Report) error {
	records, err := history.Load(path)
	if err != nil {
		return err
	}
	packed := history.Pack(records, history.Options{Call: compile(layout).call, CallsUpdate: true})
	followups.Audit(packed, r)
	verdict := invariants.AuditHistory(packed)
	r.CheckedOps = verdict.Checked
	r.UnknownOps = verdict.Unknown
	for _, violation := range verdict.Violations {
		r.Violations = append(r.Violations, violation.String())
	}
	r.OK = len(r.Violations) == 0
	return nil
}

func allRegions(layout *workload.Layout) []int {
	regions := make([]int, layout.Regions)
	for i := range regions {
		regions[i] = i
	}
	return regions
}

// front stands in for the proxies, as what forwards shoppers' requests at no cost.
// Its addresses are "region/number".
type front struct {
	database
	admission admission
	timers    *timers
	// playing is false while objects are loaded and read back, which need not cross the world.
	playing atomic.Bool
}

func directory(layout *workload.Layout) load.Directory {
	addresses := make(load.Directory, layout.Regions)
	for region := range addresses {
		for proxy := range layout.Proxies {
			addresses[region] = append(addresses[region], fmt.Sprintf("%d/%d", region, proxy))
		}
	}
	return addresses
}

func (f *front) Attempt(address string, op *workload.Op) load.Reply {
	if op.Kind == workload.FollowUp {
		return load.Reply{Outcome: f.timers.outcome(op.ID)}
	}
	number, _, _ := strings.Cut(address, "/")
	region, _ := strconv.Atoi(number)
	if !f.playing.Load() {
		region = everywhere
	}
	admitted := *op // her token is taken as checked, at no cost
	admitted.Operation = *op.Running()
	admitted.User = nil
	reply := load.Reply{Outcome: f.pass(region, &admitted)}
	if err := op.Complete(&reply.Outcome); err != nil {
		return load.Reply{Outcome: unknown(err)}
	}
	f.timers.set(op, reply.FollowUps)
	if reply.Status == object.Overloaded {
		reply.RetryAfter = time.Second
	}
	return reply
}

func (f *front) pass(region int, op *workload.Op) object.Outcome {
	return f.admission.pass(op.Keys[:op.Writes], func() object.Outcome { return f.serve(region, op) })
}

// waitLimit bounds one request to a database. It is long, because one that is cut
// short has an unknown outcome.
const waitLimit = time.Minute

func unknown(err error) object.Outcome {
	return object.Outcome{Status: object.TimedOut, Detail: err.Error()}
}
