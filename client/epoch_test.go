package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/client/allot"
)

const highestEpoch = "18446744073709551615"

// revived is a cluster whose keys take only IDs of its epoch. Its proxy "silent" never answers.
type revived struct {
	mu      sync.Mutex
	epoch   string // "" as in the first release
	onWrite func() // is called once, under the lock
	reads   int    // the status of a read
	seen    []string
}

func (c *revived) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == "silent" {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	_, epoch, _ := strings.Cut(r.Header.Get("Idempotency-Key"), ".")
	c.seen = append(c.seen, strings.TrimSpace(r.Method+" "+epoch))
	if r.Method != http.MethodGet && c.onWrite != nil {
		c.onWrite()
		c.onWrite = nil
	}
	w := httptest.NewRecorder()
	w.Header().Set("Fletch-Epoch", c.epoch)
	switch {
	case r.Method == http.MethodGet && c.reads != 0:
		say(c.reads, `{"outcome":"refused","code":"no"}`)(w, r)
	case r.Method != http.MethodGet && c.epoch != "0" && epoch != c.epoch:
		say(http.StatusGone, `{"outcome":"unknown","code":"old_epoch"}`)(w, r)
	default:
		succeed(w, r)
	}
	return w.Result(), nil
}

func (c *revived) expect(t *testing.T, want ...string) {
	t.Helper()
	if !slices.Equal(c.seen, want) {
		t.Errorf("the cluster saw %q, and not %q", c.seen, want)
	}
	c.seen = nil
}

// eachWriter runs a test with a plain write and with a purchase, each by a new client.
func eachWriter(t *testing.T, urls string, test func(t *testing.T, cluster *revived, write func() error)) {
	for _, writer := range []string{"put", "buyer"} {
		t.Run(writer, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := &revived{}
				c, err := client.New(client.Config{URLs: strings.Fields(urls), Token: "t", Transport: cluster})
				if err != nil {
					t.Fatal(err)
				}
				test(t, cluster, func() (err error) {
					if writer == "put" {
						_, err = c.Put(t.Context(), "k", 1)
					} else {
						_, err = allot.Buyer{Client: c, Cart: "cart/7@sydney"}.Hold(t.Context(), "event/0/block/1@osaka", 1)
					}
					return err
				})
			})
		})
	}
}

// The write's first copy may have run, and the recovery may have passed while this machine's clocks stood still.
func TestAnIDIsNotReplacedHoweverSoonItsEpochEnds(t *testing.T) {
	eachWriter(t, "http://a", func(t *testing.T, cluster *revived, write func() error) {
		cluster.epoch, cluster.onWrite = "0", func() { cluster.epoch = "1" }
		if e, _ := errors.AsType[*client.Error](write()); e == nil || e.Outcome != client.Unknown || e.Code != "old_epoch" || e.ID == "" {
			t.Errorf("got %+v", e)
		}
		if len(cluster.seen) != 2 {
			t.Errorf("the cluster saw %q, and not a read and a write", cluster.seen)
		}
		if err := write(); err != nil {
			t.Errorf("the next write: %v", err)
		}
	})
}

func TestANewOrIdleClientLearnsTheEpochPastASilentProxy(t *testing.T) {
	eachWriter(t, "http://silent http://a", func(t *testing.T, cluster *revived, write func() error) {
		for _, cluster.epoch = range []string{"1", highestEpoch} {
			began := time.Now()
			if err := write(); err != nil || time.Since(began) > time.Second {
				t.Errorf("in epoch %s: %v after %v", cluster.epoch, err, time.Since(began))
			}
			time.Sleep(10 * time.Minute)
		}
	})
}

func TestABusyClientAsksForTheEpochOnlyOnce(t *testing.T) {
	for _, epoch := range []string{"", "0"} {
		eachWriter(t, "http://a", func(t *testing.T, cluster *revived, write func() error) {
			cluster.epoch = epoch
			for range 5 {
				if err := write(); err != nil {
					t.Fatal(err)
				}
				time.Sleep(9 * time.Minute)
			}
			if len(cluster.seen) != 6 || slices.Contains(cluster.seen[1:], "GET") {
				t.Errorf("in epoch %q the cluster saw %q", epoch, cluster.seen)
			}
		})
	}
}

func TestAWriteIsRefusedUnsentIfNoProxyTellsTheEpoch(t *testing.T) {
	eachWriter(t, "http://a", func(t *testing.T, cluster *revived, write func() error) {
		cluster.reads = http.StatusUnauthorized
		if err := write(); client.OutcomeOf(err) != client.Refused {
			t.Errorf("got %v", err)
		}
		cluster.expect(t, "GET")
		cluster.reads = http.StatusNotFound
		if err := write(); err != nil {
			t.Errorf("behind a gateway that lacks the route: %v", err)
		}
	})
}
