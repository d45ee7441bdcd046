package e2e

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

var shippedBalancers = map[string]func(*testing.T, string) string{"nginx.conf": startNginx, "haproxy.cfg": startHAProxy}

// beforeMocks starts a shipped balancer before two servers that stand for proxies, and pass every health check.
// It returns a function that sends a request through it, and gives the status, or 0 if there is no answer.
func beforeMocks(t *testing.T, name string, first, second http.HandlerFunc) func(method, path string) int {
	serve := func(handle http.HandlerFunc) *httptest.Server {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/readyz" {
				handle(w, r)
			}
		}))
		t.Cleanup(server.Close)
		return server
	}
	one, other := serve(first), serve(second)
	ca := writeFile(t, "ca.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: one.Certificate().Raw})))
	config := shipped(t, name, hostOf(one.URL), hostOf(other.URL), ca, one.TLS.Certificates[0])
	url := "https://" + shippedBalancers[name](t, strings.ReplaceAll(config, "fletch.internal", "example.com"))
	return func(method, path string) int {
		request, err := http.NewRequestWithContext(within(t), method, url+path, nil)
		check(t, err)
		response, err := one.Client().Do(request)
		if err != nil {
			return 0
		}
		check(t, response.Body.Close())
		return response.StatusCode
	}
}

func answersOK(http.ResponseWriter, *http.Request) {}

// A restart breaks connections, and so does a proxy that closes an idle one just as the balancer uses it again.
func TestBrokenConnectionsNeverShutAShippedBalancer(t *testing.T) {
	t.Parallel()
	breaksWrites := func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			panic(http.ErrAbortHandler)
		}
	}
	for name := range shippedBalancers {
		ask := beforeMocks(t, name, breaksWrites, breaksWrites)
		for broken := range 20 {
			ask("PUT", "/v1/objects/a")
			if status := ask("GET", "/v1/objects/a"); status != http.StatusOK {
				t.Fatalf("with %s, a read gets %d after %d broken connections", name, status, broken+1)
			}
		}
	}
}

func TestTheShippedNginxGetsPastAProxyThatCannotServe(t *testing.T) {
	t.Parallel()
	var served atomic.Int32
	ask := beforeMocks(t, "nginx.conf",
		func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
		func(http.ResponseWriter, *http.Request) { served.Add(1) })
	for sent := range int32(20) {
		if status := ask("POST", "/v1/txn"); status != http.StatusOK || served.Load() != sent+1 {
			t.Fatalf("write %d gets %d, and %d were served", sent+1, status, served.Load())
		}
	}
}

// Only a 503 says that the request had no effect, and should go elsewhere.
func TestTheShippedBalancersPassOnEveryOtherFailure(t *testing.T) {
	t.Parallel()
	for name := range shippedBalancers {
		var status, copies atomic.Int32
		fails := func(w http.ResponseWriter, _ *http.Request) {
			copies.Add(1)
			w.WriteHeader(int(status.Load()))
		}
		ask := beforeMocks(t, name, fails, fails)
		for _, want := range []int{429, 500, 504} {
			status.Store(int32(want))
			if got, arrived := ask("PUT", "/v1/objects/a"), copies.Swap(0); got != want || arrived != 1 {
				t.Errorf("with %s, a write that got %d arrived %d times, and is told %d", name, want, arrived, got)
			}
		}
	}
}

func TestTheShippedBalancersTakeAsLongAHeadAsAProxy(t *testing.T) {
	t.Parallel()
	for name := range shippedBalancers {
		ask := beforeMocks(t, name, answersOK, answersOK)
		if status := ask("GET", "/v1/watch?key="+strings.Repeat("k", 64<<10-200)); status != http.StatusOK {
			t.Errorf("with %s, a long watch gets %d", name, status)
		}
	}
}
