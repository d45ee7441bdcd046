package sim

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// SetMemory changes the bytes that a machine's replicas may keep, at once and in
// its later runs. 0 means no limit.
func (m *Machine) SetMemory(bytes int) {
	m.memory = bytes
	if m.process != nil {
		m.process.core.SetMemory(bytes)
	}
}

// memoryShortage is a stretch of time in which every proxy's memory is full.
type memoryShortage struct{ from, to time.Duration }

// squeeze keeps changing the machines' memory until the storm is over: a machine's
// to about what it uses, and once everybody's to nothing.
func (t *trial) squeeze() {
	d := newRng(t.plan.Seed, squeezeStream)
	end := t.now + t.plan.Length
	from := t.now + d.between(0, t.plan.Length)
	t.memoryShortage = memoryShortage{from, min(from+d.between(time.Second, 4*time.Second), end)}
	setAll := func(at time.Duration, bytes int) {
		t.After(at-t.now, func() {
			t.memory = bytes
			for _, m := range t.machines {
				m.SetMemory(bytes)
			}
		})
	}
	setAll(from, 1)
	setAll(t.memoryShortage.to, 0)
	setAll(end, 0)
	for range d.count(2, 20) {
		t.After(d.between(0, t.plan.Length-time.Millisecond), func() {
			if m := pick(d, t.machines...); m.Running() && t.memory == 0 {
				m.SetMemory(m.Core().Stats().Memory * d.count(90, 160) / 100)
				t.tracef("%s may keep %d bytes", m, m.memory)
			}
		})
	}
}

// judge checks that no operation both starts and runs within a shortage, unless it deletes a value or shrinks one.
func (f memoryShortage) judge(e *clientOp, outcome object.Outcome, now time.Duration, shrank map[written]bool) {
	deletes := e.Op.Txn != nil && slices.ContainsFunc(e.Op.Txn.Put, func(p object.Put) bool { return len(p.Value) == 0 })
	shrinks := false
	for i, version := range outcome.Versions {
		shrinks = shrinks || i < int(e.Op.Writes) && outcome.Status == object.Succeeded && shrank[written{e.Op.Keys[i], version}]
	}
	if e.Sent > f.from && now < f.to && e.Op.Writes > 0 && outcome.Status.Ran() && !deletes && !shrinks {
		violate("#%d ran while every proxy's memory was full", e.number)
	}
}

// mustBeCounted checks that a replica's running count of its bytes is what counting afresh gives.
func mustBeCounted(state *shelf.State) {
	fresh, err := shelf.Restore(state.ID, state.Snapshot().Bytes())
	if err != nil || fresh.Size() != state.Size() {
		violate("shelf %d counts %d bytes, and not those that it has (%v)", state.ID, state.Size(), err)
	}
}
