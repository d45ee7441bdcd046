package transport

import (
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/dev/world"
	"github.com/halden-market/fletch/internal/shell/clock"
)

// ErrNotEmulated is the answer to a fault switch in production.
var ErrNotEmulated = errors.New("this proxy was not started for emulation")

// early is how much too soon a batch may leave in order to share a wake-up. It
// is about what a wake-up is late by.
const early = 80 * time.Microsecond

// emulator holds batches back at their sender. Only one hop of any route goes
// between regions, so a message is delayed once however it is relayed.
// Handshakes are not delayed. Links.mu guards it.
type emulator struct {
	alarm *clock.Alarm
	slow  time.Duration
	cut   func(*atlas.Proxy) bool
	line  []delayed // soonest first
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
	l.applyCuts()
	l.wake()
	return nil
}

func (l *Links) applyCuts() {
	if l.emulator == nil {
		return
	}
	for _, p := range l.peers {
		p.cut = l.emulator.cut != nil && p.id != l.self && l.emulator.cut(l.atlas.Proxy(p.id))
	}
}

// distance is the emulated time from here to a region.
func (l *Links) distance(region string) time.Duration {
	if l.emulator == nil || l.config.NoDelays {
		return 0
	}
	return world.Between(l.atlas.Regions[l.home].Name, region) / 2
}

func (l *Links) lag(p *peer) time.Duration {
	if l.emulator == nil {
		return 0
	}
	return l.regions[p.region].delay + l.emulator.slow
}

// delay puts a link's newest batch on the line, unless it should leave now.
func (l *Links) delay(c *conn, size int) bool {
	lag := l.lag(c.peer)
	if lag == 0 && c.out.size() == size {
		return false
	}
	e, now := l.emulator, l.now()
	c.lastDue = max(c.lastDue, now+lag)
	at := sort.Search(len(e.line), func(i int) bool { return e.line[i].due > c.lastDue })
	e.line = slices.Insert(e.line, at, delayed{c.lastDue, c, size})
	if at == 0 {
		e.alarm.After(c.lastDue - now - early/2)
	}
	return true
}

// release writes the batches that are due.
func (l *Links) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	e, n := l.emulator, 0
	for ; n < len(e.line) && e.line[n].due <= l.now()+early; n++ {
		l.write(e.line[n].conn, e.line[n].size)
	}
	if e.line = slices.Delete(e.line, 0, n); len(e.line) > 0 {
		e.alarm.After(e.line[0].due - l.now() - early/2)
	}
}

// awaitDelayed lets out what a real network would already have in hand.
func (l *Links) awaitDelayed() {
	var last time.Duration
	l.mu.Lock()
	if e := l.emulator; e != nil && len(e.line) > 0 {
		last = e.line[len(e.line)-1].due + time.Millisecond
	}
	l.mu.Unlock()
	time.Sleep(min(last-l.now(), time.Second))
}
