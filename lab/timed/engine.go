package timed

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/world"
)

// engine moves time on, in windows no longer than the shortest way between two regions.
// Nothing that a region does in a window can reach another before the window ends, so
// regions run in parallel, and the result does not depend on how many do.
//
// Within a window a region touches only what is its own, and reads what the control
// has written. The control runs alone, between windows, and may touch everything.
type engine struct {
	now       time.Duration
	lookahead time.Duration
	regions   []*region
	control   eventQueue

	workers int
	byWork  []*region // busiest first, so that a window does not end with its longest job
}

// region is the proxies and shoppers of one region, with their own clock.
type region struct {
	index  int
	now    time.Duration
	queue  eventQueue
	rand   *rand.Rand
	oneWay []time.Duration // to each region

	abroad    []departure // events for other regions, until the window ends
	toControl []func()
	hostTime  time.Duration // of recent windows; it decides nothing but the order of work

	machines []*machine
	shoppers *shoppers
	scratch  []byte
	hops     []hop
	log      bytes.Buffer
}

type departure struct {
	to    *region
	at    time.Duration
	event event
}

func newEngine(regions, workers int, seed uint64) *engine {
	e := &engine{lookahead: 10 * time.Millisecond, workers: min(workers, regions)}
	for i := range regions {
		r := &region{index: i, rand: rand.New(rand.NewPCG(seed, 4<<32|uint64(i)))}
		for j := range regions {
			r.oneWay = append(r.oneWay, world.RTT(i, j)/2)
			if j != i {
				e.lookahead = min(e.lookahead, r.oneWay[j])
			}
		}
		e.regions = append(e.regions, r)
	}
	e.byWork = slices.Clone(e.regions)
	return e
}

// after has the control do something later.
func (e *engine) after(d time.Duration, do func()) { e.control.push(e.now+max(d, 0), action(do)) }

// every has the control do something again and again, while that returns true.
func (e *engine) every(d time.Duration, do func() bool) {
	e.after(d, func() {
		if do() {
			e.every(d, do)
		}
	})
}

// step runs one window, and then the control.
func (e *engine) step() {
	end := min(e.now+e.lookahead, e.control.earliest())
	slices.SortFunc(e.byWork, func(a, b *region) int { return cmp.Compare(b.hostTime, a.hostTime) })
	e.inParallel(func(r *region) { r.runUntil(end) })
	e.now = end
	for _, r := range e.regions {
		r.handOver(end)
	}
	for e.control.earliest() <= e.now {
		e.control.pop().happen()
	}
}

func (e *engine) inParallel(do func(*region)) {
	var next atomic.Int32
	work := func() {
		for i := next.Add(1); int(i) <= len(e.byWork); i = next.Add(1) {
			do(e.byWork[i-1])
		}
	}
	var others sync.WaitGroup
	for range e.workers - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}

func (r *region) runUntil(end time.Duration) {
	began := time.Now()
	for r.queue.earliest() < end {
		r.now = r.queue.earliest()
		r.queue.pop().happen()
	}
	r.now = end
	r.hostTime = r.hostTime/2 + time.Since(began)
}

func (r *region) handOver(now time.Duration) {
	for _, d := range r.abroad {
		if d.at < now {
			panic(fmt.Sprintf("timed: a %T outran the network", d.event))
		}
		d.to.queue.push(d.at, d.event)
	}
	clear(r.abroad)
	r.abroad = r.abroad[:0]
	for _, do := range r.toControl {
		do()
	}
	r.toControl = nil
}

// schedule adds an event to this region or another. The way to another must be in its time.
func (r *region) schedule(to *region, at time.Duration, e event) {
	if to == r {
		r.queue.push(at, e)
	} else {
		r.abroad = append(r.abroad, departure{to, at, e})
	}
}

// tellControl has the control do something when the window ends.
func (r *region) tellControl(do func()) { r.toControl = append(r.toControl, do) }

// draw gives a delay that is never below least, and has a long tail.
func (r *region) draw(d delay) time.Duration {
	spread := r.rand.ExpFloat64()
	return d.least + time.Duration(spread*spread/2*float64(d.mean-d.least))
}
