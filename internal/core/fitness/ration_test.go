package fitness

import (
	"testing"
	"time"
)

func TestOnlyAProcessThatCanGetNoMoreTimeHasARation(t *testing.T) {
	for name, c := range map[string]struct {
		ran, queued time.Duration // of 100
		cores       int
		ration      float64
	}{
		"half idle on shared cores": {20, 30, 4, 0},
		"starved on shared cores":   {20, 250, 4, 0.2},
		"busy with cores to spare":  {160, 20, 4, 0},
		"full on its only core":     {95, 0, 1, 0.95},
		"half idle on its only one": {50, 0, 1, 0},
	} {
		r := ration{cores: 1, ran: time.Hour, queued: time.Minute}
		if r.endWindow(100, r.ran+c.ran, r.queued+c.queued, c.cores); r.cores != c.ration {
			t.Errorf("%s, it has a ration of %v", name, r.cores)
		}
	}
}
