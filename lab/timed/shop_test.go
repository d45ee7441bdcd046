package timed

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/lab/workload"
)

func exact(l *workload.Layout) { l.Plain, l.Users = false, true }

func TestTheExactShopsHoldsExpireThroughTheLossOfAHolder(t *testing.T) {
	const fields = `"seconds": 4, "rate": 300, "hold_for": 1.5, "faults": [{"at": 2, "do": "kill", "target": "holder-of-event:0", "for": 1}],
		"sales": [{"rate": 100, "blocks": 2, "mix": {"hold_seats": 3, "release_seats": 1, "checkout": 1}}]`
	for name, allotments := range map[string]*workload.Allotments{workload.Exact: nil, workload.Allotted: {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := play(t, Config{}, fields, exact, func(l *workload.Layout) { l.Allotments = allotments })
			if f := r.FollowUps; r.Run.Shop != name || f.Rejected == 0 || f.Rejected == f.Ran || r.Sales[0].Held != 0 || r.Phases[0].JWTChecksPerS == 0 {
				t.Error(r)
			}
		})
	}
}

func TestExpiriesAreCheckedInAPlayThatOutlastsTheirReceipts(t *testing.T) {
	config := Config{Settings: atlas.DefaultSettings()}
	config.Settings.Receipts = 30 * time.Second
	if r := play(t, config, `"seconds": 100, "rate": 20, "hold_for": 1`, exact); r.FollowUps.Ran < 100 {
		t.Error(r)
	}
}
