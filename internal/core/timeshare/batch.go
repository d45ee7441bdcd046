package timeshare

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
)

const (
	// callsPerWorker is the fewest calls that are worth waking a worker for.
	callsPerWorker = 8
	// workerPatience is how long the core waits for a call that a worker has begun. That worker has then lost its processor.
	workerPatience = 500 * time.Microsecond
)

// Workers are the processors that the core's thread does not need.
type Workers interface {
	// Spare is how many there are.
	Spare() int
	// Start has work called on so many of them, each with a clock to time calls by. They may begin late, or never.
	Start(count int, work func(procedure.Clock))
	// Elapsed reads a clock that goes on while the core waits for them.
	Elapsed() time.Duration
}

// Batch is cheap calls in a settled order, which run on all spare processors. Its user makes a slot for
// each object, adds the calls, starts it, and takes their results in order, for as long as it likes.
//
// Each call reads the values that the last earlier writers of its objects have left, and waits for those
// calls alone. Values never change, and a call is a pure function of them. So the results are those of running the
// calls one by one, whoever runs which, and it does no harm if two processors run the same. The core therefore
// depends on no worker: it runs whatever nobody has begun, and whatever takes a worker too long.
//
// Only the core's thread may use a Batch.
type Batch struct {
	scheduler *Scheduler
	accepts   func(before []object.Value, effects *object.Effects) bool

	slots []slot
	graph *graph
	taken int // results
	depth int // the calls in the longest chain
}

// Slot stands for an object in a batch.
type Slot int32

type slot struct {
	value  object.Value // as of the results that have been taken
	source source       // as of the calls that have been added
}

// Result is what has become of a call in a batch.
type Result struct {
	// Ran is false for a call that is costly, that finds other keys than its operation has, or that was not accepted.
	// It then has no effects, and later calls go on as if it were not there.
	Ran     bool
	Effects object.Effects
	// Before and After have a value for each key. A write adds 1 to its version, and a deletion leaves the zero value.
	Before, After []object.Value
	Cost          procedure.Cost
}

// HasWorkers reports whether a batch can run anywhere but on the core's thread.
func (s *Scheduler) HasWorkers() bool { return s.Workers != nil && s.Workers.Spare() > 0 }

// NewBatch returns an empty batch. Accepts may be nil. It decides whether a call's effects are kept, and
// must be a pure function, since it is called on any processor.
func (s *Scheduler) NewBatch(accepts func(before []object.Value, effects *object.Effects) bool) *Batch {
	return &Batch{scheduler: s, accepts: accepts, graph: &graph{accepts: accepts}}
}

// Reset empties the batch. Calls whose results have not been taken are dropped, and no earlier Result may be used any more.
func (b *Batch) Reset() {
	if !b.graph.empty() {
		b.graph = &graph{accepts: b.accepts} // a worker is still looking at it
	}
	clear(b.slots)
	b.slots, b.taken, b.depth = b.slots[:0], 0, 0
}

// Slot adds an object, with its value before the batch.
func (b *Batch) Slot(value object.Value) Slot {
	b.slots = append(b.slots, slot{value: value, source: source{job: none}})
	return Slot(len(b.slots) - 1)
}

// Value is an object's, after the calls whose results have been taken.
func (b *Batch) Value(s Slot) object.Value { return b.slots[s].value }

// Len counts the calls that have been added.
func (b *Batch) Len() int { return len(b.graph.jobs) }

// Add appends a call, with a slot for each of its keys, to a batch that has not started. The call's Shelf is not used.
func (b *Batch) Add(c Call, slots []Slot) {
	g := b.graph
	j := g.add(c)
	for key, at := range slots {
		s := &b.slots[at]
		g.addInput(j, at, s.source, s.value)
		if c.mayWrite(key) {
			s.source = source{job: j.index, key: int32(key)}
		}
	}
	b.depth = max(b.depth, int(j.depth))
}

// mayWrite is true of the keys that are named for that, and of all that have been found.
func (c *Call) mayWrite(key int) bool { return key < int(c.Op.Writes) || key >= len(c.Op.Named()) }

// Start lets workers at the calls. It wakes no more than can be busy at once.
func (b *Batch) Start() {
	g, workers := b.graph, b.scheduler.Workers
	g.seal()
	if workers == nil || b.Len() < callsPerWorker {
		return
	}
	width := (b.Len() + b.depth/2) / b.depth
	if count := min(workers.Spare(), width, b.Len()/callsPerWorker); count > 0 {
		use := g.use.Load()
		workers.Start(count, func(clock procedure.Clock) { g.work(use, clock) })
	}
}

// Next returns the result of the next call of a batch that has started, and counts its time as the round's.
// It runs calls itself while it would otherwise wait.
func (b *Batch) Next() *Result {
	j := &b.graph.jobs[b.taken]
	b.taken++
	result := b.await(j)
	for key, in := range b.graph.inputsOf(j) {
		if j.call.mayWrite(key) {
			b.slots[in.slot].value = result.After[key]
		}
	}
	b.scheduler.count(&j.call, result.Cost)
	return result
}

// await needs all earlier jobs to have their results, so this one is ready.
func (b *Batch) await(j *job) *Result {
	g, s := b.graph, b.scheduler
	var idleSince time.Duration
	for j.result.Load() == nil {
		if g.claim(j) {
			g.run(j, &j.room, s.round.clock, false)
		} else if other := g.claimReady(); other != nil {
			g.run(other, &other.room, s.round.clock, false)
		} else if now := s.Workers.Elapsed(); idleSince == 0 {
			idleSince = now
		} else if now-idleSince > workerPatience {
			keys := len(j.call.Op.Keys)
			g.run(j, &Result{Before: make([]object.Value, keys), After: make([]object.Value, keys)}, s.round.clock, false)
		}
	}
	return j.result.Load()
}
