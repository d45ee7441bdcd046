package api

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/internal/shell/api/admin"
	"github.com/halden-market/fletch/internal/shell/api/admit"
)

const walletCode = `
allow_call("add", write = ["wallet/{sub}"])
allow_call("add", write = ["pot/*"])
allow_read("wallet/{sub}", "public/**")

def add(objects, args):
    objects[0].value = (objects[0].value or 0) + 1
    return objects[0].value

def mint(objects, args):
    objects[0].value = 1000
`

// login is an issuer that a harness trusts.
type login struct {
	h   *harness
	key *issuer.Key
}

func (h *harness) login(rate, connections int) login {
	key, err := issuer.NewKey("ES256")
	must(h.t, err)
	admin := h.client(adminSecret)
	_, err = admin.PutIssuer(context.Background(), "login", client.IssuerSpec{
		Issuer: issuer.ID, Audiences: []string{issuer.Audience}, JWKS: issuer.Publish(key), Rate: rate, Connections: connections,
	})
	must(h.t, err)
	_, err = admin.Deploy(context.Background(), "wallet", walletCode)
	must(h.t, err)
	return login{h, key}
}

func (l login) token(sub string) string {
	token, err := l.key.Token(sub, time.Hour, map[string]any{"home": "osaka"})
	must(l.h.t, err)
	return token
}

// as is the header of a new token for a user.
func (l login) as(sub string) string { return "Authorization: Bearer " + l.token(sub) }

func TestAUserCanDoOnlyWhatAModuleAllows(t *testing.T) {
	h := start(t, Config{})
	l := h.login(admin.MaxLimit, 0)
	ann := l.as("auth0|ann")
	own := "wallet/" + client.Segment("auth0|ann")
	caller := h.expect(h.send("GET /v1/caller", "", ann), 200, `"sub":"auth0:7Cann","claims":{"aud":"fletch",`)
	h.expect(caller, 200, `"home":"osaka"`)
	h.expect(h.send("GET /v1/caller", ""), 200, `{"token":"admin"}`)
	h.expect(h.send("POST /v1/call/wallet.add", `{"write":["`+own+`"]}`, ann), 200, `"result":1`)
	h.expect(h.send("GET /v1/objects/"+own, "", ann), 200, `"value":1`)
	h.expect(h.send("GET /v1/objects/public/a/b", "", ann), 404, "absent")
	before, _ := h.seen()

	h.expect(h.send("GET /v1/objects/"+own, "", l.as("bob")), 403, "no rule")
	h.expect(h.send("GET /v1/objects/wallet/nobody", "", ann), 403, "no rule") // the same, so it does not tell who exists
	h.expect(h.send("POST /v1/call/wallet.add", `{"write":["wallet/bob"]}`, ann), 403, "may call wallet.add only")
	h.expect(h.send("POST /v1/call/wallet.add", `{"write":["`+own+`"],"read":["secret"]}`, ann), 403, "may call wallet.add only")
	h.expect(h.send("POST /v1/call/wallet.add", `{"write":["`+own+`"],"args":"`+strings.Repeat("x", admit.SmallBody)+`"}`, ann), 413, "at most")
	for _, procedure := range []string{"wallet.mint", "wallet.missing", "counter.add", "missing.add"} {
		h.expect(h.send("POST /v1/call/"+procedure, `{"write":["`+own+`"]}`, ann), 403, "no rule")
	}
	// She may read her wallet, which must not get her through any other route.
	forUsers := map[string]bool{"GET /v1/objects/{key}": true, "POST /v1/call/{procedure}": true, "GET /v1/caller": true, "GET /v1/watch": true}
	for _, r := range h.server.routes {
		if r.scopes != public && !forUsers[r.method+" "+r.pattern] {
			path := strings.NewReplacer("{key}", own, "{id}", "1", "{", "", "}", "").Replace(r.pattern)
			h.expect(h.send(r.method+" "+path, "", ann), 403, "takes a service token")
		}
	}
	if after, _ := h.seen(); len(after) != len(before) {
		t.Errorf("%d forbidden operations reached the core", len(after)-len(before))
	}

	h.expect(h.send("PUT /v1/procedures/wallet", strings.ReplaceAll(walletCode, "wallet/", "purse/"), "Content-Type: text/plain"), 200, "")
	h.expect(h.send("GET /v1/objects/"+own, "", ann), 403, "no rule")
	h.expect(h.send("PUT /v1/procedures/wallet", `allow_read("a*")`), 400, "pattern")
	h.expect(h.send("DELETE /v1/issuers/login", ""), 200, "")
	h.expect(h.send("GET /v1/caller", "", ann), 401, "not registered")
	if token := strings.TrimPrefix(ann, "Authorization: Bearer "); strings.Contains(h.log.String(), token[len(token)-20:]) {
		t.Error("a token is in the log")
	}
}

func TestAUserIsToldTheTime(t *testing.T) {
	h := start(t, Config{})
	ann := h.login(admin.MaxLimit, 0).as("ann")
	for _, request := range []string{"GET /v1/caller", "GET /v1/objects/forbidden"} {
		told, _ := strconv.ParseInt(h.send(request, "", ann).Header.Get("Fletch-Time"), 10, 64)
		if time.Since(time.UnixMilli(told)).Abs() > time.Hour {
			t.Errorf("%s tells the time as %d", request, told)
		}
	}
}

func TestAUsersIDsAreHersAlone(t *testing.T) {
	h := start(t, Config{})
	l := h.login(admin.MaxLimit, 0)
	h.expect(h.send("PUT /v1/objects/pot/1", "0"), 200, "")
	id := "Idempotency-Key: " + client.NewID()
	add := func(as, want string) {
		t.Helper()
		r := h.expect(h.send("POST /v1/call/wallet.add", `{"write":["pot/1"]}`, id, as), 200, want)
		if "Idempotency-Key: "+r.Header.Get("Idempotency-Key") != id {
			t.Errorf("the answer has the ID %s", r.Header.Get("Idempotency-Key"))
		}
	}
	add(l.as("thief"), `"result":1`) // which does not use the ID up
	add(l.as("ann"), `"result":2`)
	add(l.as("bob"), `"result":3`) // and not her receipt
	add("Authorization: Bearer "+adminSecret, `"result":4`)
	changed, err := l.key.Token("ann", time.Minute, map[string]any{"home": "tokyo"})
	must(t, err)
	add("Authorization: Bearer "+changed, `"result":2`)
}

func TestAServiceTokenCallsOnlyItsProcedures(t *testing.T) {
	h := start(t, Config{})
	h.login(0, 0)
	token, err := h.client(adminSecret).CreateToken(t.Context(), client.TokenSpec{Name: "till", Scopes: []string{"call"}, Procedures: []string{"wallet.add", "counter.*"}})
	must(t, err)
	till := "Authorization: Bearer " + token.Secret
	h.expect(h.send("POST /v1/call/wallet.add", `{"write":["a"]}`, till), 200, "")
	h.expect(h.send("POST /v1/call/counter.add", `{"write":["a"],"args":{"n":1}}`, till), 200, "")
	for _, procedure := range []string{"wallet.mint", "wallet.ad", "wallet.*", "counters.add"} {
		h.expect(h.send("POST /v1/call/"+procedure, `{"write":["a"]}`, till), 403, "may call only")
	}
	for _, spec := range []string{`["call"],"procedures":["shop"]`, `["call"],"procedures":[]`, `["read"],"procedures":["a.b"]`, `["admin","call"],"procedures":["a.b"]`, `["call"],"rate":-1`} {
		h.expect(h.send("POST /v1/tokens", `{"name":"x","scopes":`+spec+`}`), 400, "")
	}
}

func TestAUserOverHerRateIsRefusedAndOthersAreNot(t *testing.T) {
	h := start(t, Config{})
	l := h.login(1, 0)
	began, served := time.Now(), 0
	for range 30 { // a new token is no new user
		if r := h.send("GET /v1/caller", "", l.as("greedy")); r.StatusCode == 200 {
			served++
		} else if h.expect(r, 429, "rate_limited"); r.Header.Get("Retry-After") == "" {
			t.Error("no Retry-After")
		}
	}
	if served < 5 || float64(served) > 6+time.Since(began).Seconds() {
		t.Errorf("%d requests were served in %v", served, time.Since(began))
	}
	h.expect(h.send("GET /v1/caller", "", l.as("ann")), 200, "")
}

func TestLargeArgsUseUpAUsersRate(t *testing.T) {
	h := start(t, Config{})
	l := h.login(1, 0)
	for user, args := range map[string]int{"ann": 100, "eve": 2000} {
		h.expect(h.send("POST /v1/call/wallet.add", fmt.Sprintf(`{"write":["wallet/%s"],"args":%q}`, user, strings.Repeat("x", args)), l.as(user)), 200, "")
	}
	h.expect(h.send("GET /v1/caller", "", l.as("ann")), 200, "")
	h.expect(h.send("GET /v1/caller", "", l.as("eve")), 429, "rate_limited")
}

func TestAbsentKeysUseUpAUsersRate(t *testing.T) {
	h := start(t, Config{})
	l := h.login(admin.MaxLimit, 0)
	began, stubs := time.Now(), 0
	for i := range 100 {
		if h.send("POST /v1/call/wallet.add", fmt.Sprintf(`{"write":["pot/%d"]}`, i), l.as("ann")).StatusCode == 409 {
			stubs++
		}
	}
	if stubs < 5 || float64(stubs) > 6+time.Since(began).Seconds() {
		t.Errorf("%d absent keys were named in %v", stubs, time.Since(began))
	}
}

func TestAFailedCallCostsAUserMoreThanAGoodOne(t *testing.T) {
	h := start(t, Config{})
	l := h.login(4, 0)
	h.expect(h.send("PUT /v1/objects/pot/text", `"x"`), 200, "")
	h.expect(h.send("PUT /v1/objects/pot/sum", `0`), 200, "")
	for key, want := range map[string]int{"pot/sum": 200, "pot/text": 409, "wallet/bob": 403} {
		began, token, served := time.Now(), l.as(fmt.Sprint("user", want)), 0
		for range 20 { // all that she may send at once
			if h.send("POST /v1/call/wallet.add", `{"write":["`+key+`"]}`, token).StatusCode == want {
				served++
			}
		}
		if want == 200 && served != 20 || want != 200 && (served < 4 || float64(served) > 5+time.Since(began).Seconds()) {
			t.Errorf("%d calls got %d in %v", served, want, time.Since(began))
		}
	}
	h.expect(h.send("POST /v1/call/wallet.add", `{"write":["pot/text"]}`, l.as("ann")), 409, "failed; a service token")
}

func TestAUsersReadsAreKnownToBeHers(t *testing.T) {
	h := start(t, Config{})
	l := h.login(admin.MaxLimit, 0)
	readers := map[object.Caller]bool{}
	for _, sub := range []string{"ann", "ann", "bob"} {
		h.send("GET /v1/objects/public/a", "", l.as(sub))
		readers[object.Caller(h.fake.reader.Load())] = true
	}
	h.send("GET /v1/objects/public/a", "")
	if service := h.fake.reader.Load(); len(readers) != 2 || readers[0] || service != 0 {
		t.Errorf("two users read as %v, and a service token as %d", readers, service)
	}
}

func TestAUserHasOnlyHerShareOfConnections(t *testing.T) {
	const share = 3
	h := start(t, Config{})
	l := h.login(admin.MaxLimit, share)
	open := func(request, sub, body string) (net.Conn, *bufio.Reader) {
		c, err := net.Dial("tcp", h.addr)
		must(t, err)
		t.Cleanup(func() { _ = c.Close() })
		must(t, c.SetDeadline(time.Now().Add(time.Minute)))
		_, err = fmt.Fprintf(c, "%s HTTP/1.1\r\nHost: x\r\n%s\r\nContent-Length: %d\r\n\r\n%s", request, l.as(sub), len(body), body)
		must(t, err)
		return c, bufio.NewReader(c)
	}
	answer := func(_ net.Conn, r *bufio.Reader) reply {
		resp, err := http.ReadResponse(r, nil)
		must(t, err)
		return readReply(t, resp)
	}

	// Idle connections lend their places to her new ones, which end with their answers.
	for i := range 4 * share {
		c, reader := open("GET /v1/caller", "greedy", "")
		if r := h.expect(answer(c, reader), 200, ""); r.Close != (i >= share) {
			t.Fatalf("the answer on her connection %d announces its end: %v", i, r.Close)
		} else if r.Close {
			if _, err := reader.ReadByte(); !errors.Is(err, io.EOF) {
				t.Errorf("her connection %d is still open: %v", i, err)
			}
		}
		h.awaitIdle("user greedy")
	}

	// Busy ones do not.
	var arrived sync.WaitGroup
	arrived.Add(share)
	release := make(chan struct{})
	defer close(release)
	h.play(script{before: func() { arrived.Done(); <-release }})
	for range share {
		open("POST /v1/call/wallet.add", "busy", `{"write":["wallet/busy"]}`)
	}
	arrived.Wait()
	if r := h.expect(answer(open("GET /v1/caller", "busy", "")), 429, "3 connections"); !r.Close {
		t.Error("the connection that was one too many stays open")
	}
	h.expect(answer(open("GET /v1/caller", "ann", "")), 200, "")
}

// awaitIdle waits until the server has finished with a caller's requests, which is a moment after it has answered them.
func (h *harness) awaitIdle(caller string) {
	for h.server.conns.IsBusy(caller) {
		time.Sleep(time.Millisecond)
	}
}

func TestAUsersStreamsEndWithHerRightToThem(t *testing.T) {
	t.Parallel()
	h := start(t, Config{})
	l := h.login(admin.MaxLimit, 2)
	h.expect(h.send("GET /v1/watch?key=wallet/ann&key=wallet/bob", "", l.as("ann")), 403, "no rule")
	own, public := h.listen(l.token("ann"), "key=wallet/ann"), h.listen(l.token("ann"), "key=public/a")
	h.expect(h.send("GET /v1/watch?key=public/a", "", l.as("ann")), 429, "2 connections")

	ends := func(stream *listener) {
		for stream.next() != "end" {
		}
	}
	brief, err := l.key.Token("bob", 2*time.Second, nil)
	must(t, err)
	ends(h.listen(brief, "key=public/a"))

	_, err = h.client(adminSecret).Deploy(t.Context(), "wallet", `allow_read("public/**")`)
	must(t, err)
	ends(own)
	for range 5 { // more than it can have had by now
		if public.next() == "end" {
			t.Fatal("a stream that is still allowed has ended")
		}
	}
	must(t, h.client(adminSecret).RemoveIssuer(t.Context(), "login"))
	ends(public)
}

func TestAPageMayAskForTheHolder(t *testing.T) {
	h := start(t, Config{})
	must(t, h.client(adminSecret).SetOrigins(t.Context(), "*"))
	r := h.send("OPTIONS /v1/objects/a", "", "Origin: https://shop.example", "Access-Control-Request-Method: GET")
	if !strings.Contains(r.Header.Get("Access-Control-Allow-Headers"), "Fletch-Direct") ||
		!strings.Contains(r.Header.Get("Access-Control-Expose-Headers"), "Fletch-Holder") {
		t.Errorf("the preflight got %v", r.Header)
	}
}

func TestOnlyConfiguredOriginsMayCallFromABrowser(t *testing.T) {
	h := start(t, Config{})
	const shop, asks = "Origin: https://shop.example", "Access-Control-Request-Method: POST"
	allowed := func(r reply) string { return r.Header.Get("Access-Control-Allow-Origin") }
	h.expect(h.send("OPTIONS /v1/call/a.b", "", shop, asks), 403, "not among")
	for _, origin := range []string{"null", "shop.example", "https://shop.example/", "https://*.example", "https://Shop.example", "https://shop.example:443"} {
		h.expect(h.send("PUT /v1/cors", `{"origins":["`+origin+`"]}`), 400, "an origin")
	}
	must(t, h.client(adminSecret).SetOrigins(t.Context(), "https://shop.example"))
	h.expect(h.send("GET /v1/cors", ""), 200, `["https://shop.example"]`)

	r := h.expect(h.send("OPTIONS /v1/call/a.b", "", shop, asks, "Authorization: "), 204, "")
	if allowed(r) != "https://shop.example" || !strings.Contains(r.Header.Get("Access-Control-Allow-Headers"), "Idempotency-Key") {
		t.Errorf("the preflight got %v", r.Header)
	}
	for _, r := range []reply{h.send("PUT /v1/objects/a", "1", shop), h.send("GET /v1/objects/a", "", shop, "Authorization: Bearer expired")} {
		if allowed(r) != "https://shop.example" || r.Header.Get("Vary") != "Origin" || !strings.Contains(r.Header.Get("Access-Control-Expose-Headers"), "Retry-After") {
			t.Errorf("a page cannot read this %d: %v", r.StatusCode, r.Header)
		}
	}
	for _, other := range []string{"Origin: https://shop.example.evil", "Origin: http://shop.example", "Origin: null"} {
		if allowed(h.send("GET /v1/objects/a", "", other))+allowed(h.send("OPTIONS /v1/objects/a", "", other, asks)) != "" {
			t.Errorf("%s was allowed", other)
		}
	}
}

func TestRegisteringAnIssuer(t *testing.T) {
	h := start(t, Config{})
	key, err := issuer.NewKey("EdDSA")
	must(t, err)
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/.well-known/openid-configuration":
			fmt.Fprintf(w, `{"issuer":"http://%s","jwks_uri":"http://%[1]s/keys"}`, r.Host)
		case "/keys":
			_, _ = w.Write(issuer.Publish(key))
		case "/moved":
			http.Redirect(w, r, "http://login.invalid/keys", http.StatusFound)
		default:
			http.NotFound(w, r)
		}
	}))
	defer web.Close()
	put := func(name, fields string) reply {
		return h.send("PUT /v1/issuers/"+name, `{"audiences":["a"],`+strings.ReplaceAll(fields, "WEB", web.URL)+`}`)
	}
	h.expect(put("a", `"issuer":"WEB"`), 200, key.KeyID)
	h.expect(h.send("GET /v1/issuers", ""), 200, `/.well-known/openid-configuration","rate":20,"connections":16`)
	h.expect(put("b", `"issuer":"WEB","namespace":"b"`), 400, "registered already")
	h.expect(put("b", `"issuer":"b","jwks_url":"WEB/keys"`), 400, "a namespace of its own")
	h.expect(put("b", `"issuer":"b","jwks_url":"WEB/keys","namespace":"b"`), 200, "")
	h.expect(put("c", `"issuer":"c","jwks_url":"WEB/missing"`), 400, "404")
	h.expect(put("c", `"issuer":"c","jwks_url":"http://login.invalid/keys"`), 400, "must be an https URL")
	h.expect(put("c", `"issuer":"c","jwks_url":"WEB/moved"`), 400, "must be an https URL")
	h.expect(put("c", `"issuer":"c","jwks":{"keys":[{"kty":"oct","k":"c2VjcmV0"}]}`), 400, "no public key")
	h.expect(h.send("PUT /v1/issuers/c", `{"issuer":"WEB"}`), 400, "audiences")
}

func TestTheClientRenewsATokenThatIsRefused(t *testing.T) {
	h := start(t, Config{})
	l := h.login(admin.MaxLimit, 0)
	var asked atomic.Int32
	c, err := client.New(client.Config{URLs: []string{"http://" + h.addr}, Transport: h, TokenSource: func(context.Context) (string, error) {
		switch asked.Add(1) {
		case 1:
			return l.key.Token("ann", -time.Second, nil)
		case 2:
			return l.token("ann"), nil
		}
		return "", errors.New("logged out")
	}})
	must(t, err)
	var all sync.WaitGroup
	for range 8 {
		all.Go(func() {
			if _, err := c.Call(t.Context(), "wallet.add", client.Call{Write: []string{"wallet/ann"}}); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if h.expect(h.send("GET /v1/objects/wallet/ann", ""), 200, `"value":8`); asked.Load() != 2 {
		t.Errorf("the source was asked %d times", asked.Load())
	}
	h.edit(func(a *atlas.Atlas) { a.Issuers = nil })
	if _, err := c.Caller(t.Context()); client.OutcomeOf(err) != client.Refused || !strings.Contains(err.Error(), "logged out") || asked.Load() != 3 {
		t.Errorf("got %v after %d tokens", err, asked.Load())
	}
}

// BenchmarkUsers is BenchmarkRequest for 20,000 users who take turns, and for a service token in their place.
func BenchmarkUsers(b *testing.B) {
	const users = 20_000
	h := start(b, Config{})
	l := h.login(admin.MaxLimit, 0)
	s := New(Config{Backend: instant{h.fake, node.Answer{Outcome: object.Outcome{Result: []byte("1"), Versions: []object.Version{7}}}}})
	for name, as := range map[string]func(string) string{"service": func(string) string { return adminSecret }, "jwt": l.token} {
		var tapes tape
		requests := make([]string, users)
		for i := range requests {
			sub := fmt.Sprint("user-", i)
			requests[i] = strings.Replace(request("POST /v1/call/wallet.add", "", `{"write":["wallet/`+sub+`"]}`), adminSecret, as(sub), 1)
		}
		send := func(i int) {
			tapes.in.WriteString(requests[i%users])
			tapes.out.Reset()
			tapes.play(s)
		}
		for i := range users {
			send(i)
		}
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				send(i)
			}
			if !strings.HasPrefix(tapes.out.String(), "HTTP/1.1 200") {
				b.Fatal(tapes.out.String())
			}
		})
	}
}
