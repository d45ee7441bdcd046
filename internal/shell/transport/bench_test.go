package transport

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measure sends batches of appends one at a time, and reports the CPU of all
// proxies on the way and how much later than due each batch arrived.
func measure(b *testing.B, c *cluster, to object.ProxyID, batch int, due time.Duration) {
	arrived, count := make(chan time.Time, 1), 0
	c.node(to).deliver = func(got []Envelope) {
		if count += len(got); count == batch {
			count = 0
			arrived <- time.Now()
		}
	}
	from := c.run().node(1)
	m := &replica.Message{Group: 12, Term: 3, Index: 1 << 20, Entries: []replica.Entry{{Data: make([]byte, 200)}}}
	var late []time.Duration
	cpu := cpuTime()
	b.ReportAllocs()
	for b.Loop() {
		sent := time.Now()
		for range batch {
			from.Send(to, m)
		}
		from.Flush()
		late = append(late, (<-arrived).Sub(sent)-due)
	}
	b.ReportMetric(float64(cpuTime()-cpu)/1e3/float64(b.N*batch), "cpu-µs/msg")
	slices.Sort(late)
	b.ReportMetric(float64(late[len(late)/2])/1e3, "p50-µs")
	b.ReportMetric(float64(late[len(late)*99/100])/1e3, "p99-µs")
}

func BenchmarkHop(b *testing.B) {
	for _, batch := range []int{1, 32} {
		b.Run(fmt.Sprint("direct/batch=", batch), func(b *testing.B) { measure(b, planCluster(b, "a", "a"), 2, batch, 0) })
		b.Run(fmt.Sprint("relayed/batch=", batch), func(b *testing.B) { measure(b, planCluster(b, "a", "a", "b", "b"), 4, batch, 0) })
	}
}

// BenchmarkEmulation reports the error of an emulated 10 ms.
func BenchmarkEmulation(b *testing.B) {
	c := planCluster(b, "osaka", "tokyo")
	c.emulate = true
	measure(b, c, 2, 1, 10*time.Millisecond)
}
