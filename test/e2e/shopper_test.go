package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/internal/dev/loopback"
	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/fleet"
	"github.com/halden-market/fletch/lab/runner"
	"github.com/halden-market/fletch/lab/workload"
)

func newKey(t *testing.T) *issuer.Key {
	key, err := issuer.NewKey("ES256")
	check(t, err)
	return key
}

func tokenOf(t *testing.T, key *issuer.Key, sub string) string {
	token, err := key.Token(sub, time.Hour, nil)
	check(t, err)
	return token
}

func callBody(args string, write []string, read ...string) string {
	body, _ := json.Marshal(client.Call{Write: write, Read: read, Args: json.RawMessage(args)})
	return string(body)
}

// Event 0 has been repriced to 500.00 a seat, far above its face price. Event 1 is cheap.
func TestAHostileShopperPaysFullPriceAndTouchesNothingElse(t *testing.T) {
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	admin, key := c.at("osaka-1"), newKey(t)
	_, err := admin.Deploy(within(t), shop.Module, shop.Source)
	check(t, err)
	_, err = admin.PutIssuer(within(t), "login", client.IssuerSpec{Issuer: issuer.ID, Audiences: []string{issuer.Audience}, JWKS: issuer.Publish(key), Rate: 100})
	check(t, err)
	const hers, his = "cart/1@osaka", "cart/2@osaka"
	block, counter, prices := shop.BlockKey(0, 0, "osaka"), shop.CounterKey(0, "osaka"), shop.PricesKey(0, "osaka")
	for key, value := range map[string][]byte{
		hers: shop.NewCart(), his: shop.NewCart(), block: shop.NewBlock(0, 0, 100), counter: shop.NewCounter(0), prices: shop.NewPrices(0),
		shop.CounterKey(1, "osaka"): shop.NewCounter(1), shop.PricesKey(1, "osaka"): shop.NewPrices(1),
	} {
		_, err := admin.Put(within(t), key, json.RawMessage(value))
		check(t, err)
	}
	_, err = admin.Call(within(t), "shop.reprice", client.Call{Write: []string{prices}, Args: shop.Args{Tiers: []int64{50000, 50000, 50000, 50000}}})
	check(t, err)
	till, err := admin.CreateToken(within(t), client.TokenSpec{
		Name: "storefront", Scopes: []string{"read", "call"}, Prefixes: []string{"cart/", "event/"},
		Procedures: []string{"shop.hold", "shop.release", "shop.checkout", "shop.edit_cart"},
	})
	check(t, err)

	const one, cheap = `{"seats":1}`, `{"tiers":[1,1,1,1]}`
	url, mallory, sale := c.Process("tokyo-1").URL, tokenOf(t, key, "1"), []string{hers, block, counter}
	for _, attack := range []struct {
		name, token, request, body string
		status                     int
	}{
		{"reprice", mallory, "POST /v1/call/shop.reprice", callBody(cheap, []string{prices}), 403},
		{"put a price", mallory, "PUT /v1/objects/" + prices, cheap, 403},
		{"forge her cart", mallory, "POST /v1/txn", `{"put":{"cart/1@osaka":{"kind":"prices"}}}`, 403},
		{"buy a basket", mallory, "POST /v1/call/shop.basket", callBody(one, sale), 403},
		{"leave the book out", mallory, "POST /v1/call/shop.checkout", callBody(one, sale), 403},
		{"use a cheap event's book", mallory, "POST /v1/call/shop.checkout", callBody(one, sale, shop.PricesKey(1, "osaka")), 403},
		{"use an absent book", mallory, "POST /v1/call/shop.checkout", callBody(one, sale, shop.PricesKey(0, "tokyo")), 403},
		{"use her cart as the book", mallory, "POST /v1/call/shop.checkout", callBody(one, sale, "cart/1@tokyo"), 403},
		{"buy a negative number", mallory, "POST /v1/call/shop.checkout", callBody(`{"seats":-1}`, sale, prices), 409},
		{"charge his cart", mallory, "POST /v1/call/shop.checkout", callBody(one, []string{his, block, counter}, prices), 403},
		{"slip his cart in", mallory, "POST /v1/call/shop.checkout", callBody(one, []string{hers, block, his, counter}, prices), 403},
		{"get a second cart", mallory, "POST /v1/call/shop.hold", callBody(one, []string{"cart/1@tokyo", block}), 409},
		{"invent a region", mallory, "POST /v1/call/shop.hold", callBody(one, []string{"cart/1@atlantis", block}), 400},
		{"read his cart", mallory, "GET /v1/objects/" + his, "", 403},
		{"watch his cart", mallory, "GET /v1/watch?key=" + block + "&key=" + his, "", 403},
		{"read the takings", mallory, "GET /v1/objects/" + counter, "", 403},
		{"list the carts", mallory, "GET /v1/objects?prefix=cart/1", "", 403},
		{"see the hot keys", mallory, "GET /v1/status", "", 403},
		{"be everyone", tokenOf(t, key, "*"), "GET /v1/objects/" + his, "", 403},
		{"be his cart's name", tokenOf(t, key, "2@osaka"), "GET /v1/objects/" + his, "", 403},
		{"sign her own token", tokenOf(t, newKey(t), "2"), "GET /v1/objects/" + his, "", 401},
		{"reprice as the storefront", till.Secret, "POST /v1/call/shop.reprice", callBody(cheap, []string{prices}), 403},
		{"buy a basket as the storefront", till.Secret, "POST /v1/call/shop.basket", callBody(one, sale), 403},
		{"leave the book out as the storefront", till.Secret, "POST /v1/call/shop.checkout", callBody(one, sale), 409},
	} {
		method, path, _ := strings.Cut(attack.request, " ")
		if got := send(t, attack.token, method, url+path, attack.body); got.status != attack.status {
			t.Errorf("trying to %s got %d %s", attack.name, got.status, got.body)
		}
	}

	// She has learned the ID of his checkout, and uses it both before and after him.
	id := client.NewID()
	buy := func(token, proxy, cart, want string) {
		t.Helper()
		buyer := connect(t, client.Config{URLs: []string{c.Process(proxy).URL}, Token: token, Timeout: longestWait})
		got, err := buyer.Call(within(t), "shop.checkout", client.Call{Write: []string{cart, block, counter}, Read: []string{prices}, Args: shop.Args{Seats: 1}}, client.WithID(id))
		if text := fmt.Sprintf("%s %v", got.Result, err); !strings.Contains(text, want) {
			t.Errorf("a checkout of %s got %s, want %s", cart, text, want)
		}
	}
	buy(mallory, "tokyo-1", hers, `"price":50000,"seats":[1]`)
	buy(tokenOf(t, key, "2"), "osaka-1", his, `"price":50000,"seats":[2]`)
	buy(mallory, "osaka-1", his, "refused")
	buy(tokenOf(t, key, "2"), "tokyo-1", his, `"price":50000,"seats":[2]`)
	expect(t, admin, counter, `{"kind":"counter","event":0,"sold":2,"revenue":100000}`)
}

func TestKeysRotateWithoutAStopAndOutliveTheirIssuer(t *testing.T) {
	c := start(t, dev.Options{Regions: 3, Proxies: 2, NoDelays: true})
	old, next := newKey(t), newKey(t)
	var published atomic.Value
	var fetches atomic.Int64
	published.Store(issuer.Publish(old))
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fetches.Add(1)
		_, _ = w.Write(published.Load().(json.RawMessage))
	}))
	defer web.Close()
	_, err := c.at("osaka-1").PutIssuer(within(t), "login", client.IssuerSpec{Issuer: issuer.ID, Audiences: []string{issuer.Audience}, JWKSURL: web.URL})
	check(t, err)
	everywhere := func(key *issuer.Key, status int) error {
		for _, p := range c.Awake() {
			if got := send(t, tokenOf(t, key, "ann"), "GET", p.URL+"/v1/caller", ""); got.status != status {
				return fmt.Errorf("%s answers %d %s", p.Name, got.status, got.body)
			}
		}
		return nil
	}
	check(t, everywhere(old, 200))

	// The issuer signs with a key the moment that it publishes it.
	published.Store(issuer.Publish(next))
	check(t, everywhere(next, 200))
	check(t, everywhere(newKeyNamed(t, next.KeyID), 401))

	began, before := time.Now(), fetches.Load()
	var forgers sync.WaitGroup
	for _, p := range c.Awake() {
		forgers.Go(func() {
			for i := range 50 {
				key := old // which has been withdrawn
				if i > 0 {
					key = newKey(t)
				}
				if got := send(t, tokenOf(t, key, "ann"), "GET", p.URL+"/v1/caller", ""); got.status != 401 {
					t.Errorf("%s answers %d to a key that is not the issuer's", p.Name, got.status)
				}
			}
		})
	}
	forgers.Wait()
	if count, took := fetches.Load()-before, time.Since(began); float64(count) > 2+took.Seconds()/2 {
		t.Errorf("forged keys caused %d fetches in %v", count, took)
	}

	web.Close()
	restarted, emptied := c.Process("tokyo-2"), c.Process("osaka-2")
	restarted.Kill()
	check(t, restarted.Start())
	check(t, restarted.WaitReady(within(t)))
	c.settle()
	check(t, emptied.Wipe())
	check(t, emptied.Start())
	check(t, emptied.WaitReady(within(t)))
	check(t, everywhere(next, 200))
}

func newKeyNamed(t *testing.T, id string) *issuer.Key {
	key := newKey(t)
	key.KeyID = id
	return key
}

func TestTheLabGivesEachShopperHerOwnToken(t *testing.T) {
	w, err := workload.Parse([]byte(`{"name": "small", "seed": 1, "events": 6, "blocks_per_event": 4, "seats_per_block": 200, "carts": 60,
		"phases": [{"seconds": 3, "rate": 200, "remote": 0.2, "cross_event": 0.1,
		  "mix": {"read_block": 4, "read_cart": 1, "hold_seats": 2, "release_seats": 1, "checkout": 2, "reprice": 1, "open_cart": 1}}]}`))
	check(t, err)
	layout, err := w.Lay(3, 1)
	check(t, err)
	layout.Plain = true
	bundle, err := dev.NewBundle(atlas.DefaultSettings())
	check(t, err)
	var ports loopback.Ports
	defer ports.Release()
	here := agent.New(agent.Config{Binary: binary, Dir: t.TempDir()})
	defer here.Close(false)

	r, err := runner.Run(t.Context(), runner.Config{
		Layout: layout, Access: agent.Access{Bundle: *bundle}, Issuer: newKey(t), WaitLimit: longestWait,
		Machines:   []*fleet.Machine{{Link: here.Link(), Host: "127.0.0.1", Port: ports.Take}},
		Generators: []*agent.Link{here.Link()},
	})
	check(t, err)
	if p := r.Phases[0]; !r.OK || p.AnsweredShare != 1 || float64(p.JWTChecksPerS)*p.Seconds < 40 {
		t.Fatalf("%v signatures a second were checked: %v", p.JWTChecksPerS, r)
	}
}
