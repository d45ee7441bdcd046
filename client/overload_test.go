package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/client"
)

// inMemory is proxies without a network, so that a test can run by synctest's clock.
type inMemory step

func (s inMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	s(w, r)
	return w.Result(), nil
}

// withProxies runs a test with a client of the proxies a and b.
func withProxies(t *testing.T, answer step, test func(*testing.T, *client.Client)) {
	proxy := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/progress" { // which is no attempt
			answer(w, r)
		}
	}
	synctest.Test(t, func(t *testing.T) {
		c, err := client.NewInformed(client.Config{URLs: []string{"http://a", "http://b"}, Token: "t", Transport: inMemory(proxy)})
		if err != nil {
			t.Fatal(err)
		}
		test(t, c)
	})
}

func giveTurn(w http.ResponseWriter, seconds int) {
	w.Header().Set("Retry-After", fmt.Sprint(seconds))
	w.WriteHeader(http.StatusTooManyRequests)
	_, _ = io.WriteString(w, `{"outcome":"refused","sure_for":"*","code":"overloaded"}`)
}

func TestAnOperationReturnsAtItsTurnToTheProxyThatGaveIt(t *testing.T) {
	var asked []string
	var times []time.Time
	withProxies(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet { // for the epoch, after a pause
			return
		}
		asked, times = append(asked, r.URL.Host), append(times, time.Now())
		[]step{unavailable, func(w http.ResponseWriter, _ *http.Request) { giveTurn(w, 7) }, succeed}[min(len(asked)-1, 2)](w, r)
	}, func(t *testing.T, c *client.Client) {
		var waits []time.Duration
		for range 50 {
			asked, times = nil, nil
			if _, err := c.Put(t.Context(), "k", 1); err != nil || !slices.Equal(asked, []string{"a", "b", "b"}) {
				t.Fatalf("it asked %v, and the error is %v", asked, err)
			}
			waits = append(waits, times[2].Sub(times[1]))
			time.Sleep(time.Minute)
		}
		if first, last := slices.Min(waits), slices.Max(waits); first < 7*time.Second || last > 8*time.Second || last-first < time.Second/2 {
			t.Errorf("it returned after %v to %v", first, last)
		}
	})
}

func TestADivertedOperationMovesOnAndStaysOnlyAsALastResort(t *testing.T) {
	for name, c := range map[string]struct {
		other step
		want  []string
	}{
		"with a neighbour": {succeed, []string{"a", "b"}},
		"without one":      {unavailable, []string{"a", "b", "a1"}},
	} {
		var asked []string
		withProxies(t, func(w http.ResponseWriter, r *http.Request) {
			last := r.Header.Get("Fletch-Last-Resort")
			if r.URL.Host == "b" {
				if last == "" { // whether it is asked again depends on the pauses
					asked = append(asked, "b")
				}
				c.other(w, r)
				return
			}
			if asked = append(asked, "a"+last); last == "" {
				w.Header().Set("Retry-After", "0")
				unavailable(w, r)
			} else {
				succeed(w, r)
			}
		}, func(t *testing.T, fletch *client.Client) {
			if _, err := fletch.Put(t.Context(), "k", 1); err != nil || !slices.Equal(asked, c.want) {
				t.Errorf("%s, it asked %v, and the error is %v", name, asked, err)
			}
		})
	}
}

func TestATurnBeyondTheDeadlineEndsTheCallAtOnce(t *testing.T) {
	slowly := func(w http.ResponseWriter, r *http.Request) { time.Sleep(2 * time.Second); succeed(w, r) }
	for name, c := range map[string]struct {
		first step
		want  client.Outcome
	}{
		"after a refusal":            {unavailable, client.Refused},
		"after a doubt":              {timeOut, client.Unknown},
		"not with another under way": {slowly, ""},
	} {
		withProxies(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Host == "a" {
				c.first(w, r)
			} else {
				giveTurn(w, 20)
			}
		}, func(t *testing.T, fletch *client.Client) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			began := time.Now()
			_, err := fletch.Put(ctx, "k", 1)
			e, failed := errors.AsType[*client.Error](err)
			if client.OutcomeOf(err) != c.want || failed && (e.RetryAfter < 20*time.Second || time.Since(began) > 0) {
				t.Errorf("%s: got %#v after %v", name, err, time.Since(began))
			}
		})
	}
}

func TestOnlyWhatIsBeingRefusedIsHeldBack(t *testing.T) {
	var sent, refused atomic.Int32
	var calm atomic.Bool
	withProxies(t, func(w http.ResponseWriter, r *http.Request) {
		sent.Add(1)
		body, _ := io.ReadAll(r.Body)
		if !calm.Load() && (r.Method == http.MethodGet || r.Header.Get("Fletch-Priority") == "low" || strings.Contains(string(body), "block/hot")) {
			refused.Add(1)
			giveTurn(w, 5)
			return
		}
		succeed(w, r)
	}, func(t *testing.T, c *client.Client) {
		// Each call has a cart of its own, and no time to wait for a turn.
		carts := 0
		buy := func(ctx context.Context, block string, options ...client.Option) error {
			carts++
			_, err := c.Call(ctx, "shop.checkout", client.Call{Write: []string{fmt.Sprint("cart/", carts), block, "ledger"}}, options...)
			return err
		}
		round := func() (hot error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, _ = c.Get(ctx, fmt.Sprint("block/", carts))
			_ = buy(ctx, "block/quiet", client.WithPriority(client.Low))
			hot = buy(ctx, "block/hot")
			if err := buy(ctx, "block/quiet"); err != nil {
				t.Fatalf("another block's checkout: %v", err)
			}
			return hot
		}
		for range 1000 {
			if e, _ := errors.AsType[*client.Error](round()); e == nil || e.Outcome != client.Refused || e.Code != "overloaded" || e.RetryAfter < 5*time.Second {
				t.Fatalf("the hot block's checkout: %#v", e)
			}
		}
		if n := refused.Load(); n < 150 || n > 450 {
			t.Errorf("%d of 3,000 were sent to be refused; want the first few, and then one in twenty", n)
		}

		calm.Store(true)
		for range 1000 {
			_ = round()
		}
		sent.Store(0)
		for range 100 {
			_ = round()
		}
		if sent.Load() != 400 {
			t.Errorf("after its probes were answered, it sent %d of 400", sent.Load())
		}
	})
}

func TestWhatIsHeldBackWaitsAndWhatHasATurnIsNotHeldBack(t *testing.T) {
	var seen sync.Map
	var began time.Time
	withProxies(t, func(w http.ResponseWriter, r *http.Request) {
		turn, known := seen.Swap(r.Header.Get("Idempotency-Key"), time.Now().Add(3*time.Second))
		if known && time.Since(turn.(time.Time)) > time.Second {
			t.Error("an operation has missed its turn")
		}
		if time.Since(began) < 10*time.Second {
			giveTurn(w, 3)
			return
		}
		succeed(w, r)
	}, func(t *testing.T, c *client.Client) {
		began = time.Now()
		var all sync.WaitGroup
		for range 200 {
			all.Go(func() {
				if _, err := c.Put(t.Context(), "k", 1); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		all.Wait()
	})
}

func TestRefusalsAreForgottenOnceTheirTurnHasPassed(t *testing.T) {
	sent := 0
	withProxies(t, func(w http.ResponseWriter, _ *http.Request) { sent++; giveTurn(w, 5) }, func(t *testing.T, c *client.Client) {
		write := func(times int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			sent = 0
			for range times {
				_, _ = c.Put(ctx, "k", 1)
			}
		}
		write(200)
		time.Sleep(6 * time.Second)
		if write(20); sent != 20 {
			t.Errorf("it sent %d of 20", sent)
		}
	})
}

// A holder answers 50 operations a second, and spreads the rest over turns. For a minute it is offered
// several times as much, through one client or through a new one for each operation, which learns nothing.
func TestHoldingBackSparesRefusalsAndCostsNoAnswers(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	// With the race detector and several threads, Go 1.26 has crashed in running the timers of this bubble.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const gap = time.Second / 50
	surge := func(times int, shared bool) (answers, refusals int) {
		var mu sync.Mutex
		var queueEnd, lastTurn time.Time
		holder := func(w http.ResponseWriter, r *http.Request) {
			mu.Lock()
			queue := max(time.Until(queueEnd), 0)
			if queue < time.Second/2 {
				answers++
				queueEnd = time.Now().Add(queue + gap)
				succeed(w, r)
			} else {
				refusals++
				backlog := min(max(time.Until(lastTurn), 0)+gap, 19*time.Second)
				lastTurn = time.Now().Add(backlog)
				giveTurn(w, int(backlog/time.Second)+1)
			}
			mu.Unlock()
			time.Sleep(queue)
		}
		withProxies(t, holder, func(t *testing.T, c *client.Client) {
			var all sync.WaitGroup
			for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(gap / time.Duration(times)) {
				c := c
				if !shared {
					c, _ = client.NewInformed(client.Config{URLs: []string{"http://a"}, Token: "t", Transport: inMemory(holder)})
				}
				all.Go(func() { _, _ = c.Put(t.Context(), "k", 1) })
			}
			all.Wait()
		})
		t.Logf("%d times, through one client %t: %d answers, %d refusals", times, shared, answers, refusals)
		return answers, refusals
	}
	const times = 5
	possible, unspared := surge(times, false)
	if answers, refusals := surge(times, true); answers < possible*9/10 || refusals > unspared*2/3 {
		t.Error("holding back has not paid")
	}
}
