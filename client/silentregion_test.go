package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/client"
)

// silentRegion answers at once, except for the hosts whose names begin with "silent".
type silentRegion struct{}

func (silentRegion) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasPrefix(r.URL.Host, "silent") {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(`{"key":"k","version":7}`))}, nil
}

func TestALargeWriteGetsPastASilentRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		urls := []string{"http://silent1", "http://silent2", "http://silent3", "http://silent4", "http://silent5", "http://up"}
		c, err := client.NewInformed(client.Config{URLs: urls, Token: "t", Transport: silentRegion{}})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.Put(t.Context(), "k", strings.Repeat("x", 200_000)); err != nil {
			t.Error(err)
		}
	})
}

// stuckRegion is a silentRegion that still answers /healthz.
type stuckRegion struct{}

func (stuckRegion) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/healthz" {
		r = r.Clone(r.Context())
		r.URL.Host = "up"
	}
	return silentRegion{}.RoundTrip(r)
}

func TestALargeWriteGetsPastARegionThatOnlySeemsHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		urls := []string{"http://silent1", "http://silent2", "http://silent3", "http://silent4", "http://silent5", "http://up"}
		c, err := client.NewInformed(client.Config{URLs: urls, Token: "t", Transport: stuckRegion{}})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.Put(t.Context(), "k", strings.Repeat("x", 200_000)); err != nil {
			t.Error(err)
		}
	})
}

func TestAWriteGetsPastSixSilentProxies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		urls := []string{"http://silent1", "http://silent2", "http://silent3", "http://silent4", "http://silent5", "http://silent6", "http://up"}
		c, err := client.NewInformed(client.Config{URLs: urls, Token: "t", Transport: silentRegion{}})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.Put(t.Context(), "k", 1); err != nil {
			t.Error(err)
		}
	})
}

// behindSilence has some silent proxies, and then one that takes the step.
type behindSilence struct {
	silent int
	up     step
}

func (b behindSilence) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == "up" {
		return inMemory(b.up).RoundTrip(r)
	}
	return silentRegion{}.RoundTrip(r)
}

func (b behindSilence) client(t *testing.T, timeout time.Duration) *client.Client {
	var urls []string
	for i := range b.silent {
		urls = append(urls, fmt.Sprint("http://silent", i))
	}
	c, err := client.NewInformed(client.Config{URLs: append(urls, "http://up"), Token: "t", Transport: b, Timeout: timeout})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestTenSecondsAreEnoughToGetPastASilentRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := (behindSilence{6, succeed}).client(t, 10*time.Second).Put(t.Context(), "k", 1); err != nil {
			t.Error("put:", err)
		}
		if _, err := (behindSilence{3, succeed}).client(t, 10*time.Second).Status(t.Context()); err != nil {
			t.Error("status:", err)
		}
	})
}

// A new client reads the epoch first, and has no time to find that proxy twice.
func TestAFirstWriteGoesToTheProxyThatToldTheEpoch(t *testing.T) {
	failSoon := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Host == "up" {
			succeed(w, r)
			return
		}
		time.Sleep(900 * time.Millisecond)
		unavailable(w, r)
	}
	urls := strings.Fields("http://silent1 http://silent2 http://silent3 http://silent4 http://silent5 http://silent6 http://up")
	for name, config := range map[string]client.Config{
		"six are silent":                  {URLs: urls, Transport: silentRegion{}},
		"six are silent, with only 10 s":  {URLs: urls, Transport: silentRegion{}, Timeout: 10 * time.Second},
		"seven fail after about a second": {URLs: append([]string{"http://a"}, urls...), Transport: inMemory(failSoon)},
	} {
		synctest.Test(t, func(t *testing.T) {
			config.Token = "t"
			c, err := client.New(config)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := c.Put(t.Context(), "k", 1); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func TestARefusalBehindASilentRegionLeavesAWriteUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := behindSilence{3, unavailable}.client(t, 10*time.Second).Put(t.Context(), "k", 1)
		if client.OutcomeOf(err) != client.Unknown {
			t.Error(err)
		}
	})
}

func TestProxiesThatAnswerOthersGetOnlyThreeCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var copies atomic.Int32
		busy := func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut {
				copies.Add(1)
				<-r.Context().Done()
			}
			unavailable(w, r)
		}
		c, err := client.NewInformed(client.Config{URLs: strings.Fields("http://a http://b http://c http://d http://e"), Token: "t", Transport: inMemory(busy), Timeout: 10 * time.Second})
		if err != nil {
			t.Fatal(err)
		}
		go func() { _, _ = c.Get(t.Context(), "other") }()
		if _, _ = c.Put(t.Context(), "k", 1); copies.Load() != 3 {
			t.Errorf("it sent %d copies", copies.Load())
		}
	})
}

func TestAWriteReturnsToAProxyBehindSixSilentOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int32
		recovers := func(w http.ResponseWriter, r *http.Request) {
			[]step{unavailable, succeed}[min(asked.Add(1)-1, 1)](w, r)
		}
		if _, err := (behindSilence{6, recovers}).client(t, 2*time.Minute).Put(t.Context(), "k", 1); err != nil {
			t.Error(err)
		}
	})
}

func TestAWatchGetsPastASilentRegionAsOftenAsItMust(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int32
		recovers := func(w http.ResponseWriter, r *http.Request) {
			if asked.Add(1) == 1 {
				unavailable(w, r)
				return
			}
			_, _ = io.WriteString(w, "event: object\ndata: {\"key\":\"k\",\"version\":7}\n\n")
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for e, err := range (behindSilence{4, recovers}).client(t, 0).Watch(ctx, "k") {
			if err == nil && e.Version == 7 {
				return
			}
		}
		t.Error("it got no state")
	})
}

func TestAWatchThatWasServedBeginsAgainWithTheNearestProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked string
		serve := func(w http.ResponseWriter, r *http.Request) {
			asked += r.URL.Host
			_, _ = fmt.Fprintf(w, "event: object\ndata: {\"key\":\"k\",\"version\":%d}\n\n", len(asked))
		}
		c, err := client.NewInformed(client.Config{URLs: []string{"http://a", "http://b", "http://c"}, Token: "t", Transport: inMemory(serve)})
		if err != nil {
			t.Fatal(err)
		}
		for e, err := range c.Watch(t.Context(), "k") {
			if err != nil || e.Version == 4 {
				break
			}
			time.Sleep(time.Minute)
		}
		if asked != "abab" {
			t.Errorf("it asked %s", asked)
		}
	})
}

func TestACommandWithOneAttemptGoesToTheProxyThatAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := (behindSilence{3, succeed}).client(t, 0).CreateToken(t.Context(), client.TokenSpec{}); err != nil {
			t.Error(err)
		}
	})
}

// restarting is a silentRegion whose other proxies refuse everything until some time.
type restarting time.Time

func (until restarting) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == "up" && time.Now().Before(time.Time(until)) {
		return inMemory(unavailable).RoundTrip(r)
	}
	return silentRegion{}.RoundTrip(r)
}

func TestARequestReturnsToAProxyThatFailedAtOnceBeforeItHasTriedAllSilentOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connect := func(timeout time.Duration) *client.Client {
			urls := []string{"http://up"}
			for i := range 9 {
				urls = append(urls, fmt.Sprint("http://silent", i))
			}
			c, err := client.NewInformed(client.Config{URLs: urls, Token: "t", Transport: restarting(time.Now().Add(2 * time.Second)), Timeout: timeout})
			if err != nil {
				t.Fatal(err)
			}
			return c
		}
		if _, err := connect(30*time.Second).Put(t.Context(), "k", 1); err != nil {
			t.Error("put:", err)
		}
		if _, err := connect(10 * time.Second).Status(t.Context()); err != nil {
			t.Error("status:", err)
		}
	})
}

func TestProxiesThatFailSoonDoNotHideTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer := func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Host == "up" {
				succeed(w, r)
				return
			}
			time.Sleep(900 * time.Millisecond)
			unavailable(w, r)
		}
		urls := strings.Fields("http://a http://b http://c http://d http://e http://f http://g http://up")
		c, err := client.NewInformed(client.Config{URLs: urls, Token: "t", Transport: inMemory(answer)})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.Put(t.Context(), "k", 1); err != nil {
			t.Error(err)
		}
	})
}

// beating sends some events and then heartbeats, until its time is up.
type beating struct {
	done   <-chan struct{}
	events string
	ageMs  int
	until  time.Time
	stalls bool // at that time it falls silent, and does not break
}

func (b *beating) Read(p []byte) (int, error) {
	if b.events == "" {
		select {
		case <-b.done:
			return 0, io.EOF
		case <-time.After(time.Second):
			b.ageMs += 1000
			b.events = fmt.Sprintf(": %d %d\n\n", b.ageMs, b.ageMs+2000)
		}
	}
	if time.Now().After(b.until) {
		if b.stalls {
			<-b.done
		}
		return 0, io.EOF
	}
	n := copy(p, b.events)
	b.events = b.events[n:]
	return n, nil
}

// streams is a silentRegion in which "up" states k and j, "half" states only k, and "dead" refuses.
// Each stream breaks after a minute, and "up" then refuses for a while.
type streams struct {
	restart time.Duration
	broke   atomic.Int64 // in Unix nanoseconds
	stalls  bool
	mute    bool // until its restart it does not even refuse
}

func (s *streams) RoundTrip(r *http.Request) (*http.Response, error) {
	const k = "event: object\ndata: {\"key\":\"k\",\"version\":7}\n\n"
	body := &beating{done: r.Context().Done(), until: time.Now().Add(time.Minute), stalls: s.stalls}
	switch {
	case r.URL.Host == "silent":
		return silentRegion{}.RoundTrip(r)
	case r.URL.Host == "half":
		body.events = k + "event: stale\ndata: {\"key\":\"j\"}\n\n"
	case r.URL.Host == "up" && time.Since(time.Unix(0, s.broke.Load())) > s.restart:
		body.events = k + strings.Replace(k, `"k"`, `"j"`, 1)
		s.broke.Store(body.until.UnixNano())
	case s.mute:
		<-r.Context().Done()
		return nil, r.Context().Err()
	default:
		return inMemory(unavailable).RoundTrip(r)
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: io.NopCloser(body)}, nil
}

// watch follows k and j for a quarter of an hour. It returns the longest time for which k was stale, and whether j got a state.
func (s *streams) watch(t *testing.T, hosts string) (longest time.Duration, stated bool) {
	var urls []string
	for i, host := range strings.Fields(hosts) {
		urls = append(urls, fmt.Sprintf("http://%s/%d", host, i))
	}
	c, err := client.NewInformed(client.Config{URLs: urls, Token: "t", Transport: s})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
	defer cancel()
	var since time.Time
	for e, err := range c.Watch(ctx, "k", "j") {
		switch {
		case err != nil:
			t.Fatal(err)
		case e.Key == "j":
			stated = stated || e.Kind == client.Changed
		case e.Kind == client.Stale:
			since = time.Now()
		case e.Kind == client.Live:
			longest = max(longest, time.Since(since))
			since = time.Time{}
		}
	}
	if !since.IsZero() {
		longest = max(longest, time.Since(since))
	}
	return longest, stated
}

func TestAWatchReturnsToTheProxyThatServedItBeforeItHasTriedAllSilentOnes(t *testing.T) {
	for _, restart := range []time.Duration{0, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			if stale, _ := (&streams{restart: restart}).watch(t, "up"+strings.Repeat(" silent", 9)); stale > restart+8*time.Second {
				t.Errorf("after a restart of %v it was stale for %v", restart, stale)
			}
		})
	}
}

func TestAStrandedKeyDoesNotKeepAWatchAtSilentProxies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if stale, _ := new(streams).watch(t, "half half half"+strings.Repeat(" silent", 6)+" half"); stale > 5*time.Second {
			t.Errorf("the other key was stale for %v", stale)
		}
	})
}

func TestProxiesThatServeHalfAWatchDoNotHideTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, stated := new(streams).watch(t, "half half half dead dead dead silent silent silent up"); !stated {
			t.Error("one key got no state")
		}
	})
}

func TestAWatchReturnsToAProxyThatStalledBeforeItHasTriedAllSilentOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if stale, _ := (&streams{restart: 4 * time.Second, stalls: true}).watch(t, "up"+strings.Repeat(" silent", 9)); stale > 8*time.Second {
			t.Errorf("it was stale for %v", stale)
		}
	})
}

func TestAStallThatOutlastsAWatchsReturnCostsOneRoundOfSilentProxies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if stale, _ := (&streams{restart: 20 * time.Second, stalls: true, mute: true}).watch(t, "up"+strings.Repeat(" silent", 9)); stale > time.Minute {
			t.Errorf("it was stale for %v", stale)
		}
	})
}
