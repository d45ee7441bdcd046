package object

import (
	"testing"

	"github.com/halden-market/fletch/internal/sim/property"
)

func TestDatesKeepAllThatWasPutIn(t *testing.T) {
	property.Check(t, func(r *property.Rand) {
		date := func() Millis { return Millis(r.Between(1, 1_000_000)) }
		var sets [2]Dates
		var put []Millis
		for range r.Between(1, 20) {
			at, set := date(), &sets[r.Between(0, 1)]
			*set = set.With(Span{at, at}, date())
			put = append(put, at)
		}
		sum := sets[0].Union(sets[1], date())
		for _, at := range put {
			if !sum.Has(at) || at > sum.Last() {
				t.Fatalf("%v lacks %d", sum, at)
			}
		}
		if len(sum.Later) > maxSpans || !sum.Covers(sets[0]) {
			t.Fatalf("%v is the union of %v", sum, sets)
		}
	})
}

func TestDatesLeaveThePresentOutWhileClocksAreAhead(t *testing.T) {
	const now, minute, day = Millis(1_800_000_000_000), 60_000, 24 * 3_600_000
	d := Dates{}.With(Span{now - minute, now - minute}, now)
	if d.Later != nil {
		t.Errorf("right clocks made %v", d)
	}
	for i := range Millis(100) {
		at := now + day + i*minute
		d = d.With(Span{at, at}, now+i*minute)
	}
	if d.Has(now+100*minute) || d.Covers(Dates{Through: now}) {
		t.Errorf("%v shuts out the present", d)
	}
	if d = d.Union(Dates{}, now+2*day); d.Later != nil {
		t.Errorf("two days later it is still %v", d)
	}
}
