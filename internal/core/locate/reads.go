package locate

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// The reads of one object leave a proxy at least leastReadGap apart, and at most readsPerTrip in a round trip.
// Waiting for the last one's answer instead would double the longest wait.
const (
	leastReadGap = 4 * time.Millisecond
	readsPerTrip = 10
)

// ReadMerger merges the reads that pass a proxy. A read only ever shares a request
// that leaves after it arrived, so its answer is as fresh as its own would be.
type ReadMerger struct {
	windows map[object.Key]*readWindow
	order   []*readWindow // by end
}

type readWindow struct {
	key      object.Key
	gap, end time.Duration
	held     []*wire.Read
}

// Pass reports whether a read should go on. If not, Due will return it. RoundTrip is that to its object.
func (r *ReadMerger) Pass(read *wire.Read, roundTrip, now time.Duration) bool {
	if w := r.windows[read.Route.Key]; w != nil && (now < w.end || len(w.held) > 0) {
		w.held = append(w.held, read)
		return false
	}
	r.open(read.Route.Key, max(roundTrip/readsPerTrip, leastReadGap), now)
	return true
}

func (r *ReadMerger) open(key object.Key, gap, now time.Duration) {
	if r.windows == nil {
		r.windows = map[object.Key]*readWindow{}
	}
	w := &readWindow{key: key, gap: gap, end: now + gap}
	r.windows[key] = w
	at := len(r.order)
	for at > 0 && r.order[at-1].end > w.end {
		at--
	}
	r.order = slices.Insert(r.order, at, w)
}

// Due returns the batches of reads that should now each share one request.
func (r *ReadMerger) Due(now time.Duration) (batches [][]*wire.Read) {
	for len(r.order) > 0 && r.order[0].end <= now {
		w := r.order[0]
		r.order = r.order[1:]
		if len(w.held) > 0 {
			batches = append(batches, w.held)
			r.open(w.key, w.gap, now)
		} else if r.windows[w.key] == w {
			delete(r.windows, w.key)
		}
	}
	return batches
}

// Wake is when Due will next have something, if it will.
func (r *ReadMerger) Wake() (at time.Duration, needed bool) {
	for _, w := range r.order {
		if len(w.held) > 0 {
			return w.end, true
		}
	}
	return 0, false
}
