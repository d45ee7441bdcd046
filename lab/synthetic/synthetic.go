// Package synthetic makes histories that are known to be right, for testing and
// measuring the checker. It plays a workload's shoppers against one map, one
// operation at a time, and gives each operation the times of a real run.
package synthetic

import (
	"container/heap"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/workload"
)

// Trouble is a time in which the events of the first region are hard to reach.
type Trouble struct {
	From, For time.Duration
	// Delay is the most by which one of their operations runs late.
	Delay time.Duration
	// Dropped is the share of their writes that never run, and Unanswered the share
	// that run and whose answers are lost. Both have unknown outcomes.
	Dropped, Unanswered float64
}

// Config describes a run.
type Config struct {
	Layout  *workload.Layout
	Trouble Trouble
	// NoFinalRead leaves out the read of every object, as when a run ends in a collapse.
	NoFinalRead bool
	// Store, if set, runs each operation in place of the correct store, which it may use. With it a test can plant a mistake.
	Store func(run *Run) object.Outcome
	// Record gets each operation, and the region that sent it, in the order that they ran.
	Record func(region int, r *history.Record)
}

// Run is an operation that has reached the store.
type Run struct {
	Op         *object.Operation
	At         time.Duration
	Unanswered bool
	Objects    map[object.Key]object.Value
	// Apply runs it correctly on the objects.
	Apply func() object.Outcome
}

// epoch is the cluster's time when the first phase begins.
const epoch = object.Millis(1_800_000_000_000)

type player struct {
	Config
	module   *procedure.Module
	shoppers *workload.Shoppers
	rng      *rand.Rand
	objects  map[object.Key]object.Value
	pending  flights
	now      time.Duration
}

// Play loads the objects, plays the workload without its faults, and reads every
// object. Its only error is a shop that does not compile.
func Play(config Config) error {
	module, err := procedure.Compile(shop.Module, config.Layout.ShopSource())
	if err != nil {
		return err
	}
	regions := make([]int, config.Layout.Regions)
	for i := range regions {
		regions[i] = i
	}
	p := player{
		Config: config, module: module, shoppers: config.Layout.Shoppers(regions),
		rng: rand.New(rand.NewPCG(config.Layout.Seed, 3)), objects: map[object.Key]object.Value{}, now: -time.Hour,
	}
	p.atEveryProxy(p.shoppers.Stock)
	for arrival := range p.shoppers.Arrivals() {
		p.runUntil(arrival.Due)
		p.send(p.shoppers.Ask(arrival), arrival.Due)
	}
	p.runUntil(p.Layout.Length() + time.Hour)
	if !p.NoFinalRead {
		p.atEveryProxy(p.shoppers.Inventory)
	}
	return nil
}

func (p *player) atEveryProxy(ops func(region, proxy int) iter.Seq[*workload.Op]) {
	for region := range p.Layout.Regions {
		for proxy := range p.Layout.Proxies {
			for op := range ops(region, proxy) {
				p.now += 10 * time.Microsecond
				p.run(flight{op: op, sent: p.now - time.Millisecond, runs: p.now, answered: p.now + time.Millisecond})
			}
		}
	}
}

// flight is an operation on its way.
type flight struct {
	op                   *workload.Op
	sent, runs, answered time.Duration
	dropped, unanswered  bool
}

func (p *player) send(op *workload.Op, at time.Duration) {
	wait := op.Floor + time.Millisecond + time.Duration(p.rng.ExpFloat64()*float64(2*time.Millisecond))
	f := flight{op: op, sent: at, runs: at + time.Duration(p.rng.Int64N(int64(wait))), answered: at + wait}
	if t := p.Trouble; t.From <= at && at < t.From+t.For && slices.ContainsFunc(op.Keys, troubled) {
		delay := time.Duration(p.rng.Float64() * float64(t.Delay))
		f.runs += delay
		f.answered += delay
		if luck := p.rng.Float64(); !op.IsRead() {
			f.dropped = luck < t.Dropped
			f.unanswered = luck < t.Dropped+t.Unanswered
		}
	}
	heap.Push(&p.pending, f)
}

var firstRegion = "@" + workload.RegionName(0)

func troubled(key object.Key) bool {
	return strings.Contains(string(key), firstRegion) && !strings.HasPrefix(string(key), "cart")
}

func (p *player) runUntil(at time.Duration) {
	for len(p.pending) > 0 && p.pending[0].runs <= at {
		f := heap.Pop(&p.pending).(flight)
		p.shoppers.Done(f.op, p.run(f), f.answered)
	}
	p.now = at
}

func (p *player) run(f flight) object.Status {
	if !f.op.IsRead() && f.op.Kind != workload.FollowUp {
		f.op.ID = object.NewOpID(1, p.rng.Uint64(), p.rng.Uint64())
	}
	r := history.Begin(f.op.Running(), f.sent)
	if !f.dropped {
		if outcome := p.store(f); !f.unanswered {
			r.Answer(outcome, f.answered)
		}
	}
	for _, made := range r.Outcome.FollowUps {
		p.schedule(f.op.Scheduled(made, 0, 0))
	}
	if f.op.Kind != workload.Audit {
		r.Shrink()
	}
	p.Record(f.op.Region, &r)
	return r.Outcome.Status
}

// schedule gives a follow-up the times that a run knows of it, which asks only after the play.
func (p *player) schedule(call *workload.Op) {
	due := time.Duration(call.ID.Time()-epoch) * time.Millisecond
	heap.Push(&p.pending, flight{op: call, sent: due - time.Second/2, runs: due + 20*time.Millisecond, answered: max(due, p.Layout.Length()) + time.Second})
}

func (p *player) store(f flight) object.Outcome {
	op, ctx := f.op.Running(), object.Context{Now: epoch + object.Millis(f.runs.Milliseconds()), Allowance: f.op.Allowance}
	if p.Store == nil {
		return p.apply(ctx, op)
	}
	return p.Store(&Run{Op: op, At: f.runs, Unanswered: f.unanswered, Objects: p.objects, Apply: func() object.Outcome { return p.apply(ctx, op) }})
}

func (p *player) apply(ctx object.Context, op *object.Operation) object.Outcome {
	values := make([]object.Value, len(op.Keys))
	for i, key := range op.Keys {
		values[i] = p.objects[key]
	}
	var effects object.Effects
	switch {
	case op.Call != nil:
		effects = p.module.RunIn(ctx, op, values)
	case op.Txn != nil:
		effects = op.Txn.Run(op.Keys, values)
	default:
		return object.Outcome{Got: values}
	}
	for _, put := range effects.Puts {
		value := &values[put.Key]
		if len(put.Value) == 0 { // the shoppers never create a deleted cart again
			*value = object.Value{}
		} else {
			*value = object.Value{Version: value.Version + 1, JSON: put.Value}
		}
		p.objects[op.Keys[put.Key]] = *value
	}
	for _, value := range values {
		effects.Outcome.Versions = append(effects.Outcome.Versions, value.Version)
	}
	return effects.Outcome
}

// flights is a heap, with the next to run on top.
type flights []flight

func (h flights) Len() int           { return len(h) }
func (h flights) Less(i, j int) bool { return h[i].runs < h[j].runs }
func (h flights) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *flights) Push(f any)        { *h = append(*h, f.(flight)) }

func (h *flights) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
