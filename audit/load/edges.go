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
	if a.Status != status {
		p.troubles = append(p.troubles, fmt.Sprintf("%s: want %d, but %s said %d %.200s", what, status, a.Proxy, a.Status, a.Body))
	}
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
	p.headers()
	p.tokens()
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
	if a := p.expect("the largest value again", 200, http.MethodGet, "/v1/objects/"+long, ""); !strings.Contains(string(a.Body), large) {
		p.troubles = append(p.troubles, "the largest value came back changed")
	}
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
	if a := p.expect("a read after failures", 200, http.MethodGet, object, ""); !strings.Contains(string(a.Body), "whole") {
		p.troubles = append(p.troubles, fmt.Sprintf("a failed request left %s", a.Body))
	}
}

// header returns one header of the first answer that has a status.
func (p *prober) header(name string, status int, method, path, body string, headers ...string) (value string, text []byte) {
	for range 10 {
		response, text, err := p.client.exchange(method, pick(p.proxies).URL+path, []byte(body), headers)
		if err == nil && response.StatusCode == status {
			return response.Header.Get(name), text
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
	if after := moves(); after != before {
		p.troubles = append(p.troubles, fmt.Sprintf("reads took %s from %d moves to %d", key, before, after))
	}
}
