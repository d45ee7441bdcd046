package timed

import (
	"fmt"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/lab/workload"
)

// The traffic of workloads/gridlock.json, at 50 operations a second on 10 regions of 4, is prompt under pull. After
// three seconds at 300 it must become so again. No fault is played, and no proxy uses a fifth of a core.
func TestUnderPullWaitsReturnToNormalAfterARush(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	var phases []string
	for _, p := range [][2]int{{20, 50}, {3, 300}, {20, 50}, {20, 50}, {20, 50}} {
		phases = append(phases, fmt.Sprintf(`{"seconds": %d, "rate": %d, "checkout_blocks": [1, 2], "event_zipf": 0, "block_zipf": 0, "remote": 0.8,
			"roam": 0.01, "duplicate": 0.001, "cross_event": 0.5, "mix": {"checkout": 90, "read_block": 9, "reprice": 1}}`, p[0], p[1]))
	}
	w, err := workload.Parse(fmt.Appendf(nil, `{"seed": 1, "events": 40, "blocks_per_event": 4, "seats_per_block": 5000000, "carts": 4000, "phases": [%s]}`,
		strings.Join(phases, ",")))
	if err != nil {
		t.Fatal(err)
	}
	config := Config{Settings: atlas.DefaultSettings()}
	config.Settings.Placement = atlas.Pull
	if config.Layout, err = w.Lay(10, 4); err != nil {
		t.Fatal(err)
	}
	config.Layout.UsePlainShop()
	r, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	if !r.OK {
		t.Fatal(r)
	}
	for i, p := range r.Phases {
		t.Logf("phase %d: median checkout %.0f ms, p99 %.0f ms, %.0f moves a second", i+1, float64(p.CheckoutP50Ms), float64(p.CheckoutP99Ms), float64(p.MovesPerS))
	}
	if before, last := r.Phases[0].CheckoutP50Ms, r.Phases[len(r.Phases)-1].CheckoutP50Ms; last > 2*before {
		t.Errorf("from 40 to 60 s after the rush the median checkout waited %.0f ms, and before it %.0f ms", float64(last), float64(before))
	}
}
