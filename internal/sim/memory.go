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

// judgeShortage checks that no operation both starts and runs within a shortage, unless it deletes a value or shrinks one.
func (cs *clients) judgeShortage(e *clientOp, outcome object.Outcome) {
	c := cs.cluster
	if f := c.memoryShortage; e.Sent <= f.from || c.now >= f.to || e.Op.Writes == 0 || !outcome.Status.Ran() {
		return
	}
	deletes := e.Op.Txn != nil && slices.ContainsFunc(e.Op.Txn.Put, func(p object.Put) bool { return len(p.Value) == 0 })
	shrinks, keys := false, e.Op.WithFound(outcome.Found).Keys
	for i, version := range outcome.Versions {
		mayWrite := i < int(e.Op.Writes) || i >= len(e.Op.Keys)
		shrinks = shrinks || mayWrite && outcome.Status == object.Succeeded && cs.shrank(written{keys[i], version})
	}
	if !deletes && !shrinks {
		violate("#%d ran while every proxy's memory was full", e.number)
	}
}

// shrank reports whether a write made its value smaller. A log entry has only the last of several
// writes, so a value that came and went within one is known only from the transaction that put it.
func (cs *clients) shrank(w written) bool {
	size, known := cs.sizePut(w)
	before, knownBefore := cs.sizePut(written{w.key, w.version - 1})
	return cs.cluster.checker.shrank[w] || known && knownBefore && size < before-numberDigits
}

// sizePut is the size of a version, but for a number's digits, if a client's write has made it and committed.
// A job leaves a bare number, and a sum changes only the digits.
func (cs *clients) sizePut(w written) (size int, known bool) {
	for _, e := range cs.clientOps {
		var outcome object.Outcome
		if _, err := outcome.UnmarshalMsg(cs.cluster.checker.receipts[e.Op.ID]); err != nil || outcome.Status != object.Succeeded {
			continue
		}
		if e.Op.Txn == nil {
			switch {
			case !wrote(e.Op, outcome, w):
			case e.Op.Call.Module == jobsModule:
				return 0, true
			case e.Op.Call.Module == module:
				return cs.sizePut(written{w.key, w.version - 1})
			}
			continue
		}
		for _, put := range e.Op.Txn.Put {
			if (written{e.Op.Keys[put.Key], outcome.Versions[put.Key]}) == w {
				return len(put.Value), true
			}
		}
	}
	return 0, false
}

// wrote reports whether a call that has succeeded has made a version.
func wrote(call object.Operation, outcome object.Outcome, w written) bool {
	at := slices.Index(call.WithFound(outcome.Found).Keys, w.key)
	return at >= 0 && (at < int(call.Writes) || at >= len(call.Keys)) && outcome.Versions[at] == w.version
}

// mustBeCounted checks that a replica's running count of its bytes is what counting afresh gives.
func mustBeCounted(state *shelf.State) {
	fresh, err := shelf.Restore(state.ID, state.Snapshot().Bytes())
	if err != nil || fresh.Size() != state.Size() {
		violate("shelf %d counts %d bytes, and not those that it has (%v)", state.ID, state.Size(), err)
	}
}
