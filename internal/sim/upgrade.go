package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/golden/since"
)

// All machines run the same code here, and only claim to be of different builds. So the simulator
// checks what makes real ones safe: nothing new is sent or logged before the cluster version has
// risen, and by then every disk shuts out the builds that could not read it.

// Install changes the build that the machine runs from its next start.
func (m *Machine) Install(build format.Range) {
	m.cluster.tracef("%s gets a build for %v", m, build)
	m.build = build
}

// Refusal is why the machine's build last had to give up, or nil if it has been started since.
func (m *Machine) Refusal() error { return m.refusal }

// giveUp stops a machine whose build is wrong for the cluster.
func (m *Machine) giveUp(why error) {
	m.cluster.tracef("%s gives up: %v", m, why)
	m.refusal = why
	m.stop()
	if m.cluster.onRefusal != nil {
		m.cluster.onRefusal(m)
	}
}

// shutsOut does what package transport does for a peer whose build is too old: it sends it
// nothing, but tells it so when it dials.
func (p *process) shutsOut(peer *process) bool {
	if peer == nil || peer.build.Newest >= p.atlas.Format.Required {
		return false
	}
	why := peer.build.Check(p.atlas.Format)
	peer.after(time.Second, func() { peer.machine.giveUp(why) })
	return true
}

// checkFormatOf checks a message or an entry.
func (c *Cluster) checkFormatOf(value any) {
	inUse := c.atlas.Format.InUse
	if inUse >= format.Newest {
		return
	}
	if m, isMessage := value.(wire.Message); isMessage {
		m = unwrapped(m)
		if needed := wire.Since(m); needed > inUse {
			violate("%T is used at cluster version %d, and needs %d", m, inUse, needed)
		}
		value = m
	}
	if needed, name := since.Needed(value); needed > inUse {
		violate("%s is used at cluster version %d, and needs %d", name, inUse, needed)
	}
}

// checkRise checks the newest atlas against the one before it.
func (c *Cluster) checkRise(before, now *atlas.Atlas) {
	if before == nil || now.Format == before.Format {
		return
	}
	c.tracef("the cluster version is %+v", now.Format)
	if now.Format.InUse < before.Format.InUse {
		violate("the cluster version has fallen from %+v to %+v", before.Format, now.Format)
	}
	for _, p := range now.Proxies {
		if l := c.keys[string(p.PublicKey)]; now.Format.InUse > before.Format.InUse && p.State != atlas.Removed && l.required < now.Format.InUse {
			violate("the cluster version has risen to %d, and %s has never had that on its disk", now.Format.InUse, l.machine)
		}
	}
}

// upgrade is an operator in a hurry. Amid all other faults, she restarts proxies with the new
// build, now and then puts the old one back, and keeps trying to raise the version.
type upgrade struct {
	*nemesis
	draws    rng
	old, new format.Range
	outcome  Upgrade
}

// Upgrade says how far a plan's upgrade got while the faults went on.
type Upgrade struct {
	Risen bool
	// Refusals counts the times that an old build had to give up.
	Refusals int
}

// earlierVersions is the number of versions from which an upgrade may start.
const earlierVersions = uint64(format.Newest - format.Oldest)

func newUpgrade(n *nemesis) *upgrade {
	u := &upgrade{
		nemesis: n, draws: newRng(n.plan.Seed, upgradeStream),
		old: format.Range{Oldest: format.Oldest, Newest: cmp.Or(n.plan.UpgradeFrom, format.Oldest+format.Version(n.plan.Seed%earlierVersions))},
		new: format.Range{Oldest: format.Oldest, Newest: max(format.Newest, format.Oldest+1)},
	}
	if n.plan.Upgrade {
		n.build = u.old
		n.onRefusal = u.mend
	}
	return u
}

func (u *upgrade) start() {
	if u.plan.Upgrade {
		u.roll()
		u.press()
		if len(u.plan.Faults) == 0 { // so no other operator attends to her reboots
			u.confirmForTheLost()
		}
	}
}

func (u *upgrade) behind() []*Machine {
	return u.where(func(m *Machine) bool { return m.process != nil && m.process.build == u.old })
}

func (u *upgrade) roll() {
	u.later(u.draws.between(0, u.plan.Length/time.Duration(2*len(u.machines))), u.roll)
	if behind := u.behind(); len(behind) > 0 {
		u.restartWith(pick(u.draws, behind...), u.new)
	} else if u.draws.chance(0.1) {
		u.restartWith(pick(u.draws, u.machines...), u.old)
	}
}

func (u *upgrade) restartWith(m *Machine, build format.Range) {
	if u.canRestart() && m.Running() {
		m.Install(build)
		u.reboot(m.process)
	}
}

func (u *upgrade) press() {
	u.later(u.draws.between(0, time.Second), u.press)
	u.outcome.Risen = u.atlas.Format.InUse == u.new.Newest
	if u.atlas.Format.Required < u.new.Newest {
		u.raise()
	}
}

func (u *upgrade) raise() {
	u.anyRunning().Command(atlas.Command{RaiseFormat: u.new.Newest}, time.Second, func(node.CommandResult) {})
}

// mend gives a machine that had to give up the new build, also after the faults have stopped.
func (u *upgrade) mend(m *Machine) {
	u.outcome.Refusals++
	u.disturb()
	m.Install(u.new)
	u.After(u.draws.between(0, time.Second), func() {
		if !u.dead[m] && !m.gone {
			u.restart(m)
		}
	})
}

// finish does the rest by the manual, in a cluster that has settled.
func (u *upgrade) finish() error {
	if !u.plan.Upgrade {
		return nil
	}
	for _, m := range u.behind() {
		m.Install(u.new)
		if u.member(m) {
			u.reboot(m.process)
		}
		if err := u.Settle(settleLimit); err != nil {
			return fmt.Errorf("after the upgrade of %s: %w", m, err)
		}
	}
	for end := u.now + settleLimit; u.atlas.Format.InUse < u.new.Newest; u.Advance(time.Second) {
		if u.now > end {
			return fmt.Errorf("the cluster version stays at %+v", u.atlas.Format)
		}
		for _, p := range u.atlas.Proxies {
			if p.State == atlas.Absent {
				u.anyRunning().Command(atlas.Command{Remove: p.Name}, time.Second, func(node.CommandResult) {})
			}
		}
		u.raise()
	}
	return u.Settle(settleLimit)
}
