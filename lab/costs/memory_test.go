package costs

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/lab/workload"
)

var (
	minutes     = flag.Int("minutes", 10, "of traffic in BenchmarkMemory")
	heapProfile = flag.String("heap-profile", "", "profile the live heap at the end of BenchmarkMemory into this `file`")
)

// BenchmarkMemory gives each proxy the objects and the traffic that it has at Halden's peak, for long
// enough that receipts expire as fast as they are made. After the loading and after each minute it prints
// what the cores have grown by, for each replica of an object. See journal/packed-objects.md.
func BenchmarkMemory(b *testing.B) {
	w, err := workload.Read("../../workloads/peak.json")
	must(b, err)
	w = w.Adjust(workload.Adjustment{Scale: regions * perRegion / 400.0})
	w.Phases = w.Phases[1:2]
	w.Phases[0].Seconds = 60*float64(*minutes) + 1
	layout, err := w.Lay(regions, perRegion)
	must(b, err)
	layout.UsePlainShop()
	for b.Loop() {
		c, shoppers := start(b), layout.Shoppers([]int{0, 1, 2, 3, 4})
		scales := scales{cluster: c, replicas: layout.Objects() * atlas.DefaultSettings().Replicas, empty: c.weigh()}
		fmt.Println("minute  live  resident  counted  ms/write  µs/op")
		c.stock(b, layout)
		scales.print(0, minute{})
		c.playMinutes(shoppers, scales.print)
		scales.report(b)
		runtime.KeepAlive(shoppers)
	}
}

// minute is what a minute's traffic has cost.
type minute struct {
	operations int
	writes     waits
	cpu        time.Duration
}

func (c *cluster) playMinutes(shoppers *workload.Shoppers, each func(number int, m minute)) {
	began, number, before := c.now, 1, read()
	var m minute
	for arrival := range shoppers.Arrivals() {
		c.advanceTo(began + arrival.Due)
		if arrival.Due >= time.Duration(number)*time.Minute {
			m.cpu = read().cpu - before.cpu
			each(number, m)
			m, before = minute{}, read()
			number++
		}
		m.operations++
		op := shoppers.Ask(arrival)
		c.submit(op, func(a node.Answer) {
			shoppers.Done(op, a.Outcome.Status, c.now-began)
			if !op.IsRead() {
				m.writes = append(m.writes, c.now-began-arrival.Due)
			}
		})
	}
}

// weight is the bytes of the heap without its garbage. Resident adds the gaps in its pages, and the collector's own tables.
type weight struct{ live, resident int }

func (c *cluster) weigh() weight {
	for i, due := range c.transit { // the network's spare room is not the cores'
		c.transit[i] = arrivals{append([]delivery(nil), due.deliveries...), append([]byte(nil), due.encoded...)}
	}
	runtime.GC() // a pool's contents outlast one collection
	debug.FreeOSMemory()
	stats := read()
	return weight{int(stats.HeapAlloc), int(stats.Sys - stats.HeapReleased)}
}

// scales compare a cluster with what it was while it had no objects.
type scales struct {
	*cluster
	replicas int
	empty    weight
}

func (s *scales) perReplica() weight {
	now := s.weigh()
	return weight{(now.live - s.empty.live) / s.replicas, (now.resident - s.empty.resident) / s.replicas}
}

// print also shows what the memory budget has counted, which should be about what is live.
func (s *scales) print(number int, m minute) {
	counted, wait := 0, m.writes.mean()
	for _, n := range s.nodes {
		counted += n.core.Stats().Memory
	}
	w := s.perReplica()
	fmt.Printf("%6d %5d %9d %8d %9.1f %6d\n", number, w.live, w.resident, counted/s.replicas, wait, int(m.cpu.Microseconds())/max(m.operations, 1))
}

func (s *scales) report(b *testing.B) {
	w := s.perReplica()
	b.ReportMetric(float64(w.live), "live-B/replica")
	b.ReportMetric(float64(w.resident), "resident-B/replica")
	b.ReportMetric(0, "ns/op")
	if *heapProfile != "" {
		file, err := os.Create(*heapProfile)
		must(b, err)
		must(b, pprof.WriteHeapProfile(file))
		must(b, file.Close())
	}
	runtime.KeepAlive(s.cluster)
}
