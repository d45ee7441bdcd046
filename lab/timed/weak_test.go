package timed

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

// A sale from all over asks far more of its holder than that can do, and the holder is killed. Its successor is as weak.
func TestASaleSurvivesAWeakHolderAndItsDeath(t *testing.T) {
	isLong(t)
	const kill = `{"at": 0, "do": "kill", "target": "holder-of-event:0"}`
	var phases []string
	for _, p := range []struct {
		seconds, rate int
		faults        string
	}{{1, 300, ""}, {4, 4000, ""}, {3, 4000, ""}, {2, 4000, kill}, {2, 4000, ""}, {22, 200, ""}, {2, 200, ""}} {
		phases = append(phases, fmt.Sprintf(`{"seconds": %d, "faults": [%s], "checkout_blocks": [1, 2], "block_zipf": 0.6, "hold_for": 5, "sales": [
			{"blocks": 40, "rate": %d, "mix": {"read_block": 3, "hold_seats": 16, "release_seats": 2, "checkout": 12}}]}`, p.seconds, p.faults, p.rate))
	}
	w, err := workload.Parse(fmt.Appendf(nil, `{"seed": 1, "events": 20, "blocks_per_event": 40, "seats_per_block": 500000, "carts": 20000, "phases": [%s]}`,
		strings.Join(phases, ",")))
	if err != nil {
		t.Fatal(err)
	}
	config := Config{Weak: Weakness{Slowdown: 12}, Cores: 6, SkipCheck: true}
	if config.Layout, err = w.Lay(12, 3); err != nil {
		t.Fatal(err)
	}
	r, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	elections, capacity := 0, r.Phases[2].AnsweredPerS
	for i, p := range r.Phases[:6] {
		elections += p.Elections
		if p.MovesPerS > 3*p.AnsweredPerS { // a cart's visit takes two
			t.Errorf("phase %d: the sale has come apart: %.0f moves a second for %.0f answers", i+1, float64(p.MovesPerS), float64(p.AnsweredPerS))
		}
	}
	if after := r.Phases[4].AnsweredPerS; after < 0.7*capacity || elections > 2 { // the holder may have led the atlas too
		t.Errorf("after %d elections, %.0f a second are answered, and before them %.0f", elections, float64(after), float64(capacity))
	}
	if last := r.Phases[6]; last.Over1sShare > 0.01 {
		t.Errorf("long after the rush, %.0f%% of the operations wait over a second", 100*last.Over1sShare)
	}
}

// flap cuts off the region of a sale's holder for three seconds. It returns the phase before that, and that from nine seconds after it.
// The holder is some times slower than other proxies, and so is each successor.
func flap(t *testing.T, slowdown float64) (before, after report.Phase) {
	t.Helper()
	plan, err := os.ReadFile("../plans/flapping-holder.json")
	if err != nil {
		t.Fatal(err)
	}
	w, err := workload.Parse(plan)
	if err != nil {
		t.Fatal(err)
	}
	config := Config{Weak: Weakness{Holder: slowdown}, SkipCheck: true}
	if config.Layout, err = w.Lay(12, 4); err != nil {
		t.Fatal(err)
	}
	r, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	before, after = r.Phases[0], r.Phases[2]
	t.Logf("%.0f a second are answered before, and %.0f after, when %.0f%% wait over a second", float64(before.AnsweredPerS), float64(after.AnsweredPerS), 100*after.Over1sShare)
	return before, after
}

func TestAHolderWithLittleToSpareWorksOffTheBacklogOfACut(t *testing.T) {
	isLong(t)
	if _, after := flap(t, 9); after.Over1sShare > 0.25 {
		t.Error("the backlog is still there")
	}
}

func TestAHolderThatIsAskedTooMuchServesAsMuchAfterACut(t *testing.T) {
	if isLong(t); knownbug.Fails(t, 2900, `the throughput has collapsed`) {
		return
	}
	if before, after := flap(t, 13); after.AnsweredPerS < 0.8*before.AnsweredPerS {
		t.Error("the throughput has collapsed")
	}
}
