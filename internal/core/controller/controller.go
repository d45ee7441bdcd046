// Package controller is the work of the atlas's leader. It hears every proxy's
// reports and every operator's commands, and proposes the next atlas: who is up,
// where replicas belong, which shelves open and retire.
//
// It only ever states intentions. Each shelf's own leader carries them out, so
// operations and failovers go on without a steward, and a confused one cannot
// make an answer wrong.
package controller

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
)

const (
	// ReportEvery is how often proxies report.
	ReportEvery = time.Second
	// downAfter is the silence after which a proxy counts as down, or a shelf as leaderless.
	downAfter = 3 * ReportEvery
	planEvery = 250 * time.Millisecond
)

// Machine is the state of the atlas's Raft group. Each entry is a whole atlas.
type Machine struct {
	Atlas *atlas.Atlas // nil until the first snapshot
	data  []byte
}

// Apply implements replica.Machine.
func (m *Machine) Apply(index uint64, data []byte) {
	if err := m.decode(data); err != nil {
		panic(fmt.Sprintf("atlas entry %d: %v", index, err))
	}
}

// Restore implements replica.Machine.
func (m *Machine) Restore(s *replica.Snapshot) error { return m.decode(s.Bytes()) }

func (m *Machine) decode(data []byte) error {
	m.Atlas, m.data = &atlas.Atlas{}, data
	_, err := m.Atlas.UnmarshalMsg(data)
	return err
}

// Snapshot implements replica.Machine.
func (m *Machine) Snapshot() func(io.Writer) error {
	return (&replica.Snapshot{Data: m.data}).Encode
}

// Size implements replica.Machine.
func (m *Machine) Size() int { return len(m.data) }

// Controller leads the atlas for one term.
type Controller struct {
	Term uint64

	env     *env.Env
	group   *replica.Group
	machine *Machine
	since   time.Duration

	proxies    map[object.ProxyID]*proxyNews
	shelves    map[object.ShelfID]*shelfNews
	reportedAt map[object.ShelfID]time.Duration // when each heir's findings were first seen

	proposed  atlas.Version // one version is under way at a time
	plannedAt time.Duration
	joinedAt  time.Duration // when a proxy last joined
	arranged  atlas.Version // the last that may have changed a proxy or a group
	quiet     bool          // the last plan changed none

	commands []*command // that await their rulings

	inquiries []inquiry

	statusRequests []statusRequest
	probedAt       time.Duration // when the last roll call went out
}

type proxyNews struct {
	heard      time.Duration
	acked      time.Duration // the latest roll call that it answered
	atlas      atlas.Version
	saved      atlas.Version
	roundTrips []time.Duration
	leaving    time.Duration // since when it has been seen to
}

type shelfNews struct {
	atlas.ShelfReport
	heard  time.Duration
	holder object.ProxyID
	since  time.Duration // when this steward first knew of the shelf
}

// New starts a reign.
func New(e *env.Env, group *replica.Group, machine *Machine) *Controller {
	return &Controller{
		Term: group.LeaderTerm(), env: e, group: group, machine: machine, since: e.Now, joinedAt: e.Now,
		proxies: map[object.ProxyID]*proxyNews{}, shelves: map[object.ShelfID]*shelfNews{},
		reportedAt: map[object.ShelfID]time.Duration{}, arranged: machine.Atlas.Version,
	}
}

// proxy returns the news of a proxy. One that has not reported yet gets the benefit of the doubt.
func (c *Controller) proxy(id object.ProxyID) *proxyNews {
	if c.proxies[id] == nil {
		c.proxies[id] = &proxyNews{heard: c.env.Now}
	}
	return c.proxies[id]
}

func (c *Controller) shelf(id object.ShelfID) *shelfNews {
	if c.shelves[id] == nil {
		c.shelves[id] = &shelfNews{heard: c.env.Now, since: c.env.Now}
	}
	return c.shelves[id]
}

// led reports whether a shelf's leader has reported lately.
func (c *Controller) led(id object.ShelfID) bool {
	news := c.shelf(id)
	return news.holder != 0 && c.env.Now-news.heard < downAfter
}

// Hear takes a proxy's report.
func (c *Controller) Hear(report *atlas.Report) {
	news := c.proxy(report.Proxy)
	if report.Atlas < c.machine.Atlas.Version && report.Atlas == news.atlas {
		c.env.Send(report.Proxy, c.machine.Atlas) // the tree has not brought it
	}
	news.heard = c.env.Now
	news.atlas = report.Atlas
	news.saved = report.Saved
	if report.RoundTrips != nil {
		news.roundTrips = report.RoundTrips
	}
	for _, r := range report.Shelves {
		if known := c.shelf(r.ID); r.Term >= known.Term {
			*known = shelfNews{r, c.env.Now, report.Proxy, known.since}
		}
	}
}

// Tick answers petitions and proposes the next atlas.
func (c *Controller) Tick() {
	c.commands = slices.DeleteFunc(c.commands, c.answer)
	c.inquiries = slices.DeleteFunc(c.inquiries, c.answerInquiry)
	c.tickStatus()
	if c.machine.Atlas.Version < c.proposed || !c.group.Serving() || c.env.Now-c.plannedAt < planEvery {
		return
	}
	c.plannedAt = c.env.Now
	p := &plan{Controller: c, next: c.machine.Atlas.Edit()}
	c.commands = slices.DeleteFunc(c.commands, p.carryOut)
	p.proveInquiries()
	p.make()
	c.quiet = !p.changed
	if p.changed {
		c.arranged = p.next.Version
	}
	if p.changed || p.amended {
		data, _ := p.next.MarshalMsg(nil)
		c.proposed = p.next.Version
		c.group.Propose(data)
	}
}

// answers reports whether a proxy has reported lately.
func (c *Controller) answers(p *atlas.Proxy) bool {
	return p.State != atlas.Removed && c.env.Now-c.proxy(p.ID).heard < downAfter
}

func sameSet(a, b []object.ProxyID) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(id object.ProxyID) bool { return !slices.Contains(b, id) })
}
