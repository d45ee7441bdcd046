package load

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"fletchaudit/record"
)

// prober sends requests whose answers the API's description fixes, each to another proxy.
type prober struct {
	*Run
	troubles []string
}

func (p *prober) expect(what string, status int, method, path, body string, headers ...string) record.Attempt {
	a := p.client.Send(pick(p.proxies), method, path, []byte(body), headers...)
	// A busy cluster may say "later" to anything, and every probe is safe to send again.
	for tries := 0; tries < 10 && slices.Contains([]int{0, 429, 503, 504}, a.Status); tries++ {
		time.Sleep(time.Second)
		a = p.client.Send(pick(p.proxies), method, path, []byte(body), headers...)
	}
	p.demand(a.Status == status, "%s: want %d, but %s said %d %.200s", what, status, a.Proxy, a.Status, a.Body)
	return a
}

func (p *prober) demand(held bool, format string, args ...any) {
	if !held {
		p.troubles = append(p.troubles, fmt.Sprintf(format, args...))
	}
}

// ProbeEdges tries the API's limits on a cluster without faults, and returns what was amiss.
func (r *Run) ProbeEdges() []string {
	p := &prober{Run: r}
	p.limits()
	p.failures()
	p.spellings()
	p.headers()
	p.tokens()
	p.expiry()
	p.readsDoNotMove()
	p.arrows()
	return p.troubles
}

func (p *prober) limits() {
	long := p.prefix + strings.Repeat("k", 256-len(p.prefix))
	large := `"` + strings.Repeat("v", 256<<10-2) + `"`
	p.expect("the largest key and value", 200, http.MethodPut, "/v1/objects/"+long, large)
	p.expect("a key too long", 400, http.MethodPut, "/v1/objects/"+long+"k", "1")
	p.expect("a value too large", 413, http.MethodPut, "/v1/objects/"+long, `"v`+large[1:])
	p.expect("a null value", 400, http.MethodPut, "/v1/objects/"+long, "null")
	tooMany, _ := json.Marshal(record.Request{Get: p.span(carts, 0, keysPerTxn+1, p.regions[0])})
	p.expect("too many keys", 400, http.MethodPost, "/v1/txn", string(tooMany))
	p.expect("an unknown field", 400, http.MethodPost, "/v1/txn", `{"got":["a"]}`)
	p.expect("a name twice", 400, http.MethodPut, "/v1/objects/"+long, `{"a":1,"a":2}`)
	p.expect("bad UTF-8", 400, http.MethodPut, "/v1/objects/"+long, "\"\xff\"")
	a := p.expect("the largest value again", 200, http.MethodGet, "/v1/objects/"+long, "")
	p.demand(strings.Contains(string(a.Body), large), "the largest value came back changed")
}

func (p *prober) failures() {
	key := p.prefix + "edge"
	object, id := "/v1/objects/"+key, newID(0)
	p.expect("a first use of an ID", 200, http.MethodPut, object, `"whole"`, idHeader, id)
	p.expect("another request with that ID", 422, http.MethodPut, object, `"spoilt"`, idHeader, id)
	p.expect("an ID from the future", 400, http.MethodPut, object, `"spoilt"`, idHeader, newID(-time.Hour))
	p.expect("a procedure's error", 409, http.MethodPost, "/v1/call/"+p.module+".fail", `{"write":["`+key+`"]}`)
	p.expect("an endless procedure", 409, http.MethodPost, "/v1/call/"+p.module+".spin", `{"write":["`+key+`"]}`)
	p.expect("a write to a read key", 409, http.MethodPost, "/v1/call/"+p.module+".trespass", `{"read":["`+key+`"]}`)
	p.expect("a key named twice", 400, http.MethodPost, "/v1/call/"+p.module+".fail", `{"write":["`+key+`"],"read":["`+key+`"]}`)
	a := p.expect("a read after failures", 200, http.MethodGet, object, "")
	p.demand(strings.Contains(string(a.Body), "whole"), "a failed request left %s", a.Body)
}

// spellings tries what the API says stays the same, however it is written or however often.
func (p *prober) spellings() {
	const numbers = `[1.50,1e3,18446744073709551617]`
	key, id := p.prefix+"spelt", newID(0)
	get, put := fmt.Sprintf(`"get":[%q]`, key), fmt.Sprintf(`"put":{%q:%s}`, key, numbers)
	first := p.expect("a txn", 200, http.MethodPost, "/v1/txn", "{"+get+","+put+"}", idHeader, id)
	again := p.expect("that txn spelt otherwise", 200, http.MethodPost, "/v1/txn", "{ "+put+" ,\n"+get+" }", idHeader, id)
	p.demand(string(first.Body) == string(again.Body), "one txn got %s, and spelt otherwise %s", first.Body, again.Body)
	read := p.expect("its numbers", 200, http.MethodGet, "/v1/objects/"+key, "")
	p.demand(strings.Contains(string(read.Body), numbers), "%s came back as %s", numbers, read.Body)

	first = p.expect("a deploy", 200, http.MethodPut, "/v1/procedures/"+p.module, string(source(1)))
	again = p.expect("that deploy again", 200, http.MethodPut, "/v1/procedures/"+p.module, string(source(1)))
	p.demand(string(first.Body) == string(again.Body), "the same source got %s, and then %s", first.Body, again.Body)
}

// header returns one header of the first answer that has a status.
func (p *prober) header(name string, status int, method, path, body string, headers ...string) (value string, text []byte) {
	for range 10 {
		if a, header := p.client.exchange(pick(p.proxies), usualTimeout, method, path, []byte(body), headers...); a.Status == status {
			return header.Get(name), a.Body
		}
		time.Sleep(time.Second)
	}
	return "", nil
}

func (p *prober) headers() {
	object := "/v1/objects/" + p.prefix + "unnamed"
	id, first := p.header(idHeader, 200, http.MethodPut, object, "1")
	again := p.expect("the ID that a proxy made up", 200, http.MethodPut, object, "1", idHeader, id)
	p.demand(id != "" && string(again.Body) == string(first), "the made-up ID %q got %s, and then %s", id, first, again.Body)

	var written struct{ Version uint64 }
	_ = json.Unmarshal(first, &written)
	tag, _ := p.header("ETag", 200, http.MethodGet, object, "")
	p.demand(tag == fmt.Sprintf(`"%d"`, written.Version), "version %d has the ETag %s", written.Version, tag)

	kind, text := p.header("Content-Type", 412, http.MethodPut, object, "2", "If-None-Match", "*")
	var problem struct{ Detail string }
	_ = json.Unmarshal(text, &problem)
	p.demand(kind == "application/problem+json" && problem.Detail != "", "an error came as %s: %s", kind, text)
}

// arrows asks several proxies for the way to an object that nobody is using.
func (p *prober) arrows() {
	path := "/v1/where/" + p.key(lists, 1, p.regions[0])
	var holders []string
	for range p.proxies {
		a := p.expect("where", 200, http.MethodGet, path, "")
		var where struct {
			Holder string
			Path   []string
		}
		_ = json.Unmarshal(a.Body, &where)
		holders = append(holders, where.Holder)
		p.demand(len(where.Path) > 0 && where.Path[0] == a.Proxy && where.Path[len(where.Path)-1] == where.Holder, "%s gave the way as %s", a.Proxy, a.Body)
	}
	p.demand(len(slices.Compact(holders)) == 1, "proxies disagree on the holder of an idle object")
}

func (p *prober) tokens() {
	object := "/v1/objects/" + p.prefix + "edge"
	p.expect("no token", 401, http.MethodGet, object, "", "Authorization", "")
	p.expect("health without a token", 200, http.MethodGet, record.Alive, "", "Authorization", "")
	p.expect("readiness without a token", 200, http.MethodGet, record.Ready, "", "Authorization", "")
	request := fmt.Sprintf(`{"name":%q,"scopes":["read"],"prefixes":[%q]}`, p.module, p.prefix)
	var token struct{ Secret string }
	_ = json.Unmarshal(p.expect("a new token", 200, http.MethodPost, "/v1/tokens", request).Body, &token)
	as := []string{"Authorization", "Bearer " + token.Secret}
	p.expect("a read within a token's rights", 200, http.MethodGet, object, "", as...)
	p.expect("a write beyond its scope", 403, http.MethodPut, object, "1", as...)
	p.expect("a read beyond its prefix", 403, http.MethodGet, "/v1/objects/other", "", as...)
	p.expect("revoking it", 200, http.MethodDelete, "/v1/tokens/"+p.module, "")
	for range p.proxies {
		p.expect("a revoked token", 401, http.MethodGet, object, "", as...)
	}
}

func (p *prober) expiry() {
	request := fmt.Sprintf(`{"name":"%s-brief","scopes":["read"],"ttl":"1s"}`, p.module)
	var token struct{ Secret string }
	_ = json.Unmarshal(p.expect("a brief token", 200, http.MethodPost, "/v1/tokens", request).Body, &token)
	time.Sleep(2 * time.Second)
	p.expect("an expired token", 401, http.MethodGet, "/v1/status", "", "Authorization", "Bearer "+token.Secret)
}

func (p *prober) readsDoNotMove() {
	key := p.key(lists, 0, p.regions[0])
	moves := func() int {
		var where struct{ Moves int }
		_ = json.Unmarshal(p.expect("where", 200, http.MethodGet, "/v1/where/"+key, "").Body, &where)
		return where.Moves
	}
	before := moves()
	for range 10 {
		p.client.Send(p.proxies[len(p.proxies)-1], http.MethodGet, "/v1/objects/"+key, nil)
	}
	after := moves()
	p.demand(after == before, "reads took %s from %d moves to %d", key, before, after)
}
