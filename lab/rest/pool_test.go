package rest

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/workload"
)

// slowProxy answers reads at once, but can keep handshakes waiting.
type slowProxy struct {
	*httptest.Server
	client *Client

	stalling atomic.Bool
	stalled  chan struct{} // gets an element for each handshake that waits
	resume   func()
}

func startSlowProxy(t *testing.T) *slowProxy {
	resumed := make(chan struct{})
	p := &slowProxy{stalled: make(chan struct{}, 1000), resume: sync.OnceFunc(func() { close(resumed) })}
	p.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/objects/stuck" {
			p.stalled <- struct{}{}
			<-resumed
		}
		_, _ = io.WriteString(w, `{"key":"k","version":1,"value":1}`)
	}))
	p.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if p.stalling.Load() {
			p.stalled <- struct{}{}
			<-resumed
		}
		return nil, nil
	}}
	p.StartTLS()
	roots := x509.NewCertPool()
	roots.AddCert(p.Certificate())
	p.client = New("token", &tls.Config{RootCAs: roots}, 1000)
	t.Cleanup(func() { p.resume(); p.client.Close(); p.Close() })
	return p
}

// read starts n attempts at once.
func (p *slowProxy) read(scope workload.Scope, n int) <-chan object.Outcome {
	op := &workload.Op{Operation: object.Operation{Keys: []object.Key{"k"}}, Class: workload.Class{Scope: scope}}
	outcomes := make(chan object.Outcome, n)
	for range n {
		go func() { outcomes <- p.client.Attempt(p.URL, op).Outcome }()
	}
	return outcomes
}

// stall has as many attempts stuck in their handshakes as may be.
func (p *slowProxy) stall(scope workload.Scope) <-chan object.Outcome {
	p.stalling.Store(true)
	stuck := p.read(scope, maxDials)
	for range maxDials {
		<-p.stalled
	}
	return stuck
}

func expect(t *testing.T, outcomes <-chan object.Outcome, want object.Status) {
	t.Helper()
	for range cap(outcomes) {
		if got := <-outcomes; got.Status != want {
			t.Fatalf("got %+v, want status %v", got, want)
		}
	}
}

func TestABurstSharesTheConnectionsThatThereAre(t *testing.T) {
	p := startSlowProxy(t)
	if err := p.client.Warm(p.URL, 1); err != nil {
		t.Fatal(err)
	}
	pool := p.client.pool(p.URL)
	only := pool.pop()
	stuck := p.stall(workload.Regional)
	burst := p.read(workload.Regional, 100)
	pool.put(only, false)
	expect(t, burst, object.Succeeded)
	if len(p.stalled) > 0 || p.client.open.Load() != maxDials+1 {
		t.Errorf("%d connections are open or being made", p.client.open.Load())
	}
	p.resume()
	expect(t, stuck, object.Succeeded)
}

func TestAStuckSaleLeavesOthersTheirTurnToConnect(t *testing.T) {
	p := startSlowProxy(t)
	stuck := p.stall(workload.OnSale)
	p.stalling.Store(false)
	expect(t, p.read(workload.Regional, 1), object.Succeeded)
	if len(stuck) > 0 {
		t.Error("the read waited for the sale's handshakes to end")
	}
	p.resume()
	expect(t, stuck, object.Succeeded)
}

func TestAllWhoWaitForADeadProxyAreRefused(t *testing.T) {
	p := startSlowProxy(t)
	p.Close()
	expect(t, p.read(workload.Regional, 100), object.Unavailable)
	if open := p.client.open.Load(); open != 0 {
		t.Errorf("%d connections are counted as open", open)
	}
}

func TestAnInterruptedAttemptIsUnknownAndCostsOnlyItsOwnConnection(t *testing.T) {
	p := startSlowProxy(t)
	if err := p.client.Warm(p.URL, 3); err != nil {
		t.Fatal(err)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	go func() { <-p.stalled; interrupt() }()
	start := time.Now()
	reply := p.client.AttemptUntil(ctx, p.URL, &workload.Op{Operation: object.Operation{Keys: []object.Key{"stuck"}}}, false, func(time.Duration) {})
	if open := p.client.open.Load(); reply.Status != object.TimedOut || open != 2 || time.Since(start) >= answerWithin {
		t.Errorf("got %+v after %v, with %d connections left", reply, time.Since(start), open)
	}
}

func TestAnAttemptThatIsInterruptedInLineIsRefused(t *testing.T) {
	p := startSlowProxy(t)
	stuck := p.stall(workload.Regional)
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	reply := p.client.AttemptUntil(ctx, p.URL, &workload.Op{Operation: object.Operation{Keys: []object.Key{"k"}}}, false, func(time.Duration) {})
	p.resume()
	expect(t, stuck, object.Succeeded)
	if line := &p.client.pool(p.URL).usual; reply.Status != object.Unavailable || line.dialing != 0 {
		t.Errorf("got %+v, and left %+v", reply, line)
	}
}

func TestOverdueAttemptsLeaveTheLastConnectionsToOthers(t *testing.T) {
	p := startSlowProxy(t)
	if err := p.client.Warm(p.URL, 1); err != nil {
		t.Fatal(err)
	}
	var stuck sync.WaitGroup
	stuck.Go(func() {
		p.client.AttemptUntil(t.Context(), p.URL, &workload.Op{Operation: object.Operation{Keys: []object.Key{"stuck"}}}, true, func(time.Duration) {})
	})
	<-p.stalled
	if open := p.client.open.Load(); open != 2 {
		t.Errorf("%d connections are open, so the overdue attempt took the idle one", open)
	}
	p.resume()
	stuck.Wait()
}

func TestAWaitForASilentProxyIsNotHeldAgainstTheGenerator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPool(New("token", nil, 10), "http://proxy")
		asked := time.Now()
		answerEvery := func(gap time.Duration, times int) time.Duration {
			for range times {
				time.Sleep(gap)
				p.put(new(conn), false)
			}
			return p.queuedSince(asked)
		}
		if paused, busy := answerEvery(2*time.Second, 1), answerEvery(silence/2, 6); paused != 0 || busy != 3*silence {
			t.Errorf("in line for %v of a pause, and then for %v while it answered others", paused, busy)
		}
	})
}
