package draw

import (
	"fmt"
	"math"
	"slices"

	"github.com/halden-market/fletch/lab/workload"
)

// mostExcessRate is what ten generators can still send on time.
const mostExcessRate = 250_000

// trouble draws a workload's faults and excess load, within docs/guarantees.md:
//
//   - Every fault ends within its phase, and the fleet regains its size.
//   - At most one fault costs data, since nobody can say beforehand when the
//     replicas will have been rebuilt. It hits one proxy, or wipes one region.
//   - No proxy is killed in a workload that wipes a region, because a shelf may
//     then need an operator.
//
// Shelves may well be stranded until a fault ends.
type trouble struct {
	rng
	shop *workload.Workload

	lostData, killed, wipedRegion bool
}

func newTrouble(d rng, shop *workload.Workload) *trouble { return &trouble{rng: d, shop: shop} }

// disturb gives a phase excess load, faults or both.
func (t *trouble) disturb(p *workload.Phase) {
	if t.chance(0.3) {
		t.overload(p)
		if t.chance(0.5) {
			return
		}
	}
	n := 1 + t.IntN(min(3, int(p.Seconds/8)))
	length := p.Seconds / float64(n)
	for i := range n {
		// The gaps let restarted proxies come up, so that the next fault finds its target.
		p.Faults = append(p.Faults, t.episode(p, float64(i)*length+2, length-2)...)
	}
}

func (t *trouble) overload(p *workload.Phase) {
	if t.chance(0.6) {
		rush := t.sale(t.shop, t.magnitude(10_000, 50_000))
		rush.From = []string{"asia", "europe", "north-america"}
		p.Sales = append(slices.Clone(p.Sales), rush)
		return
	}
	usual := p.Rate
	if p.RampTo != nil {
		usual = *p.RampTo
	}
	p.RampTo = new(math.Round(min(usual*t.between(1.5, 3), mostExcessRate)))
	if t.chance(0.5) {
		p.Rate = *p.RampTo
		p.RampTo = nil
	}
}

// episode fills a stretch of a phase with one fault, which may come in waves or
// have a second one beside it.
func (t *trouble) episode(p *workload.Phase, start, length float64) []workload.Fault {
	if !t.lostData && t.chance(0.25) {
		return t.loss(p, start, length)
	}
	f := t.fault(p)
	waves := min(oneOf(t.rng, 1, 1, 2, 4, 8), int(length/4))
	period := length / float64(waves)
	var faults []workload.Fault
	for i := range waves {
		faults = append(faults, t.timed(f, start+float64(i)*period, period-1))
	}
	if f.Target != everyone && t.chance(0.3) {
		faults = append(faults, t.timed(t.second(f), start+1, length-1))
	}
	return faults
}

// timed has a fault start at some time, and end within some seconds.
func (t *trouble) timed(f workload.Fault, at, within float64) workload.Fault {
	f.At, f.For = tenths(at), new(tenths(within*t.between(0.3, 1)))
	return f
}

func tenths(seconds float64) float64 { return math.Floor(seconds*10) / 10 }

const everyone workload.Target = "random:100%"

// fault draws one that costs no data.
func (t *trouble) fault(p *workload.Phase) workload.Fault {
	f := t.action(workload.Kill, workload.Pause, workload.Isolate, workload.Slow, workload.Stutter, workload.Leave, workload.Join)
	switch {
	case f.Do == workload.Join:
		f.Target = t.percent(5)
	case f.Do == workload.Leave:
		f.Target = oneOf(t.rng, t.proxy(p), t.percent(5), t.percent(5))
	case f.Do == workload.Kill && t.chance(0.1):
		f.Target = everyone
	default:
		f.Target = oneOf(t.rng, t.proxy(p), t.region(p), t.percent(10))
	}
	return f
}

// second draws a small fault to go beside another. A slowed proxy has to answer the
// order that ends its slowness, and one that has joined the order to leave.
func (t *trouble) second(first workload.Fault) workload.Fault {
	f := t.action(workload.Kill, workload.Pause, workload.Isolate, workload.Stutter)
	if first.Do == workload.Slow || first.Do == workload.Join {
		f = t.action(workload.Stutter)
	}
	f.Target = workload.Target(fmt.Sprint("random:", 1+t.IntN(3)))
	return f
}

func (t *trouble) action(choices ...workload.Action) workload.Fault {
	f := workload.Fault{Do: oneOf(t.rng, choices...)}
	if f.Do == workload.Kill && t.wipedRegion {
		f.Do = workload.Pause
	}
	switch f.Do {
	case workload.Kill:
		t.killed = true
	case workload.Slow:
		f.Ms = t.magnitude(20, 600)
	case workload.Stutter:
		f.Ms = math.Round(t.between(20, 90))
	}
	return f
}

// loss draws the one fault that costs data.
func (t *trouble) loss(p *workload.Phase, start, length float64) []workload.Fault {
	t.lostData = true
	f := t.timed(workload.Fault{Do: oneOf(t.rng, workload.Wipe, workload.Rollback, workload.Kill), Target: t.proxy(p)}, start, length-1)
	switch {
	case f.Do == workload.Kill:
		replacement := workload.Fault{At: tenths(f.At + *f.For), Do: workload.Join, Target: "random:1"}
		f.For = nil
		return []workload.Fault{f, replacement}
	case f.Do == workload.Wipe && !t.killed && t.chance(0.4):
		f.Target = t.region(p)
		t.wipedRegion = true
	}
	return []workload.Fault{f}
}

func (t *trouble) proxy(p *workload.Phase) workload.Target {
	holder := workload.Target(fmt.Sprint("holder-of-event:", t.busyEvent(p)))
	return oneOf(t.rng, holder, holder, "root", "random:1")
}

func (t *trouble) region(p *workload.Phase) workload.Target {
	return oneOf(t.rng, workload.Target(fmt.Sprint("region-of-event:", t.busyEvent(p))), "region:random")
}

func (t *trouble) percent(most int) workload.Target {
	return workload.Target(fmt.Sprintf("random:%d%%", 1+t.IntN(most)))
}

// busyEvent is on sale, or else the most popular of the region that sends the most.
func (t *trouble) busyEvent(p *workload.Phase) int {
	if len(p.Sales) == 0 {
		return 0
	}
	return oneOf(t.rng, p.Sales...).Event
}
