package load

import (
	"context"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/clock"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

// shortestSleep lets arrivals that are very close together share one waking.
const shortestSleep = 50 * time.Microsecond

// Play plays all phases, starting at a time of Now, and returns when every
// operation has been answered or given up.
func (d *Driver) Play(ctx context.Context, start time.Duration) error {
	sleeper, err := clock.NewSleeper()
	if err != nil {
		return err
	}
	defer sleeper.Close()
	d.stopAsking = d.askInTime(ctx)
	p := &play{Driver: d, start: start}
	for arrival := range d.config.Shoppers.Arrivals() {
		due := start + arrival.Due
		for now := d.Now(); now < due && ctx.Err() == nil; now = d.Now() {
			sleeper.Sleep(min(max(due-now, shortestSleep), time.Second))
		}
		if ctx.Err() != nil || d.cut.Load() {
			break
		}
		p.offer(ctx, arrival)
	}
	d.lag.Store(0)
	ended := make(chan struct{})
	go func() { p.waiting.Wait(); close(ended) }()
	select {
	case <-ended:
	case <-ctx.Done(): // one that was told to retry later may sleep for half a minute
	}
	return ctx.Err()
}

// Cut has Play offer no more operations. Those that are under way go on.
func (d *Driver) Cut() { d.cut.Store(true) }

// play is Play under way. Only Play's own goroutine deals with the shoppers, so
// that it never waits for their locks.
type play struct {
	*Driver
	start   time.Duration
	news    inbox // for the shoppers
	waiting sync.WaitGroup
}

func (p *play) offer(ctx context.Context, arrival workload.Arrival) {
	for _, tell := range p.news.takeAll() {
		tell()
	}
	op, due := p.config.Shoppers.Ask(arrival), p.start+arrival.Due
	p.offered.Add(1)
	p.waiting.Add(1)
	p.workerPool.do(func() {
		p.lag.Store(int64(p.Now() - due))
		p.ask(ctx, op, due, nil)
	})
}

// ask makes one of a shopper's operations. Earlier is what was measured of those before it, if any.
func (p *play) ask(ctx context.Context, op *workload.Op, due time.Duration, earlier *report.Sample) {
	p.fly(ctx, op, due, p.config.Rules, func(f *flight, end ending) { p.ended(f, end, earlier) })
}

func (p *play) ended(f *flight, end ending, earlier *report.Sample) {
	if p.config.Answered != nil {
		p.config.Answered(&f.op.Operation, &f.record.Outcome, end.at)
	}
	if next, pause := f.op.Next(&f.record.Outcome); next != nil {
		if end.at+pause < f.due+f.rules.Timeout {
			soFar := f.sample(end, p.start).After(earlier)
			time.AfterFunc(pause, func() { p.ask(f.ctx, next, f.due, &soFar) })
			return
		}
		end.status = object.Unavailable // she gives up, and nothing has happened
	}
	sample := f.sample(end, p.start).After(earlier)
	p.news.put(func() { p.config.Shoppers.Done(f.op, end.status, end.at-p.start) })
	p.recorder.add(func() {
		p.note(sample)
		p.waiting.Done()
	})
}

func (f *flight) sample(end ending, start time.Duration) report.Sample {
	op := f.op
	s := report.Sample{
		Due: f.due - start, Wait: report.Endless, Late: report.MicrosOf(f.left - f.due),
		FloorMs: uint16(op.Floor.Milliseconds()), RegionalFloorMs: uint16(op.RegionalFloor.Milliseconds()),
		Class: op.Class, Region: uint8(op.Region),
		Attempts: uint8(min(f.attempts, 255)), Throttled: uint8(min(f.throttled, 255)), Crowded: op.Crowded, HeldBack: f.heldBack,
		AttemptMs: report.MillisOf(f.longest),
	}
	if end.status.Ran() {
		s.Wait = report.MicrosOf(end.at - f.due)
		s.Rejected = end.status != object.Succeeded
		s.Faulty = end.faulty
		s.AdmittedMs = report.MillisOf(end.admitted)
		s.Outlasted = s.Rejected && op.Outlasted(end.at-start)
	}
	return s
}

func (d *Driver) note(s report.Sample) {
	if s.Wait != report.Endless {
		d.answered.Add(1)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if n := len(d.samples); n == 0 || len(d.samples[n-1]) == samplesPerPage {
		d.samples = append(d.samples, make([]report.Sample, 0, samplesPerPage))
	}
	page := &d.samples[len(d.samples)-1]
	*page = append(*page, s)
	if s.HeldBack || s.Late > report.MicrosOf(report.LateAfter) {
		d.late++
	}
	if s.Class.Activity == workload.Buying && (!s.Rejected || s.Outlasted) {
		d.checkouts.add(s.Wait)
	}
}

// Samples are kept in pages, so that the list never pauses the load to grow.
const samplesPerPage = 1 << 15

// Samples returns the measurements of Play, in pages.
func (d *Driver) Samples() [][]report.Sample {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.samples
}
