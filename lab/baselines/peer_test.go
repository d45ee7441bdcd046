package baselines

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

// crowded has few carts and seats and many duplicates, to reach every branch.
const crowded = `{"name": "crowded", "seed": 1, "events": 12, "blocks_per_event": 3, "seats_per_block": 10, "carts": 90, "phases": [
  {"seconds": 3, "rate": 250, "checkout_blocks": [1, 2], "remote": 0.4, "duplicate": 0.2, "cross_event": 0.2,
   "mix": {"read_block": 10, "read_price": 5, "read_cart": 10, "edit_cart": 5, "hold_seats": 15, "release_seats": 10,
           "checkout": 15, "reprice": 5, "open_cart": 3, "abandon_cart": 3}}]}`

func configure(t *testing.T, name string) Config {
	w, err := workload.Parse([]byte(crowded))
	if err != nil {
		t.Fatal(err)
	}
	config := Config{Leader: 1}
	if config.Layout, err = w.Lay(3, 2); err != nil {
		t.Fatal(err)
	}
	if name == Etcd {
		config.Etcd, _ = filepath.Abs("../../bin/etcd")
		if _, err := os.Stat(config.Etcd); err != nil {
			t.Skip("needs `make bin/etcd`")
		}
	} else if config.Postgres, err = FindPostgres(); err != nil {
		t.Skip(err)
	}
	return config
}

func TestPeersKeepThePromises(t *testing.T) {
	for _, name := range []string{Etcd, Postgres, PostgresRegional} {
		t.Run(name, func(t *testing.T) {
			config := configure(t, name)
			if name == PostgresRegional {
				if _, err := Run(t.Context(), name, config); !errors.Is(err, ErrUnsuited) {
					t.Fatalf("with checkouts across events: %v", err)
				}
				config.Layout.Phases[0].CrossEvent = 0
			}
			r, err := Run(t.Context(), name, config)
			if err != nil {
				t.Fatal(err)
			}
			t.Log(r)
			phase := r.Phases[0]
			if !r.OK || r.UnknownOps > 0 || phase.Unanswered > 0 || phase.CPUUsPerOp == 0 {
				t.Error("not every operation was answered, right and paid for")
			}
			// No answer can beat the speed of light to another region's disk.
			for _, class := range []string{"regional_hold", "remote_hold", "regional_checkout", "remote_checkout"} {
				if c := phase.Classes[class]; c.Count == 0 || c.P50Floors < 1 {
					t.Errorf("%s: %+v", class, c)
				}
			}
		})
	}
}

func TestCommitsWaitForAnotherRegion(t *testing.T) {
	for _, name := range []string{Etcd, Postgres} {
		t.Run(name, func(t *testing.T) {
			config := configure(t, name)
			site, err := newSite("")
			if err != nil {
				t.Fatal(err)
			}
			defer site.close()
			config.Layout.Regions, config.Leader = 4, 3 // Frankfurt is 122 ms from the others
			db, err := start(t.Context(), name, site, config)
			if err != nil {
				t.Fatal(err)
			}
			for op := range config.Layout.Stock(config.Leader, 0) {
				op.ID = object.NewOpID(1, uint64(time.Now().UnixNano()), uint64(time.Now().UnixNano()))
				sent := time.Now()
				if outcome := db.serve(config.Leader, op); outcome.Status != object.Succeeded || time.Since(sent) < 122*time.Millisecond {
					t.Fatalf("%+v after %v", outcome, time.Since(sent))
				}
			}
		})
	}
}

func TestAWrongProcedureIsCaught(t *testing.T) {
	config := configure(t, Postgres)
	defer func(right string) { schema = right }(schema)
	schema = strings.Replace(schema, "cart.spent + total", "cart.spent + total + 1", 1)
	config.Layout.Phases[0].Seconds = 0.5
	if r, err := Run(t.Context(), Postgres, config); err != nil || r.OK {
		t.Fatal(r, err)
	}
}

func TestGateExcludesAndRefuses(t *testing.T) {
	var g gate
	var group sync.WaitGroup
	release, outcomes, passed := make(chan struct{}), make(chan object.Outcome, maxQueue+1), 0
	for i := range maxQueue + 1 {
		keys := [][]object.Key{{"a", "b"}, {"b", "a"}}[i%2]
		group.Go(func() {
			outcomes <- g.pass(keys, func() object.Outcome {
				<-release
				passed++
				return object.Outcome{}
			})
		})
	}
	first := <-outcomes
	close(release)
	group.Wait()
	if first.Status != object.Overloaded || passed != maxQueue || len(g.queues) != 0 {
		t.Errorf("first %+v, then %d passed and %d queues are left", first, passed, len(g.queues))
	}
}

func TestComparisonNamesTheLosses(t *testing.T) {
	run := func(p50, p99, cpu report.Figure) *report.Report {
		classes := map[string]report.Class{"regional_checkout": {Count: 1, P50Ms: p50, P99Ms: p99}, "sale_hold": {}}
		return &report.Report{OK: true, Phases: []report.Phase{{AnsweredPerS: 100, CPUUsPerOp: cpu, Classes: classes}}}
	}
	wrong := run(1, 1, 1)
	wrong.OK = false
	c := Compare([]Entry{{System: Fletch, Report: run(30, 50, 100)}, {System: Postgres, Report: run(24, report.Never(), 400)}, {System: Etcd, Report: wrong}})
	if want := "phase 1, regional_checkout p50 ms: 30.0 against 24.0 for postgres"; len(c.Losses) != 1 || c.Losses[0] != want {
		t.Errorf("losses: %q", c.Losses)
	}
	if text := c.String(); c.OK || !strings.Contains(text, "400.0 (4.00x)") || !strings.HasSuffix(text, "FAILED\n") {
		t.Error(text)
	}
}
