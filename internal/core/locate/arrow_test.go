package locate_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/property"
)

func TestOldNewsNeverTurnsAnArrow(t *testing.T) {
	table := locate.NewArrows(100)
	table.Turn("a", object.Place{Shelf: 1, Moves: 5})
	table.Turn("a", object.Place{Shelf: 2, Moves: 4})
	if got := table.Place("a"); got.Shelf != 1 {
		t.Errorf("it points to %v", got)
	}
}

func TestAFullTableKeepsTheArrowsInUse(t *testing.T) {
	table, place := locate.NewArrows(100), object.Place{Shelf: 1, Moves: 1}
	table.Turn("used", place)
	for i := range 10_000 {
		table.Turn(object.Key(fmt.Sprint(i)), place)
		if i%20 == 0 && table.Place("used") != place || table.Len() > 100 {
			t.Fatalf("after %d arrows it has %d, and the one in use is %v", i, table.Len(), table.Place("used"))
		}
	}
}

func TestEveryReadLeavesOnceAndSoon(t *testing.T) {
	property.Check(t, func(r *property.Rand) {
		var reads locate.ReadMerger
		trips := map[object.Key]time.Duration{"a": 40 * time.Millisecond, "b": 200 * time.Millisecond}
		now, waiting := time.Second, map[*wire.Read]time.Duration{}
		sleep := func(until time.Duration) {
			for at, needed := reads.Wake(); needed && at <= until; at, needed = reads.Wake() {
				for _, batch := range reads.Due(at) {
					for _, read := range batch {
						if arrived, found := waiting[read]; !found || at < arrived || at-arrived > trips[read.Route.Key]/10 || read.Route.Key != batch[0].Route.Key {
							t.Fatalf("a read of %s from %v left at %v, with one of %s", read.Route.Key, arrived, at, batch[0].Route.Key)
						}
						delete(waiting, read)
					}
				}
			}
			now = until
		}
		for _, gap := range r.Ints(1, 100, 0, 6) {
			sleep(now + time.Duration(gap)*time.Millisecond)
			read := &wire.Read{Route: wire.Route{Key: property.Pick[object.Key](r, "a", "b")}}
			if !reads.Pass(read, trips[read.Route.Key], now) {
				waiting[read] = now
			}
		}
		if sleep(now + time.Second); len(waiting) > 0 {
			t.Fatalf("%d reads never left", len(waiting))
		}
	})
}
