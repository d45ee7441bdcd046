package traffic

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

func three() int { return 3 }

func TestABucketIsCloseToItsWaits(t *testing.T) {
	for wait := time.Microsecond; wait < time.Minute; wait += wait/100 + 1 {
		var h Histogram
		h.Add(wait)
		if got := h.percentile(50); (got - wait).Abs() > max(wait*7/100, unit/2) {
			t.Fatalf("%v is counted as %v", wait, got)
		}
	}
	var h Histogram
	h.Add(time.Hour)
	if got := h.percentile(50); got < time.Minute {
		t.Errorf("an hour is counted as %v", got)
	}
}

// One small proxy is slow. An average of the proxies' percentiles would be far off.
func TestPercentilesAreThoseOfAllWaitsTogether(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var history History
	var all []time.Duration
	history.Tick(time.Minute, three)
	for id, load := range map[object.ProxyID][2]float64{1: {20000, 20e6}, 2: {9000, 35e6}, 3: {500, 900e6}} {
		var h Histogram
		for range int(load[0]) {
			wait := time.Duration(load[1] * math.Exp(random.NormFloat64()/2))
			h.Add(wait)
			all = append(all, wait)
		}
		history.Add(id, &Tally{Span: time.Second, Waits: []Waits{h.Pack("shop.checkout")}})
	}
	history.Tick(time.Minute+SampleEvery, three)
	slices.Sort(all)
	waits := history.Samples()[0].Waits[0]
	for percent, got := range map[int]time.Duration{50: waits.P50, 90: waits.P90, 99: waits.P99} {
		if want := all[len(all)*percent/100-1]; (got - want).Abs() > want*7/100 {
			t.Errorf("p%d is %v, not %v", percent, got, want)
		}
	}
}

func TestALostReportLeavesTheRateAloneAndASilentProxyShows(t *testing.T) {
	var history History
	for second := range 1000 {
		history.Tick(time.Duration(1+second)*time.Second, three)
		history.Add(1, &Tally{Span: time.Second, Counts: [Outcomes]uint32{Succeeded: 100, Error: 1}})
		if second%3 != 0 {
			history.Add(2, &Tally{Span: time.Second, Counts: [Outcomes]uint32{Succeeded: 50, Rejected: 7}})
		}
	}
	samples := history.Samples()
	if len(samples) != keptSamples || samples[keptSamples-1].End != 996*time.Second {
		t.Fatalf("%d samples are kept, up to %v", len(samples), samples[len(samples)-1].End)
	}
	for _, s := range samples {
		if s.Rates != [Outcomes]float32{Succeeded: 150, Rejected: 7, Error: 1} || s.Reporting != 2 || s.Proxies != 3 {
			t.Fatalf("%+v", s)
		}
	}
}
