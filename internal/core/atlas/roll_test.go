package atlas

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

// Proxies 1 to 6 of ten are cut off, and are most by the atlas that they have. The others go on changing theirs.
func TestNoChangeOfProxiesDuringACutMakesASecondMajority(t *testing.T) {
	grow := func(a *Atlas, by int) {
		for range by {
			a.Proxies = append(a.Proxies, Proxy{ID: object.ProxyID(len(a.Proxies) + 1)})
		}
	}
	mark := func(n int, state ProxyState) func(*Atlas) {
		return func(a *Atlas) {
			for i := range n {
				a.Proxies[i].State = state
			}
		}
	}
	for name, c := range map[string]struct {
		change func(*Atlas)
		most   bool
	}{
		"five join":          {change: func(a *Atlas) { grow(a, 5) }},
		"all six are absent": {change: mark(6, Absent)},
		"five are removed":   {change: mark(5, Removed)},
		"all six are removed, so that nobody listens to them": {change: mark(6, Removed), most: true},
	} {
		a := &Atlas{Version: 1}
		grow(a, 10)
		a.Electorate().Reset()
		c.change(a)
		for range 3 {
			a = a.Edit()
			a.Electorate().Advance(func(id object.ProxyID) Version {
				if id <= 6 {
					return 1
				}
				return a.Version - 1
			})
		}
		if most := a.Electorate().Most(func(p *Proxy) bool { return p.ID > 6 }); most != c.most {
			t.Errorf("%s: the others count as most: %v", name, most)
		}
	}
}

// Six proxies of eleven had a revocation. Some of those return with old disks, and the rest of them are silent.
func TestWitnessesAllowForAnyNumberOfOldDisks(t *testing.T) {
	a := &Atlas{}
	for id := range object.ProxyID(11) {
		a.Proxies = append(a.Proxies, Proxy{ID: id + 1})
	}
	for answering := range object.ProxyID(12) {
		enough := a.Electorate().SureWitnesses(func(p *Proxy) bool { return p.ID <= answering }, func(p *Proxy) bool { return p.ID > 5 })
		if enough != (answering == 11) {
			t.Errorf("%d proxies are enough: %v", answering, enough)
		}
	}
}
