package transport

import (
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/clock"
	"github.com/halden-market/fletch/internal/world"
)

// ErrNotEmulated is the answer to a fault switch in production.
var ErrNotEmulated = errors.New("this proxy was not started for emulation")

// early is how much too soon a batch may leave in order to share a wake-up. It
// is about what a wake-up is late by.
const early = 80 * time.Microsecond

// emulator wraps another output, and holds each batch back for as long as a real
// network would take to carry it. A link's batches stay in order.
//
// A message is delayed on each hop between regions, and so once unless it takes a detour.
// Handshakes are not delayed. base.mu guards it.
type emulator struct {
	*base
	table    *peerTable
	next     output
	alarm    *clock.Alarm
	noDelays bool

	distances []time.Duration // from here to each region
	slow      time.Duration
	cut       func(*atlas.Proxy) bool
	line      []delayed // soonest first
}

// delayed stands for the oldest bytes in a link's outbox.
type delayed struct {
	due  time.Duration
	conn *conn
	size int
}

// Slow adds a delay to all that this proxy sends, until it is called with 0.
func (l *Links) Slow(extra time.Duration) error {
	if l.emulator == nil {
		return ErrNotEmulated
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.emulator.slow = extra
	return nil
}

// Isolate silently loses all traffic to and from the proxies for which cut is
// true, relayed or not, now or when they join. Nil ends the isolation.
func (l *Links) Isolate(cut func(*atlas.Proxy) bool) error {
	if l.emulator == nil {
		return ErrNotEmulated
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.emulator.cut = cut
	l.emulator.refresh()
	l.wake()
	return nil
}

// refresh works out the distances and the cuts again, after a change of the atlas or of cut.
func (e *emulator) refresh() {
	a := e.table.atlas
	for _, r := range a.Regions[len(e.distances):] {
		var distance time.Duration
		if !e.noDelays {
			distance = world.Between(a.Regions[e.table.home].Name, r.Name) / 2
		}
		e.distances = append(e.distances, distance)
	}
	for _, p := range e.table.peers {
		p.cut = e.cut != nil && p.id != e.self && e.cut(a.Proxy(p.id))
	}
}

func (e *emulator) lag(p *peer) time.Duration { return e.distances[p.region] + e.slow }

// write puts a link's newest batch on the line, unless it should leave now.
func (e *emulator) write(c *conn, size int) {
	lag := e.lag(c.peer)
	if lag == 0 && c.out.size() == size {
		e.next.write(c, size)
		return
	}
	now := e.now()
	c.lastDue = max(c.lastDue, now+lag)
	at := sort.Search(len(e.line), func(i int) bool { return e.line[i].due > c.lastDue })
	e.line = slices.Insert(e.line, at, delayed{c.lastDue, c, size})
	if at == 0 {
		e.alarm.After(c.lastDue - now - early/2)
	}
}

// release writes the batches that are due.
func (e *emulator) release() {
	e.mu.Lock()
	defer e.mu.Unlock()
	n := 0
	for ; n < len(e.line) && e.line[n].due <= e.now()+early; n++ {
		e.next.write(e.line[n].conn, e.line[n].size)
	}
	e.line = slices.Delete(e.line, 0, n)
	if len(e.line) > 0 {
		e.alarm.After(e.line[0].due - e.now() - early/2)
	}
}

// awaitDelayed waits for the batches on the line, which a real network would still deliver.
func (e *emulator) awaitDelayed() {
	var last time.Duration
	e.mu.Lock()
	if len(e.line) > 0 {
		last = e.line[len(e.line)-1].due + time.Millisecond
	}
	e.mu.Unlock()
	time.Sleep(min(last-e.now(), time.Second))
}
