package report

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

// Trace is one answered attempt, as its origin has timed it.
type Trace struct {
	Holder string
	Wait   time.Duration
	Stages []Stage // only a checkout's are kept
}

// Stage is a span of a trace, by its name in docs/monitoring.md.
type Stage struct {
	Name, Proxy string
	Length      time.Duration
}

// TimeUse says where a phase's time went: that of the checkouts, and that of the proxies.
type TimeUse struct {
	// Checkouts counts the traced ones. Typical is the tenth of them around the median, and Slowest the slowest hundredth.
	Checkouts int    `json:"checkouts"`
	Typical   Stages `json:"typical"`
	Slowest   Stages `json:"slowest"`
	// Proxies is in the order of RegionalP99Ms.
	Proxies []ProxyTime `json:"proxies"`
}

// Stages is the mean of some checkouts, in ms.
type Stages struct {
	Total   Figure            `json:"total"`
	ByStage map[string]Figure `json:"by_stage"`
	// ByProxy leaves out travel. It has only the proxies at which most time was spent.
	ByProxy map[string]Figure `json:"by_proxy"`
}

// ProxyTime is what one proxy did in each second.
type ProxyTime struct {
	Name string `json:"name"`
	// RegionalP99Ms is of its traced requests whose holder was in its own region, so that distance has no part in it.
	RegionalP99Ms Figure `json:"regional_p99_ms"`
	// These are seconds, summed over its threads: on a processor in its own code, in the kernel's, and ready but without one.
	Computing Figure `json:"computing"`
	Kernel    Figure `json:"kernel"`
	Ready     Figure `json:"ready"`
	// These are shares: of the time, for its serial thread's rounds and its logs' syncs, and of its machine's time, for its host.
	Serial  Figure `json:"serial"`
	Syncing Figure `json:"syncing"`
	Paced   Figure `json:"paced"`
	Stolen  Figure `json:"stolen"`
}

// namedProxies is the length of Stages.ByProxy.
const namedProxies = 5

// timeUse is nil if no checkout was traced.
func timeUse(costs []Cost, seconds float64) *TimeUse {
	var use TimeUse
	var checkouts []Trace
	for _, c := range costs {
		var regional series
		for _, t := range c.Traces {
			if len(t.Stages) > 0 {
				checkouts = append(checkouts, t)
			}
			if regionOf(t.Holder) == regionOf(c.Proxy) {
				regional = append(regional, float64(Ms(t.Wait)))
			}
		}
		use.Proxies = append(use.Proxies, ProxyTime{
			Name: c.Proxy, RegionalP99Ms: regional.quantile(0.99),
			Computing: Figure(max(c.CPU.Seconds()-c.KernelSeconds, 0) / seconds), Kernel: Figure(c.KernelSeconds / seconds), Ready: Figure(c.ReadySeconds / seconds),
			Serial: Figure(c.CoreSeconds / seconds), Syncing: Figure(c.SyncSeconds / seconds), Paced: Figure(c.PacedSeconds / seconds), Stolen: Figure(c.Stolen),
		})
	}
	n := len(checkouts)
	if n == 0 {
		return nil
	}
	slices.SortFunc(use.Proxies, func(a, b ProxyTime) int { return cmp.Compare(a.RegionalP99Ms, b.RegionalP99Ms) })
	slices.SortFunc(checkouts, func(a, b Trace) int { return cmp.Compare(a.Wait, b.Wait) })
	use.Checkouts, use.Typical, use.Slowest = n, meanStages(checkouts[n*45/100:n*55/100+1]), meanStages(checkouts[n*99/100:])
	return &use
}

// regionOf goes by the lab's names, such as osaka-2.
func regionOf(proxy string) string { return proxy[:max(strings.LastIndexByte(proxy, '-'), 0)] }

func meanStages(traces []Trace) Stages {
	mean, count := Stages{ByStage: map[string]Figure{}, ByProxy: map[string]Figure{}}, Figure(len(traces))
	for _, t := range traces {
		mean.Total += Ms(t.Wait) / count
		for _, s := range t.Stages {
			mean.ByStage[s.Name] += Ms(s.Length) / count
			if !strings.HasPrefix(s.Name, "travel") {
				mean.ByProxy[s.Proxy] += Ms(s.Length) / count
			}
		}
	}
	proxies := largestFirst(mean.ByProxy)
	for _, proxy := range proxies[min(namedProxies, len(proxies)):] {
		delete(mean.ByProxy, proxy)
	}
	return mean
}

func largestFirst(figures map[string]Figure) []string {
	return slices.SortedFunc(maps.Keys(figures), func(a, b string) int { return cmp.Or(cmp.Compare(figures[b], figures[a]), cmp.Compare(a, b)) })
}
