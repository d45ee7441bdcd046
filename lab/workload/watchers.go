package workload

import (
	"errors"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// Watcher is a shopper who keeps a stream open on one block of a sale, and on its price book.
type Watcher struct {
	Region, Proxy int
	Keys          [2]object.Key
	// It watches in the phases from First up to Last, which count from 0.
	First, Last int
}

// WithWatchers returns a copy of the workload in which each phase's first sale has so many watchers.
func (w *Workload) WithWatchers(count int) (*Workload, error) {
	out := *w
	out.Phases = slices.Clone(w.Phases)
	found := false
	for i := range out.Phases {
		if p := &out.Phases[i]; len(p.Sales) > 0 {
			p.Sales = slices.Clone(p.Sales)
			p.Sales[0].Watchers = count
			found = true
		}
	}
	if !found || count < 0 {
		return nil, errors.New("watchers need a workload with a sale, and cannot be fewer than none")
	}
	return &out, nil
}

// Watchers lists those of all shares. Each proxy's are dealt over the sale's blocks. One that
// the next phase would have too keeps its stream.
func (l *Layout) Watchers() (all []Watcher) {
	var open map[Watcher][]int // positions in all, by proxy and keys
	for phase, p := range l.Phases {
		next := map[Watcher][]int{}
		for _, sale := range p.Sales {
			for _, w := range l.watchersOf(sale) {
				at := len(all)
				if kept := open[w]; len(kept) > 0 {
					at = kept[0]
					open[w] = kept[1:]
				} else {
					all = append(all, Watcher{w.Region, w.Proxy, w.Keys, phase, phase})
				}
				all[at].Last = phase
				next[w] = append(next[w], at)
			}
		}
		open = next
	}
	return all
}

// DealWatchers makes n shares, of the proxies that have watchers. Those have about as many each.
func (l *Layout) DealWatchers(n int) []Share {
	if n == 0 {
		return nil
	}
	shares := make([]Share, n)
	for i := range shares {
		shares[i] = l.Whole()
	}
	dealt := map[[2]int]bool{}
	for _, w := range l.Watchers() {
		if seat := [2]int{w.Region, w.Proxy}; !dealt[seat] {
			share := shares[len(dealt)%n]
			share[w.Region] = append(share[w.Region], w.Proxy)
			dealt[seat] = true
		}
	}
	return shares
}

func (l *Layout) watchersOf(sale Sale) (watchers []Watcher) {
	outlets, event := l.outlets(sale), sale.Event%l.Events
	blocks := min(max(sale.Blocks, 1), l.BlocksPerEvent)
	for i := range sale.Watchers {
		outlet, turn := i%len(outlets), i/len(outlets)
		keys := [2]object.Key{object.Key(l.blockKey(event, (outlet+turn)%blocks)), object.Key(l.pricesKey(event))}
		watchers = append(watchers, Watcher{Region: outlets[outlet].region, Proxy: outlets[outlet].proxy, Keys: keys})
	}
	return watchers
}
