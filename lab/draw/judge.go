package draw

import (
	"fmt"

	"github.com/halden-market/fletch/lab/report"
)

// Tolerance is how many times its undisturbed p99 a recovered checkout's may be.
const Tolerance = 1.5

// Verdict says whether a cluster recovered from a drawn workload.
type Verdict struct {
	Workload string `json:"workload"`
	Passed   bool   `json:"passed"`
	// These are of all checkouts of the last phase.
	P99Ms            report.Figure `json:"checkout_p99_ms"`
	UndisturbedP99Ms report.Figure `json:"undisturbed_checkout_p99_ms"`
	// HeldBack counts the operations of both last phases that a generator delayed.
	HeldBack int    `json:"held_back,omitempty"`
	Why      string `json:"why,omitempty"` // it did not pass
}

// Judge compares the reports of a Pair. It is an error if they are not of one.
func Judge(disturbed, undisturbed *report.Report) (Verdict, error) {
	a, b := disturbed.Run, undisturbed.Run
	if a.Workload+UndisturbedSuffix != b.Workload || a.Seed != b.Seed || a.Regions != b.Regions || a.Proxies != b.Proxies || a.Objects != b.Objects {
		return Verdict{}, fmt.Errorf("%q and %q are not one draw, disturbed and then undisturbed, on one fleet", a.Workload, b.Workload)
	}
	rough, calm := lastPhase(disturbed), lastPhase(undisturbed)
	v := Verdict{Workload: a.Workload, P99Ms: rough.CheckoutP99Ms, UndisturbedP99Ms: calm.CheckoutP99Ms, HeldBack: rough.HeldBack + calm.HeldBack}
	switch {
	case !disturbed.OK:
		v.Why = "the disturbed run failed"
	case !undisturbed.OK:
		v.Why = "the undisturbed run failed"
	case rough.Seconds != calm.Seconds:
		return Verdict{}, fmt.Errorf("the two runs of %s differ in length", a.Workload)
	case v.P99Ms == 0 || v.UndisturbedP99Ms == 0:
		v.Why = "the last phase has no checkouts"
	case v.UndisturbedP99Ms.IsEndless() || calm.Unanswered > 0:
		v.Why = "operations go unanswered even undisturbed"
	case v.P99Ms > Tolerance*v.UndisturbedP99Ms:
		v.Why = fmt.Sprintf("checkout p99 is over %v times the undisturbed", Tolerance)
	case rough.Unanswered > 0:
		v.Why = fmt.Sprintf("%d operations of the last phase went unanswered", rough.Unanswered)
	default:
		v.Passed = true
	}
	return v, nil
}

// lastPhase is empty for a run that failed before it played.
func lastPhase(r *report.Report) report.Phase {
	if len(r.Phases) == 0 {
		return report.Phase{}
	}
	return r.Phases[len(r.Phases)-1]
}
