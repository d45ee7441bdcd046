package timed

import (
	"fmt"
	"iter"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/internal/world"
	"github.com/halden-market/fletch/lab/followups"
	"github.com/halden-market/fletch/lab/load"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/watchers"
	"github.com/halden-market/fletch/lab/workload"
)

// shoppers plays one region's part of the workload. It stands in for load.Driver, but has
// as many connections as it likes, and is never late.
type shoppers struct {
	cluster *cluster
	region  *region
	model   *workload.Shoppers
	routes  routes
	// recorder is nil until the play.
	recorder *watchers.Recorder

	arrivals func() (workload.Arrival, bool)
	arrival  workload.Arrival // the next
	playing  bool             // more will arrive
	waiting  int              // operations of the play that have not ended
	flying   int              // operations that have an attempt open or may make one
	stops    []func()         // of the iterators in use
	err      error

	samples   pages[report.Sample]
	records   pages[history.Record]
	unknown   []*workload.Op
	scheduled followups.Ledger
	failures  [object.TooOld + 1]report.Failure
	second    traffic
	traces    []*trace
}

// pages is a list that grows without being copied.
type pages[T any] [][]T

func (p *pages[T]) add(item T) {
	const perPage = 4096
	if n := len(*p); n == 0 || len((*p)[n-1]) == perPage {
		*p = append(*p, make([]T, 0, perPage))
	}
	last := &(*p)[len(*p)-1]
	*last = append(*last, item)
}

func newShoppers(c *cluster, r *region) *shoppers {
	nearest := append([]int{r.index}, world.ByDistance(r.index, len(c.regions))...)
	return &shoppers{cluster: c, region: r, model: c.layout.Shoppers([]int{r.index}), routes: routes{region: r, seats: c.seats, nearest: nearest}}
}

// sendAll sends operations, some at a time. With mustSucceed, any other end fails the run.
func (s *shoppers) sendAll(ops iter.Seq[*workload.Op], width int, mustSucceed bool) {
	next, stop := iter.Pull(ops)
	s.stops = append(s.stops, stop)
	var ended func(*flight, object.Status)
	send := func() {
		if op, more := next(); more {
			s.fly(op, s.region.now, nil, ended)
		}
	}
	ended = func(f *flight, status object.Status) {
		if mustSucceed && status != object.Succeeded {
			s.err = fmt.Errorf("could not %v %s", f.op.Kind, f.op.Keys[0])
		} else if status.Ran() {
			send()
		} else {
			for op, more := next(); more; op, more = next() {
				s.unknown = append(s.unknown, op)
			}
		}
	}
	for range width {
		send()
	}
}

func (s *shoppers) play() {
	var stop func()
	s.arrivals, stop = iter.Pull(s.model.Arrivals())
	s.stops = append(s.stops, stop)
	s.awaitArrival()
}

func (s *shoppers) awaitArrival() {
	s.arrival, s.playing = s.arrivals()
	if s.playing {
		s.region.queue.push(s.cluster.playAt+s.arrival.Due, s)
	}
}

// happen is a shopper's arrival.
func (s *shoppers) happen() {
	op := s.model.Ask(s.arrival)
	s.waiting++
	s.second.offered++
	s.ask(op, s.region.now, s.cluster.tracer.begin(op, s.region.now), nil)
	s.awaitArrival()
}

// ask makes one of a shopper's operations. Earlier is what was measured of those before it, if any.
func (s *shoppers) ask(op *workload.Op, due time.Duration, trace *trace, earlier *report.Sample) {
	s.fly(op, due, trace, func(f *flight, status object.Status) {
		s.recorder.Answered(&op.Operation, &f.record.Outcome, s.region.now)
		if next, pause := op.Next(&f.record.Outcome); next != nil {
			if at := s.region.now + pause; at < due+report.Timeout {
				soFar := f.sample(status).After(earlier)
				s.region.queue.push(at, action(func() { s.ask(next, due, trace, &soFar) }))
				return
			}
			status = object.Unavailable // she gives up, and nothing has happened
		}
		f.measure(f.sample(status).After(earlier), status)
	})
}

func (f *flight) sample(status object.Status) report.Sample {
	op, now, start := f.op, f.region.now, f.cluster.playAt
	sample := report.Sample{
		Due: f.due - start, Wait: report.Endless, Class: op.Class, Region: uint8(op.Region),
		FloorMs: uint16(op.Floor.Milliseconds()), RegionalFloorMs: uint16(op.RegionalFloor.Milliseconds()),
		Attempts: uint8(min(f.attempts, 255)), Throttled: uint8(min(f.throttled, 255)), Crowded: op.Crowded,
		AttemptMs: report.MillisOf(f.longest),
	}
	if status.Ran() {
		sample.Wait = report.MicrosOf(now - f.due)
		sample.Rejected = status != object.Succeeded
		sample.Outlasted = sample.Rejected && op.Outlasted(now-start)
		sample.AdmittedMs = report.MillisOf(f.admitted)
		sample.Faulty = f.record.Outcome.Error
	}
	return sample
}

func (f *flight) measure(sample report.Sample, status object.Status) {
	op, now, start := f.op, f.region.now, f.cluster.playAt
	f.waiting--
	f.samples.add(sample)
	f.second.add(&sample)
	f.model.Done(op, status, now-start)
	if f.trace != nil {
		f.trace.ended = now
		f.traces = f.cluster.tracer.keepSlowest(append(f.traces, f.trace))
	}
}

var failureNames = [...]string{
	object.Invalid: "invalid", object.NoProcedure: "no procedure", object.IDReused: "ID reused",
	object.Overloaded: "overloaded", object.Unavailable: "unavailable", object.TimedOut: "unknown", object.TooOld: "too old",
}

func (s *shoppers) noteFailure(o object.Outcome) {
	s.failures[o.Status] = report.Failure{Kind: failureNames[o.Status], Count: s.failures[o.Status].Count + 1, Example: o.Detail}
	if o.Status.Refused() {
		s.second.refusals++
	}
}

func (s *shoppers) noteRetry(op *workload.Op) {
	s.second.retries++
	if s.second.retried == nil {
		s.second.retried = map[object.Key]int{}
	}
	for _, key := range op.Keys {
		s.second.retried[key]++
	}
}

// land takes the record of an operation that will get no more answers.
func (s *shoppers) land(op *workload.Op, record *history.Record) {
	s.flying--
	if s.cluster.config.SkipCheck {
		return
	}
	if status := record.Outcome.Status; !op.IsRead() && !status.Ran() && !status.Refused() {
		s.unknown = append(s.unknown, op)
	}
	s.scheduled.Enter(op, record, wall(0))
	for r := range load.Kept(op, record) {
		s.records.add(*r)
	}
}

// stragglerTime is how long after its last attempt a write may still take effect.
const stragglerTime = 15 * time.Second
