package controller

import (
	"time"

	"github.com/halden-market/fletch/internal/core/locate"
)

// updateRoundTrips takes in reported round trips that differ enough to matter, and reshapes the tree.
func updateRoundTrips(p *plan) {
	regions := p.next.Regions
	measured := samples(p)
	reshape := false
	for from := range regions {
		row := make([]time.Duration, len(regions))
		copy(row, regions[from].RoundTrips)
		for to, sample := range measured[from] {
			if sample != 0 && from != to && supersedes(sample, row[to]) {
				row[to] = sample
				reshape = true
			}
		}
		regions[from].RoundTrips = row
	}
	if reshape {
		p.amended = true
		for i, parent := range locate.Shape(len(regions), p.next.RoundTrip) {
			regions[i].Parent = parent
		}
	}
}

// samples has the least round trip that is reported for each pair of regions, or 0.
func samples(p *plan) [][]time.Duration {
	regions := len(p.next.Regions)
	least := make([][]time.Duration, regions)
	for i := range least {
		least[i] = make([]time.Duration, regions)
	}
	for _, proxy := range p.next.Proxies {
		roundTrips := p.news.proxy(proxy.ID).roundTrips
		for to, sample := range roundTrips[:min(len(roundTrips), regions)] {
			if known := least[proxy.Region][to]; sample != 0 && p.news.answers(&proxy) && (known == 0 || sample < known) {
				least[proxy.Region][to], least[to][proxy.Region] = sample, sample
			}
		}
	}
	return least
}

// supersedes reports whether a sample should replace a round trip. A lower figure is
// believed more readily, since noise only ever adds.
func supersedes(sample, old time.Duration) bool {
	return old == 0 || sample < old-old/25-time.Millisecond/2 || sample > old+old/4+5*time.Millisecond
}
