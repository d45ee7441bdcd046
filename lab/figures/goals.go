package figures

import (
	"slices"
	"strings"

	"github.com/halden-market/fletch/lab/report"
)

// goal is one thing that the runs of a workload must show on a bad day.
type goal struct {
	workload, text string
	figure         func(*report.Report) report.Figure
	// limit is the most that the figure may be, or with atLeast the least.
	limit   report.Figure
	atLeast bool
	// asBefore takes the limit from the worst of the runs named WORKLOAD-PROXIES-before-N.
	asBefore bool
	// remark is set if the figure is only shown, and has no limit.
	remark bool
}

// measure is a figure of one phase.
type measure func(*report.Phase) report.Figure

func checkoutP99(p *report.Phase) report.Figure { return p.CheckoutP99Ms }
func checkoutMax(p *report.Phase) report.Figure { return p.CheckoutMaxMs }

func traffic(p *report.Phase) report.Figure { return p.WANBytesPerOp }
func memory(p *report.Phase) report.Figure  { return p.ProxyRSSMB.Median }
func disk(p *report.Phase) report.Figure    { return p.ProxyDiskMB.Median }

func p99Of(class string) measure {
	return func(p *report.Phase) report.Figure { return classOf(p, class).P99Ms }
}

func p50FloorsOf(class string) measure {
	return func(p *report.Phase) report.Figure { return classOf(p, class).P50Floors }
}

func p99FloorsOf(class string) measure {
	return func(p *report.Phase) report.Figure { return classOf(p, class).P99Floors }
}

// classOf lets no goal be met by a class that did not occur.
func classOf(p *report.Phase, name string) report.Class {
	if class := p.Classes[name]; class.Count > 0 {
		return class
	}
	never := report.Never()
	return report.Class{P99Ms: never, P50Floors: never, P99Floors: never, P50RegionalFloors: never, P99RegionalFloors: never}
}

// last stands for the number of the last phase.
const last = 0

// in takes a measure in one phase, counted from 1.
func in(phase int, m measure) func(*report.Report) report.Figure {
	return func(r *report.Report) report.Figure {
		switch {
		case phase > len(r.Phases):
			return report.Never()
		case phase == last:
			return m(&r.Phases[len(r.Phases)-1])
		}
		return m(&r.Phases[phase-1])
	}
}

func ratio(phase, usual int, m measure) func(*report.Report) report.Figure {
	return func(r *report.Report) report.Figure {
		if base := in(usual, m)(r); base > 0 && !base.IsEndless() {
			return in(phase, m)(r) / base
		}
		return report.Never()
	}
}

func highest(m measure) func(*report.Report) report.Figure {
	return func(r *report.Report) (most report.Figure) {
		for i := range r.Phases {
			most = max(most, m(&r.Phases[i]))
		}
		return most
	}
}

// highestWhere takes a measure in the phases in which a fault begins, or else in the others. It is endless if there are none.
func highestWhere(faults bool, m measure) func(*report.Report) report.Figure {
	return func(r *report.Report) report.Figure {
		var figures []report.Figure
		var start report.Figure
		for i := range r.Phases {
			end := start + report.Figure(1000*r.Phases[i].Seconds)
			if faults == slices.ContainsFunc(r.Faults, func(f report.Fault) bool { return start <= f.AtMs && f.AtMs < end }) {
				figures = append(figures, m(&r.Phases[i]))
			}
			start = end
		}
		if len(figures) == 0 {
			return report.Never()
		}
		return slices.Max(figures)
	}
}

func longestStall(r *report.Report) (most report.Figure) {
	if len(r.Faults) == 0 {
		return report.Never()
	}
	for _, f := range r.Faults {
		most = max(most, f.StallMs)
	}
	return most
}

func saleWrites(p *report.Phase) (sum report.Figure) {
	for name, class := range p.Classes {
		if strings.HasPrefix(name, "sale_") {
			sum += class.WritesPerS
		}
	}
	return sum
}

func unanswered(r *report.Report) (n report.Figure) {
	for i, p := range r.Phases {
		for name, class := range p.Classes {
			stranded := r.Run.Workload == "sudden-tenth" && i == 2
			shed := r.Run.Workload == "overload" && strings.HasPrefix(name, "sale_")
			if !stranded && !shed {
				n += report.Figure(class.Unanswered)
			}
		}
	}
	return n
}

func heldBack(r *report.Report) (n report.Figure) {
	for _, p := range r.Phases {
		n += report.Figure(p.HeldBack)
	}
	return n
}

func longestAttempt(p *report.Phase) report.Figure {
	if p.LongestAttemptMs == 0 { // the report is older than the field
		return report.Never()
	}
	return p.LongestAttemptMs
}

const (
	recovered = "checkout p99: last phase ÷ first"
	longest   = "longest checkout, ms"
	stall     = "longest stall, ms"
)

var goals = []goal{
	{workload: "rolling-deploy", text: "checkout p99: during the deploy ÷ before", figure: ratio(2, 1, checkoutP99), limit: 1.5},
	{workload: "rolling-deploy", text: longest, figure: highest(checkoutMax), limit: 3000},
	{workload: "rolling-deploy", text: recovered, figure: ratio(last, 1, checkoutP99), limit: 1.25},
	{workload: "flapping-region", text: "checkout p99 in the slow phase, ms", figure: in(2, checkoutP99), limit: 1500},
	{workload: "flapping-region", text: stall, figure: longestStall, limit: 5000},
	{workload: "flapping-region", text: recovered, figure: ratio(last, 1, checkoutP99), limit: 1.25},
	{workload: "sudden-tenth", text: "over 1 s in the third phase, %", limit: 3,
		figure: in(3, func(p *report.Phase) report.Figure { return report.Figure(100 * p.Over1sShare) })},
	{workload: "sudden-tenth", text: "longest attempt in the third phase, on any shelf, ms", figure: in(3, longestAttempt), limit: 1500},
	{workload: "sudden-tenth", text: recovered, figure: ratio(last, 1, checkoutP99), limit: 1.25},
	{workload: "baskets", text: "checkout p99 of the worse phase, ms", figure: highest(checkoutP99), limit: 400},
	{workload: "watched-sale", text: "`sale_checkout` p99 in the last phase, ms", figure: in(last, p99Of("sale_checkout")), limit: 100},
	{workload: "stutter", text: "`sale_checkout` p99: from 5 s on ÷ usual", figure: ratio(last, 2, p99Of("sale_checkout")), limit: 1.5},
	{workload: "stutter", text: "`sale_hold` p99: from 5 s on ÷ usual", figure: ratio(last, 2, p99Of("sale_hold")), limit: 1.5},
	{workload: "overload", text: "`regional_read` p99 beside the sale, ms", figure: in(2, p99Of("regional_read")), limit: 20},
	{workload: "overload", text: "`regional_checkout` p99 beside the sale, floors", figure: in(2, p99FloorsOf("regional_checkout")), limit: 2},
	{workload: "overload", text: "sale writes a second", figure: in(2, saleWrites), limit: 24000, atLeast: true},
	{workload: "overload", text: "longest attempt in the sale, served or refused, ms", figure: in(2, longestAttempt), remark: true},
	{workload: "holder-loss", text: stall, figure: longestStall, limit: 1500},
	{workload: "churn", text: stall, figure: longestStall, limit: 1500},
	{workload: "hot-block", text: longest, figure: highest(checkoutMax), limit: 750},
	{workload: "gridlock", text: longest, figure: highest(checkoutMax), limit: 750},
	{workload: "global-on-sale", text: longest, figure: highest(checkoutMax), limit: 750},
	{workload: "peak", text: longest, figure: highest(checkoutMax), limit: 750},
	{workload: "peak", text: "`regional_checkout` p99 at peak, ms", figure: in(last, p99Of("regional_checkout")), asBefore: true},
	{workload: "peak", text: "CPU µs an operation at peak", asBefore: true,
		figure: in(last, func(p *report.Phase) report.Figure { return p.CPUUsPerOp })},
}

// level is the growth that a long run may end with.
const level = 1.2

// minute is the number of its phase in ten-minutes, which begins with a ramp.
func minute(n int) int { return n + 1 }

// furtherGoals are those that the series for bad days does not judge. They go by the names of runs, since several play the same workload.
var furtherGoals = []goal{
	{workload: "record-sale", text: "checkout p99 in a phase without faults, ms", figure: highestWhere(false, checkoutP99), limit: 500},
	{workload: "record-sale", text: "checkout p99 in a phase with faults, ms", figure: highestWhere(true, checkoutP99), limit: 3000},
	{workload: "record-sale", text: longest, figure: highest(checkoutMax), limit: 10_000},
	{workload: "record-sale", text: "operations never answered", figure: unanswered},
	{workload: "brownout", text: "`sale_checkout` p99 amid the faults, ms", figure: highestWhere(true, p99Of("sale_checkout")), limit: 1500},
	{workload: "brownout", text: longest, figure: highest(checkoutMax), limit: 3000},
	{workload: "crash-waves", text: "checkout p99 of the worst phase, ms", figure: highest(checkoutP99), limit: 3000},
	{workload: "crash-waves", text: longest, figure: highest(checkoutMax), limit: 10_000},
	{workload: "ten-minutes", text: "checkout p99: tenth minute ÷ first", figure: ratio(last, minute(1), checkoutP99), limit: level},
	{workload: "ten-minutes", text: "traffic: tenth minute ÷ first", figure: ratio(last, minute(1), traffic), limit: level},
	// Receipts pile up for five minutes.
	{workload: "ten-minutes", text: "memory: tenth minute ÷ sixth", figure: ratio(last, minute(6), memory), limit: level},
	{workload: "ten-minutes", text: "disk: tenth minute ÷ sixth", figure: ratio(last, minute(6), disk), limit: level},
	{workload: "peak", text: "checkout p99, ms", figure: in(last, checkoutP99), limit: 220},
	{workload: "peak", text: "`regional_checkout` p50, floors", figure: in(last, p50FloorsOf("regional_checkout")), limit: 1.5},
	{workload: "peak", text: "`regional_checkout` p99, floors", figure: in(last, p99FloorsOf("regional_checkout")), limit: 2.5},
	{workload: "peak", text: "`regional_hold` p99, floors", figure: in(last, p99FloorsOf("regional_hold")), limit: 2.5},
	{workload: "peak", text: "`remote_checkout` p99, ms", figure: in(last, p99Of("remote_checkout")), limit: 350},
	{workload: "peak", text: "`regional_read` p99, ms", figure: in(last, p99Of("regional_read")), limit: 10},
	{workload: "region-loss", text: stall, figure: longestStall, limit: 5000},
	{workload: "global-on-sale-allotted", text: "`sale_checkout` p50, regional floors", limit: 1.5,
		figure: in(last, func(p *report.Phase) report.Figure { return classOf(p, "sale_checkout").P50RegionalFloors })},
	{workload: "global-on-sale-allotted", text: "`sale_checkout` p99, regional floors", limit: 3,
		figure: in(last, func(p *report.Phase) report.Figure { return classOf(p, "sale_checkout").P99RegionalFloors })},
	{workload: "expiring-holds", text: "lateness of releases p99, ms", figure: followUpLateness, limit: 2000},
	{workload: "expiring-holds", text: "checkout p99: during the releases ÷ before", figure: ratio(3, 2, checkoutP99), limit: 1.5},
	{workload: "watchers", text: "watchers' lag p99, ms", figure: in(last, watchersLag), limit: 400},
	{workload: "backup", text: "the backup, s", figure: ofBackup(func(b *report.Backup) report.Figure { return b.Seconds }), limit: 60},
	{workload: "backup", text: "how far its cut was from one instant, ms", figure: ofBackup(func(b *report.Backup) report.Figure { return b.OverlapMs })},
	{workload: "backup", text: "checkout p99: during the backup ÷ before", limit: 1.25,
		figure: ofBackup(func(b *report.Backup) report.Figure { return b.CheckoutP99Ms / b.CheckoutP99BeforeMs })},
}

func followUpLateness(r *report.Report) report.Figure {
	if r.FollowUps == nil {
		return report.Never()
	}
	return r.FollowUps.LateP99Ms
}

func watchersLag(p *report.Phase) report.Figure {
	if p.Watch == nil {
		return report.Never()
	}
	return p.Watch.LagP99Ms
}

func ofBackup(figure func(*report.Backup) report.Figure) func(*report.Report) report.Figure {
	return func(r *report.Report) report.Figure {
		if r.Backup == nil {
			return report.Never()
		}
		return figure(r.Backup)
	}
}

// allGoals ends each workload's goals with those that all have.
func allGoals() (all []goal) {
	for i, g := range goals {
		all = append(all, g)
		if slices.ContainsFunc(goals[i+1:], func(later goal) bool { return later.workload == g.workload }) {
			continue
		}
		all = append(all,
			goal{workload: g.workload, text: "operations never answered", figure: unanswered},
			goal{workload: g.workload, text: "operations that a generator held back", figure: heldBack, remark: true})
	}
	return all
}
