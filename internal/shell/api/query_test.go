package api

import (
	"regexp"
	"strings"
	"testing"
)

func TestNoRouteIgnoresAParameterOrABody(t *testing.T) {
	h := start(t, Config{Emulate: func([]byte) error { return nil }})
	routed := map[string]bool{}
	for _, r := range h.server.routes {
		routed[r.method+" "+r.pattern] = true
		if r.pattern == "/" || strings.HasPrefix(r.pattern, "/console") {
			continue
		}
		line, takes := r.method+" "+regexp.MustCompile(`{.*}`).ReplaceAllString(r.pattern, "7"), routeInputs[r.method+" "+r.pattern]
		h.expect(h.send(line+"?typo=1", ""), 400, `\"typo\"`)
		h.expect(h.send(line+"?%zz", ""), 400, "malformed query")
		for name, kind := range takes.query {
			if kind != several {
				h.expect(h.send(line+"?"+name+"=true&"+name+"=true", ""), 400, "more than once")
			}
		}
		if !takes.body && r.scopes != public {
			h.expect(h.send(line, `{"force":true}`), 400, "takes no body")
		}
	}
	for line := range routeInputs {
		if !routed[line] {
			t.Errorf("%s has inputs, and is no route", line)
		}
	}
	h.expectUntouched()
}

func TestNoRequestGetsTheAnswerToAnotherQuestion(t *testing.T) {
	h := start(t, Config{})
	for line, says := range map[string]string{
		"GET /v1/objects?prefx=order/":            "only after, limit, prefix, values",
		"GET /v1/objects?Prefix=order/":           "Prefix",
		"GET /v1/objects?after=a;limit=2":         "after is a key",
		"GET /v1/objects?limit=":                  "limit has no value",
		"GET /v1/objects?key=a":                   "only after",
		"GET /v1/objects/a?version=2":             "version",
		"DELETE /v1/objects/a?key=b":              "not both",
		"GET /v1/procedures/counter?version=":     "version has no value",
		"GET /v1/procedures?removed=1":            "true or false",
		"GET /v1/follow-ups?state=":               "state has no value",
		"POST /v1/proxies/seoul-1/leave?retire":   "true or false",
		"POST /v1/proxies/seoul-1/remove?force=y": "true or false",
	} {
		h.expect(h.send(line, ""), 400, says)
	}
	h.expect(h.send("GET /v1/objects/a", "", `If-Match: "2"`), 400, "If-Match")
	h.expect(h.dial(t).say(head("DELETE /v1/objects/a", "Idempotency-Key: 1", "Idempotency-Key: 2")).reply(), 400, "only once")
	h.expectUntouched()
	h.expect(h.send("GET /v1/objects?prefix=&after=", ""), 200, "keys")
	h.expect(h.send("DELETE /v1/objects/a", "{}"), 200, "version")
}

func TestARequestThatWasChangedOnItsWayIsRefused(t *testing.T) {
	h := start(t, Config{})
	for arrived, sent := range map[string]string{
		"PUT /v1/objects/config/x":    "/v1/objects/%2Fconfig%2Fx",
		"PUT /v1/objects/b":           "/v1/objects/a/../b",
		"PUT /v1/objects/?key=cart/a": "/v1/objects/?key=Cart%2FA",
		"DELETE /v1/tokens/admin":     "/v1/endpoints/..%2Ftokens%2Fadmin",
		"GET /v1/objects":             "/v1/objects?prefix=order%2F",
	} {
		h.expect(h.send(arrived, "", "Fletch-Target: "+sent), 400, "has changed")
	}
	h.expectUntouched()
	h.expect(h.send("PUT /v1/objects/a/b@osaka", "1", "Fletch-Target: /v1/objects/a%2Fb%40osaka"), 200, `"key":"a/b@osaka"`)
	h.expect(h.send("GET /v1/objects?limit=1&prefix=a/", "", "Fletch-Target: /v1/objects?prefix=a%2F&limit=1"), 200, "a/b@osaka")
}
