package arrow

import (
	"time"

	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/wire"
)

// readGap is the least time between two reads of one object that leave a proxy.
// Waiting for the last one's answer instead would double the longest wait.
const readGap = 4 * time.Millisecond

// Reads merges the reads that pass a proxy. A read only ever shares a request
// that leaves after it arrived, so its answer is as fresh as its own would be.
type Reads struct {
	gaps  map[object.Key]*gap
	order []*gap // by end
}

type gap struct {
	key  object.Key
	end  time.Duration
	held []*wire.Read
}

// Pass reports whether a read should go on. If not, Due will return it.
func (r *Reads) Pass(read *wire.Read, now time.Duration) bool {
	if g := r.gaps[read.Seek.Key]; g != nil && (now < g.end || len(g.held) > 0) {
		g.held = append(g.held, read)
		return false
	}
	r.open(read.Seek.Key, now)
	return true
}

func (r *Reads) open(key object.Key, now time.Duration) {
	if r.gaps == nil {
		r.gaps = map[object.Key]*gap{}
	}
	g := &gap{key: key, end: now + readGap}
	r.gaps[key], r.order = g, append(r.order, g)
}

// Due returns the batches of reads that should now each share one request.
func (r *Reads) Due(now time.Duration) (batches [][]*wire.Read) {
	for len(r.order) > 0 && r.order[0].end <= now {
		g := r.order[0]
		r.order = r.order[1:]
		if len(g.held) > 0 {
			batches = append(batches, g.held)
			r.open(g.key, now)
		} else if r.gaps[g.key] == g {
			delete(r.gaps, g.key)
		}
	}
	return batches
}

// Wake is when Due will next have something, if it will.
func (r *Reads) Wake() (at time.Duration, needed bool) {
	for _, g := range r.order {
		if len(g.held) > 0 {
			return g.end, true
		}
	}
	return 0, false
}
