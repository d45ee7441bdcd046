package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
)

// A step is what a scripted proxy does with one request.
type step func(http.ResponseWriter, *http.Request)

func succeed(w http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(w, `{"version":7,"versions":{}}`)
}

func fail(status int, outcome client.Outcome, code string) step {
	return func(w http.ResponseWriter, r *http.Request) {
		if status == http.StatusTooManyRequests {
			w.Header().Set("Retry-After", "1")
		}
		w.WriteHeader(status)
		_, _ = fmt.Fprintf(w, `{"outcome":%q,"code":%q,"detail":"no","versions":{"k":3},"sure_for":%q}`, outcome, code, r.Host)
	}
}

var (
	reject      = fail(409, client.Rejected, "rejected")
	forbid      = fail(403, client.Refused, "forbidden")
	overloaded  = fail(429, client.Refused, "overloaded")
	unavailable = fail(503, client.Refused, "unavailable")
	timeOut     = fail(504, client.Unknown, "timed_out")
	tooOld      = fail(410, client.Unknown, "too_old")
)

func hangUp(http.ResponseWriter, *http.Request)         { panic(http.ErrAbortHandler) }
func staySilent(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }
func gateway(w http.ResponseWriter, _ *http.Request) {
	http.Error(w, "upstream", http.StatusServiceUnavailable)
}

// fleet is some scripted proxies. Each repeats its last step; one without steps
// is dead.
type fleet struct {
	*client.Client
	urls     []string
	mu       sync.Mutex
	requests []objectHint
}

type objectHint struct {
	proxy    int
	id, body string
	at       time.Time
}

func newFleet(t *testing.T, hedgeAfter time.Duration, scripts ...[]step) *fleet {
	f := &fleet{}
	config := client.Config{Token: "t", HedgeAfter: hedgeAfter}
	for i, script := range scripts {
		if len(script) == 0 {
			config.URLs = append(config.URLs, "http://127.0.0.1:1")
			continue
		}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/healthz" || r.URL.Path == "/v1/progress" { // which are no attempts
				return
			}
			if r.URL.Path == "/v1/status" && r.URL.Query().Get("local") == "true" { // nor is this
				succeed(w, r)
				return
			}
			body, _ := io.ReadAll(r.Body)
			f.mu.Lock()
			f.requests = append(f.requests, objectHint{i, r.Header.Get("Idempotency-Key"), string(body), time.Now()})
			next := script[0]
			script = script[min(1, len(script)-1):]
			f.mu.Unlock()
			next(w, r)
		}))
		t.Cleanup(server.Close)
		config.URLs = append(config.URLs, server.URL)
	}
	f.urls = config.URLs
	var err error
	if f.Client, err = client.NewInformed(config); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *fleet) seen() (requests []objectHint, proxies []int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range f.requests {
		proxies = append(proxies, r.proxy)
	}
	return slices.Clone(f.requests), proxies
}

func TestOutcomes(t *testing.T) {
	const success = client.Outcome("")
	for name, c := range map[string]struct {
		scripts [][]step
		want    client.Outcome
		asked   []int // nil if it goes on until its time is up
	}{
		"a rejection is final":              {[][]step{{reject}, {succeed}}, client.Rejected, []int{0}},
		"a bad request is not repeated":     {[][]step{{forbid}, {succeed}}, client.Refused, []int{0}},
		"too old is not repeated":           {[][]step{{tooOld}, {succeed}}, client.Unknown, []int{0}},
		"failover":                          {[][]step{{}, {hangUp}, {unavailable}, {timeOut}, {succeed}}, success, []int{1, 2, 3, 4}},
		"the only proxy is asked again":     {[][]step{{timeOut, hangUp, succeed}}, success, []int{0, 0, 0}},
		"a rejection ends the uncertainty":  {[][]step{{timeOut}, {reject}}, client.Rejected, []int{0, 1}},
		"a refusal after a timeout":         {[][]step{{timeOut}, {forbid}}, client.Unknown, []int{0, 1}},
		"a refusal after a hang-up":         {[][]step{{hangUp}, {forbid}}, client.Unknown, []int{0, 1}},
		"a refusal after a gateway":         {[][]step{{gateway}, {forbid}}, client.Unknown, []int{0, 1}},
		"a refusal after refusals":          {[][]step{{}, {unavailable}, {forbid}}, client.Refused, []int{1, 2}},
		"nobody could be reached":           {[][]step{{}, {}}, client.Refused, nil},
		"an unknown outlasts many refusals": {[][]step{{timeOut, unavailable}, {}}, client.Unknown, nil},
		"silence":                           {[][]step{{staySilent}}, client.Unknown, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, ctx := newFleet(t, time.Hour, c.scripts...), t.Context()
			if c.asked == nil {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, 2*time.Second)
				defer cancel()
			}
			version, err := f.Put(ctx, "k", "v")
			if client.OutcomeOf(err) != c.want || err == nil && version != 7 {
				t.Errorf("got %d, %v; want %q", version, err, c.want)
			}
			requests, proxies := f.seen()
			if c.asked != nil && !slices.Equal(proxies, c.asked) {
				t.Errorf("asked %v, want %v", proxies, c.asked)
			}
			for _, r := range requests {
				if e, failed := errors.AsType[*client.Error](err); r.id == "" || r.id != requests[0].id || r.body != `"v"` || failed && e.ID != r.id {
					t.Errorf("the attempts differ, or the error lacks their ID: %+v", requests)
				}
			}
		})
	}
}

// net/http resends by itself when a connection that it has used before breaks.
func TestAHiddenResendIsADoubt(t *testing.T) {
	f := newFleet(t, time.Hour, []step{succeed, hangUp, forbid})
	if _, err := f.Put(t.Context(), "k", 1); err != nil {
		t.Fatal(err)
	}
	if _, err := f.Put(t.Context(), "k", 2); client.OutcomeOf(err) != client.Unknown {
		t.Errorf("got %v", err)
	}
}

func TestSilenceBringsInTheNextProxyAndIsRemembered(t *testing.T) {
	f := newFleet(t, 200*time.Millisecond, []step{staySilent}, []step{succeed})
	for range 2 {
		if _, err := f.Put(t.Context(), "k", 1); err != nil {
			t.Fatal(err)
		}
	}
	if requests, proxies := f.seen(); !slices.Equal(proxies[:3], []int{0, 1, 1}) || requests[0].id != requests[1].id || requests[1].id == requests[2].id {
		t.Errorf("the requests were %+v", requests)
	}
}

func TestARefusalWaitsForTheAttemptStillUnderWay(t *testing.T) {
	refused := make(chan bool)
	late := func(w http.ResponseWriter, r *http.Request) {
		<-refused
		time.Sleep(50 * time.Millisecond)
		succeed(w, r)
	}
	f := newFleet(t, 10*time.Millisecond, []step{late}, []step{func(w http.ResponseWriter, r *http.Request) { forbid(w, r); close(refused) }})
	if _, err := f.Put(t.Context(), "k", 1); err != nil {
		t.Errorf("got %v for a write that took effect", err)
	}
}

func TestOverloadHoldsBackEveryProxy(t *testing.T) {
	f := newFleet(t, time.Hour, []step{overloaded, succeed}, []step{succeed})
	if _, err := f.Put(t.Context(), "k", 1); err != nil {
		t.Fatal(err)
	}
	if requests, _ := f.seen(); len(requests) != 2 || requests[1].at.Sub(requests[0].at) < time.Second {
		t.Errorf("Retry-After was not honoured: %+v", requests)
	}
}

func TestAbsenceIsOnlyWhatAProxyCallsAbsent(t *testing.T) {
	f := newFleet(t, 10*time.Millisecond, []step{staySilent}, []step{fail(404, client.Refused, "absent"), fail(404, client.Refused, "not_found")})
	if o, err := f.Get(t.Context(), "k"); err != nil || o.Exists() {
		t.Errorf("got %+v, %v", o, err)
	}
	if _, err := f.Get(t.Context(), "k"); err == nil {
		t.Error("a wrong path passed for an absent key")
	}
}

func TestATokenIsNotMadeTwice(t *testing.T) {
	f := newFleet(t, time.Millisecond, []step{}, []step{timeOut}, []step{succeed})
	_, err := f.CreateToken(t.Context(), client.TokenSpec{Name: "t"})
	if _, proxies := f.seen(); client.OutcomeOf(err) != client.Unknown || len(proxies) != 1 {
		t.Errorf("got %v after asking %v", err, proxies)
	}
}

func TestCancellation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	f := newFleet(t, time.Hour, []step{func(w http.ResponseWriter, r *http.Request) { cancel(); staySilent(w, r) }})
	for _, want := range []client.Outcome{client.Unknown, client.Refused} { // sent, and then never sent
		if err := f.Delete(ctx, "k"); client.OutcomeOf(err) != want || !errors.Is(err, context.Canceled) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestADirectClientGoesToAHolderThatItKnowsWhileThatAnswers(t *testing.T) {
	var holder atomic.Value
	name := func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Fletch-Direct") != "" {
			w.Header().Set("Fletch-Holder", holder.Load().(string))
		}
		succeed(w, r)
	}
	f := newFleet(t, time.Hour, []step{name}, []step{name, unavailable})
	c, err := client.NewInformed(client.Config{URLs: f.urls, Token: "t", Direct: true})
	if err != nil {
		t.Fatal(err)
	}
	get := func(key string) error {
		_, err := c.Get(t.Context(), key)
		return err
	}
	holder.Store("http://127.0.0.1:3")
	err = errors.Join(get("stranger/1"), get("stranger/1"))
	holder.Store(f.urls[1])
	err = errors.Join(err, get("event/1/prices"))
	_, callErr := c.Call(t.Context(), "shop.hold", client.Call{Write: []string{"event/1/block/2"}})
	err = errors.Join(err, callErr, get("event/1/prices"), get("event/1/prices"))
	if _, asked := f.seen(); err != nil || !slices.Equal(asked, []int{0, 0, 0, 1, 1, 0, 0}) {
		t.Errorf("it asked %v, and the error is %v", asked, err)
	}
}

func TestACommandHasOneIDInAllItsAttempts(t *testing.T) {
	f := newFleet(t, time.Minute, []step{hangUp}, []step{succeed})
	_, err := f.Deploy(t.Context(), "m", "source")
	if requests, _ := f.seen(); err != nil || len(requests) != 2 || requests[0].id == "" || requests[0].id != requests[1].id {
		t.Errorf("got %v after %+v", err, requests)
	}
}

func TestABackupsRequestHasOneIDInAllItsAttempts(t *testing.T) {
	f := newFleet(t, time.Minute, []step{hangUp}, []step{succeed})
	_, err := f.KeepCut(t.Context(), "nightly", false)
	if requests, _ := f.seen(); err != nil || len(requests) != 2 || requests[0].id == "" || requests[0].id != requests[1].id {
		t.Errorf("got %v after %+v", err, requests)
	}
}

// These take no ID, and with one net/http would send them again by itself.
func TestACommandThatTheAtlasDoesNotRememberHasOneAttempt(t *testing.T) {
	for name, command := range map[string]func(*fleet) (client.Change, error){
		"confirm-disk":  func(f *fleet) (client.Change, error) { return f.ConfirmDisk(t.Context(), "osaka-1") },
		"recover-atlas": func(f *fleet) (client.Change, error) { return f.RecoverAtlas(t.Context(), nil) },
	} {
		f := newFleet(t, time.Minute, []step{hangUp, succeed})
		_, err := command(f)
		if requests, _ := f.seen(); client.OutcomeOf(err) != client.Unknown || len(requests) != 1 || requests[0].id != "" {
			t.Errorf("%s got %v after %+v", name, err, requests)
		}
	}
}

func TestAProxyThatIsSilentUntilTheDeadlineIsAvoided(t *testing.T) {
	f := newFleet(t, time.Minute, []step{staySilent}, []step{succeed})
	for i, timeout := range []time.Duration{300 * time.Millisecond, 10 * time.Second} {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		if _, err := f.Put(ctx, "k", 1); (err == nil) != (i == 1) {
			t.Errorf("write %d ends with %v", i+1, err)
		}
		cancel()
	}
}

// A later attempt would have too little time to learn which shelves are missing.
func TestARevocationEndsOnceItsUnreachedShelvesAreNamed(t *testing.T) {
	unconfirmed := func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusGatewayTimeout)
		_, _ = w.Write([]byte(`{"outcome":"unknown","code":"timed_out","detail":"not confirmed","unreached_shelves":[4,7]}`))
	}
	f := newFleet(t, time.Hour, []step{unconfirmed, succeed})
	e, failed := errors.AsType[*client.Error](f.RevokeToken(t.Context(), "leaked"))
	if !failed || e.Outcome != client.Unknown || !slices.Equal(e.UnreachedShelves, []uint32{4, 7}) {
		t.Errorf("got %+v", e)
	}
}
