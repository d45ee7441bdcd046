package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// A fault that ends proves little about working around it. So after the storm,
// one proxy or region of the whole cluster is struck and stays so, while the
// clients of all others must still get every answer.

// Handicap names a fault that lasts.
type Handicap string

// handicaps has, for each, what it does to some machines and how that is undone.
var handicaps = []struct {
	name  Handicap
	cause func(c *Cluster, victims []*Machine) (undo func())
}{
	{"crashed", each((*Machine).Crash, (*Machine).Restart)},
	{"paused", each((*Machine).Pause, (*Machine).Resume)},
	{"isolated", func(c *Cluster, victims []*Machine) func() { return c.Isolate(victims...) }},
	{"mute", func(c *Cluster, victims []*Machine) func() { return c.Cut(victims, c.but(victims)) }},
	{"deaf", func(c *Cluster, victims []*Machine) func() { return c.Cut(c.but(victims), victims) }},
	{"stuck-disk", each(func(m *Machine) { m.SetDiskDelay(forever) }, func(m *Machine) {
		m.SetDiskDelay(0)
		m.Crash()
		m.Restart()
	})},
	{"slow-disk", setting((*Machine).SetDiskDelay, 2*time.Second)},
	{"slow-link", setting((*Machine).SetSendDelay, 2*time.Second)},
	{"fast-clock", setting((*Machine).SetWallError, year)},
	{"slow-clock", setting((*Machine).SetWallError, -year)},
}

const (
	year    = 365 * 24 * time.Hour
	forever = 10 * year
)

func each(cause, undo func(*Machine)) func(*Cluster, []*Machine) func() {
	return func(_ *Cluster, victims []*Machine) func() {
		for _, m := range victims {
			cause(m)
		}
		return func() {
			for _, m := range victims {
				undo(m)
			}
		}
	}
}

func setting(set func(*Machine, time.Duration), to time.Duration) func(*Cluster, []*Machine) func() {
	return each(func(m *Machine) { set(m, to) }, func(m *Machine) { set(m, 0) })
}

func (c *Cluster) but(some []*Machine) []*Machine {
	return c.where(func(m *Machine) bool { return !slices.Contains(some, m) })
}

// outlastTheDead waits until no late report can put a dead proxy back among the voters, or on the roll.
// A handicap would otherwise be the second of two faults, which together may take half of the proxies.
func (t *trial) outlastTheDead() error {
	const noticedWithin = 3 * time.Second
	last := t.lastReportOfTheDead()
	if last == 0 || t.now >= last+noticedWithin {
		return nil
	}
	t.Advance(last + noticedWithin - t.now)
	return t.settle()
}

// silences reports whether its victims may fail to answer the others in time.
func (h Handicap) silences() bool { return h != "slow-disk" && h != "fast-clock" && h != "slow-clock" }

// awaitMostWithout gives the dead time to leave the roll, if they and the victims would be half of it.
// A cluster settles before that. If they stay on it, the handicap begins all the same.
func (t *trial) awaitMostWithout(victims []*Machine) error {
	spared := func(p *atlas.Proxy) bool {
		return slices.ContainsFunc(t.but(victims), func(m *Machine) bool { return t.member(m) && m.ID() == p.ID })
	}
	mostSpared := func() bool { return t.atlas.Electorate().Most(spared) }
	if !t.plan.Handicap.silences() || mostSpared() {
		return nil
	}
	t.tracef("the handicap waits for the dead to leave the roll")
	t.Until(2*t.plan.Settings.ReplaceAfter, mostSpared)
	return t.settle()
}

func (t *trial) limp() error {
	const operations, length = 60, 3 * time.Second
	if t.plan.Handicap == "" {
		return nil
	}
	if err := t.outlastTheDead(); err != nil {
		return err
	}
	cs, victims := t.clients, []*Machine{pick(t.nemesis.rng, t.where(t.member)...)}
	if t.plan.Regional {
		victims = slices.DeleteFunc(t.In(victims[0].Region), func(m *Machine) bool { return !t.member(m) })
	}
	if err := t.awaitMostWithout(victims); err != nil {
		return err
	}
	cs.origins = slices.DeleteFunc(t.but(victims), func(m *Machine) bool { return !t.member(m) })
	first := len(cs.clientOps)
	for range operations {
		t.After(cs.rng.between(0, length), cs.plain)
	}
	t.jobs.start(t.plan.Load.FollowUps/5, length)
	t.Advance(length / 3)
	var undo func()
	for _, h := range handicaps {
		if h.name == t.plan.Handicap {
			undo = h.cause(t.Cluster, victims)
		}
	}
	t.Advance(length - length/3)
	if err := t.finish(); err != nil {
		return fmt.Errorf("with %v %s: %w", victims, t.plan.Handicap, err)
	}
	catchUp := func() error {
		// A late copy of a command may remove a proxy even now.
		return t.watchers.catchUp(func(m *Machine) bool { return t.member(m) && slices.Contains(cs.origins, m) })
	}
	// The second time, the watchers must also have what the last follow-ups wrote.
	if err := inTurn(func() error { return t.jobs.finishDuring(catchUp) }, catchUp); err != nil {
		return fmt.Errorf("with %v %s: %w", victims, t.plan.Handicap, err)
	}
	for _, e := range cs.clientOps[first:] {
		t.stall = max(t.stall, e.Answered-e.Sent)
	}
	undo()
	cs.origins = nil
	return t.settle()
}
