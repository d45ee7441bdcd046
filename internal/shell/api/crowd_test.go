package api

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/watch"
	"github.com/halden-market/fletch/internal/shell/users"
)

// lobby is a registry with no server, so that nothing happens but what a test does.
type lobby struct {
	t *testing.T
	registry
}

func newLobby(t *testing.T, limit int) *lobby { return &lobby{t, registry{limit: limit}} }

// stranger connects from a numbered address.
func (l *lobby) stranger(address int) *conn {
	l.t.Helper()
	ours, _ := net.Pipe()
	c := &conn{socket: socket{Conn: ours, account: account{closed: make(chan struct{})}}}
	c.address = netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(address >> 8), byte(address)}), 32)
	if !l.admit(c) || l.count() > l.limit {
		l.t.Fatalf("a connection was turned away, or %d are open", l.count())
	}
	return c
}

func (l *lobby) service(name string) *conn {
	c := l.stranger(0)
	l.claim(c, credential{token: &atlas.Token{Name: name}})
	return c
}

func (l *lobby) user(name string, as class) *conn {
	c := l.stranger(0)
	l.claim(c, credential{&atlas.Token{Name: name}, new(users.Identity)})
	l.move(c, as)
	return c
}

// crowd opens some connections for each of some accounts.
func (l *lobby) crowd(accounts, each int) {
	for i := range accounts * each {
		l.user(fmt.Sprint("bot", i%accounts), awake)
	}
}

func (l *lobby) expectOpen(what string, conns ...*conn) {
	l.t.Helper()
	if slices.ContainsFunc(conns, func(c *conn) bool { return c.state.Load() == condemned }) {
		l.t.Errorf("%s lost a connection", what)
	}
}

func TestACrowdsConnectionsGiveWayToThoseWhoHaveFewer(t *testing.T) {
	l := newLobby(t, 400)
	regular := []*conn{l.user("ann", asleep), l.user("ann", streaming)}
	var backend []*conn
	for range 100 { // more than any one account has
		backend = append(backend, l.service("backend"))
	}
	l.crowd(30, 16)
	visitor := []*conn{l.user("bob", asleep), l.user("bob", streaming)}
	arriving := l.stranger(1)
	l.crowd(30, 16)
	l.expectOpen("a shopper who was there", regular...)
	l.expectOpen("a shopper who came later", visitor...)
	l.expectOpen("a service", backend...)
	l.expectOpen("a client that has yet to show its token", arriving)
}

func TestAnOperatorGetsInWhenEveryAccountHasOneConnection(t *testing.T) {
	l := newLobby(t, 100)
	l.crowd(200, 1)
	operator := []*conn{l.service("admin"), l.service("admin"), l.service("admin")}
	l.crowd(200, 1)
	l.expectOpen("the operator", operator...)
}

func TestAmongOrdinaryShoppersTheLongestParkedConnectionGoes(t *testing.T) {
	l := newLobby(t, 5)
	gone := l.user("gone", asleep)
	others := []*conn{l.user("ann", asleep), l.user("ann", awake), l.user("ann", streaming), l.user("bob", asleep)}
	l.user("eve", awake)
	l.expectOpen("a shopper who is still there", others...)
	if gone.state.Load() != condemned {
		t.Error("the longest parked connection is open")
	}
}

func TestConnectionsWithoutATokenGiveWayByAddress(t *testing.T) {
	l := newLobby(t, 80)
	var shoppers []*conn
	for i := range 30 {
		shoppers = append(shoppers, l.user(fmt.Sprint(i), asleep), l.user(fmt.Sprint(i), streaming))
	}
	arriving := l.stranger(0)
	for i := range 1000 {
		l.stranger(1 + i%2)
	}
	l.expectOpen("a client at another address", arriving)
	for i := range 1000 {
		l.stranger(10 + i)
	}
	browser := []*conn{l.stranger(0), l.stranger(0)}
	for i := range 10 {
		l.stranger(2000 + i)
	}
	l.expectOpen("a browser that has just connected twice", browser...)
	l.expectOpen("a shopper", shoppers...)
}

func TestACrowdsStreamsGiveWayToThoseWhoHaveFewer(t *testing.T) {
	t.Parallel()
	h := start(t, Config{Limits: Limits{Connections: 16}}) // for 12 streams
	l := h.login(maxLimit, 0)
	staying := []*listener{h.listen(l.token("ann"), "key=public/a")}
	var crowd []*listener
	for i := range 11 {
		crowd = append(crowd, h.listen(l.token(fmt.Sprint("bot", i%2)), "key=public/b"))
	}
	h.expectRefusal(l.token("bot1"), "key=public/b", 503, "too many watchers") // she has 5, and the other 6
	staying = append(staying, h.listen(l.token("bob"), "key=public/a"), h.listen(adminSecret, "key=public/a"))
	h.awaitWatchers("public/b", 9)
	h.publish("public/a", 1, "1")
	for _, stream := range staying {
		stream.expect(`object {"key":"public/a","version":1,"value":1}`)
	}
	for _, oldest := range crowd[:2] {
		for oldest.next() != "end" {
		}
	}
}

func TestTheStreamsThatCostMostMemoryGiveWay(t *testing.T) {
	t.Parallel()
	h := start(t, Config{Limits: Limits{Write: time.Hour, AnswerBytes: 1 << 30}})
	l := h.login(maxLimit, 0)
	largest := []byte(strings.Repeat("1", object.MaxValueBytes))
	fill := func(prefix string, keys int) {
		var copies []watch.Copy
		for i := range keys {
			copies = append(copies, watch.Copy{Key: object.Key(fmt.Sprint(prefix, i)), Version: 1, Value: largest})
		}
		h.server.Publish(copies)
	}
	// Each shopper watches more than any bot, but they share it.
	const shoppers, popular, bots, own = 4, 32, 10, 16
	for i := range shoppers {
		h.listen(l.token(fmt.Sprint("shopper", i)), keyRange("public/popular/", 0, popular))
	}
	fill("public/popular/", popular)
	for i := range bots + 1 {
		prefix := fmt.Sprintf("public/%d/", i)
		h.listen(l.token(fmt.Sprint("bot", i)), keyRange(prefix, 0, own))
		fill(prefix, own)
	}
	eventually(t, "only as many keys were watched as fit", func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		watched := 0
		for _, count := range h.watchers {
			watched += min(count, 1)
		}
		return watched*len(largest) <= mostWatchedBytes
	})
	if evicted := h.server.streams.evicted.Load(); evicted != 1 {
		t.Fatalf("%d streams were ended", evicted)
	}
	h.awaitWatchers("public/popular/0", shoppers)
}

func TestConnectionsEndWhenTheirTokensAreRevoked(t *testing.T) {
	t.Parallel()
	h := start(t, Config{Limits: Limits{Read: time.Hour}})
	l := h.login(maxLimit, 0)
	secret, _ := h.mint(client.TokenSpec{Name: "till", Scopes: []string{"read"}})
	open := func(token, request string) *wire {
		return h.dial(t).say(strings.Replace(request, adminSecret, token, 1))
	}
	idle, till, admin := open(l.token("ann"), head("GET /v1/caller")), open(secret, head("GET /v1/caller")), open(adminSecret, head("GET /v1/caller"))
	for _, w := range []*wire{idle, till, admin} {
		h.expect(w.reply(), 200, "")
	}
	entered, proceed := make(chan bool), make(chan bool)
	defer close(proceed)
	h.play(script{before: func() { entered <- true; <-proceed }})
	busy := open(l.token("bob"), request("POST /v1/call/wallet.add", "", `{"write":["wallet/bob"]}`))
	<-entered

	h.edit(func(a *atlas.Atlas) { a.Issuers = nil })
	must(t, idle.SetDeadline(time.Now().Add(20*dismissEvery)))
	idle.expectClosed()
	h.server.conns.count() // waits for the sweep that closed it, which may not have reached the busy one yet
	proceed <- true
	if r := h.expect(busy.reply(), 200, ""); !r.Close {
		t.Error("a connection that was busy stays open")
	}
	h.expect(till.say(head("GET /healthz")).reply(), 200, "")
	h.edit(func(a *atlas.Atlas) {
		a.Tokens = slices.DeleteFunc(slices.Clone(a.Tokens), func(token atlas.Token) bool { return token.Name == "till" })
	})
	till.expectClosed()
	h.expect(admin.say(head("GET /healthz")).reply(), 200, "")
}
