package bulk

import (
	"testing"
	"time"
)

func TestAWindowKeepsAClusterBusyWithoutAQueue(t *testing.T) {
	const taskTakes = 500 * time.Microsecond
	w := newWindow(4096)
	for _, roundTrip := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond} {
		enough, most := int(roundTrip/taskTakes), 0
		for round := range 40 {
			size := w.size
			for range size {
				w.enter()(max(roundTrip, time.Duration(size)*taskTakes))
			}
			if round > 20 {
				most = max(most, size)
			}
		}
		if most < enough || most > 2*enough {
			t.Errorf("%d tasks keep the cluster busy, and up to %d were under way", enough, most)
		}
	}
}
