package timeshare

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
)

// idlePolls is how often a worker looks for a ready call before it leaves. That takes about as long as a cheap call may.
const idlePolls = 100_000

// none is the index of no job, and of no input.
const none = -1

// graph is the part of a batch that its workers share: the calls, and which of them waits for which.
// Once it is sealed only its atomic fields change, and the room of each job, which belongs to whoever has claimed that.
type graph struct {
	accepts func(before []object.Value, effects *object.Effects) bool
	jobs    []job
	inputs  []input
	values  []object.Value // for the jobs' rooms

	// ready has a bit for each job that waits for nothing, and that nobody is about to run.
	ready []atomic.Uint64
	// use counts the batches that have had this memory, and inside the workers that may be looking at it.
	use    atomic.Uint64
	inside atomic.Int32
	// unclaimed counts the jobs that are left for workers.
	unclaimed atomic.Int32
}

type job struct {
	call  Call
	index int32
	depth int32 // the calls in the longest chain that ends with it
	// firstInput begins its own inputs. The others are the ends of the list of those that it is the source of.
	firstInput, firstReader, lastReader int32

	waits   atomic.Int32 // inputs whose sources have no result yet
	claimed atomic.Bool
	result  atomic.Pointer[Result] // set once
	room    Result
}

// source is a key of an earlier job.
type source struct{ job, key int32 }

// input is where a job finds the value of one of its keys.
type input struct {
	source     source
	initial    object.Value // if it has no source
	slot       Slot
	reader     int32 // the job
	nextReader int32 // the next input with a source in the same job
}

// empty makes the memory ready for another batch, and reports whether it could. No worker joins the last one any more.
func (g *graph) empty() bool {
	g.use.Add(1)
	if g.inside.Load() > 0 {
		return false
	}
	clear(g.jobs)
	clear(g.inputs)
	clear(g.values)
	clear(g.ready)
	g.jobs, g.inputs, g.values, g.ready = g.jobs[:0], g.inputs[:0], g.values[:0], g.ready[:0]
	return true
}

func (g *graph) add(c Call) *job {
	index := len(g.jobs)
	g.jobs = append(g.jobs, job{call: c, index: int32(index), depth: 1, firstInput: int32(len(g.inputs)), firstReader: none})
	return &g.jobs[index]
}

func (g *graph) addInput(j *job, slot Slot, from source, initial object.Value) {
	at := int32(len(g.inputs))
	g.inputs = append(g.inputs, input{source: from, initial: initial, slot: slot, reader: j.index, nextReader: none})
	if from.job == none {
		return
	}
	writer := &g.jobs[from.job]
	if writer.firstReader == none {
		writer.firstReader = at
	} else {
		g.inputs[writer.lastReader].nextReader = at
	}
	writer.lastReader = at
	j.depth = max(j.depth, writer.depth+1)
	j.waits.Add(1)
}

func (g *graph) inputsOf(j *job) []input { return g.inputs[j.firstInput:][:len(j.call.Op.Keys)] }

// seal gives each job room for its result, and marks those that can begin.
func (g *graph) seal() {
	values, words := 2*len(g.inputs), (len(g.jobs)+63)/64
	g.values, g.ready = slices.Grow(g.values, values)[:values], slices.Grow(g.ready, words)[:words]
	g.unclaimed.Store(int32(len(g.jobs)))
	for i := range g.jobs {
		j := &g.jobs[i]
		keys, room := len(j.call.Op.Keys), g.values[2*j.firstInput:]
		j.room.Before, j.room.After = room[:keys:keys], room[keys:2*keys:2*keys]
		if j.waits.Load() == 0 {
			g.offer(j)
		}
	}
}

func (g *graph) offer(j *job) { g.ready[j.index/64].Or(1 << (j.index % 64)) }

func (g *graph) claim(j *job) bool {
	if j.claimed.Load() || j.claimed.Swap(true) {
		return false
	}
	g.unclaimed.Add(-1)
	return true
}

// claimReady takes the earliest job that is ready, since the core will want that first. It returns nil if there is none.
func (g *graph) claimReady() *job {
	for i := range g.ready {
		for word := g.ready[i].Load(); word != 0; word = g.ready[i].Load() {
			bit := bits.TrailingZeros64(word)
			g.ready[i].And(^(uint64(1) << bit))
			if j := &g.jobs[64*i+bit]; g.claim(j) {
				return j
			}
		}
	}
	return nil
}

// work is a worker's part in one use of the graph.
func (g *graph) work(use uint64, clock procedure.Clock) {
	g.inside.Add(1)
	defer g.inside.Add(-1)
	var j *job
	for idle := 0; g.use.Load() == use && idle < idlePolls; {
		if j == nil {
			j = g.claimReady()
		}
		switch {
		case j != nil:
			j, idle = g.run(j, &j.room, clock, true), 0
		case g.unclaimed.Load() == 0:
			return
		default:
			idle++
		}
	}
}

// run gives a ready job its result, unless somebody else is quicker, and frees the jobs that have waited for that.
// A worker keeps the first of those, which run returns. So a chain stays on one processor, with its values in that one's cache.
func (g *graph) run(j *job, result *Result, clock procedure.Clock, keeps bool) (kept *job) {
	g.compute(j, result, clock)
	if !j.result.CompareAndSwap(nil, result) {
		return nil
	}
	for at := j.firstReader; at != none; at = g.inputs[at].nextReader {
		switch reader := &g.jobs[g.inputs[at].reader]; {
		case reader.waits.Add(-1) > 0:
		case keeps && kept == nil && g.claim(reader):
			kept = reader
		default:
			g.offer(reader)
		}
	}
	return kept
}

func (g *graph) compute(j *job, result *Result, clock procedure.Clock) {
	for key, in := range g.inputsOf(j) {
		result.Before[key] = in.initial
		if in.source.job != none {
			result.Before[key] = g.jobs[in.source.job].result.Load().After[in.source.key]
		}
	}
	copy(result.After, result.Before)
	result.Effects, result.Cost = j.call.run(nil, result.Before, clock, CheapTime)
	if result.Cost.Exhausted && clock != nil { // a worker's clock runs on while it waits for a processor
		result.Effects, result.Cost = j.call.run(nil, result.Before, clock, CheapTime)
	}
	finds := result.Effects.Lacking || !slices.Equal(result.Effects.Outcome.Found, j.call.Op.FoundKeys())
	result.Ran = !result.Cost.Exhausted && !finds && (g.accepts == nil || g.accepts(result.Before, &result.Effects))
	if !result.Ran {
		result.Effects = object.Effects{}
	}
	for _, put := range result.Effects.Puts {
		result.After[put.Key] = object.Value{}
		if len(put.Value) > 0 {
			result.After[put.Key] = object.Value{Version: result.Before[put.Key].Version + 1, JSON: put.Value}
		}
	}
}
