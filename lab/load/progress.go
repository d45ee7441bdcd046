package load

import (
	"maps"
	"math"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/report"
)

// Progress is what a driver has done so far.
type Progress struct {
	Offered, Answered int64 // operations of Play
	// Late counts those of them that the generator sent late or held back, and Failed the attempts that failed.
	Late, Failed int64
	Objects      int64 // loaded, and then audited
	Checkouts    Histogram
}

// Progress may be called at any time.
func (d *Driver) Progress() Progress {
	d.mu.Lock()
	defer d.mu.Unlock()
	return Progress{d.offered.Load(), d.answered.Load(), d.late, d.failed, d.setupKeys.Load(), d.checkouts}
}

// Add adds another driver's progress to p, or with sign -1 takes an earlier
// reading away.
func (p *Progress) Add(q *Progress, sign int64) {
	p.Offered += sign * q.Offered
	p.Answered += sign * q.Answered
	p.Late += sign * q.Late
	p.Failed += sign * q.Failed
	p.Objects += sign * q.Objects
	for i, n := range q.Checkouts {
		p.Checkouts[i] += sign * n
	}
}

var failureNames = map[object.Status]string{
	object.Invalid: "invalid", object.NoProcedure: "no procedure", object.IDReused: "ID reused",
	object.Overloaded: "overloaded", object.Unavailable: "unavailable", object.TimedOut: "unknown", object.TooOld: "too old",
}

func (d *Driver) noteFailure(o object.Outcome) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failed++
	d.failures[o.Status] = report.Failure{Kind: failureNames[o.Status], Count: d.failures[o.Status].Count + 1, Example: o.Detail}
}

// Failures counts the attempts that failed while their shoppers were waiting, and
// those that the generator interrupted.
func (d *Driver) Failures() []report.Failure {
	d.mu.Lock()
	defer d.mu.Unlock()
	failures := slices.Collect(maps.Values(d.failures))
	if n := d.interrupted.Load(); n > 0 {
		failures = append(failures, report.Failure{Kind: "interrupted", Count: int(n), Example: "the generator needed its connection for another attempt"})
	}
	return failures
}

// Histogram counts waits roughly, for a live display: bucket i has those of up to
// 2^(i/8) ms. Reports use the samples themselves.
type Histogram [128]int64

func (h *Histogram) add(wait report.Micros) {
	bucket := math.Ceil(8 * math.Log2(max(float64(wait)/1000, 1)))
	h[min(int(bucket), len(h)-1)]++
}

// Count is the number of waits.
func (h *Histogram) Count() (total int64) {
	for _, n := range h {
		total += n
	}
	return total
}

// P99Ms is a bound on the 99th percentile, at most 9% above it.
func (h *Histogram) P99Ms() float64 {
	total, above := h.Count(), int64(0)
	for i := len(h) - 1; i >= 0; i-- {
		above += h[i]
		if above > total/100 {
			return math.Exp2(float64(i) / 8)
		}
	}
	return 0
}
