// Package costs measures what an operation costs the cores of a whole cluster,
// with no kernel in the way. Time is simulated, so everything but the
// microseconds is the same on any machine. See journal/core-costs.md.
//
//	go test ./lab/costs -bench . -benchtime 1x
package costs

import (
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/workload"
)

const (
	warmUp  = 2 * time.Second
	timeout = 10 * time.Second
)

// BenchmarkOrdinary has a round for nearly every input.
func BenchmarkOrdinary(b *testing.B) { measure(b, "peak", 0, 375, 20*time.Second, 0) }

// BenchmarkCapacity has the load and the rounds of proxies that are full.
func BenchmarkCapacity(b *testing.B) {
	measure(b, "peak", 0, 6000, 4*time.Second, 2*time.Millisecond)
}

// BenchmarkHotBlock has one holder take 12,000 writes a second.
func BenchmarkHotBlock(b *testing.B) {
	measure(b, "overload", 15000, 100, 6*time.Second, time.Millisecond)
}

// BenchmarkSale has each proxy send a hot block what it would as one of 40.
func BenchmarkSale(b *testing.B) { measure(b, "overload", 1875, 375, 10*time.Second, 0) }

// measure plays a workload's second phase, at a rate for its sale and one for each proxy.
func measure(b *testing.B, name string, sale, each float64, length, gap time.Duration) {
	w, err := workload.Read("../../workloads/" + name + ".json")
	must(b, err)
	w = w.Adjust(workload.Adjustment{Scale: 0.1})
	w.Phases = w.Phases[1:2]
	phase := &w.Phases[0]
	phase.Rate, phase.Seconds = each*regions*perRegion, (warmUp + length).Seconds()
	for i := range phase.Sales {
		phase.Sales[i].Rate = sale
	}
	layout, err := w.Lay(regions, perRegion)
	must(b, err)
	layout.UsePlainShop()
	for b.Loop() {
		c := start(b)
		c.stock(b, layout)
		c.gap = gap
		c.play(b, layout)
	}
}

func (c *cluster) stock(b *testing.B, layout *workload.Layout) {
	for i, n := range c.nodes {
		for op := range layout.Stock(n.region, i/regions) {
			c.submit(op, func(a node.Answer) {
				if a.Outcome.Status != object.Succeeded {
					b.Fatal(a.Outcome.Detail)
				}
			})
			c.advanceTo(c.now + step)
		}
	}
	c.advanceTo(c.now + 5*time.Second)
}

func (c *cluster) submit(op *workload.Op, done func(node.Answer)) {
	n := c.node(op.Region, op.Proxy)
	op.ID = object.NewOpID(c.clock().Wall, uint64(n.id)<<8|uint64(len(n.calls)), uint64(c.rounds)<<16)
	n.calls = append(n.calls, func() {
		if op.IsRead() {
			n.core.Read(op.Keys[0], node.Reader{}, timeout, done)
		} else {
			n.core.Submit(&op.Operation, timeout, done)
		}
	})
}

func (c *cluster) play(b *testing.B, layout *workload.Layout) {
	shoppers, began := layout.Shoppers([]int{0, 1, 2, 3, 4}), c.now
	var before reading
	var reads, writes waits
	for arrival := range shoppers.Arrivals() {
		c.advanceTo(began + arrival.Due)
		if arrival.Due >= warmUp && before.cpu == 0 {
			runtime.GC()
			before = c.restart()
			reads = nil
			writes = nil
		}
		op, kind := shoppers.Ask(arrival), &writes
		if op.IsRead() {
			kind = &reads
		}
		c.submit(op, func(a node.Answer) {
			shoppers.Done(op, a.Outcome.Status, c.now-began)
			if a.Outcome.Status.Ran() {
				*kind = append(*kind, c.now-began-arrival.Due)
			}
		})
	}
	c.report(b, before, len(reads)+len(writes))
	b.ReportMetric(reads.mean(), "ms/read")
	b.ReportMetric(writes.mean(), "ms/write")
}

// waits are in simulated time. They show whether a saving was paid for with delay.
type waits []time.Duration

func (w waits) mean() (milliseconds float64) {
	for _, wait := range w {
		milliseconds += wait.Seconds() * 1000 / float64(len(w))
	}
	return milliseconds
}

// reading is what the process has used so far.
type reading struct {
	cpu time.Duration
	runtime.MemStats
}

func read() (r reading) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	r.cpu = time.Duration(usage.Utime.Nano())
	runtime.ReadMemStats(&r.MemStats)
	return r
}

// restart forgets what has been counted.
func (c *cluster) restart() reading {
	c.counts = counts{}
	for _, n := range c.nodes {
		n.busy = 0
	}
	return read()
}

func (c *cluster) report(b *testing.B, before reading, operations int) {
	after := read()
	var busy, busiest time.Duration
	for _, n := range c.nodes {
		busy, busiest = busy+n.busy, max(busiest, n.busy)
	}
	for unit, total := range map[string]int{
		"cpu-µs": int((after.cpu - before.cpu).Microseconds()), "round-µs": int(busy.Microseconds()), "busiest-µs": int(busiest.Microseconds()),
		"garbage-B": int(after.TotalAlloc - before.TotalAlloc), "mallocs": int(after.Mallocs - before.Mallocs),
		"rounds": c.rounds, "messages": c.messages, "packets": c.packets, "wire-B": c.bytes, "syncs": c.syncs,
	} {
		b.ReportMetric(float64(total)/float64(operations), unit+"/op")
	}
	runtime.GC()
	b.ReportMetric(float64(read().HeapAlloc>>20)/float64(len(c.nodes)), "live-MiB/proxy")
	b.ReportMetric(0, "ns/op")
}
