package watchers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

// The watcher's generator stalls for longer than Linger, from just before the last write.
func TestAStarvedWatcherIsJudgedByWhatItsProxyWrote(t *testing.T) {
	for name, c := range map[string]struct {
		sendsAfter time.Duration
		// fallsSilent has the proxy write nothing from 1.5 s after the write until it sends that. Its watcher does not stall.
		fallsSilent bool
		missed      int
	}{
		"in time":         {},
		"too late":        {sendsAfter: Linger, missed: 1},
		"after a silence": {sendsAfter: Linger + time.Second, fallsSilent: true, missed: 1},
	} {
		onAFakeClock(t, name, func(t *testing.T) {
			var written, stalledUntil atomic.Pointer[time.Time]
			stalledUntil.Store(new(time.Time))
			proxy := fakeProxy(func(w http.ResponseWriter, r *http.Request) {
				const event = "event: object\ndata: {\"key\":%q,\"version\":%d,\"value\":1}\n\n"
				_, _ = fmt.Fprintf(w, event+event, "block", 1, "prices", 1)
				for began := time.Now(); r.Context().Err() == nil; time.Sleep(50 * ms) {
					if at := written.Load(); c.fallsSilent && at != nil && time.Since(*at) > 1500*ms {
						time.Sleep(c.sendsAfter - time.Since(*at))
					}
					if !stalledUntil.Load().IsZero() {
						_, _ = fmt.Fprintf(w, event, "prices", 2)
					}
					if at := written.Load(); at != nil && time.Since(*at) >= c.sendsAfter {
						_, _ = fmt.Fprintf(w, event, "block", 2)
					}
					_, _ = fmt.Fprintf(w, ": %d\n\n", time.Since(began).Milliseconds())
					_ = http.NewResponseController(w).Flush()
				}
			})
			crowd, now := gatherOne(t, proxy, func() { time.Sleep(time.Until(*stalledUntil.Load())) })
			defer crowd.Close()
			if !c.fallsSilent {
				// The watcher stalls at its next state, which is one of the other key.
				stalledUntil.Store(new(time.Now().Add(Linger + time.Second)))
			}
			time.Sleep(200 * ms)
			crowd.Recorder.Answered(&object.Operation{Keys: []object.Key{"block"}, Writes: 1}, &object.Outcome{Versions: []object.Version{2}}, now())
			written.Store(new(time.Now()))
			crowd.Disperse(t.Context())

			phases := make([]report.Phase, 1)
			violations := Tally(&crowd.Layout.Workload, []Part{{Notes: crowd.Recorder.Notes()}}, phases)
			if c.fallsSilent && len(violations) == 0 {
				t.Error("the run passes")
			}
			if got := phases[0].Watch.Missed; got != c.missed {
				t.Errorf("%d watchers missed the write", got)
			}
		})
	}
}

// The proxy keeps to the protocol until the write, and then has some way of sending that late.
func TestAProxyGainsNoTimeByWithholdingHeartbeats(t *testing.T) {
	const event = "event: object\ndata: {\"key\":%q,\"version\":%d,\"value\":1}\n\n"
	for name, reconnects := range map[string]bool{"behind other events": false, "behind a late answer": true} {
		onAFakeClock(t, name, func(t *testing.T) {
			var written atomic.Pointer[time.Time]
			since := func(d time.Duration) bool { return written.Load() != nil && time.Since(*written.Load()) >= d }
			proxy := fakeProxy(func(w http.ResponseWriter, r *http.Request) {
				again := since(0)
				if !again {
					_, _ = fmt.Fprintf(w, event+event, "block", 1, "prices", 1)
				}
				for began, prices := time.Now(), 2; r.Context().Err() == nil; time.Sleep(50 * ms) {
					switch {
					case since(Linger + 2400*ms):
						_, _ = fmt.Fprintf(w, event+event+": 9000\n\n", "block", 2, "prices", 1000)
					case again:
						continue
					case !since(1900 * ms):
						_, _ = fmt.Fprintf(w, ": %d\n\n", time.Since(began).Milliseconds())
					case reconnects && since(2700*ms):
						return
					default:
						prices++
						_, _ = fmt.Fprintf(w, event, "prices", prices)
					}
					_ = http.NewResponseController(w).Flush()
				}
			})
			crowd, now := gatherOne(t, proxy, func() {})
			defer crowd.Close()
			crowd.Recorder.Answered(&object.Operation{Keys: []object.Key{"block"}, Writes: 1}, &object.Outcome{Versions: []object.Version{2}}, now())
			written.Store(new(time.Now()))
			crowd.Disperse(t.Context())

			phases := make([]report.Phase, 1)
			Tally(&crowd.Layout.Workload, []Part{{Notes: crowd.Recorder.Notes()}}, phases)
			if got := phases[0].Watch.Missed; got != 1 {
				t.Errorf("%d watchers missed the write", got)
			}
		})
	}
}

// From 1.5 s after the last write, nothing reaches the watcher for 4 s. That is longer than its client's patience.
func TestAStalledNetworkIsToldFromASilentProxy(t *testing.T) {
	const event = "event: object\ndata: {\"key\":%q,\"version\":%d,\"value\":1}\n\n"
	for name, c := range map[string]struct {
		proxyWrites  bool
		answersAfter time.Duration // the stream's age counts only from then
		opening      string
	}{
		"the network stalls":                           {true, 0, ""},
		"the proxy stalls":                             {false, 0, ""},
		"the proxy stalls, and had begun late":         {false, 2700 * ms, ""},
		"the proxy stalls, and had overstated its age": {false, 0, ": 9000\n\n"},
	} {
		onAFakeClock(t, name, func(t *testing.T) {
			var written atomic.Pointer[time.Time]
			since := func(d time.Duration) bool { return written.Load() != nil && time.Since(*written.Load()) >= d }
			proxy := fakeProxy(func(w http.ResponseWriter, r *http.Request) {
				time.Sleep(c.answersAfter)
				inTransit := fmt.Appendf([]byte(c.opening), event+event, "block", 1, "prices", 1)
				for began := time.Now(); r.Context().Err() == nil; time.Sleep(50 * ms) {
					stalled := since(1500*ms) && !since(5500*ms)
					if stalled && !c.proxyWrites {
						continue
					}
					if since(1500 * ms) {
						inTransit = fmt.Appendf(inTransit, event, "block", 2)
					}
					inTransit = fmt.Appendf(inTransit, ": %d\n\n", time.Since(began).Milliseconds())
					if !stalled {
						_, _ = w.Write(inTransit)
						_ = http.NewResponseController(w).Flush()
						inTransit = nil
					}
				}
			})
			crowd, now := gatherOne(t, proxy, func() {})
			defer crowd.Close()
			crowd.Recorder.Answered(&object.Operation{Keys: []object.Key{"block"}, Writes: 1}, &object.Outcome{Versions: []object.Version{2}}, now())
			written.Store(new(time.Now()))
			crowd.Disperse(t.Context())

			violations := Tally(&crowd.Layout.Workload, []Part{{Notes: crowd.Recorder.Notes()}}, make([]report.Phase, 1))
			if passes := len(violations) == 0; passes != c.proxyWrites {
				t.Errorf("the violations are %q", violations)
			}
		})
	}
}

// What comes after the silence was written in time, but the client should have said stale meanwhile.
func TestAClientThatSitsOutASilenceGainsNothingByIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proxy := fakeProxy(func(w http.ResponseWriter, _ *http.Request) {
			_ = http.NewResponseController(w).Flush()
			time.Sleep(Linger + 500*ms)
			_, _ = fmt.Fprint(w, "event: object\n\n: 2100\n\n")
		})
		var e exit
		req, err := http.NewRequestWithContext(e.attach(t.Context()), http.MethodGet, "http://proxy", nil)
		if err != nil {
			t.Fatal(err)
		}
		e.endAt(time.Now())
		resp, err := exitTransport{proxy}.RoundTrip(req)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = resp.Body.Close() }()
		if got, _ := io.ReadAll(resp.Body); len(got) > 0 {
			t.Errorf("the client gets %q", got)
		}
	})
}

// The client asks a second proxy just as the first answers, and a busy generator gets round to that request only later.
func TestALateRequestToAnotherProxyEndsNoStream(t *testing.T) {
	t.Parallel()
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	defer proxy.Close()
	var e exit
	ctx := e.attach(t.Context())
	ask := func(ctx context.Context) (*http.Response, error) {
		req, _ := http.NewRequestWithContext(ctx, http.MethodGet, proxy.URL, nil)
		return exitTransport{http.DefaultTransport}.RoundTrip(req)
	}
	taken, err := ask(ctx)
	if err != nil {
		t.Fatal(err)
	}
	e.end.Store(new(time.Now().Add(-Linger)))
	withdrawn, withdraw := context.WithCancel(ctx)
	withdraw()
	if other, err := ask(withdrawn); err == nil {
		_ = other.Body.Close()
	}
	if ctx.Err() != nil {
		t.Errorf("the watcher left because %v", context.Cause(ctx))
	}
	_ = taken.Body.Close()
	if _, _ = ask(ctx); !errors.Is(context.Cause(ctx), errStreamless) {
		t.Error("the watcher may open a new stream after its time")
	}
}

// gatherOne connects one watcher of the keys "block" and "prices". It calls stall whenever it has read the time, which now tells too.
func gatherOne(t *testing.T, proxy fakeProxy, stall func()) (_ *Crowd, now func() time.Duration) {
	t.Helper()
	origin := time.Now()
	now = func() time.Duration { return time.Since(origin) }
	layout := &workload.Layout{Workload: workload.Workload{Phases: []workload.Phase{{Seconds: 1}}}}
	all := []workload.Watcher{{Keys: []object.Key{"block", "prices"}}}
	crowd, err := NewCrowd(Config{
		Layout: layout, Watchers: all, Recorder: NewRecorder(all, func(history.Record) {}), Directory: [][]string{{"http://proxy"}}, Token: "t",
		Now: func() time.Duration {
			defer stall()
			return now()
		},
		network: proxy,
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := crowd.Gather(t.Context()); err != nil {
		t.Fatal(err)
	}
	return crowd, now
}

func TestAHeartbeatIsKnownWithOrWithoutALease(t *testing.T) {
	for _, text := range []string{": 1003\n\n", ": 1003 2750\n\n"} {
		if age, ok := heartbeatAge([]byte(text)); !ok || age != 1003*time.Millisecond {
			t.Errorf("%q: %v, %t", text, age, ok)
		}
	}
}
