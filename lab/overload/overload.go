// Package overload plays surges and faults on proxies whose capacity is known, and sums each run up as one row:
// how much they served meanwhile, how long those waited whom they let in, and how soon they were normal again.
package overload

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/halden-market/fletch/lab/capacity"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

// A run has these phases, after a ramp.
const (
	before = iota + 1
	during
	after
)

const (
	surgeSeconds, faultSeconds, afterSeconds = 8, 5, 20
	// These are shares of the capacity: around a surge, and all through a run with a fault.
	quietLoad, faultLoad = 0.5, 0.9
	// mostSlow is the share of a normal second's new operations that may wait for over a second.
	mostSlow = 0.01
)

// LongestP99Ms is what checkouts may take at the capacity. One block or baskets pass the usual limit long before any proxy is full.
const LongestP99Ms = 1024

var faults = map[string]workload.Fault{
	"kill":    {Do: workload.Kill, Target: "holder-of-event:0"},
	"cut":     {Do: workload.Isolate, Target: "region-of-event:0"},
	"stutter": {Do: workload.Stutter, Target: "region-of-event:0", Ms: 70},
	"slow":    {Do: workload.Slow, Target: "region-of-event:0", Ms: 250},
}

// Trouble is a surge or a fault.
type Trouble struct {
	name    string
	seconds float64
	// The loads are multiples of the capacity.
	load, loadAround float64
	faults           []workload.Fault
}

// Parse reads a multiple of the capacity, such as 5x, or the name of a fault.
func Parse(name string) (Trouble, error) {
	if fault, known := faults[name]; known {
		fault.For = new(float64(faultSeconds))
		return Trouble{name: name, seconds: faultSeconds, load: faultLoad, loadAround: faultLoad, faults: []workload.Fault{fault}}, nil
	}
	number, isSurge := strings.CutSuffix(name, "x")
	times, err := strconv.ParseFloat(number, 64)
	if !isSurge || err != nil || !(times >= 1 && times <= 100) {
		return Trouble{}, fmt.Errorf("cannot play %q: try a surge from 1x to 100x, or kill, cut, stutter or slow", name)
	}
	return Trouble{name: name, seconds: surgeSeconds, load: times, loadAround: quietLoad}, nil
}

// Workload plays the trouble with the traffic of another's last phase, on proxies that can serve so many operations a second.
func (t Trouble) Workload(w *workload.Workload, proxies int, rate float64) *workload.Workload {
	out := capacity.Play(w, proxies, t.loadAround*rate,
		capacity.Stretch{Seconds: 4, Rate: t.loadAround * rate},
		capacity.Stretch{Seconds: t.seconds, Rate: t.load * rate},
		capacity.Stretch{Seconds: afterSeconds, Rate: t.loadAround * rate})
	out.Name = "overload-" + t.name
	out.Phases[during].Faults = t.faults
	return out
}

// Row is what a run came to.
type Row struct {
	Trouble  string  `json:"trouble"`
	Capacity float64 `json:"capacity_per_s"`
	// Sent is the first attempts that left while the trouble lasted, and Served the answers that came, as multiples of the capacity.
	// Checkouts is Served for those alone. They go first and cost most, so more of them leave room for fewer operations in all.
	Sent      report.Figure `json:"sent"`
	Served    report.Figure `json:"served"`
	Checkouts report.Figure `json:"checkouts"`
	// AdmittedP99Ms is of the attempts of checkouts that were answered meanwhile.
	AdmittedP99Ms report.Figure `json:"admitted_checkout_p99_ms"`
	// NormalAfterS is from the trouble's end until every second is normal. It is null if the last is not.
	NormalAfterS report.Figure  `json:"normal_after_s"`
	Unanswered   int            `json:"unanswered"`
	Elections    int            `json:"elections"`
	Report       *report.Report `json:"report"`
}

// Row sums up a run of Workload.
func (t Trouble) Row(r *report.Report, rate float64) Row {
	calm, troubled := &r.Phases[before], &r.Phases[during]
	row := Row{
		Trouble: t.name, Capacity: rate, Report: r,
		Sent: troubled.SentPerS / report.Figure(rate), Served: troubled.AnsweredPerS / report.Figure(rate),
		AdmittedP99Ms: troubled.AdmittedCheckoutP99Ms, NormalAfterS: normalAfter(&r.Phases[after].Timeline),
	}
	if calm.CheckoutsPerS > 0 {
		row.Checkouts = troubled.CheckoutsPerS / calm.CheckoutsPerS * report.Figure(t.loadAround)
	}
	for i := range r.Phases {
		row.Unanswered += r.Phases[i].Unanswered
		row.Elections += r.Phases[i].Elections
	}
	return row
}

func normalAfter(t *report.Timeline) report.Figure {
	for second, slow := range slices.Backward(t.Over1s) {
		switch {
		case float64(slow) <= mostSlow*float64(t.Offered[second]):
		case second == len(t.Over1s)-1:
			return report.Never()
		default:
			return report.Figure(second + 1)
		}
	}
	return 0
}

// Heading goes above the rows.
const Heading = "trouble  capacity   sent  served  checkouts  admitted p99  normal after  unanswered  elections  history"

func (r Row) String() string {
	verdict := "ok"
	if !r.Report.OK {
		verdict = "FAILED"
	}
	return fmt.Sprintf("%-7s %9.0f %5.1fx %6.0f%% %9.0f%% %10.0f ms %11v s %11d %10d  %s",
		r.Trouble, r.Capacity, r.Sent, 100*r.Served, 100*r.Checkouts, r.AdmittedP99Ms, r.NormalAfterS, r.Unanswered, r.Elections, verdict)
}
