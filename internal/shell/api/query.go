package api

import (
	"bytes"
	"cmp"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// A request is refused if its route would ignore any part of it, since it would otherwise get the answer
// to another question: ?prefx=order/ would list every key, and a conditional write would be a blind one.

// inputs is what a route takes beside its path.
type inputs struct {
	query params
	body  bool
}

type params map[string]paramKind

// paramKind is checked for all routes alike. Its handler checks the rest of a parameter's form.
type paramKind uint8

const (
	filled  paramKind = iota + 1 // given once, and not empty
	anyText                      // given once
	boolean                      // true or false
	several
)

// routeInputs leaves out the routes that take nothing.
var routeInputs = map[string]inputs{
	"GET /v1/objects/{key}":     {query: params{"key": filled}},
	"PUT /v1/objects/{key}":     {query: params{"key": filled}, body: true},
	"DELETE /v1/objects/{key}":  {query: params{"key": filled}},
	"POST /v1/call/{procedure}": {body: true},
	"POST /v1/txn":              {body: true},
	"GET /v1/watch":             {query: params{"key": several, "keys": several, "lease": boolean, "changes": boolean}},
	"GET /v1/objects":           {query: params{"prefix": anyText, "after": anyText, "limit": filled, "values": filled}},
	"GET /v1/progress":          {query: params{"id": filled}},
	"GET /v1/where/{key}":       {query: params{"key": filled}},
	"GET /v1/status":            {query: params{"traffic": boolean, "local": boolean, "current": boolean, "restart": boolean}},

	"GET /v1/procedures":                    {query: params{"removed": boolean}},
	"GET /v1/procedures/{module}":           {query: params{"version": filled}},
	"PUT /v1/procedures/{module}":           {body: true},
	"POST /v1/procedures/{module}/rollback": {query: params{"to": filled, "from": filled}},

	"POST /v1/proxies/{name}/leave":        {query: params{"since": filled, "retire": boolean}},
	"POST /v1/proxies/{name}/remove":       {query: params{"since": filled, "force": boolean}},
	"POST /v1/proxies/{name}/confirm-disk": {query: params{"run": anyText}},
	"POST /v1/regions/{name}/drain":        {query: params{"since": filled}},

	"POST /v1/shelves/{id}/recover": {query: params{"since": filled, "accept_data_loss": boolean, "assume_stopped": boolean, "review": boolean}},

	"POST /v1/atlas/recover": {query: params{"since": filled, "assume_stopped": anyText, "outage": anyText}},

	"GET /v1/follow-ups":             {query: params{"state": filled, "key": filled, "after": anyText, "limit": filled}},
	"DELETE /v1/follow-ups":          {query: params{"state": filled, "for": filled}},
	"GET /v1/follow-ups/{id}":        {query: params{"key": filled}},
	"POST /v1/follow-ups/{id}/retry": {query: params{"carrier": filled}},
	"DELETE /v1/follow-ups/{id}":     {query: params{"carrier": filled}},

	"POST /v1/tokens":           {body: true},
	"POST /v1/join-tokens":      {body: true},
	"PUT /v1/endpoints/{name}":  {body: true},
	"PUT /v1/authority/keepers": {body: true},
	"PUT /v1/issuers/{name}":    {body: true},
	"PUT /v1/cors":              {body: true},
	"PUT /v1/emulation":         {body: true},

	"GET /v1/erasures":           {query: params{"key": filled}},
	"POST /v1/erasures":          {body: true},
	"POST /v1/restarts":          {body: true},
	"PUT /v1/feeds/{name}":       {body: true},
	"POST /v1/feeds/{name}/read": {body: true},

	"PUT /v1/cuts/{id}":              {query: params{"secrets": boolean}},
	"GET /v1/parts":                  {query: params{"cut": filled, "shelf": filled, "from": filled}},
	"PUT /v1/restores/{id}":          {body: true},
	"POST /v1/restores/{id}/objects": {body: true},
	"POST /v1/restores/{id}/finish":  {body: true},

	"GET /debug/pprof/{profile}": {query: params{"seconds": filled, "debug": filled, "gc": filled}},
}

// inputIndex has routeInputs by method and pattern apart, so that no request has to join them.
var inputIndex = func() map[[2]string]inputs {
	index := map[[2]string]inputs{}
	for line, takes := range routeInputs {
		method, pattern, _ := strings.Cut(line, " ")
		index[[2]string{method, pattern}] = takes
	}
	return index
}()

func (s *Server) checkInputs(x *exchange, r *route) *problem.Problem {
	if x.isPreflight() || r.pattern == "/" || strings.HasPrefix(r.pattern, "/console") { // a page is the same whatever a link adds to it
		return nil
	}
	takes := inputIndex[[2]string{r.method, r.pattern}]
	if p := cmp.Or(x.checkTarget(), s.copies.checkCopy(x)); p != nil {
		return p
	}
	if p := x.checkQuery(takes.query); p != nil {
		return p
	}
	if p := x.checkConditions(r); p != nil || takes.body {
		return p
	}
	return s.checkNoBody(x)
}

// checkTarget refuses a request whose path or query was changed on its way, if its sender has said what they were.
// A server in between may merge slashes, resolve dots or fold case, and so turn one key or name into another.
func (x *exchange) checkTarget() *problem.Problem {
	sent, arrived := x.header("Fletch-Target"), x.RequestURI()
	if len(sent) == 0 || bytes.Equal(sent, arrived) || operations.CanonicalTarget(string(sent)) == operations.CanonicalTarget(string(arrived)) {
		return nil
	}
	return problem.Invalid.Because("this was sent to %.400q, but a server on the way has changed that to %.400q", sent, arrived)
}

func (x *exchange) checkQuery(takes params) *problem.Problem {
	raw := x.URI().QueryString()
	if len(raw) == 0 {
		return nil
	}
	if _, err := url.QueryUnescape(string(raw)); err != nil {
		return problem.Invalid.Because("malformed query: %v", err)
	}
	args := x.QueryArgs()
	for name, value := range args.All() {
		switch kind := takes[string(name)]; {
		case kind == 0 && len(takes) == 0:
			return problem.Invalid.Because("this request takes no query parameter, and has %.40q", name)
		case kind == 0:
			return problem.Invalid.Because("this request has no query parameter %.40q, only %s", name, strings.Join(slices.Sorted(maps.Keys(takes)), ", "))
		case kind == several:
		case args.Len() > 1 && len(args.PeekMultiBytes(name)) > 1:
			return problem.Invalid.Because("the query has %s more than once", name)
		case kind == boolean && string(value) != "true" && string(value) != "false":
			return problem.Invalid.Because("%s is true or false, not %.40q", name, value)
		case kind == filled && len(value) == 0:
			return problem.Invalid.Because("%s has no value in the query", name)
		}
	}
	return nil
}

// checkConditions lets a read have If-None-Match, If-Modified-Since and Range, which caches add. The whole state answers those too, or a 304 the object's own tag.
func (x *exchange) checkConditions(r *route) *problem.Problem {
	has := func(header string) bool { return len(x.Request.Header.PeekAll(header)) > 0 }
	writes := r.method != http.MethodGet
	switch {
	case writes && has("Content-Range"):
		return problem.Invalid.Because("a write takes a whole body, and no Content-Range")
	case has("If-Unmodified-Since"):
		return problem.Invalid.Because("objects have versions and no dates: use If-Match on a write")
	case writes && r.pattern == "/v1/objects/{key}":
	case has("If-Match"), writes && has("If-None-Match"):
		return problem.Invalid.Because(`only the put or delete of one object takes If-Match or If-None-Match; a txn has its conditions in "if"`)
	}
	return nil
}

// checkNoBody allows for the tools that always send some JSON.
func (s *Server) checkNoBody(x *exchange) *problem.Problem {
	if length := x.Request.Header.ContentLength(); length <= 0 && length != -1 {
		return nil
	}
	if x.Token == nil { // nothing is read for a stranger
		return problem.TooLarge.Because("this request takes no body")
	}
	body, p := s.body(x, admit.SmallBody)
	if p == nil && !slices.Contains([]string{"", "{}", "null"}, string(bytes.TrimSpace(body))) {
		return problem.Invalid.Because("this request takes no body; /openapi.yaml has its parameters and headers")
	}
	return p
}
