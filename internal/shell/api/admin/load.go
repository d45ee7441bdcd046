package admin

import (
	"cmp"
	"slices"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/traffic"
	"github.com/halden-market/fletch/internal/shell/api/operations"
)

func describeTraffic(cluster *atlas.ClusterStatus) []client.TrafficSample {
	if cluster == nil {
		return nil
	}
	var samples []client.TrafficSample
	for _, s := range cluster.Traffic {
		sample := client.TrafficSample{
			AgeMs: (cluster.Now - s.End).Milliseconds(), Reporting: s.Reporting, Proxies: s.Proxies,
			Rates: map[string]float32{}, Waits: []client.Waits{},
		}
		for outcome, rate := range s.Rates {
			sample.Rates[traffic.Outcome(outcome).String()] = rate
		}
		for _, w := range s.Waits {
			sample.Waits = append(sample.Waits, client.Waits{Operation: w.Operation, Count: w.Count, P50Ms: operations.Millis(w.P50), P90Ms: operations.Millis(w.P90), P99Ms: operations.Millis(w.P99)})
		}
		samples = append(samples, sample)
	}
	return samples
}

// describeRefusals adds up what the proxies refuse. The highest priority comes first, and within it the commonest reason.
func (v view) describeRefusals(fullness []traffic.Fullness) (sums []client.Refusals) {
	most := map[traffic.Refusals]float32{} // at one proxy, by reason and priority
	for i, f := range fullness[:min(len(fullness), len(v.Proxies))] {
		for _, r := range f.Refusals {
			at := slices.IndexFunc(sums, func(sum client.Refusals) bool { return sum.Reason == r.Reason && string(sum.Priority) == r.Priority })
			if at < 0 {
				at = len(sums)
				sums = append(sums, client.Refusals{Reason: r.Reason, Priority: client.Priority(r.Priority)})
			}
			sums[at].Rate += r.Rate
			sums[at].Proxies++
			if kind := (traffic.Refusals{Reason: r.Reason, Priority: r.Priority}); r.Rate > most[kind] {
				most[kind] = r.Rate
				sums[at].MostAt = v.Proxies[i].Name
			}
		}
	}
	rank := func(r client.Refusals) int { return slices.Index(object.Priorities[:], string(r.Priority)) }
	slices.SortFunc(sums, func(a, b client.Refusals) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(b.Rate, a.Rate), cmp.Compare(a.Reason, b.Reason))
	})
	return sums
}
