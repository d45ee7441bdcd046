// Package fault does a workload's faults to a fleet, on time, and measures how
// long the cluster takes to regain its redundancy after each.
package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/fleet"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

// waitLimit bounds the waits for a target to be found, and for a recruit to be ready.
const waitLimit = time.Minute

// Player plays the faults of one run.
type Player struct {
	fleet  *fleet.Fleet
	layout *workload.Layout
	say    func(format string, args ...any)
	faults []workload.Timed
	watch  watch
	// choosing keeps two faults from drawing the same proxy at once.
	choosing sync.Mutex
}

// NewPlayer makes a player, which tells say of everything that it does.
func NewPlayer(f *fleet.Fleet, layout *workload.Layout, say func(format string, args ...any)) *Player {
	return &Player{fleet: f, layout: layout, say: say, faults: layout.Faults()}
}

// Prepare copies the members' disks, if any fault will need an old one: whose it
// will be is known only then. It freezes one proxy at a time.
func (p *Player) Prepare(ctx context.Context, members ...*fleet.Member) error {
	if !slices.ContainsFunc(p.faults, workload.Timed.NeedsOldDisk) {
		return nil
	}
	for _, m := range members {
		if err := p.fleet.Do(ctx, agent.Order{Verb: agent.Copy}, m); err != nil {
			return err
		}
	}
	return nil
}

// Play does and undoes every fault, counting from start. It then waits some time
// for redundancy to return. The faults that it reports lack their stalls.
func (p *Player) Play(ctx context.Context, start time.Time, linger time.Duration) ([]report.Fault, error) {
	if len(p.faults) == 0 {
		return nil, nil
	}
	watching, stop := context.WithCancel(ctx)
	defer stop()
	go p.watch.run(watching, p.fleet)

	hits, errs := make([]*hit, len(p.faults)), make([]error, len(p.faults))
	var all sync.WaitGroup
	for i, f := range p.faults {
		hits[i] = &hit{Player: p, Timed: f, rand: rand.New(rand.NewPCG(p.layout.Seed, 3<<32|uint64(i)))}
		all.Go(func() {
			if err := hits[i].play(ctx, start); err != nil {
				errs[i] = fmt.Errorf("could not %s %s at %v: %w", f.Do, f.Target, f.When, err)
			}
		})
	}
	all.Wait()
	p.watch.await(ctx, linger)

	var done []report.Fault
	for _, h := range hits {
		if !h.at.IsZero() {
			done = append(done, h.report(start))
		}
	}
	return done, errors.Join(errs...)
}

// hit is one fault under way.
type hit struct {
	*Player
	workload.Timed
	rand    *rand.Rand
	victims []*fleet.Member
	at      time.Time
	repair  *repair // nil unless the fault costs replicas
}

// verbs has what does each action, and what undoes it.
var verbs = map[workload.Action]struct{ do, undo agent.Verb }{
	workload.Kill:     {agent.Kill, agent.Start},
	workload.Wipe:     {agent.Wipe, agent.Start},
	workload.Rollback: {agent.RollBack, agent.Start},
	workload.Restore:  {agent.Restore, agent.Start},
	workload.Pause:    {agent.Pause, agent.Resume},
	workload.Isolate:  {agent.Isolate, agent.Heal},
	workload.Slow:     {agent.Slow, agent.Slow},
	workload.Stutter:  {agent.Stutter, agent.Stutter},
	workload.Leave:    {do: agent.Leave},
}

func (h *hit) play(ctx context.Context, start time.Time) error {
	if !fleet.Sleep(ctx, time.Until(start.Add(h.When))) {
		return context.Cause(ctx)
	}
	if err := h.choose(ctx); err != nil {
		return err
	}
	if err := h.do(ctx); err != nil {
		return err
	}
	lasts, ends := h.Lasts()
	if !ends {
		return nil
	}
	if !fleet.Sleep(ctx, time.Until(h.at.Add(lasts))) {
		return context.Cause(ctx)
	}
	return h.undo(ctx)
}

func (h *hit) do(ctx context.Context) (err error) {
	h.at = time.Now()
	if h.Do == workload.Join {
		h.victims, err = h.recruit(ctx, len(h.victims))
		return err
	}
	h.say("%s %s", h.Do, h.brief())
	if h.stopsServing() {
		h.repair = h.watch.begin(h.names(), h.at)
	}
	return h.fleet.Do(ctx, agent.Order{Verb: verbs[h.Do].do, Group: h.names(), Delay: h.Delay()}, h.victims...)
}

// undo ends a fault. Those who joined leave, and those who left are replaced.
func (h *hit) undo(ctx context.Context) error {
	h.say("undo %s %s", h.Do, h.brief())
	switch h.Do {
	case workload.Join:
		h.fleet.MarkDown(h.victims, true)
		return h.fleet.Do(ctx, agent.Order{Verb: agent.Leave}, h.victims...)
	case workload.Leave:
		_, err := h.recruit(ctx, len(h.victims))
		return err
	}
	err := h.fleet.Do(ctx, agent.Order{Verb: verbs[h.Do].undo}, h.victims...)
	if h.stopsServing() {
		h.fleet.Restore(h.victims)
		h.watch.undone(h.repair)
	}
	return err
}

func (h *hit) recruit(ctx context.Context, n int) ([]*fleet.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	var recruits []*fleet.Member
	var all errgroup.Group
	for range n {
		m, err := h.fleet.Recruit()
		if err != nil {
			return recruits, errors.Join(err, all.Wait())
		}
		h.say("join %s", m.Name)
		recruits = append(recruits, m)
		all.Go(func() error { return h.induct(ctx, m) })
	}
	return recruits, all.Wait()
}

func (h *hit) induct(ctx context.Context, m *fleet.Member) error {
	if err := h.fleet.Do(ctx, agent.Order{Verb: agent.Start}, m); err != nil {
		return err
	}
	if err := h.fleet.Await(ctx, m); err != nil {
		return err
	}
	defer h.fleet.Seat(m)
	return h.Prepare(ctx, m)
}

func (h *hit) names() (names []string) {
	for _, m := range h.victims {
		names = append(names, m.Name)
	}
	return names
}

func (h *hit) brief() string {
	if len(h.victims) > 6 {
		return fmt.Sprintf("%d proxies", len(h.victims))
	}
	return strings.Join(h.names(), " ")
}

func (h *hit) report(start time.Time) report.Fault {
	f := report.Fault{Do: string(h.Do), Target: strings.Join(h.names(), ","), Aim: string(h.Target), AtMs: report.Ms(h.at.Sub(start))}
	if h.repair != nil {
		f.RedundancyRestoredMs = h.watch.took(h.repair)
	}
	return f
}
