package report

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/halden-market/fletch/lab/workload"
)

// Phases works out the waits and rates of every phase. Charge adds the costs.
func Phases(w *workload.Workload, samples []Sample) []Phase {
	phases := make([]Phase, len(w.Phases))
	var all sync.WaitGroup
	for i := range phases {
		all.Go(func() {
			t := newTally(w.Start(i), w.Start(i+1))
			for j := range samples {
				t.add(&samples[j])
			}
			phases[i] = t.phase()
		})
	}
	all.Wait()
	return phases
}

// LongAttempt is the time within which an attempt should end even if its objects are out of reach.
const LongAttempt = 1500 * time.Millisecond

// tally sorts the samples of one phase.
type tally struct {
	start, end   time.Duration
	counts       Phase
	late         series
	admitted     series // of checkouts
	sent, over1s int
	classes      map[workload.Class]*classTally
}

type classTally struct {
	counts             Class
	writes             int
	floors, rejected   series
	regionalFloors     series
	bySecond, byRegion []series
}

func newTally(start, end time.Duration) *tally {
	t := &tally{start: start, end: end, classes: map[workload.Class]*classTally{}}
	t.counts.Over1sByRegion = map[string]int{}
	t.counts.Timeline.Answered = make([]int, int(math.Ceil((end - start).Seconds())))
	t.counts.Timeline.Offered = make([]int, len(t.counts.Timeline.Answered))
	t.counts.Timeline.Over1s = make([]int, len(t.counts.Timeline.Answered))
	return t
}

func (t *tally) second(at time.Duration) (second int, within bool) {
	return int((at - t.start) / time.Second), t.start <= at && at < t.end
}

func (t *tally) class(c workload.Class) *classTally {
	if t.classes[c] == nil {
		t.classes[c] = &classTally{bySecond: make([]series, len(t.counts.Timeline.Answered)), byRegion: make([]series, math.MaxUint8+1)}
	}
	return t.classes[c]
}

func (t *tally) add(s *Sample) {
	if second, within := t.second(s.end()); within && s.answered() {
		t.counts.Timeline.Answered[second]++
		if !s.Rejected && s.Class.Activity != workload.Reading {
			t.class(s.Class).writes++
		}
		if s.Class.Activity == workload.Buying {
			t.admitted = append(t.admitted, float64(s.AdmittedMs))
		}
	}
	if _, within := t.second(s.Due + time.Duration(s.Late)*time.Microsecond); within {
		t.sent++
	}
	second, within := t.second(s.Due)
	if !within {
		return
	}
	t.counts.Timeline.Offered[second]++
	if s.Wait > MicrosOf(time.Second) {
		t.over1s++
		t.counts.Timeline.Over1s[second]++
		t.counts.Over1sByRegion[workload.RegionName(int(s.Region))]++
	}
	t.late = append(t.late, s.Late.ms())
	t.counts.LongestAttemptMs = max(t.counts.LongestAttemptMs, Figure(s.AttemptMs))
	if s.AttemptMs > MillisOf(LongAttempt) {
		t.counts.LongAttempts++
	}
	t.counts.Retries += max(int(s.Attempts)-1, 0)
	t.counts.Throttled += int(s.Throttled)
	if s.Faulty {
		t.counts.ProcedureErrors++
	}
	if s.Crowded {
		t.counts.CrowdedCarts++
	}
	if s.HeldBack {
		t.counts.HeldBack++
	}
	t.class(s.Class).add(s, second)
}

func (c *classTally) add(s *Sample, second int) {
	wait := s.Wait.ms()
	if !s.answered() {
		c.counts.Unanswered++
	} else if s.Rejected {
		c.rejected = append(c.rejected, wait)
		if !s.Outlasted && (s.Class.Activity == workload.Buying || s.Class.Activity == workload.Holding) {
			return
		}
	}
	c.bySecond[second] = append(c.bySecond[second], wait)
	c.byRegion[s.Region] = append(c.byRegion[s.Region], wait)
	if s.AskedAgain {
		c.counts.AskedAgain++
	}
	if s.RegionalFloorMs > 0 {
		c.regionalFloors = append(c.regionalFloors, wait/float64(s.RegionalFloorMs))
	}
	if s.FloorMs > 0 {
		c.floors = append(c.floors, wait/float64(s.FloorMs))
	}
}

func (t *tally) phase() Phase {
	p := t.counts
	p.Seconds = (t.end - t.start).Seconds()
	p.Classes = map[string]Class{}
	p.Timeline.P99Ms = map[string][]Figure{}
	bySecond := make([]series, len(p.Timeline.Answered)) // of checkouts
	for class, c := range t.classes {
		p.Classes[class.String()], p.Timeline.P99Ms[class.String()] = c.class(p.Seconds), p99s(c.bySecond)
		p.Unanswered += c.counts.Unanswered
		if class.Activity == workload.Buying {
			for second, waits := range c.bySecond {
				bySecond[second] = append(bySecond[second], waits...)
			}
		}
	}
	p.Timeline.CheckoutP99Ms = p99s(bySecond)
	checkouts := slices.Concat(bySecond...)
	p.CheckoutP50Ms, p.CheckoutP99Ms, p.CheckoutMaxMs = checkouts.quantile(0.5), checkouts.quantile(0.99), checkouts.quantile(1)
	p.Lateness = Lateness{t.late.quantile(0.5), t.late.quantile(0.99), t.late.quantile(1)}

	offered := float64(len(t.late))
	p.OfferedPerS = Figure(offered / p.Seconds)
	p.SentPerS = Figure(float64(t.sent) / p.Seconds)
	p.CheckoutsPerS = Figure(float64(len(t.admitted)) / p.Seconds)
	p.AdmittedCheckoutP99Ms = t.admitted.quantile(0.99)
	p.AnsweredShare = 1 - ratio(float64(p.Unanswered), offered)
	p.Over1sShare = ratio(float64(t.over1s), offered)
	for _, n := range p.Timeline.Answered {
		p.AnsweredPerS += Figure(float64(n) / p.Seconds)
	}
	return p
}

func (c *classTally) class(seconds float64) Class {
	out, waits := c.counts, slices.Concat(c.bySecond...)
	out.Count, out.Rejected, out.WritesPerS = len(waits), len(c.rejected), Figure(float64(c.writes)/seconds)
	out.P50Ms, out.P99Ms, out.P999Ms, out.MaxMs = waits.quantile(0.5), waits.quantile(0.99), waits.quantile(0.999), waits.quantile(1)
	out.P50Floors, out.P99Floors = c.floors.quantile(0.5), c.floors.quantile(0.99)
	out.P50RegionalFloors, out.P99RegionalFloors = c.regionalFloors.quantile(0.5), c.regionalFloors.quantile(0.99)
	out.RejectedP99Ms = c.rejected.quantile(0.99)
	out.Worst10sP99Ms = worstWindow(c.bySecond, 10)
	for region, waits := range c.byRegion {
		if p99 := waits.quantile(0.99); p99 > out.WorstRegionP99Ms {
			out.WorstRegionP99Ms, out.WorstRegion = p99, workload.RegionName(region)
		}
	}
	return out
}

func p99s(bySecond []series) []Figure {
	figures := make([]Figure, len(bySecond))
	for second, waits := range bySecond {
		figures[second] = waits.quantile(0.99)
	}
	return figures
}

// worstWindow is the highest p99 of any run of width seconds. Only the slowest
// hundredth of a window, and one more, can matter, so it merges only the tails.
func worstWindow(bySecond []series, width int) (worst Figure) {
	for _, waits := range bySecond {
		slices.Sort(waits)
	}
	for first := range max(len(bySecond)-width, 0) + 1 {
		window, n := bySecond[first:min(first+width, len(bySecond))], 0
		for _, waits := range window {
			n += len(waits)
		}
		keep := n/100 + 1
		var tails series
		for _, waits := range window {
			tails = append(tails, waits[max(len(waits)-keep, 0):]...)
		}
		slices.Sort(tails)
		if n > 0 {
			worst = max(worst, Figure(tails[len(tails)-keep]))
		}
	}
	return worst
}

// Stall is the longest wait of any operation that was pending at some time, or
// due in the 10 s after it.
func Stall(samples []Sample, at time.Duration) Figure {
	var longest Micros
	for i := range samples {
		if s := &samples[i]; s.end() >= at && s.Due <= at+10*time.Second {
			longest = max(longest, s.Wait)
		}
	}
	return Figure(longest.ms())
}

// Cost is what one proxy used and did during a phase.
type Cost struct {
	Proxy                                                     string
	CPU                                                       time.Duration
	PeakRSS, Disk                                             int64 // bytes
	WANBytes, Moves, Visits, Migrations, Elections, Handovers float64
	JWTChecks                                                 float64
	// PID is that of its process at the phase's end, or 0 if it had none.
	PID int
	// CoreSeconds is how long its one serial thread was busy, and PacedSeconds how long that put its rounds off.
	CoreSeconds, PacedSeconds float64
	// KernelSeconds is the part of CPU that was the kernel's. ReadySeconds is how long its threads waited for a processor, and SyncSeconds its logs for their disk.
	KernelSeconds, ReadySeconds, SyncSeconds float64
	// Traces is empty unless the run asks for them.
	Traces []Trace
	// Stolen is the share of the time wanted by the proxy's machine that its host gave to others.
	Stolen float64
	// Refusals counts the operations that it answered with 429 or 503, by reason.
	Refusals map[string]float64
}

// Charge adds to a phase what it cost the proxies.
func (p *Phase) Charge(costs []Cost) {
	var sum Cost
	for _, c := range costs {
		sum.CPU += c.CPU
		sum.WANBytes += c.WANBytes
		sum.Moves += c.Moves
		sum.JWTChecks += c.JWTChecks
		sum.Visits += c.Visits
		sum.Migrations += c.Migrations
		sum.Elections += c.Elections
		sum.Handovers += c.Handovers
	}
	answered := float64(p.AnsweredPerS) * p.Seconds
	p.CPUUsPerOp = Figure(ratio(float64(sum.CPU.Microseconds()), answered))
	p.OpsPerCoreS = Figure(ratio(answered, sum.CPU.Seconds()))
	p.WANBytesPerOp = Figure(ratio(sum.WANBytes, answered))
	p.JWTChecksPerS = Figure(sum.JWTChecks / p.Seconds)
	p.MovesPerS, p.VisitsPerS = Figure(sum.Moves/p.Seconds), Figure(sum.Visits/p.Seconds)
	p.Migrations, p.Elections, p.Handovers = int(sum.Migrations), int(sum.Elections), int(sum.Handovers)

	ran := slices.DeleteFunc(slices.Clone(costs), func(c Cost) bool { return c.PeakRSS == 0 })
	p.ProxyCores = spread(ran, func(c Cost) float64 { return c.CPU.Seconds() / p.Seconds })
	p.CoreBusyShare = spread(ran, func(c Cost) float64 { return c.CoreSeconds / p.Seconds })
	p.ProxyRSSMB = spread(ran, func(c Cost) float64 { return float64(c.PeakRSS) / (1 << 20) })
	p.ProxyDiskMB = spread(ran, func(c Cost) float64 { return float64(c.Disk) / (1 << 20) })
	p.StolenShare = spread(ran, func(c Cost) float64 { return c.Stolen })
	p.MaxRSSMB = p.ProxyRSSMB.Max
	p.Time = timeUse(costs, p.Seconds)
}

func spread(costs []Cost, of func(Cost) float64) Spread {
	if len(costs) == 0 {
		return Spread{}
	}
	slices.SortFunc(costs, func(a, b Cost) int { return cmp.Compare(of(a), of(b)) })
	busiest := costs[len(costs)-1]
	return Spread{Median: Figure(of(costs[len(costs)/2])), Max: Figure(of(busiest)), Busiest: busiest.Proxy}
}
