package runner

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/followups"
	"github.com/halden-market/fletch/lab/invariants"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/watchers"
)

func (c *runner) readBack(ctx context.Context) {
	compareClocks := func(g *generator) error { return g.compareClocks(ctx) }
	c.display.say("resolving unknown outcomes, and reading everything back")
	c.attempt(ctx,
		func() error { return c.each(compareClocks) },
		func() error { return c.stage(ctx, agent.Resolve, time.Time{}) },
		func() error { return c.stage(ctx, agent.Audit, time.Time{}) },
		func() error { return c.each(compareClocks) },
		func() error { c.fleet.CollectDeaths(ctx); return c.stage(ctx, agent.Seal, time.Time{}) },
	)
}

// judge first fetches all that the generators have, so that they need not wait for the check.
func (c *runner) judge(ctx context.Context) {
	release(c.ReleaseProxies)
	c.attempt(ctx, func() error { return c.fetch(ctx) })
	release(c.ReleaseGenerators)
	c.attempt(ctx, c.tally, func() error { return c.openBackup(ctx) }, c.check)
}

func release(machines func()) {
	if machines != nil {
		machines()
	}
}

func (c *runner) fetch(ctx context.Context) error {
	defer c.timed("fetch")()
	return c.each(func(g *generator) error { return g.fetch(ctx) })
}

// attempt goes on after a failed step, so that the report has all there is to know.
func (c *runner) attempt(ctx context.Context, steps ...func() error) {
	for _, step := range steps {
		if ctx.Err() == nil {
			c.fail(step())
		}
	}
}

// gather asks every generator for something, and joins the answers.
func gather[T any](c *runner, get func(*generator) ([]T, error)) ([]T, error) {
	var mu sync.Mutex
	var parts [][]T
	err := c.each(func(g *generator) error {
		part, err := get(g)
		mu.Lock()
		defer mu.Unlock()
		parts = append(parts, part)
		return err
	})
	return slices.Concat(parts...), err
}

func (c *runner) tally() error {
	defer c.timed("tally")()
	samples, err := gather(c, func(g *generator) ([]report.Sample, error) { return g.takeSamples(), nil })
	r := &c.report
	r.SetPhases(report.Phases(&c.Layout.Workload, samples))
	for i := range r.Phases {
		r.Phases[i].Charge(c.costs[i])
		c.warnOfLoad(i+1, &r.Phases[i])
	}
	c.tallyWatchers()
	c.tallyIdle()
	for i, f := range r.Faults {
		r.Faults[i].StallMs = report.Stall(samples, time.Duration(float64(f.AtMs)*float64(time.Millisecond)))
	}
	c.tallyBackup(samples)
	for _, g := range c.generators {
		r.AddFailures(g.state().Failures)
	}
	if offered := c.progress().Offered; err == nil && int64(len(samples)) != offered {
		err = fmt.Errorf("%d operations were offered, but %d were measured", offered, len(samples))
	}
	return err
}

func (c *runner) tallyWatchers() {
	var parts []watchers.Part
	for _, g := range c.generators {
		parts = append(parts, g.watched)
		g.watched = watchers.Part{}
	}
	for _, violation := range watchers.Tally(&c.Layout.Workload, parts, c.report.Phases) {
		c.fail(errors.New(violation))
	}
}

func (c *runner) tallyIdle() {
	if c.Layout.Idle == 0 {
		return
	}
	idle := new(report.Idle)
	for _, g := range c.generators {
		idle.Add(g.state().Idle)
	}
	c.report.Idle = idle
	if idle.Connected < idle.Shoppers {
		c.warn("%d idle shoppers had no connection at the end", idle.Shoppers-idle.Connected)
	}
}

// warnOfLoad warns of a phase whose load was not quite the workload's.
func (c *runner) warnOfLoad(number int, p *report.Phase) {
	if p.Lateness.P99 > report.Ms(report.LateAfter) {
		c.warn("phase %d: the generator was late by %v ms at p99, for want of cores or connections", number, p.Lateness.P99)
	}
	if p.HeldBack > 0 {
		c.warn("phase %d: the generator could not keep up with the attempts of %d operations, and held them back", number, p.HeldBack)
	}
	if p.ProcedureErrors > 0 {
		c.warn("phase %d: %d calls ended in errors of their procedures, which the proxies' logs have", number, p.ProcedureErrors)
	}
	if p.CrowdedCarts > 0 {
		c.warn("phase %d: %d operations found no fresh cart, and shared one", number, p.CrowdedCarts)
	}
}

func (c *runner) check() error {
	defer c.timed("check")()
	c.display.say("checking the history")
	// Nearly all that the check keeps is free of pointers, so frequent collections are
	// cheap, and they nearly halve its memory.
	defer debug.SetGCPercent(debug.SetGCPercent(20))
	uncertainty := c.uncertainty()
	options, err := invariants.Options(c.Layout.ShopSource(), history.Options{Uncertainty: uncertainty})
	if err != nil {
		return err
	}
	parts, err := gather(c, func(g *generator) ([]*history.Part, error) {
		part, err := g.history(options)
		return []*history.Part{part}, err
	})
	if err != nil {
		return fmt.Errorf("the history could not be checked: %w", err)
	}
	merged := history.Merge(append(parts, c.backupReads(options), c.feedReads(options))...)
	c.checkBackup(merged)
	c.checkFeed(merged)
	followups.Audit(merged, &c.report)
	verdict := invariants.AuditHistory(merged)
	c.report.CheckedOps = verdict.Checked
	c.report.UnknownOps = verdict.Unknown
	c.report.AddSales(c.Layout, verdict)
	c.report.Run.ClockUncertaintyMs = report.Ms(uncertainty)
	for _, v := range verdict.Violations {
		c.fail(errors.New(v.String()))
	}
	return nil
}

// uncertainty is the most by which two generators' clocks, once corrected, can
// have disagreed. Each differs from the runner's by at most half the width of its bounds.
func (c *runner) uncertainty() (most time.Duration) {
	if len(c.generators) > 1 {
		for _, g := range c.generators {
			most = max(most, g.clock.width()+1)
		}
	}
	return most
}
