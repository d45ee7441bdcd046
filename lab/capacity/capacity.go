// Package capacity finds the highest rate that a few proxies on a few cores can serve, by raising
// the rate in steps until they fall behind.
package capacity

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/runner"
	"github.com/halden-market/fletch/lab/workload"
)

const (
	stepSeconds = 5
	growth      = 1.12
	// steps reach twelve times the first rate, in under two minutes.
	steps = 23
	// warmUps is how many phases come before the first step.
	warmUps = 2
	// patience is how many steps in a row must fail, since a hiccup of the machine can fail one.
	patience = 3
)

// What a step must do to hold.
const (
	leastServed = 0.97 // of the operations offered
	mostFailed  = 0.1  // of the attempts
	usualP99Ms  = 512  // of checkouts; a bound of load.Histogram
)

// Stretch is some seconds at one rate.
type Stretch struct{ Seconds, Rate float64 }

// Play is the traffic of a workload's last phase, without its faults: a ramp up to a first rate, and then a phase for each
// stretch. Sales keep their share of the rate, and each proxy has as many objects as in the whole fleet.
func Play(w *workload.Workload, proxies int, first float64, stretches ...Stretch) *workload.Workload {
	out, usual := *w, w.Phases[len(w.Phases)-1]
	out.Name, out.Events, out.Carts = "capacity", 50*proxies, 2900*proxies
	ramp := phase(usual, Stretch{4, first / 3})
	ramp.RampTo = new(3 * ramp.Rate)
	out.Phases = []workload.Phase{ramp}
	for _, s := range stretches {
		out.Phases = append(out.Phases, phase(usual, s))
	}
	return &out
}

func phase(usual workload.Phase, s Stretch) workload.Phase {
	total := usual.TotalRate()
	usual.Seconds, usual.RampTo, usual.Faults = s.Seconds, nil, nil
	usual.Rate = usual.Rate / total * s.Rate
	usual.Sales = slices.Clone(usual.Sales)
	for i := range usual.Sales {
		usual.Sales[i].Rate = usual.Sales[i].Rate / total * s.Rate
	}
	return usual
}

// Stairs is that traffic in steps from a first rate. Its holds last for one step, so that nearly as many expire in each as are made.
func Stairs(w *workload.Workload, proxies int, first float64) *workload.Workload {
	stretches := []Stretch{{2, first}}
	for i := range steps {
		stretches = append(stretches, Stretch{stepSeconds, math.Round(first * math.Pow(growth, float64(i)))})
	}
	return Play(w, proxies, first, stretches...).Adjust(workload.Adjustment{HoldFor: stepSeconds})
}

// Steady is that traffic at one rate, with its own holds. By its last phase they expire as fast as they are made.
func Steady(w *workload.Workload, proxies int, rate float64) *workload.Workload {
	holdFor := cmp.Or(w.Phases[len(w.Phases)-1].HoldFor, shop.HoldTime.Seconds())
	return Play(w, proxies, rate, Stretch{holdFor, rate}, Stretch{10, rate})
}

// Step is how the proxies did at one rate.
type Step struct {
	Rate        float64       `json:"rate"`
	ServedPerS  report.Figure `json:"served_per_s"`
	OpsPerCoreS report.Figure `json:"ops_per_core_s"` // by the processor time that they used
	// OpsPerCoreSWithApp also counts the time of a peer's application.
	OpsPerCoreSWithApp report.Figure `json:"ops_per_core_s_with_app"`
	// Busy is the share of their cores that they used, and Stolen the share that the machine's host took.
	Busy          report.Figure `json:"busy_share"`
	Stolen        report.Figure `json:"stolen_share"`
	Failed        report.Figure `json:"failed_attempts_share"`
	Late          report.Figure `json:"generator_late_share"`
	CheckoutP99Ms report.Figure `json:"checkout_p99_ms"`
	Held          bool          `json:"held"`
	// CheckoutsPerS shows what an overload does to the work that matters most.
	CheckoutsPerS report.Figure `json:"checkouts_per_s"`
	// CoresUsed is by server, and Refusals by reason. Only Fletch tells those.
	CoresUsed map[string]report.Figure `json:"cores_used"`
	Refusals  map[string]float64       `json:"refusals"`
}

// Heading goes above the lines of steps.
const Heading = "offered   served  checkouts  ops/core-s  busy  failed  checkout p99  sent late  stolen  each server, % of a core"

func (s *Step) String() string {
	line := fmt.Sprintf("%7.0f %8.0f %10.0f %11.0f %4.0f%% %6.1f%% %10.0f ms %9.1f%% %6.0f%% ",
		s.Rate, s.ServedPerS, s.CheckoutsPerS, s.OpsPerCoreS, 100*s.Busy, 100*s.Failed, s.CheckoutP99Ms, 100*s.Late, 100*s.Stolen)
	for _, server := range slices.Sorted(maps.Keys(s.CoresUsed)) {
		line += fmt.Sprintf(" %2.0f", 100*s.CoresUsed[server])
	}
	if !s.Held {
		line += "  did not hold"
	}
	for _, reason := range slices.Sorted(maps.Keys(s.Refusals)) {
		line += fmt.Sprintf("  %s=%.0f", reason, s.Refusals[reason])
	}
	return line
}

// Search follows a play of Stairs. Any goroutine may use it.
type Search struct {
	Stairs *workload.Workload
	Cores  int // of all proxies together
	// LongestP99Ms, unless it is 0, replaces the usual limit for checkouts.
	LongestP99Ms report.Figure

	mu    sync.Mutex
	steps []Step
}

// Note takes the reading of a phase. It returns its step, unless it is a warm-up, and whether the search is over.
func (s *Search) Note(r runner.Reading) (step *Step, over bool) {
	if r.Phase < warmUps {
		return nil, false
	}
	step = s.judge(&r)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.steps = append(s.steps, *step)
	return step, len(s.steps) == steps || len(s.steps)-1-s.lastHeld() == patience
}

func (s *Search) judge(r *runner.Reading) *Step {
	var used time.Duration
	var stolen float64
	cores, refusals := map[string]report.Figure{}, map[string]float64{}
	for _, cost := range r.Costs {
		cores[cost.Proxy] += report.Figure(cost.CPU.Seconds() / stepSeconds)
		for reason, count := range cost.Refusals {
			refusals[reason] += count
		}
		used += cost.CPU
		stolen = max(stolen, cost.Stolen)
	}
	served := max(float64(r.Answered), 1)
	step := &Step{
		Rate: s.Stairs.Phases[r.Phase].TotalRate(), ServedPerS: report.Figure(served / stepSeconds), OpsPerCoreS: report.Figure(served / used.Seconds()),
		Busy: report.Figure(used.Seconds() / stepSeconds / float64(s.Cores)), Stolen: report.Figure(stolen),
		Failed: report.Figure(float64(r.Failed) / (served + float64(r.Failed))), Late: report.Figure(float64(r.Late) / served),
		CheckoutP99Ms: report.Figure(r.Checkouts.P99Ms()), CheckoutsPerS: report.Figure(r.Checkouts.Count()) / stepSeconds,
		CoresUsed: cores, Refusals: refusals, OpsPerCoreSWithApp: report.Figure(served / (used + r.Application).Seconds()),
	}
	step.Held = served >= leastServed*float64(r.Offered) && step.Failed <= mostFailed && step.CheckoutP99Ms <= cmp.Or(s.LongestP99Ms, usualP99Ms)
	return step
}

// lastHeld is -1 if none has.
func (s *Search) lastHeld() int {
	i := len(s.steps) - 1
	for i >= 0 && !s.steps[i].Held {
		i--
	}
	return i
}

// Result is what a search found, and how a run at that rate went.
type Result struct {
	// Doubts are the reasons why the figure may not be that of the proxies.
	Doubts []string `json:"doubts"`
	// Saturated is the last step that held.
	Saturated Step   `json:"saturated"`
	Cores     int    `json:"proxy_cores"`
	Steps     []Step `json:"steps"`
	// Check is the report of Steady at that step's rate.
	Check *report.Report `json:"check,omitempty"`
}

// Result fails if no step has held.
func (s *Search) Result() (*Result, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.lastHeld()
	if last < 0 {
		return nil, fmt.Errorf("not even %.0f operations a second were served: lower --start, or find a quieter machine", s.Stairs.Phases[warmUps].TotalRate())
	}
	r := &Result{Doubts: []string{}, Saturated: s.steps[last], Cores: s.Cores, Steps: s.steps}
	next := s.steps[min(last+1, len(s.steps)-1)]
	if r.Saturated.Late > 0.01 {
		r.Doubts = append(r.Doubts, "THE GENERATOR WAS LATE, and may have been the limit")
	}
	if next.Held {
		r.Doubts = append(r.Doubts, "the last step held, so the proxies were not saturated: raise --start")
	}
	if max(r.Saturated.Stolen, next.Stolen) > 0.05 {
		r.Doubts = append(r.Doubts, "the machine's host took over 5% of its time")
	}
	return r, nil
}

// String is the figure, after any doubts about it.
func (r *Result) String() (text string) {
	for _, doubt := range r.Doubts {
		text += "warning: " + doubt + "\n"
	}
	return text + fmt.Sprintf("saturated at %.0f a second: %.0f operations for each core-second used, and %.0f a second for each of the %d cores\n",
		r.Saturated.Rate, r.Saturated.OpsPerCoreS, r.Saturated.ServedPerS/report.Figure(r.Cores), r.Cores)
}
