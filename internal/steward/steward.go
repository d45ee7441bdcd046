// Package steward is the work of the atlas's leader. It hears every proxy's
// reports and every operator's commands, and proposes the next atlas: who is up,
// where replicas belong, which shelves open and retire.
//
// It only ever states intentions. Each shelf's own leader carries them out, so
// operations and failovers go on without a steward, and a confused one cannot
// make an answer wrong.
package steward

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/replica"
	"github.com/halden-market/fletch/internal/route"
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

// Freeze implements replica.Machine.
func (m *Machine) Freeze() func(io.Writer) error {
	return (&replica.Snapshot{Data: m.data}).Encode
}

// Size implements replica.Machine.
func (m *Machine) Size() int { return len(m.data) }

// Steward leads the atlas for one term.
type Steward struct {
	Term uint64

	router  *route.Router
	group   *replica.Group
	machine *Machine
	since   time.Duration

	proxies map[object.ProxyID]*proxyNews
	shelves map[object.ShelfID]*shelfNews
	found   map[object.ShelfID]time.Duration // when each heir's findings were first seen

	proposed  atlas.Version // one version is under way at a time
	plannedAt time.Duration
	joinedAt  time.Duration // when a proxy last joined
	arranged  atlas.Version // the last that may have changed a proxy or a group
	quiet     bool          // the last plan changed none

	petitions []*petition // that await their rulings

	inquiries []inquiry

	questions []question
	calledAt  time.Duration // when the last roll call went out
}

type proxyNews struct {
	heard      time.Duration
	present    time.Duration // the latest roll call that it answered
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
func New(router *route.Router, group *replica.Group, machine *Machine) *Steward {
	return &Steward{
		Term: group.Reign(), router: router, group: group, machine: machine, since: router.Now, joinedAt: router.Now,
		proxies: map[object.ProxyID]*proxyNews{}, shelves: map[object.ShelfID]*shelfNews{},
		found: map[object.ShelfID]time.Duration{}, arranged: machine.Atlas.Version,
	}
}

// proxy returns the news of a proxy. One that has not reported yet gets the benefit of the doubt.
func (s *Steward) proxy(id object.ProxyID) *proxyNews {
	if s.proxies[id] == nil {
		s.proxies[id] = &proxyNews{heard: s.router.Now}
	}
	return s.proxies[id]
}

func (s *Steward) shelf(id object.ShelfID) *shelfNews {
	if s.shelves[id] == nil {
		s.shelves[id] = &shelfNews{heard: s.router.Now, since: s.router.Now}
	}
	return s.shelves[id]
}

// led reports whether a shelf's leader has reported lately.
func (s *Steward) led(id object.ShelfID) bool {
	news := s.shelf(id)
	return news.holder != 0 && s.router.Now-news.heard < downAfter
}

// Hear takes a proxy's report.
func (s *Steward) Hear(report *atlas.Report) {
	news := s.proxy(report.Proxy)
	if report.Atlas < s.machine.Atlas.Version && report.Atlas == news.atlas {
		s.router.Send(report.Proxy, s.machine.Atlas) // the tree has not brought it
	}
	news.heard = s.router.Now
	news.atlas = report.Atlas
	news.saved = report.Saved
	if report.RoundTrips != nil {
		news.roundTrips = report.RoundTrips
	}
	for _, r := range report.Shelves {
		if known := s.shelf(r.ID); r.Term >= known.Term {
			*known = shelfNews{r, s.router.Now, report.Proxy, known.since}
		}
	}
}

// Tick answers petitions and proposes the next atlas.
func (s *Steward) Tick() {
	s.petitions = slices.DeleteFunc(s.petitions, s.rule)
	s.inquiries = slices.DeleteFunc(s.inquiries, s.answerInquiry)
	s.tickSurveys()
	if s.machine.Atlas.Version < s.proposed || !s.group.Serving() || s.router.Now-s.plannedAt < planEvery {
		return
	}
	s.plannedAt = s.router.Now
	p := &plan{Steward: s, next: s.machine.Atlas.Edit()}
	s.petitions = slices.DeleteFunc(s.petitions, p.carryOut)
	p.proveInquiries()
	p.make()
	s.quiet = !p.changed
	if p.changed {
		s.arranged = p.next.Version
	}
	if p.changed || p.amended {
		data, _ := p.next.MarshalMsg(nil)
		s.proposed = p.next.Version
		s.group.Propose(data)
	}
}

// answers reports whether a proxy has reported lately.
func (s *Steward) answers(p *atlas.Proxy) bool {
	return p.State != atlas.Removed && s.router.Now-s.proxy(p.ID).heard < downAfter
}

func sameSet(a, b []object.ProxyID) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(id object.ProxyID) bool { return !slices.Contains(b, id) })
}
