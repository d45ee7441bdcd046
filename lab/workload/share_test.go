package workload

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestDealtSharesMakeTheWholeWorkloadAndShareNoCart(t *testing.T) {
	const shares = 4
	l := lay(t, "flapping-region.json", Adjustment{Scale: 0.2, Seconds: 0.05}, 10, 8)
	l.Phases[0].Mix = Mix{OpenCart: 1, AbandonCart: 1, Checkout: 1}
	count := func(s *Shoppers) (all, busiestRegion float64) {
		for a := range s.Arrivals() {
			all++
			if a.source.town.region == 0 && a.source.sale == nil {
				busiestRegion++
			}
		}
		return all, busiestRegion
	}
	whole, wholeRegion := count(everyone(l))
	type cart struct{ region, number int }
	owners, dues, total := map[cart]int{}, map[time.Duration]bool{}, 0.0
	for i, share := range l.Deal(shares) {
		s := l.ShoppersOf(share)
		all, region := count(s)
		total += all
		near(t, "a share of the busiest region", region, wholeRegion/shares, 0.05)
		for a := range s.Arrivals() {
			op := s.Ask(a)
			s.Done(op, object.Succeeded, a.Due)
			dues[a.Due] = true
			c := cart{op.Region, op.Cart()}
			if owner, known := owners[c]; c.number >= 0 && known && owner != i {
				t.Fatalf("shares %d and %d both use %s", owner, i, op.Keys[0])
			}
			owners[c] = i
		}
	}
	near(t, "all shares' operations", total, whole, 0.02)
	near(t, "their different times of arrival", float64(len(dues)), total, 0.001)
}
