package api

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/watch"
	"github.com/halden-market/fletch/internal/shell/api/admin"
)

func TestACrowdsStreamsGiveWayToThoseWhoHaveFewer(t *testing.T) {
	t.Parallel()
	h := start(t, Config{Limits: Limits{Connections: 16}}) // for 12 streams
	l := h.login(admin.MaxLimit, 0)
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
	l := h.login(admin.MaxLimit, 0)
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
	l := h.login(admin.MaxLimit, 0)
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
	h.server.conns.Count() // waits for the sweep that closed it, which may not have reached the busy one yet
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
