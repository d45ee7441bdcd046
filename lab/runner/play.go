package runner

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"time"

	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/fleet"
	"github.com/halden-market/fletch/lab/load"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

const (
	// runUp lets every generator hear when the first phase starts.
	runUp = time.Second
	// linger is how long after the last fault the lab waits for redundancy.
	linger = time.Minute
)

func (c *runner) play(ctx context.Context) {
	c.display.say("playing %s for %v", c.Layout.Name, c.Layout.Length())
	start := time.Now().Add(runUp)
	var all sync.WaitGroup
	playing, end := context.WithCancel(ctx)
	defer end()
	go c.followHolder(playing)
	go func() {
		select {
		case <-c.Enough:
			end()
			c.cut(ctx)
		case <-playing.Done():
		}
	}()
	all.Go(func() { c.measure(ctx, playing, start) })
	all.Go(func() {
		faults, err := c.faults.Play(ctx, start, linger)
		c.report.Faults = append(c.report.Faults, faults...)
		c.fail(err)
	})
	all.Go(func() {
		if err := c.profile(playing, start); err != nil {
			c.warn("no profile of %s: %v", c.Profile.Proxy, err)
		}
	})
	all.Go(func() { c.fail(c.takeBackup(ctx, start)) })
	c.fail(c.stage(ctx, agent.Play, start))
	c.fail(c.stage(ctx, agent.Disperse, time.Time{}))
	all.Wait()
}

// cut ends the generators' play.
func (c *runner) cut(ctx context.Context) {
	c.fail(c.each(func(g *generator) error {
		_, err := ask[agent.None](ctx, g, "Cut", agent.None{})
		return err
	}))
}

func (c *runner) followHolder(ctx context.Context) {
	for c.FirstEventHeld != nil && fleet.Sleep(ctx, 250*time.Millisecond) {
		if holder, err := c.faults.Find(ctx, workload.Aim{By: workload.HolderOfEvent}); err == nil {
			c.FirstEventHeld(holder.Name)
		}
	}
}

// measure reads the proxies' costs at the start and at the end of every phase.
// One reading does not wait for another, which a silent machine could hold up.
func (c *runner) measure(ctx, playing context.Context, start time.Time) {
	readings := make([][]report.Cost, len(c.Layout.Phases)+1)
	var all sync.WaitGroup
	var before load.Progress
	for i := range readings {
		if !fleet.Sleep(playing, time.Until(start.Add(c.Layout.Start(i)))) {
			break
		}
		lately := c.progressSince(ctx, &before)
		all.Go(func() {
			var silent int
			readings[i], silent = c.fleet.Measure(ctx)
			if silent > 0 {
				c.warn("%d machines did not report their costs at %v", silent, c.Layout.Start(i))
			}
			if i > 0 && c.PhaseEnded != nil {
				c.PhaseEnded(Reading{Phase: i - 1, Progress: lately, Costs: readings[i]})
			}
		})
	}
	all.Wait()
	c.costs = readings[1:]
}

// Reading is what happened while a phase lasted, whenever those operations were due.
type Reading struct {
	Phase int // from 0
	load.Progress
	Costs []report.Cost
	// Application is the processor time of a peer's application, which Costs leave out. Fletch has none.
	Application time.Duration
}

// progressSince asks the generators at once, if anybody wants readings, and brings before up to date.
func (c *runner) progressSince(ctx context.Context, before *load.Progress) (lately load.Progress) {
	if c.PhaseEnded == nil {
		return lately
	}
	var total load.Progress
	for _, g := range c.generators {
		if state, err := ask[agent.State](ctx, g, "Poll", agent.None{}); err == nil { // otherwise the play fails too
			total.Add(&state.Progress, 1)
		}
	}
	lately, *before = since(*before, total), total
	return lately
}

// stage takes all generators through a stage, and shows how it goes.
func (c *runner) stage(ctx context.Context, stage agent.Stage, start time.Time) error {
	defer c.timed(stage.String())()
	over := make(chan error, 1)
	go func() { over <- c.each(func(g *generator) error { return g.perform(ctx, stage, start) }) }()
	first := c.progress()
	last, then := first, time.Now()
	for tick := time.Tick(time.Second); ; {
		select {
		case err := <-over:
			return err
		case now := <-tick:
			total := c.progress()
			c.showStage(stage, now.Sub(start), total, since(first, total), since(last, total), now.Sub(then))
			last = total
			then = now
		}
	}
}

func (c *runner) progress() (sum load.Progress) {
	for _, g := range c.generators {
		sum.Add(&g.state().Progress, 1)
	}
	return sum
}

func since(earlier, now load.Progress) load.Progress {
	now.Add(&earlier, -1)
	return now
}

func (c *runner) showStage(stage agent.Stage, at time.Duration, total, inStage, lately load.Progress, span time.Duration) {
	if stage != agent.Play {
		c.display.show("%v: %d objects", stage, inStage.Objects)
		return
	}
	phase := 1
	for phase < len(c.Layout.Phases) && at >= c.Layout.Start(phase) {
		phase++
	}
	c.display.show("phase %d of %d, %3.0f of %.0f s: offered %6.0f/s, answered %6.0f/s, %5d without an answer, checkout p99 %4.0f ms",
		phase, len(c.Layout.Phases), at.Seconds(), c.Layout.Length().Seconds(), float64(lately.Offered)/span.Seconds(),
		float64(lately.Answered)/span.Seconds(), total.Offered-total.Answered, lately.Checkouts.P99Ms())
}

// Profile asks for profiles of one proxy, from the second half of a phase.
type Profile struct {
	// Proxy is a name, "root" or "holder-of-event:E". Empty means no profile.
	Proxy string
	Phase int // from 1; 0 means the last
	// Files is where they go, with ".cpu.pprof" and ".heap.pprof" added.
	Files string
}

func (c *runner) profile(ctx context.Context, start time.Time) error {
	phase := c.Profile.Phase
	if phase < 1 || phase > len(c.Layout.Phases) {
		phase = len(c.Layout.Phases)
	}
	half := (c.Layout.Start(phase) - c.Layout.Start(phase-1)) / 2
	if c.Profile.Proxy == "" || !fleet.Sleep(ctx, time.Until(start.Add(c.Layout.Start(phase)-half))) {
		return nil
	}
	m, err := c.fleet.Named(c.Profile.Proxy)
	if aim, bad := workload.Target(c.Profile.Proxy).Parse(); bad == nil && (aim.By == workload.Root || aim.By == workload.HolderOfEvent) {
		m, err = c.faults.Find(ctx, aim)
	}
	if err != nil {
		return err
	}
	c.display.say("profiling %s into %s.*.pprof", m.Name, c.Profile.Files)
	seconds := min(max(math.Floor(half.Seconds())-1, 1), 20)
	return errors.Join(c.saveProfile(ctx, m, fmt.Sprintf("profile?seconds=%.0f", seconds), "cpu"), c.saveProfile(ctx, m, "heap", "heap"))
}

func (c *runner) saveProfile(ctx context.Context, m *fleet.Member, which, suffix string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	profile, err := c.fleet.Profile(ctx, m, which)
	if err != nil {
		return err
	}
	return os.WriteFile(c.Profile.Files+"."+suffix+".pprof", profile, 0o644)
}
