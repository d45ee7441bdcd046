package capacity

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/runner"
	"github.com/halden-market/fletch/lab/workload"
)

const (
	// A sale's steps are short, so that a search and the check of its history take about a minute. A hold lasts for one.
	saleStepSeconds = 3
	saleGrowth      = 1.08
	saleSteps       = 16
	// saleWarmUps is how many phases come before the first step, and salePatience how many steps in a row must fail.
	saleWarmUps  = 3
	salePatience = 2
	saleP99Ms    = 1024
	// cartSeconds is how many seconds' writes can each have a cart of their own.
	cartSeconds = 4
)

// Sale is one event's on-sale, with the mix of writes of workloads/record-sale.json. All proxies send it.
type Sale struct {
	Blocks int
	Reads  float64 // for each write
	Seed   uint64
	// Rate is the writes a second of its first step.
	Rate float64
	// Steady keeps that rate for four steps. Kills does too, and kills the holder as the third begins.
	Steady, Kills bool
}

// Workload begins with reads, which show the cluster what is hot, and half of the first rate.
func (s Sale) Workload(regions int) *workload.Workload {
	w := &workload.Workload{Name: "holder", Seed: s.Seed, Events: regions, BlocksPerEvent: 40, SeatsPerBlock: 5_000_000}
	w.Phases = []workload.Phase{s.phase(1, 0, 6000), s.phase(2, s.Rate/2, s.Rate*s.Reads), s.phase(2, s.Rate, s.Rate*s.Reads)}
	steps, growth := saleSteps, saleGrowth
	if s.Steady || s.Kills {
		steps, growth = 4, 1
	}
	for i := range steps {
		writes := math.Round(s.Rate * math.Pow(growth, float64(i)))
		w.Phases = append(w.Phases, s.phase(saleStepSeconds, writes, writes*s.Reads))
	}
	if s.Kills {
		killed := &w.Phases[saleWarmUps+2]
		killed.Faults = []workload.Fault{{Do: workload.Kill, Target: "holder-of-event:0", For: new(3.0 * saleStepSeconds)}}
		w.Phases = append(w.Phases, w.Phases[len(w.Phases)-1])
	}
	w.Carts = int(cartSeconds * s.Rate * math.Pow(growth, float64(steps)/3))
	return w
}

func (s Sale) phase(seconds, writes, reads float64) workload.Phase {
	mix := workload.Mix{
		workload.ReadBlock: reads * 55 / 70, workload.ReadPrice: reads * 15 / 70,
		workload.HoldSeats: writes * 16 / 30, workload.ReleaseSeats: writes * 2 / 30, workload.Checkout: writes * 12 / 30,
	}
	return workload.Phase{
		Seconds: seconds, CheckoutBlocks: []int{1, 2}, BlockZipf: 0.6, Roam: 0.01, Duplicate: 0.001, HoldFor: saleStepSeconds,
		Sales: []workload.Sale{{Rate: writes + reads, Mix: mix, Blocks: s.Blocks}},
	}
}

// SaleStep is how a holder did at one rate. Rates count writes alone.
type SaleStep struct {
	Offered, Served float64
	CheckoutP99Ms   float64
	Held            bool

	Holder string
	// Thread is the share of the time in which the holder's serial thread was busy, and Cores what its process used.
	Thread, Cores float64
	// OtherThread is the busiest of the other proxies' threads, and OtherCores the share in use of the cores that are not the holder's.
	OtherThread, OtherCores float64
}

// SaleHeading goes above the lines of steps.
const SaleHeading = "offered  served    p99  holder: thread    µs  cores     µs  others: thread cores"

func (s SaleStep) String() string {
	line := fmt.Sprintf("%7.0f %7.0f %6.0f %-10s %3.0f%% %5.1f %6.2f %6.1f %14.0f%% %4.0f%%", s.Offered, s.Served, s.CheckoutP99Ms,
		s.Holder, 100*s.Thread, 1e6*s.Thread/s.Served, s.Cores, 1e6*s.Cores/s.Served, 100*s.OtherThread, 100*s.OtherCores)
	if !s.Held {
		line += "  did not hold"
	}
	return line
}

// SaleSearch follows a play of a sale.
type SaleSearch struct {
	Sale     Sale
	Workload *workload.Workload
	Steps    []SaleStep
}

// Note takes the reading of a phase, and the share of the other cores that was in use. It returns its step,
// unless it is a warm-up, and whether the rate has passed what the holder can do.
func (s *SaleSearch) Note(r runner.Reading, holder string, otherCores float64) (step *SaleStep, over bool) {
	if r.Phase < saleWarmUps {
		return nil, false
	}
	seconds := s.Workload.Phases[r.Phase].Seconds
	// Reads are shared and seldom wait, so whatever is unanswered counts as a write.
	offered := float64(r.Offered) / (1 + s.Sale.Reads) / seconds
	step = &SaleStep{
		Offered: offered, Served: max(offered-float64(r.Offered-r.Answered)/seconds, 1),
		CheckoutP99Ms: r.Checkouts.P99Ms(), Holder: holder, OtherCores: otherCores,
	}
	step.Held = step.Served >= leastServed*offered && step.CheckoutP99Ms <= saleP99Ms
	for _, cost := range r.Costs {
		if cost.Proxy == holder {
			step.Thread, step.Cores = cost.CoreSeconds/seconds, cost.CPU.Seconds()/seconds
		} else {
			step.OtherThread = max(step.OtherThread, cost.CoreSeconds/seconds)
		}
	}
	s.Steps = append(s.Steps, *step)
	last := s.Steps[max(len(s.Steps)-salePatience, 0):]
	failed := len(last) == salePatience && !slices.ContainsFunc(last, func(s SaleStep) bool { return s.Held })
	return step, failed && !s.Sale.Steady && !s.Sale.Kills
}

// Best is the most writes a second that were offered and served in a step that held, or 0.
func (s *SaleSearch) Best() (best float64) {
	for _, step := range s.Steps {
		if step.Held {
			best = max(best, min(step.Offered, step.Served))
		}
	}
	return best
}

// Failover describes the phases from the kill on. A backlog has gone once all later operations are answered within a second.
func Failover(r *report.Report) string {
	var longest report.Figure
	var slow []int
	for _, p := range r.Phases[saleWarmUps+1:] { // the step before the kill has the operations that it caught under way
		longest = max(longest, p.CheckoutMaxMs)
		slow = append(slow, p.Timeline.Over1s...)
	}
	slow = slow[saleStepSeconds:]
	backlog := len(slow)
	for backlog > 0 && slow[backlog-1] == 0 {
		backlog--
	}
	return fmt.Sprintf("after the kill: longest checkout %.0f ms, no backlog after %v; waits over 1 s by second %v", longest, time.Duration(backlog)*time.Second, slow)
}
