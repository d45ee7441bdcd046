package timed

import (
	"fmt"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

// playPhases runs on five regions. Each phase is given as the fields of a JSON object.
func playPhases(t *testing.T, config Config, events, proxies int, phases ...string) []report.Phase {
	t.Helper()
	w, err := workload.Parse(fmt.Appendf(nil, `{"seed": 1, "events": %d, "blocks_per_event": 4, "seats_per_block": 5000000, "carts": 3000,
		"phases": [{%s}]}`, events, strings.Join(phases, "}, {")))
	if err != nil {
		t.Fatal(err)
	}
	if config.Layout, err = w.Lay(5, proxies); err != nil {
		t.Fatal(err)
	}
	config.Layout.UsePlainShop()
	config.SkipCheck = true
	r, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	return r.Phases
}

// isLong marks a test that takes seconds.
func isLong(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
}

// recoverFrom has five proxies, which are nine tenths busy, meet some faults. Ten seconds later they must be prompt again.
func recoverFrom(t *testing.T, seconds int, faults string) {
	const load = `"rate": 1700, "remote": 0.1, "mix": {"read_block": 5, "edit_cart": 2, "hold_seats": 1, "checkout": 2}`
	last := playPhases(t, Config{Slowdown: 15.6, Cores: 1}, 50, 1,
		fmt.Sprintf(`"seconds": %d, "faults": [%s], %s`, seconds, faults, load), `"seconds": 10, `+load, `"seconds": 3, `+load)[2]
	if last.Over1sShare > 0.05 {
		t.Errorf("%.0f%% of the operations still wait over a second, and %.0f a second are answered", 100*last.Over1sShare, float64(last.AnsweredPerS))
	}
}

func TestNearlyFullProxiesArePromptWithoutAFault(t *testing.T) {
	isLong(t)
	recoverFrom(t, 3, "")
}

func TestNearlyFullProxiesRecoverFromAShortCut(t *testing.T) {
	isLong(t)
	recoverFrom(t, 3, `{"at": 1, "do": "isolate", "target": "region-of-event:0", "for": 2}`)
}

func TestNearlyFullProxiesRecoverFromARegionsLackOfTime(t *testing.T) {
	isLong(t)
	recoverFrom(t, 5, `{"at": 1, "do": "stutter", "ms": 70, "target": "region-of-event:0", "for": 4}`)
}

func TestARushOnOneBlockLeavesNoBacklog(t *testing.T) {
	for name, placement := range map[string]atlas.Placement{"adaptive": atlas.Adaptive, "pull": atlas.Pull} {
		t.Run(name, func(t *testing.T) {
			if isLong(t); placement == atlas.Pull && knownbug.Fails(t, 1905, `wait over a second`) {
				return
			}
			config := Config{Slowdown: 16.5, Settings: atlas.DefaultSettings()}
			config.Settings.Placement = placement
			rush := playPhases(t, config, 50, 1, `"seconds": 4, "sales": [{"rate": 700, "blocks": 1, "mix": {"hold_seats": 1, "checkout": 1}}]`)[0]
			if rush.Over1sShare > 0.05 {
				t.Errorf("%.0f%% of the operations wait over a second", 100*rush.Over1sShare)
			}
		})
	}
}

// This is the twin of the audit's rush-adaptive, and is judged alike.
func TestAtAFullHolderBuyersAreWellAheadOfOthers(t *testing.T) {
	isLong(t)
	const sale = `"seconds": 3, "sales": [{"rate": 3000, "blocks": 1, "mix": {"hold_seats": 19, "checkout": 1}}]`
	rush := playPhases(t, Config{Slowdown: 16.5, Weak: Weakness{Slowdown: 2}}, 50, 2, sale, sale)[1]
	high, others := rush.Classes["sale_checkout"], rush.Classes["sale_hold"]
	if rush.Throttled == 0 || high.Unanswered > 0 || high.P50Ms > others.P50Ms*2/3 {
		t.Errorf("%d attempts got 429. Checkouts took %v ms, and %d had no answer. Holds took %v ms", rush.Throttled, high.P50Ms, high.Unanswered, others.P50Ms)
	}
}

func TestAFullProxySendsThoseWhomItRefusesToAnIdleNeighbour(t *testing.T) {
	isLong(t)
	const crowd = `"seconds": 3, "sales": [{"rate": 1800, "blocks": 1, "proxies": 1, "mix": {"read_cart": 2, "edit_cart": 1}}]`
	p := playPhases(t, Config{Slowdown: 15.6}, 50, 3, crowd, crowd)[1]
	if p.Retries == 0 || p.Throttled > p.Retries/4 || p.Over1sShare > 0.2 {
		t.Errorf("%.0f%% of the operations wait over a second, and %d of %d retries follow a 429", 100*p.Over1sShare, p.Throttled, p.Retries)
	}
}

func TestTooManyBasketsOfDistantEventsLeaveTheThroughputAsItWas(t *testing.T) {
	isLong(t)
	const baskets = `"remote": 0.8, "cross_event": 0.5, "checkout_blocks": [2, 2], "mix": {"checkout": 1}`
	const few, tooMany = `"seconds": 2, "rate": 100, ` + baskets, `"seconds": 3, "rate": 600, ` + baskets
	const farTooMany = `"seconds": 3, "rate": 1200, ` + baskets
	phases := playPhases(t, Config{Slowdown: 26}, 20, 2, few, tooMany, tooMany, farTooMany, farTooMany)
	for _, i := range []int{2, 4} {
		if before, then := phases[i-2].AnsweredPerS, phases[i].AnsweredPerS; then < 0.9*before {
			t.Errorf("answers fall from %.0f a second to %.0f", float64(before), float64(then))
		}
	}
}
