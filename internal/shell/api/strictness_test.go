package api

import (
	"testing"

	"github.com/halden-market/fletch/client"
)

func TestAConditionThatARouteCannotHonourIsRefused(t *testing.T) {
	h := start(t, Config{})
	for line, body := range map[string]string{
		"POST /v1/txn": `{"put": {"a": 1}}`, "POST /v1/call/shop.hold": `{"write": ["a"]}`,
		"DELETE /v1/follow-ups/" + client.NewID() + "?carrier=a": "",
		"PUT /v1/procedures/m": "def f(objects, args): pass", "DELETE /v1/endpoints/e": "",
	} {
		for _, header := range []string{`If-Match: "7"`, "If-Match: ", "If-None-Match: *"} {
			h.expect(h.send(line, body, header), 400, "If-Match")
		}
	}
	h.expect(h.send("PUT /v1/objects/a", "1", "If-Unmodified-Since: Wed, 21 Oct 2015 07:28:00 GMT"), 400, "If-Match")
	h.expectUntouched()
}

func TestAPartOfABodyIsNotTakenForTheWhole(t *testing.T) {
	h := start(t, Config{})
	for line, body := range map[string]string{
		"PUT /v1/objects/a": "12", "POST /v1/txn": `{"put": {"a": 1}}`, "PUT /v1/procedures/m": "def f(objects, args): pass",
	} {
		h.expect(h.send(line, body, "Content-Range: bytes 0-1/400"), 400, "Content-Range")
	}
	h.expectUntouched()
}

func TestABlankIDIsRefused(t *testing.T) {
	h := start(t, Config{})
	for _, header := range []string{"Idempotency-Key: ", `Idempotency-Key: ""`} {
		h.expect(h.send("PUT /v1/objects/a", "1", header), 400, "Idempotency-Key")
		h.expect(h.send("DELETE /v1/endpoints/e", "", header), 400, "Idempotency-Key")
	}
	h.expectUntouched()
}

func TestATokenWithAnEmptyOrNullListIsRefused(t *testing.T) {
	h := start(t, Config{})
	for _, field := range []string{"prefixes", "procedures"} {
		for _, list := range []string{"[]", "null"} {
			h.expect(h.send("POST /v1/tokens", `{"name": "a", "scopes": ["call"], "`+field+`": `+list+`}`), 400, field)
		}
	}
	h.expectUntouched()
}

func TestACommandsIDIsTheSameInAllItsAttemptsAndInNoOtherCommand(t *testing.T) {
	h := start(t, Config{})
	header := "Idempotency-Key: " + client.NewID()
	for _, result := range []string{"1", "1", "2"} {
		h.expect(h.send("PUT /v1/procedures/m", "def f(objects, args): return "+result, header, "Content-Type: text/plain"), 200, "version")
	}
	_, seen := h.seen()
	if seen[0].ID == 0 || seen[1].ID != seen[0].ID || seen[1].Date != seen[0].Date || seen[2].ID == seen[0].ID {
		t.Errorf("the core got %+v", seen)
	}
}
