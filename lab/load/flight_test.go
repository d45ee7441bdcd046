package load

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

const ms = time.Millisecond

// stage is a driver on a scripted system: four regions of four proxies, whose
// addresses are such as "3.0". Frankfurt is 3, and its nearest is Seoul, 2.
type stage struct {
	*Driver
	script  func(n int, address string) Reply
	history bytes.Buffer

	mu       sync.Mutex
	attempts []attempt
}

type attempt struct {
	address string
	id      object.OpID
	at      time.Duration
}

func newStage(t *testing.T, slots int, script func(n int, address string) Reply, sales ...workload.Sale) *stage {
	w := workload.Workload{Events: 1, BlocksPerEvent: 1, Carts: 4000, Phases: []workload.Phase{{Seconds: 0.2, Rate: 500, Mix: workload.Mix{workload.EditCart: 1}, Sales: sales}}}
	layout, err := w.Lay(4, 4)
	if err != nil {
		t.Fatal(err)
	}
	layout.UsePlainShop()
	directory := make(Directory, 4)
	for i := range 16 {
		directory[i/4] = append(directory[i/4], fmt.Sprint(i/4, ".", i%4))
	}
	s := &stage{script: script}
	s.Driver = New(Config{
		System: s, Shoppers: layout.Shoppers([]int{0, 1, 2, 3}), Directory: directory,
		History: history.NewWriter(&s.history), Attempts: slots, Delays: true,
	})
	return s
}

func (s *stage) Attempt(address string, op *workload.Op) Reply {
	s.mu.Lock()
	s.attempts = append(s.attempts, attempt{address, op.ID, s.Now()})
	n := len(s.attempts)
	s.mu.Unlock()
	return s.script(n, address)
}

func write() *workload.Op {
	return &workload.Op{Operation: object.Operation{Keys: []object.Key{"k"}, Writes: 1, Txn: &object.Txn{}}, Region: 3}
}

func (s *stage) do(op *workload.Op) ending { return s.await(context.Background(), op, s.config.Rules) }

func (s *stage) records(t *testing.T) (records []history.Record) {
	s.flying.Wait()
	if err := s.config.History.Close(); err != nil {
		t.Fatal(err)
	}
	if err := history.Scan(&s.history, func(r history.Record) { records = append(records, r) }); err != nil {
		t.Fatal(err)
	}
	return records
}

func inFakeTime(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the driver's idle goroutines to end
		test(t)
	})
}

func after(d time.Duration, status object.Status) Reply {
	time.Sleep(d)
	return Reply{Outcome: object.Outcome{Status: status}}
}

func TestSilenceLeadsThroughTheRegionToTheNearestAndPaysForTheTrip(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		s := newStage(t, 0, func(_ int, address string) Reply {
			if address[0] == '3' {
				return after(10*time.Second, object.TimedOut)
			}
			return after(0, object.Succeeded)
		})
		end := s.do(write())
		records := s.records(t)
		if end.status != object.Succeeded || end.at != 3122*ms || len(s.attempts) != 4 || len(records) != 1 {
			t.Fatalf("ended %+v after %v", end, s.attempts)
		}
		seen := map[string]bool{}
		for i, a := range s.attempts {
			if seen[a.address] || a.id != s.attempts[0].id || a.address[0] != "3332"[i] || a.at.Truncate(time.Second) != time.Duration(i)*time.Second {
				t.Errorf("attempt %d was %+v", i, a)
			}
			seen[a.address] = true
		}
	})
}

func TestAFailedProxyIsAvoidedForAWhile(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		s := newStage(t, 0, func(n int, _ string) Reply {
			if n == 1 {
				return after(ms, object.Unavailable)
			}
			return after(ms, object.Succeeded)
		})
		if end := s.do(write()); end.at != 2*ms {
			t.Errorf("a failure delayed the answer to %v", end.at)
		}
		s.do(write())
		time.Sleep(s.config.Rules.Avoid)
		s.do(write())
		s.do(write())
		for i, a := range s.attempts {
			if usual := i == 0 || i >= 3; usual != (a.address == "3.0") {
				t.Errorf("attempt %d went to %s", i, a.address)
			}
		}
		s.records(t)
	})
}

func TestRetryAfterIsHonouredUntilTheTimeout(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		s := newStage(t, 0, func(int, string) Reply {
			return Reply{Outcome: object.Outcome{Status: object.Overloaded}, RetryAfter: 4 * time.Second}
		})
		end := s.do(write())
		if records := s.records(t); end.at != 30*time.Second || len(s.attempts) != 8 || !records[0].Outcome.Status.Refused() {
			t.Errorf("ended %+v after %v, and recorded %+v", end, s.attempts, records)
		}
	})
}

func TestOneUnknownAttemptOutweighsAnyRefusalsUntilResolved(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		healed := time.Now().Add(time.Minute)
		s := newStage(t, 0, func(n int, _ string) Reply {
			switch {
			case n == 1:
				return after(ms, object.TimedOut)
			case time.Now().Before(healed):
				return after(ms, object.Unavailable)
			}
			return after(ms, object.Rejected)
		})
		end := s.do(write())
		time.Sleep(time.Minute)
		if err := s.Resolve(t.Context()); err != nil {
			t.Fatal(err)
		}
		r := s.records(t)
		if end.status != object.TimedOut || len(r) != 2 || r[0].Outcome.Status != object.TimedOut || r[1].Outcome.Status != object.Rejected || r[0].Op.ID != r[1].Op.ID {
			t.Errorf("ended %+v, and recorded %+v", end, r)
		}
	})
}

func TestResolvingGoesOnWhileItLearnsAndThenWaitsForStragglers(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		// The system settles one write in each of the first two rounds, and never the third.
		var s *stage
		var settled atomic.Int64
		s = newStage(t, 0, func(int, string) Reply {
			if n := settled.Load(); n < 2 && s.Now() > time.Minute+time.Duration(n)*45*time.Second && settled.CompareAndSwap(n, n+1) {
				return after(0, object.Succeeded)
			}
			return after(ms, object.TimedOut)
		})
		var all sync.WaitGroup
		for range 3 {
			all.Go(func() { s.do(write()) })
		}
		all.Wait()
		time.Sleep(time.Minute + time.Second - s.Now())
		if err := s.Resolve(t.Context()); err != nil {
			t.Fatal(err)
		}
		if quiet := s.Now() - s.attempts[len(s.attempts)-1].at; settled.Load() != 2 || quiet < stragglerTime {
			t.Errorf("settled %d writes, and ended %v after the last attempt", settled.Load(), quiet)
		}
		s.records(t)
	})
}

func TestADuplicatesLateAnswerIsRecorded(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		s := newStage(t, 0, func(_ int, address string) Reply {
			if address == "3.0" {
				return after(ms, object.Succeeded)
			}
			return after(5*time.Second, object.Rejected)
		})
		op := write()
		op.Duplicate = true
		end := s.do(op)
		if r := s.records(t); end.at != ms || len(r) != 1 || len(r[0].Others) != 1 || s.attempts[0].id != s.attempts[1].id {
			t.Errorf("ended %+v, and recorded %+v", end, r)
		}
	})
}

func TestAStuckSaleLeavesSlotsForOthersAndSendsNothingOnceGivenUp(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		s := newStage(t, 6, func(_ int, address string) Reply {
			if address[0] == '3' {
				return after(time.Minute, object.TimedOut)
			}
			return after(ms, object.Succeeded)
		}, workload.Sale{Rate: 1, From: []string{"frankfurt"}})
		for range 50 {
			synctest.Wait()
			op := write()
			op.Class.Scope = workload.OnSale
			go s.do(op)
		}
		time.Sleep(5 * time.Second)
		usual := write()
		usual.Region = 0
		end, refused := s.do(usual), 0
		for _, r := range s.records(t) {
			if r.Outcome.Status.Refused() {
				refused++
			}
		}
		if end.at != 5001*ms || len(s.attempts) != 5 || refused != 46 {
			t.Errorf("ended %+v after %d attempts in all, with %d never sent", end, len(s.attempts), refused)
		}
	})
}

// With one connection and 10 ms an answer, 100 operations take a second. A closed
// loop would report 10 ms for each.
func TestWaitsRunFromWhenOperationsWereDue(t *testing.T) {
	s := newStage(t, 1, func(int, string) Reply { return after(10*ms, object.Succeeded) })
	if err := s.Play(t.Context(), s.Now()); err != nil {
		t.Fatal(err)
	}
	samples := s.Samples()[0]
	least := time.Duration(len(samples))*10*ms - 200*ms
	if got := report.Stall(samples, 0); len(samples) < 70 || got < report.Ms(least) || len(s.records(t)) != len(samples) {
		t.Errorf("the longest of %d waits was %v ms, and cannot have been under %v", len(samples), got, least)
	}
}

func TestLoadingTurnsFromAProxyThatServesNothing(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		s := newStage(t, 0, func(_ int, address string) Reply {
			if address == "3.0" {
				return after(ms, object.Unavailable)
			}
			return after(ms, object.Succeeded)
		})
		if err := s.Load(t.Context()); err != nil || s.Now() < loyalty || s.Now() > 2*loyalty {
			t.Errorf("ended after %v with %v", s.Now(), err)
		}
		for _, r := range s.records(t) {
			if r.Outcome.Status != object.Succeeded {
				t.Fatalf("recorded %+v", r)
			}
		}
	})
}
