package watch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
)

// BenchmarkQuietKeys times one second of a whole cluster, in which one proxy watches many keys of its region.
func BenchmarkQuietKeys(b *testing.B) {
	for _, count := range []int{0, 1000, 20_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			c, err := sim.Start(sim.Options{})
			if err != nil {
				b.Fatal(err)
			}
			keys := make([]object.Key, count)
			for i := range keys {
				keys[i] = object.Key(fmt.Sprintf("cart/%d@osaka", i))
			}
			c.Machine("osaka-2").Watch(keys...).Stalled = true
			c.Advance(3 * time.Second)
			for b.Loop() {
				c.Advance(time.Second)
			}
		})
	}
}
