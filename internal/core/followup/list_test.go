package followup

import (
	"fmt"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

func BenchmarkSearchOfAFullShelfForAKey(b *testing.B) {
	x := newIndex()
	for i := range MaxOnShelf {
		keys := []object.Key{object.Key(fmt.Sprint("cart/", i)), object.Key(fmt.Sprint("block/", i%100))}
		x.add(&entry{FollowUp: &object.FollowUp{ID: object.NewOpID(object.Millis(i), 0, 0), Keys: keys}})
	}
	for b.Loop() {
		found, names := 0, naming("cart/123456")
		x.pending.Scan(func(e *entry) bool {
			if names(e) {
				found++
			}
			return true
		})
		if found != 1 {
			b.Fatal(found)
		}
	}
}
