package workload

import (
	"errors"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// Watcher is a shopper who keeps a stream open on one block of a sale or all, and on its price book.
type Watcher struct {
	Region, Proxy int
	Keys          []object.Key // which she may share with others
	// VisitEvery is the mean time between the visitors that come to her proxy for her keys, or 0 if none do.
	VisitEvery time.Duration
	// It watches in the phases from First up to Last, which count from 0.
	First, Last int
}

// WatcherKind is the same for watchers who have the same keys at the same proxy.
type WatcherKind struct {
	region, proxy, keys int
	block               object.Key
	visitEvery          time.Duration
}

// Kind leaves out her phases.
func (w *Watcher) Kind() WatcherKind {
	return WatcherKind{w.Region, w.Proxy, len(w.Keys), w.Keys[0], w.VisitEvery}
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
	var open map[WatcherKind][]int // positions in all
	for phase, p := range l.Phases {
		next := map[WatcherKind][]int{}
		for _, sale := range p.Sales {
			for _, w := range l.watchersOf(sale) {
				at := len(all)
				if kept := open[w.Kind()]; len(kept) > 0 {
					at = kept[0]
					open[w.Kind()] = kept[1:]
				} else {
					w.First = phase
					all = append(all, w)
				}
				all[at].Last = phase
				next[w.Kind()] = append(next[w.Kind()], at)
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
	choices := [][]object.Key{nil}
	for block := range blocks {
		if block > 0 && !sale.WatchAll {
			choices = append(choices, nil)
		}
		last := &choices[len(choices)-1]
		*last = append(*last, object.Key(l.blockKey(event, block)))
	}
	for i := range choices {
		choices[i] = append(choices[i], object.Key(l.pricesKey(event)))
	}
	var visitEvery time.Duration
	if sale.Visitors > 0 {
		visitEvery = time.Duration(float64(sale.Watchers) / sale.Visitors * float64(time.Second))
	}
	for i := range sale.Watchers {
		outlet, turn := i%len(outlets), i/len(outlets)
		keys := choices[(outlet+turn)%len(choices)]
		watchers = append(watchers, Watcher{Region: outlets[outlet].region, Proxy: outlets[outlet].proxy, Keys: keys, VisitEvery: visitEvery})
	}
	return watchers
}
