package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/wire"
	"github.com/halden-market/fletch/internal/world"
)

// operator is what the cluster's operator has done, and has yet to do.
type operator struct {
	asking  int      // commands that may be sent again
	drained []string // regions, whose new proxies may be sent away with the old
	// lost is a region whose proxies must be replaced before the cluster can be whole.
	lost      string
	replacing bool // a proxy is leaving, whose name will be used again
	// successors have taken the names of proxies that left.
	successors []*life
}

// loseRegion destroys a region, even one of only three.
func (n *nemesis) loseRegion() {
	if !n.whole || !n.canSpare() {
		return
	}
	region := n.victim().Region
	n.damage = disaster
	for _, m := range n.In(region) {
		n.bury(m)
	}
	if n.canSpare() {
		return
	}
	n.operator.lost = region
	if n.dice.chance(0.5) {
		n.later(n.dice.between(0, n.plan.Length), n.replaceRegion)
	}
}

// replaceRegion adds as many proxies as a region may have voters, in the lost region or a new one.
func (n *nemesis) replaceRegion() {
	region := n.operator.lost
	if region == "" {
		return
	}
	n.operator.lost = ""
	regions := world.Regions()
	if i := slices.IndexFunc(regions, func(r world.Region) bool { return len(n.In(r.Name)) == 0 }); i >= 0 && n.dice.chance(0.5) {
		region = regions[i].Name
	}
	for range max(n.plan.Settings.Replicas/2, 2) {
		n.Add(region)
	}
	n.disturb()
}

// rebuild comes after all operations have finished, which they must without the lost region.
func (t *trial) rebuild() error {
	t.nemesis.replaceRegion()
	return nil
}

// replace has a proxy leave, and a new one with an empty disk take its name. Copies of
// the command then keep arriving, in the hope of a leader that has not seen it before.
func (n *nemesis) replace() {
	m := n.victim()
	if n.operator.replacing || n.unwanted[m] || !n.dismiss(atlas.Command{Leave: []string{m.Name}}, m) {
		return
	}
	n.operator.replacing = true
	var copies []event
	stop := n.Watch(func(from, to *Machine, message wire.Message) bool {
		if p, ok := message.(*wire.Petition); ok && p.Command != nil && len(copies) < 8 {
			copies = append(copies, copyOf(from, to, message))
		}
		return true
	})
	n.hold(never, stop)
	id := m.ID()
	n.when(func() bool { return n.atlas.Proxy(id).State == atlas.Removed && n.operator.asking == 0 }, func() {
		stop()
		n.operator.replacing = false
		if n.dead[m] || slices.Contains(n.operator.drained, m.Region) {
			return
		}
		m.Wipe()
		m.Restart()
		delete(n.unwanted, m)
		n.operator.successors = append(n.operator.successors, m.life)
		n.disturb()
		for _, e := range copies {
			for range 5 {
				n.agenda.add(n.now+n.dice.between(0, 20*time.Second), e)
			}
		}
	})
}

// checkSuccessors insists that no command for a proxy has hit a later one of the same name.
func (t *trial) checkSuccessors() error {
	n := t.nemesis
	for _, l := range n.operator.successors {
		m := l.machine
		if m.life == l && !n.unwanted[m] && !slices.Contains(n.operator.drained, m.Region) && !t.member(m) {
			return fmt.Errorf("the new %s was sent away, and only the old one was asked to leave", m)
		}
	}
	return nil
}
