package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/watch"
	monotonic "github.com/halden-market/fletch/internal/shell/clock"
	"github.com/halden-market/fletch/internal/shell/pki"
	"github.com/halden-market/fletch/internal/shell/rawio"
)

// listener is the client's end of a stream.
type listener struct {
	t     testing.TB
	body  io.Closer
	lines *bufio.Reader
	ageMs int64 // in the last heartbeat
}

func (h *harness) listen(secret, query string) *listener {
	h.t.Helper()
	req, err := http.NewRequest(http.MethodGet, "http://"+h.addr+"/v1/watch?"+query, nil)
	must(h.t, err)
	if h.server.config.TLS != nil {
		req.URL.Scheme = "https"
	}
	req.Header.Set("Authorization", "Bearer "+secret)
	resp, err := (&http.Client{Transport: &h.transport, Timeout: time.Minute}).Do(req)
	must(h.t, err)
	h.t.Cleanup(func() { _ = resp.Body.Close() })
	if resp.StatusCode != http.StatusOK || resp.Header.Get("Content-Type") != "text/event-stream" {
		h.t.Fatalf("the answer is %s with %v", resp.Status, resp.Header)
	}
	record(h.t, "exchange", func() any { return newRecordedExchange(h.t, req, resp, nil) })
	return &listener{t: h.t, body: resp.Body, lines: bufio.NewReader(resp.Body)}
}

// next returns an event's name and data, ":" for a heartbeat, or "end".
func (l *listener) next() string {
	var fields []string
	for {
		line, err := l.lines.ReadString('\n')
		switch {
		case err != nil && strings.Contains(err.Error(), "Timeout"):
			l.t.Fatal(err)
		case err != nil:
			return "end"
		case line == "\n":
			return strings.Join(fields, " ")
		case line[0] == ':':
			_, err := fmt.Sscanf(line, ": %d\n", &l.ageMs)
			must(l.t, err)
			line = ":"
		}
		fields = append(fields, strings.TrimSpace(strings.TrimPrefix(strings.TrimPrefix(line, "event:"), "data:")))
	}
}

// expect skips heartbeats.
func (l *listener) expect(want string) {
	l.t.Helper()
	got := l.next()
	for got == ":" {
		got = l.next()
	}
	if got != want {
		l.t.Fatalf("the stream has %.200s, want %s", got, want)
	}
}

// publish gives a key a state that will not go stale while a test runs.
func (h *harness) publish(key object.Key, version object.Version, value string) {
	h.server.Publish([]watch.Copy{{Key: key, Version: version, Value: []byte(value), AsOf: monotonic.Mono() + time.Hour}})
}

func (h *harness) awaitWatchers(key object.Key, want int) {
	h.t.Helper()
	for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		h.mu.Lock()
		got := h.watchers[key]
		h.mu.Unlock()
		if got == want {
			return
		} else if time.Since(began) > time.Minute {
			h.t.Fatalf("the core has %d watchers of %s, want %d", got, key, want)
		}
	}
}

func TestAStreamHasStatesAndEndsWithItsClient(t *testing.T) {
	t.Parallel()
	h := start(t, Config{})
	l := h.listen(adminSecret, "key=a/b@osaka&key=c&key=c")
	h.awaitWatchers("c", 1)
	h.publish("a/b@osaka", 7, `{"n":1}`)
	h.publish("c", 9, "")
	first := l.next()
	for first == ":" {
		first = l.next()
	}
	states := []string{`object {"key":"a/b@osaka","version":7,"value":{"n":1}}`, `object {"key":"c","version":0}`}
	if first == states[1] {
		states[0], states[1] = states[1], states[0]
	}
	if first != states[0] {
		t.Fatalf("the stream begins with %s", first)
	}
	l.expect(states[1])
	h.publish("c", 11, "") // absent again, which is no news
	h.publish("a/b@osaka", 8, "")
	l.expect(`object {"key":"a/b@osaka","version":0}`)
	if got := l.next(); got != ":" {
		t.Fatalf("a quiet stream has %s", got)
	}
	must(t, l.body.Close())
	h.awaitWatchers("c", 0)
}

func TestAStreamGoesStaleWithoutAWordFromTheCore(t *testing.T) {
	t.Parallel()
	h := start(t, Config{})
	before := monotonic.Mono()
	l := h.listen(adminSecret, "key=a")
	h.server.Publish([]watch.Copy{{Key: "a", Version: 1, Value: []byte("1"), AsOf: before}}) // too old to be the first
	l.expect(`stale {"key":"a"}`)
	h.publish("a", 2, "2")
	l.expect(`object {"key":"a","version":2,"value":2}`)
	l.expect(`live {"key":"a"}`)
}

func TestAStreamEndsWithItsToken(t *testing.T) {
	t.Parallel()
	h := start(t, Config{})
	with := func(tokens ...atlas.Token) {
		next := *h.Atlas()
		next.Tokens = tokens
		h.atlas.Store(&next)
	}
	admin := h.Atlas().Tokens[0]
	expires := object.Millis(time.Now().Add(time.Hour).UnixMilli())
	expiring := atlas.Token{Name: "expiring", Hash: pki.Hash("expiring"), Scopes: atlas.ScopeRead, Expires: expires}
	with(admin, expiring, atlas.Token{Name: "revoked", Hash: pki.Hash("revoked"), Scopes: atlas.ScopeRead})
	stays, expired, revoked := h.listen(adminSecret, "key=a"), h.listen("expiring", "key=a"), h.listen("revoked", "key=a")
	h.publish("a", 1, "1")
	for _, l := range []*listener{stays, expired, revoked} {
		l.expect(`object {"key":"a","version":1,"value":1}`)
	}

	with(admin, expiring)
	h.publish("a", 2, "2")
	revoked.expect("end")
	expired.expect(`object {"key":"a","version":2,"value":2}`)
	stays.expect(`object {"key":"a","version":2,"value":2}`)

	h.play(script{skew: 2 * time.Hour})
	expired.expect("end")
	h.publish("a", 3, "3")
	stays.expect(`object {"key":"a","version":3,"value":3}`)
	h.awaitWatchers("a", 1)
}

func TestABusyStreamHasHeartbeatsThatTellItsAge(t *testing.T) {
	t.Parallel()
	h := start(t, Config{})
	asked := time.Now()
	l := h.listen(adminSecret, "key=a")
	for version := object.Version(1); l.ageMs < 1500; version++ {
		if version > 300 {
			t.Fatalf("the last heartbeat was at %d ms", l.ageMs)
		}
		h.publish("a", version, "1")
		l.expect(fmt.Sprintf(`object {"key":"a","version":%d,"value":1}`, version))
		time.Sleep(20 * time.Millisecond)
	}
	if passed := time.Since(asked).Milliseconds(); l.ageMs > passed {
		t.Errorf("a heartbeat says %d ms after %d", l.ageMs, passed)
	}
}

func TestHeartbeatsDoNotLengthenAPass(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer func() { _ = l.Close() }()
	socket, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	defer func() { _ = socket.Close() }()
	s := &stream{conn: &conn{Conn: socket}}
	s.conn.Socket.Outbox, err = rawio.NewOutbox(socket, time.Hour)
	must(t, err)
	var count tally
	_, err = s.send(heartbeatEvery, nil, &count)
	if err != nil || s.beatAt != heartbeatEvery || PassLength(int(count.writes), int(count.events), 0) > 0 {
		t.Errorf("a heartbeat at %v counts as %d writes: %v", s.beatAt, count.writes, err)
	}
}

func TestASlowWatcherSkipsStatesAndDelaysNobody(t *testing.T) {
	t.Parallel()
	const states = 200 // 40 MB, far more than sockets hold
	server, client := selfSigned()
	h := start(t, Config{TLS: server, Limits: Limits{Write: time.Hour}})
	h.transport.TLSClientConfig = client
	slow, quick := h.listen(adminSecret, "key=a"), h.listen(adminSecret, "key=a")
	value := `"` + strings.Repeat("x", 200<<10) + `"`
	event := func(version int) string {
		return fmt.Sprintf(`object {"key":"a","version":%d,"value":%s}`, version, value)
	}
	for version := 1; version <= states; version++ {
		h.publish("a", object.Version(version), value)
		quick.expect(event(version))
	}
	got, version := 0, 0
	for version < states {
		text, last := slow.next(), version
		if text == ":" {
			continue
		}
		_, _ = fmt.Sscanf(text, `object {"key":"a","version":%d`, &version)
		if version <= last || text != event(version) {
			t.Fatalf("after version %d the slow watcher gets %.80s", last, text)
		}
		got++
	}
	if got > states/2 {
		t.Errorf("%d of %d states were kept for the slow watcher", got, states)
	}
}

func TestAWatcherThatTakesNothingIsDropped(t *testing.T) {
	t.Parallel()
	for name, limits := range map[string]Limits{
		"after a while":         {Write: 300 * time.Millisecond},
		"if its room is needed": {Write: time.Hour, AnswerBytes: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := start(t, Config{Limits: limits})
			h.listen(adminSecret, "key=a")
			value := `"` + strings.Repeat("x", 200<<10) + `"`
			for version := object.Version(1); h.server.streams.dropped.Load() == 0; version++ {
				if version > 3000 {
					t.Fatal("it is still served")
				}
				h.publish("a", version, value)
				time.Sleep(5 * time.Millisecond)
			}
			h.awaitWatchers("a", 0)
		})
	}
}

func TestAWatchMayHave64KeysOfTheGreatestLength(t *testing.T) {
	t.Parallel()
	const keys = 64
	query := url.Values{}
	for i := range keys {
		query.Add("key", fmt.Sprintf("%02d%s", i, strings.Repeat("/", object.MaxKeyBytes-2)))
	}
	last := object.Key(query["key"][keys-1])
	h := start(t, Config{Limits: Limits{Park: 100 * time.Millisecond}})
	for i, before := range []func(){
		func() {},                             // on a new connection
		func() { h.send("GET /healthz", "") }, // on one that has been used
		func() { h.send("GET /v1/objects/a", ""); time.Sleep(300 * time.Millisecond) }, // on a parked one
	} {
		before()
		l := h.listen(adminSecret, query.Encode())
		h.publish(last, 1, "1")
		l.expect(`object {"key":"` + string(last) + `","version":1,"value":1}`)
		h.awaitWatchers(last, i+1)
	}
	h.expect(h.send("GET /v1/watch?"+query.Encode(), "", "Authorization: Bearer nobody"), 401, "unauthorized")
	h.expect(h.send("GET /v1/watch?"+query.Encode()+query.Encode(), ""), 413, "too_large")
	h.expect(h.send("GET /v1/objects?"+query.Encode()+query.Encode(), ""), 413, "too_large")
}

func TestWatchesThatAreRefused(t *testing.T) {
	t.Parallel()
	h := start(t, Config{Limits: Limits{Connections: 8}})
	next := *h.Atlas()
	next.Tokens = append(next.Tokens,
		atlas.Token{Name: "narrow", Hash: pki.Hash("narrow"), Scopes: atlas.ScopeRead, Prefixes: []string{"a"}},
		atlas.Token{Name: "writer", Hash: pki.Hash("writer"), Scopes: atlas.ScopeWrite})
	h.atlas.Store(&next)
	h.expect(h.send("GET /v1/watch", ""), 400, "1 to 512 keys")
	h.expect(h.send("GET /v1/watch?"+strings.Repeat("key=a&", 513), ""), 400, "1 to 512 keys")
	h.expect(h.send("GET /v1/watch?key=a%20b", ""), 400, "invalid")
	h.expect(h.send("GET /v1/watch?key=a&key=b", "", "Authorization: Bearer narrow"), 403, "prefixes")
	h.expect(h.send("GET /v1/watch?key=a", "", "Authorization: Bearer writer"), 403, "scope read")
	h.play(script{fail: object.Unavailable})
	h.expect(h.send("GET /v1/watch?key=a", ""), 503, "unavailable")
	h.play(script{})
	for range 3 {
		h.listen(adminSecret, "key=a")
		h.listen("narrow", "key=a")
	}
	h.expect(h.send("GET /v1/watch?key=a", ""), 503, "too many watchers")
	h.expect(h.send("PUT /v1/objects/a", "1"), 200, "version")
	h.awaitWatchers("a", 6)
}
