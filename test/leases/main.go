// Leases plays a workload of the lab on the simulator, under each policy for read
// leases, and prints the waits. They are exact, and leave out the processor's time.
//
//	go run ./test/leases workloads/peak.json 0.1 0.3
//
// The numbers are the scale and the stretch of time. The only faults are kill,
// pause and leave (a handover) of an event's holder, and isolate of a region's hub.
package main

import (
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/lab/sim"
	"github.com/halden-market/fletch/internal/lab/workload"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/proxy"
	"github.com/halden-market/fletch/internal/wire"
)

const regions, proxies = 10, 4

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	adjustment := workload.Adjustment{Scale: must(strconv.ParseFloat(os.Args[2], 64)), Seconds: must(strconv.ParseFloat(os.Args[3], 64))}
	layout := must(must(workload.Read(os.Args[1])).Adjust(adjustment).Lay(regions, proxies))
	for policy, name := range []string{"none", "prudent", "eager"} {
		settings := atlas.DefaultSettings()
		settings.Leases = atlas.Leases(policy)
		c := must(sim.Start(sim.Options{Seed: layout.Seed, Regions: regions, Proxies: proxies, Settings: settings}))
		r := &run{Cluster: c, layout: layout, waits: map[string][]time.Duration{}}
		r.load()
		r.play()
		r.print(name)
	}
}

type run struct {
	*sim.Cluster
	layout *workload.Layout
	busy   int
	// Waits, and messages between regions other than Raft's, count from the second phase on.
	waits  map[string][]time.Duration
	abroad int
}

func (r *run) load() {
	r.Deploy("osaka-1", shop.Module, shop.Source)
	for i := range regions * proxies {
		at := time.Duration(0)
		for op := range r.layout.Stock(i/proxies, i%proxies) {
			r.busy++
			at += 5 * time.Millisecond
			r.After(at, func() { r.busy--; r.send(op, func(object.Status) {}) })
		}
	}
	r.finish()
	r.Advance(5 * time.Second)
}

func (r *run) finish() {
	if !r.Until(2*time.Minute, func() bool { return r.busy == 0 }) {
		log.Fatalf("%d operations were never answered", r.busy)
	}
}

// send tries the region's next proxy after each failure or second of silence.
func (r *run) send(op *workload.Op, done func(object.Status)) {
	op.ID = r.NewID()
	r.busy++
	over, tries := false, 0
	var try func()
	try = func() {
		if over {
			return
		}
		m, next := r.In(workload.RegionName(op.Region))[(op.Proxy+tries)%proxies], tries+1
		tries++
		again := func() {
			if tries == next {
				try()
			}
		}
		hear := func(a proxy.Answer) {
			if !a.Outcome.Status.Ran() {
				r.After(20*time.Millisecond, again)
			} else if !over {
				over, r.busy = true, r.busy-1
				done(a.Outcome.Status)
			}
		}
		if r.After(time.Second, again); op.IsRead() {
			m.Read(op.Keys[0], sim.Timeout, hear)
		} else {
			m.Submit(&op.Operation, sim.Timeout, hear)
		}
	}
	try()
}

func (r *run) play() {
	start, all := r.Now(), make([]int, regions)
	for i := range all {
		all[i] = i
	}
	r.Watch(func(from, to *sim.Machine, m wire.Message) bool {
		if from.Region != to.Region && r.Now() >= start+r.layout.Start(1) && strings.HasPrefix(sim.Kind(m), "wire.") {
			r.abroad++
		}
		return true
	})
	for i, phase := range r.layout.Phases {
		for _, f := range phase.Faults {
			r.After(r.layout.Start(i)+time.Duration(f.At*float64(time.Second)), func() { r.strike(f, phase.Sales[0].Event) })
		}
	}
	shoppers := r.layout.Shoppers(all)
	for arrival := range shoppers.Arrivals() {
		r.Advance(start + arrival.Due - r.Now())
		op := shoppers.Ask(arrival)
		r.send(op, func(status object.Status) {
			shoppers.Done(op, status, r.Now()-start)
			if status == object.Succeeded && arrival.Due >= r.layout.Start(1) {
				scope, _, _ := strings.Cut(op.Class.String(), "_")
				class := scope + " " + op.Kind.String()
				r.waits[class] = append(r.waits[class], r.Now()-start-arrival.Due)
			}
		})
	}
	r.finish()
}

func (r *run) strike(f workload.Fault, event int) {
	if f.Do == "isolate" {
		r.Isolate(r.Machine("frankfurt-1"))
		return
	}
	r.Machine("osaka-1").Where(object.Key(r.layout.CounterKey(event)), sim.Timeout, func(l proxy.Location) {
		switch holder := r.MachineOf(l.Path[len(l.Path)-1]); f.Do {
		case "kill":
			holder.Crash()
		case "pause":
			holder.Pause()
		default:
			holder.StepAside()
		}
	})
}

func (r *run) print(policy string) {
	var copies uint64
	for _, m := range r.Machines() {
		if m.Running() {
			copies += m.Core().Stats().CopyReads
		}
	}
	fmt.Printf("%s: %d reads from copies in all phases, %d messages between regions\n", policy, copies, r.abroad)
	for _, class := range slices.Sorted(maps.Keys(r.waits)) {
		waits := slices.Sorted(slices.Values(r.waits[class]))
		at := func(share float64) float64 { return waits[int(share*float64(len(waits)-1))].Seconds() * 1000 }
		fmt.Printf("  %-24s %7d  p50 %6.1f  p99 %6.1f  max %6.1f ms\n", class, len(waits), at(0.5), at(0.99), at(1))
	}
}
