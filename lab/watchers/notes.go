// Package watchers plays a sale's watchers, and works out how far behind they were.
//
// Every state that a watcher is shown is checked. It must follow the last one of its stream,
// and equal what all others were shown of that version. Each version, and each stream's first
// state, also enters the history as a read that began with the stream. So it must be a
// committed state, and no older than the writes that were answered before.
package watchers

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/workload"
)

// Trail is what one watcher was shown of one key. A run has millions of steps, so each takes a few bytes.
type Trail struct {
	Key         object.Key
	First, Last int // its watcher's phases
	// Watchers is set in a watcher's first trail, which her others follow. It is over 1 if she stands for several.
	Watchers int
	Stales   []Spell
	Stale    bool   // at present
	Left     string // why, if its watcher is a real one
	// Steps has the growth of the version, and the microseconds that passed, for each state.
	Steps []byte

	shown   int32 // how many states
	began   time.Duration
	version object.Version
	at      time.Duration
}

// Spell is a time in which a key was stale. It has the states from number From up to To.
type Spell struct {
	Began    time.Duration
	From, To int32
}

// NewTrails returns the trails of a watcher who begins now.
func NewTrails(w *workload.Watcher, now time.Duration) []*Trail {
	trails := make([]*Trail, len(w.Keys))
	for i, key := range w.Keys {
		trails[i] = &Trail{Key: key, First: w.First, Last: w.Last, began: now}
	}
	trails[0].Watchers = 1
	return trails
}

// SetStale notes a stale or a live.
func (t *Trail) SetStale(stale bool, now time.Duration) {
	if stale && !t.Stale {
		t.Stales = append(t.Stales, Spell{now, t.shown, math.MaxInt32})
	} else if t.Stale && !stale {
		t.Stales[len(t.Stales)-1].To = t.shown
	}
	t.Stale = stale
}

// Live reports whether the watcher has a state that it believes.
func (t *Trail) Live() bool { return len(t.Steps) > 0 && !t.Stale }

// states yields each version, and when it was shown.
func (t *Trail) states() iter.Seq2[object.Version, time.Duration] {
	return func(yield func(object.Version, time.Duration) bool) {
		var version, micros uint64
		for steps := t.Steps; len(steps) > 0; {
			growth, n := binary.Uvarint(steps)
			passed, m := binary.Uvarint(steps[n:])
			steps = steps[n+m:]
			version += growth
			micros += passed
			if !yield(object.Version(version), time.Duration(micros)*time.Microsecond) {
				return
			}
		}
	}
}

// Write is the answer to a write of a watched key.
type Write struct {
	Key      object.Key
	Version  object.Version
	Answered time.Duration
}

// Notes is what some shoppers know about watched keys. Its times are on their clock.
type Notes struct {
	Writes []Write
	Trails []*Trail
	Visits []Visit
	// Violations has the first few.
	Violations []string
}

// Recorder takes notes. Any goroutine may call it, with trails of its own.
type Recorder struct {
	record func(history.Record)
	keys   map[object.Key]*shown // all that anybody watches; it never changes

	mu    sync.Mutex
	notes Notes
}

// shown has a hash of each value of a key that a watcher has been shown.
type shown struct {
	mu     sync.Mutex
	values map[object.Version]uint64
}

// NewRecorder returns a recorder for the keys of some watchers. Record takes reads for the history.
func NewRecorder(all []workload.Watcher, record func(history.Record)) *Recorder {
	r := &Recorder{record: record, keys: map[object.Key]*shown{}}
	for i := range all {
		for _, key := range all[i].Keys {
			if r.keys[key] == nil {
				r.keys[key] = &shown{values: map[object.Version]uint64{}}
			}
		}
	}
	return r
}

// Answered takes the outcome of an operation, as its shopper hears it.
func (r *Recorder) Answered(op *object.Operation, outcome *object.Outcome, now time.Duration) {
	if len(r.keys) == 0 || outcome.Status != object.Succeeded {
		return
	}
	for i, key := range op.Keys[:op.Writes] {
		if r.keys[key] != nil {
			r.mu.Lock()
			r.notes.Writes = append(r.notes.Writes, Write{key, outcome.Versions[i], now})
			r.mu.Unlock()
		}
	}
}

// Shown takes a state. The sale's objects are never deleted, so its version must be a higher one.
func (r *Recorder) Shown(t *Trail, state object.Value, now time.Duration) {
	if state.Version <= t.version {
		r.Violate("a watcher of %s was shown version %d after %d", t.Key, state.Version, t.version)
		return
	}
	first, alike := r.keys[t.Key].add(state)
	if !alike {
		r.Violate("watchers of %s were shown two values of version %d", t.Key, state.Version)
	}
	if first || len(t.Steps) == 0 {
		read := history.BeginRead(t.Key, t.began)
		read.Answer(object.Outcome{Got: []object.Value{state}}, now)
		read.Shrink()
		r.record(read)
	}
	now = max(now.Truncate(time.Microsecond), t.at)
	t.Steps = binary.AppendUvarint(binary.AppendUvarint(t.Steps, uint64(state.Version-t.version)), uint64((now-t.at)/time.Microsecond))
	t.version = state.Version
	t.at = now
	t.shown++
}

func (s *shown) add(state object.Value) (first, alike bool) {
	hash := xxhash.Sum64(state.JSON)
	s.mu.Lock()
	defer s.mu.Unlock()
	earlier, seen := s.values[state.Version]
	if !seen {
		s.values[state.Version] = hash
	}
	return !seen, !seen || earlier == hash
}

// Violate notes a broken promise.
func (r *Recorder) Violate(format string, args ...any) {
	const most = 5
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.notes.Violations) < most {
		r.notes.Violations = append(r.notes.Violations, fmt.Sprintf(format, args...))
	}
}

// Left takes the trails of a watcher whose stream has been closed.
func (r *Recorder) Left(trails ...*Trail) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.notes.Trails = append(r.notes.Trails, trails...)
}

// Notes returns all that has been noted so far.
func (r *Recorder) Notes() Notes {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.notes
}

// Page returns a part of the notes that is small enough to send. It is empty after the last.
func (n Notes) Page(page int) Notes {
	const writes, trails = 32_768, 512
	part := Notes{Writes: pageOf(n.Writes, page, writes), Trails: pageOf(n.Trails, page, trails), Visits: pageOf(n.Visits, page, writes)}
	if page == 0 {
		part.Violations = n.Violations
	}
	return part
}

func pageOf[T any](all []T, page, size int) []T {
	return all[min(page*size, len(all)):min((page+1)*size, len(all))]
}

// Add appends a page, and reports whether there may be another.
func (n *Notes) Add(page Notes) (more bool) {
	n.Writes = append(n.Writes, page.Writes...)
	n.Trails = append(n.Trails, page.Trails...)
	n.Visits = append(n.Visits, page.Visits...)
	n.Violations = append(n.Violations, page.Violations...)
	return len(page.Writes)+len(page.Trails)+len(page.Visits) > 0
}
