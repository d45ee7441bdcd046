package api

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/watch"
	"github.com/halden-market/fletch/internal/shell/api/admit"
)

const (
	// A watched key counts as its value, and as leastWatchedBytes at least. So one limit keeps both
	// the number of keys and their values within what the core has room for.
	leastWatchedBytes = watch.MaxValueBytes / watch.MaxFeeds
	// mostWatchedBytes is below the point at which the core refuses new keys, whoever asks.
	mostWatchedBytes = watch.MaxValueBytes * 3 / 4
)

// watchedMemory is what the keys of all streams take. Only the writer uses it.
//
// Invariant: bytes is the sum of the topics' bytes.
type watchedMemory struct {
	bytes int
	// costs has each stream's part of that, in units of leastWatchedBytes, as it was when room was last needed.
	costs admit.Ledger[*stream]
}

// measure must follow each change of a topic's state or its streams.
func (m *watchedMemory) measure(t *topic) {
	m.bytes -= t.bytes
	t.bytes = 0
	if t.audience.size > 0 {
		t.bytes = max(len(t.shown.Value), leastWatchedBytes)
	}
	m.bytes += t.bytes
}

// charge brings a stream's cost up to date. The watchers of a key share its cost, so a popular key is cheap.
func (m *watchedMemory) charge(s *stream) {
	bytes := 0
	for _, k := range s.keys {
		bytes += k.topic.bytes / k.topic.audience.size
	}
	if units := max(bytes/leastWatchedBytes, 1); units != s.cost.Amount {
		s.cost.Remove()
		s.cost = m.costs.Add(s, s.owner, admit.Streaming, units)
	}
}

// freeMemory ends the streams of whoever costs most, until the watched keys are within their limit.
func (w *streamWriter) freeMemory() {
	if w.memory.bytes <= mostWatchedBytes {
		return
	}
	for s := range w.all {
		w.memory.charge(s)
		w.debt += turnCost * time.Duration(len(s.keys))
	}
	for costs := &w.memory.costs; w.memory.bytes > mostWatchedBytes; {
		w.evicted.Add(1)
		w.drop(costs.First(&costs.All, admit.Anything))
	}
	w.due = slices.DeleteFunc(w.due, func(s *stream) bool { return s.ended })
	w.newcomers = slices.DeleteFunc(w.newcomers, func(n newcomer) bool { return n.ended })
}
