package api

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/watch"
	"github.com/halden-market/fletch/internal/shell/api/admin"
	"github.com/halden-market/fletch/internal/shell/api/admit"
)

// keyRange is the query of a watch of some numbered keys.
func keyRange(prefix string, first, count int) string {
	var keys []string
	for i := range count {
		keys = append(keys, fmt.Sprint("key=", prefix, first+i))
	}
	return strings.Join(keys, "&")
}

func (h *harness) expectQuota(secret, query, text string) {
	h.t.Helper()
	h.expectRefusal(secret, query, 429, text)
}

// expectRefusal demands that a watch is refused, and does not wait for the end of one that is not.
func (h *harness) expectRefusal(secret, query string, status int, text string) {
	h.t.Helper()
	req, err := http.NewRequest(http.MethodGet, "http://"+h.addr+"/v1/watch?"+query, nil)
	must(h.t, err)
	req.Header.Set("Authorization", "Bearer "+secret)
	resp, err := h.transport.RoundTrip(req)
	must(h.t, err)
	if resp.StatusCode == http.StatusOK {
		_ = resp.Body.Close()
		h.t.Fatalf("the watch of %s was accepted", query)
	}
	h.expect(readReply(h.t, resp), status, text)
}

func TestACrowdAtTheThrottleDoesNotSilenceTheStreams(t *testing.T) {
	const streams, crowd = 100, 20_000
	h := start(t, Config{Limits: Limits{Cores: 1}}) // with more, they have a throttle each
	var listeners []*listener
	for range streams {
		listeners = append(listeners, h.listen(adminSecret, "key=a"))
	}
	var arrivals sync.WaitGroup
	gone := make(chan struct{})
	defer arrivals.Wait()
	defer close(gone)
	for i := range crowd {
		address := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), 32)
		arrivals.Go(func() {
			_ = h.server.shares.Arrivals.Wait(admit.Caller{Address: address}, admit.HandshakeCost, gone)
		})
	}
	waiting := h.server.shares.Arrivals.Waiting
	for h.server.shares.Arrivals.Delays() < crowd*9/10 {
		time.Sleep(time.Millisecond)
	}
	before := waiting()
	h.publish("a", 1, "1")
	for _, l := range listeners {
		for !strings.HasPrefix(l.next(), "object") {
		}
	}
	if left := waiting(); left < before/10 {
		t.Errorf("the streams got a state only once the crowd had shrunk from %d to %d", before, left)
	}
}

func TestAUserCanWatchOnlySoManyAbsentKeys(t *testing.T) {
	h := start(t, Config{})
	l := h.login(admin.MaxLimit, 0)
	eve := l.token("eve")
	first := h.listen(eve, keyRange("public/", 0, watch.MaxKeys))
	h.listen(eve, keyRange("public/", 0, 2)) // the same keys cost nothing more
	h.publish("public/0", 7, "")
	h.expectQuota(l.token("eve"), "key=public/1000", "absent")
	h.listen(l.token("ann"), keyRange("public/", 2000, watch.MaxKeys))

	h.publish("public/1", 1, "1")
	h.publish("public/2000", 1, "1")
	h.listen(eve, "key=public/2000&key=public/3000") // keys that exist do not count
	h.expectQuota(eve, "key=public/1000", "absent")
	must(t, first.body.Close())
	h.awaitWatchers("public/2", 0)
	h.listen(eve, keyRange("public/", 1000, watch.MaxKeys-2))
}

func TestOneTokenCannotTakeAllTheWatchedKeys(t *testing.T) {
	h := start(t, Config{})
	l := h.login(admin.MaxLimit, 0)
	for first := 0; first < watch.MaxFeeds/2; first += watch.MaxKeys {
		h.listen(adminSecret, keyRange("k", first, watch.MaxKeys))
	}
	h.expectQuota(adminSecret, "key=another", "keys at this proxy")
	h.listen(adminSecret, "key=k0")
	h.listen(l.token("ann"), "key=public/a")
}

func TestAUserCannotHideTheAbsentKeysThatSheNames(t *testing.T) {
	for name, dodge := range map[string]struct {
		ends    object.Status
		timeout string
		fined   bool
	}{
		"by giving up before the commit": {object.TimedOut, "5ms", true},
		"with an old ID":                 {object.TooOld, "5s", true},
		"with an ID that she has used":   {object.IDReused, "5s", true},
		"an outage is not her doing":     {object.TimedOut, "5s", false},
	} {
		t.Run(name, func(t *testing.T) {
			h := start(t, Config{})
			l := h.login(admin.MaxLimit, 0)
			h.play(script{fail: dodge.ends})
			began := time.Now()
			for i := range 100 {
				h.send("POST /v1/call/wallet.add", fmt.Sprintf(`{"write":["pot/%d"]}`, i), l.as("eve"), "Fletch-Timeout: "+dodge.timeout)
			}
			ops, _ := h.seen()
			if dodge.fined && float64(len(ops)) > 6+time.Since(began).Seconds() || !dodge.fined && len(ops) != 100 {
				t.Errorf("%d calls reached the core in %v", len(ops), time.Since(began))
			}
		})
	}
}

func TestABrowserKeepsNoAnswerToAUser(t *testing.T) {
	h := start(t, Config{})
	ann := h.login(admin.MaxLimit, 0).as("ann")
	h.expect(h.send("PUT /v1/objects/wallet/ann", "1"), 200, "")
	for _, request := range []string{"GET /v1/objects/wallet/ann", "GET /v1/objects/public/absent", "GET /v1/caller"} {
		if got := h.send(request, "", ann).Header.Get("Cache-Control"); got != "no-store" {
			t.Errorf("%s has Cache-Control %q", request, got)
		}
	}
}

func TestABrowserKeepsNoAnswerToAServiceToken(t *testing.T) {
	h := start(t, Config{})
	h.expect(h.send("PUT /v1/objects/a", "1"), 200, "")
	for _, request := range []string{"GET /v1/objects/a", "GET /v1/objects/absent", "GET /v1/objects?prefix=a", "GET /v1/tokens"} {
		if got := h.send(request, "").Header.Get("Cache-Control"); got != "no-store" {
			t.Errorf("%s has Cache-Control %q", request, got)
		}
	}
}

func TestLongRequestsThatNeverEndKeepNoWatchOut(t *testing.T) {
	h := start(t, Config{Limits: Limits{Read: time.Hour}})
	long := keyRange(strings.Repeat("k", 100), 0, 64)
	reading := h.server.http1.buffers.Lent
	var conns []net.Conn
	for i := range maxLongHeads + 10 {
		c, err := net.Dial("tcp", h.addr)
		must(t, err)
		conns = append(conns, c)
		t.Cleanup(func() { _ = c.Close() })
		_, err = fmt.Fprint(c, "GET /v1/watch?", long)
		must(t, err)
		for reading() < min(i+1, maxLongHeads) {
			time.Sleep(time.Millisecond)
		}
	}
	h.listen(adminSecret, long)
	if count := reading(); count > maxLongHeads {
		t.Errorf("%d connections have the large buffer", count)
	}
	must(t, conns[0].SetReadDeadline(time.Now().Add(20*time.Second)))
	if _, err := io.ReadAll(conns[0]); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the oldest connection has kept its buffer")
	}
}

func TestWatchingAbsentKeysUsesUpAUsersRate(t *testing.T) {
	t.Parallel()
	const rate = 5 // so she can pay for 25 keys at once
	h := start(t, Config{})
	l := h.login(rate, 0)
	watchAll := func(user string, first int, value string) *listener {
		stream := h.listen(l.token(user), keyRange("public/", first, watch.MaxKeys))
		for i := range watch.MaxKeys {
			h.publish(object.Key(fmt.Sprint("public/", first+i)), 1, value)
		}
		return stream
	}
	ann, eve := watchAll("ann", 1000, "1"), watchAll("eve", 2000, "")
	must(t, h.listen(l.token("mallory"), keyRange("public/", 3000, watch.MaxKeys)).body.Close())
	for i := range watch.MaxKeys {
		h.publish(object.Key(fmt.Sprint("public/", 3000+i)), 1, "")
	}
	for eve.next() != "end" {
		if eve.ageMs > 10_000 {
			t.Fatal("a stream of absent keys goes on beyond its user's rate")
		}
	}
	for ann.ageMs < 1500 {
		if ann.next() == "end" {
			t.Fatal("a stream of keys that exist has ended")
		}
	}
	must(t, ann.body.Close())
	for _, key := range []object.Key{"public/1000", "public/3000"} {
		h.awaitWatchers(key, 0)
	}
	h.expect(h.send("GET /v1/caller", "", l.as("ann")), 200, "")
	h.expect(h.send("GET /v1/caller", "", l.as("mallory")), 429, "rate_limited")
}
