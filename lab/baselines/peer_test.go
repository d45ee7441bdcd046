package baselines

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/procfs"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/runner"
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
	config.Layout.UsePlainShop()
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
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for _, name := range []string{Etcd, Postgres, PostgresRegional} {
		t.Run(name, func(t *testing.T) {
			r, err := Run(t.Context(), name, configure(t, name))
			if err != nil {
				t.Fatal(err)
			}
			t.Log(r)
			phase := r.Phases[0]
			if !r.OK || r.UnknownOps > 0 || phase.Unanswered > 0 || phase.CPUUsPerOp == 0 || phase.AppCPUUsPerOp == 0 {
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

// Holds of 1.2 s end among the checkouts that come for them after a second.
func TestPeersExpireHoldsAndCheckTheTime(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for _, name := range []string{Etcd, Postgres, PostgresRegional} {
		t.Run(name, func(t *testing.T) {
			config := configure(t, name)
			config.Layout.Plain, config.Layout.Users = false, true
			config.Layout.Carts, config.Layout.SeatsPerBlock, config.Layout.BlocksPerEvent = 24, 200, 1
			config.Layout.Phases[0].HoldFor = 1.2
			r, err := Run(t.Context(), name, config)
			if err != nil {
				t.Fatal(err)
			}
			if f := r.FollowUps; !r.OK || r.UnknownOps > 0 || f == nil || f.Ran != f.Scheduled || f.Rejected == 0 || f.Rejected == f.Ran {
				t.Error(r)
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

func TestEtcdsWritesToABusyKeyShareTheNextTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sizes := make(chan int, 10)
		q := newWriteQueue(func(ops []*object.Operation) []object.Outcome {
			sizes <- len(ops)
			time.Sleep(time.Minute)
			return make([]object.Outcome, len(ops))
		})
		var writers sync.WaitGroup
		for _, cart := range []object.Key{"a", "b", "c", "d"} {
			writers.Go(func() { q.do(&object.Operation{Keys: []object.Key{cart, "block"}}) })
			time.Sleep(time.Second)
		}
		writers.Wait()
		if first, second := <-sizes, <-sizes; first != 1 || second != 3 {
			t.Errorf("batches of %d and %d", first, second)
		}
	})
}

func TestPostgresFreesItsRowsBeforeItsStandbyAnswers(t *testing.T) {
	config := configure(t, Postgres)
	site, err := newSite("")
	if err != nil {
		t.Fatal(err)
	}
	defer site.close()
	db, err := start(t.Context(), Postgres, site, config)
	if err != nil {
		t.Fatal(err)
	}
	primary := db.(*postgres).primaries[0]
	if _, err := primary.writers.Exec(t.Context(), "INSERT INTO carts VALUES ('cart/1', 1, '{}', 0, 0, 0, 0, '')"); err != nil {
		t.Fatal(err)
	}
	answer := make(chan struct{})
	defer close(answer)
	primary.standby.flushes = newBatcher(func([]struct{}) error {
		<-answer
		return nil
	})
	var answered atomic.Bool
	for i := range uint64(2) {
		edit := &workload.Op{Kind: workload.EditCart, Operation: object.Operation{
			ID: object.NewOpID(1, i, i), Keys: []object.Key{"cart/1"}, Writes: 1,
			Call: &object.Call{Function: shop.EditCart, Args: []byte(`{"note": ""}`)},
		}}
		go func() {
			db.serve(everywhere, edit)
			answered.Store(true)
		}()
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err = site.await(ctx, "both edits", func() error {
		return primary.readers.QueryRow(ctx, "SELECT FROM carts WHERE edits = 2").Scan()
	})
	if err != nil || answered.Load() {
		t.Errorf("error %v, and answered is %t", err, answered.Load())
	}
}

func TestAReadWaitsUntilTheStandbyHasWhatItSaw(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer := make(chan error)
		s := &standby{unsafe: map[object.Key]*unsafeWrite{}, flushes: newBatcher(func([]struct{}) error { return <-answer })}
		write := s.begin([]object.Key{"a"})
		go s.finish(write)
		var read atomic.Bool
		go func() { read.Store(s.awaitRow("a") == nil) }()
		if err := s.awaitRow("b"); err != nil {
			t.Fatal(err)
		}
		for _, err := range []error{errors.New("lost"), nil} {
			time.Sleep(time.Second)
			if read.Load() {
				t.Fatal("the read was answered before any flush")
			}
			answer <- err
		}
		synctest.Wait()
		if !read.Load() {
			t.Error("the read still waits")
		}
	})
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

func TestAdmissionRefusesWhatWouldQueueTooLongAtTheGate(t *testing.T) {
	var a admission
	var g gate
	var group sync.WaitGroup
	release, outcomes, passed := make(chan struct{}), make(chan object.Outcome, maxWrites+1), 0
	for i := range maxWrites + 1 {
		keys := [][]object.Key{{"a", "b"}, {"b", "a"}}[i%2]
		group.Go(func() {
			outcomes <- a.pass(keys, func() object.Outcome {
				leave := g.enter(keys)
				defer leave()
				<-release
				passed++
				return object.Outcome{}
			})
		})
	}
	first := <-outcomes
	close(release)
	group.Wait()
	if first.Status != object.Overloaded || passed != maxWrites || len(g.queues)+len(a.writes) != 0 {
		t.Errorf("first %+v, then %d passed; %d queues and %d counts are left", first, passed, len(g.queues), len(a.writes))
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
	application := run(24, 50, 80)
	application.Phases[0].AppCPUUsPerOp = 70
	if both := Compare([]Entry{{System: Fletch, Report: run(24, 50, 100)}, {System: Postgres, Report: application}}); len(both.Losses) != 1 || !strings.Contains(both.String(), "150.0 (1.50x)") {
		t.Errorf("with its application:\n%s", both)
	}
	if first := c.Rows[0].Name; first != "all checkouts p99 ms" {
		t.Errorf("the table begins with %s", first)
	}
	if text := c.String(); c.OK || !strings.Contains(text, "400.0 (4.00x)") || !strings.HasSuffix(text, "FAILED\n") {
		t.Error(text)
	}
}

func TestEachPhaseOfAPinnedPeerIsReadApart(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	config := configure(t, Postgres)
	w := config.Layout.Workload
	w.Phases[0].Seconds = 1
	w.Phases = append(w.Phases, w.Phases[0], w.Phases[0])
	config.Layout, _ = w.Lay(3, 2)
	config.Layout.UsePlainShop()
	self, _ := procfs.Self()
	status, _ := self.NewStatus()
	config.Cores = []string{fmt.Sprint(status.CpusAllowedList[0])}
	var readings, offered int64
	config.PhaseEnded = func(r runner.Reading) { readings, offered = readings+1, offered+r.Offered }
	r, err := Run(t.Context(), Postgres, config)
	if err != nil || !r.OK {
		t.Fatal(r, err)
	}
	if readings != 3 || offered == 0 || offered > 900 {
		t.Errorf("%d readings have %d of about 750 operations", readings, offered)
	}
}
