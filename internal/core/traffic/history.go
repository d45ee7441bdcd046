package traffic

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// SampleEvery is the time that one sample covers.
	SampleEvery = 5 * time.Second
	// keptSamples is five minutes' worth.
	keptSamples = 60
	// maxOperations is how many kinds of operation a sample has, since every status carries them all.
	maxOperations = 12
)

// Sample is the whole cluster's traffic during SampleEvery.
type Sample struct {
	// End is on the clock of the atlas's leader.
	End time.Duration
	// Reporting counts the proxies whose traffic this is, and Proxies all that there are.
	Reporting, Proxies int
	// Rates are in operations a second.
	Rates [Outcomes]float32
	// Waits has the commonest operations first.
	Waits []Percentiles
}

// Percentiles sums up the waits of one kind of operation.
type Percentiles struct {
	Operation     string
	Count         uint64
	P50, P90, P99 time.Duration
}

// History adds tallies up into samples, and keeps the latest. The zero History is ready for use.
type History struct {
	samples []Sample // oldest first; shared with statuses, and so never changed in place

	// The sample under way.
	began   time.Duration
	proxies map[object.ProxyID]Tally // without their Waits
	waits   map[string]*Histogram
}

// Add takes a proxy's tally, which may be nil.
func (h *History) Add(from object.ProxyID, t *Tally) {
	if t == nil || t.Span <= 0 {
		return
	}
	if h.proxies == nil {
		h.proxies = map[object.ProxyID]Tally{}
		h.waits = map[string]*Histogram{}
	}
	sum := h.proxies[from]
	sum.Span += t.Span
	for outcome, count := range t.Counts {
		sum.Counts[outcome] += count
	}
	h.proxies[from] = sum
	for _, w := range t.Waits {
		if h.waits[w.Operation] == nil {
			h.waits[w.Operation] = new(Histogram)
		}
		h.waits[w.Operation].merge(w)
	}
}

// Tick ends the sample under way if it is due. Proxies counts those that should be reporting.
func (h *History) Tick(now time.Duration, proxies func() int) {
	h.began = cmp.Or(h.began, now)
	if now-h.began < SampleEvery {
		return
	}
	samples := h.samples
	if len(h.proxies) > 0 {
		sample := Sample{End: now, Reporting: len(h.proxies), Proxies: proxies(), Rates: h.rates(), Waits: h.percentiles()}
		samples = slices.Concat(samples[max(len(samples)+1-keptSamples, 0):], []Sample{sample})
	}
	*h = History{samples: samples, began: now}
}

// rates divides each proxy's counts by its own time. A sample has four of its reports or six, or
// lacks one that was lost, so counts over the sample's time would jump about.
func (h *History) rates() (rates [Outcomes]float32) {
	for _, id := range slices.Sorted(maps.Keys(h.proxies)) { // floats add up differently in another order
		sum := h.proxies[id]
		for outcome, count := range sum.Counts {
			rates[outcome] += float32(float64(count) / sum.Span.Seconds())
		}
	}
	return rates
}

func (h *History) percentiles() (all []Percentiles) {
	for operation, waits := range h.waits {
		all = append(all, Percentiles{operation, waits.count(), waits.percentile(50), waits.percentile(90), waits.percentile(99)})
	}
	slices.SortFunc(all, func(a, b Percentiles) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Operation, b.Operation))
	})
	return all[:min(len(all), maxOperations)]
}

// Samples returns those of the last minutes, oldest first. They must not be changed.
func (h *History) Samples() []Sample { return h.samples }
