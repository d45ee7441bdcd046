package api

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/shell/api/operations"
)

// Each line has one value, first in its canonical spelling, which stored receipts depend on.
var spellings = [][]string{
	{`"Zoë"`, `"Zo\u00eb"`, `"Zo\u00EB"`, `"\u005aoë"`},
	{`"😀</a>\n\"1.0\\"`, `"\ud83d\ude00\u003c\/a>\u000a\u00221.0\u005c"`},
	{`{"a":[{"x":1,"y":2}],"b":null}`, `{"b":null,"\u0061":[{"y":2,"x":1}]}`, `{ "a": [ {"x": 1.0, "y": 2} ], "b": null }`},
	{`[1,2]`, `[1.0,2e0]`}, {`[2,1]`},
	{`2`, `2.0`, `2e0`, `20E-1`, `0.2e+1`}, {`"2"`}, {`-2`, `-2.00`},
	{`0`, `-0`, `0.0`, `-0e9`},
	{`1000`, `1e3`, `1.0E+3`},
	{`1e-7`, `1e-07`, `0.0000001`}, {`125e-1`, `12.50`},
	{`1e21`, `1e+21`, `1000000000000000000000`},
	{`9007199254740992`}, {`9007199254740993`, `9007199254740993.0`}, {`18446744073709551615`},
	{`true`},
}

func TestEqualValuesAndNoOthersHaveOneCanonicalSpelling(t *testing.T) {
	for _, same := range spellings {
		for _, text := range same {
			if got := operations.CanonicalJSON([]byte(text)); string(got) != same[0] {
				t.Errorf("%s becomes %s, want %s", text, got, same[0])
			}
		}
	}
}

func FuzzCanonicalJSON(f *testing.F) {
	for _, same := range spellings {
		f.Add([]byte(same[len(same)-1]))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		once := operations.CanonicalJSON(text)
		if json.Valid(text) && !json.Valid(once) || !bytes.Equal(operations.CanonicalJSON(once), once) {
			t.Errorf("%s becomes %s, and then %s", text, once, operations.CanonicalJSON(once))
		}
	})
}

func TestARetryInAnotherSpellingGetsTheFirstOutcome(t *testing.T) {
	h := start(t, Config{})
	for line, body := range map[string]string{
		"PUT /v1/objects/a": "?", "POST /v1/txn": `{"put":{"b":?}}`, "POST /v1/call/counter.add": `{"write":["c"],"args":{"n":1,"note":?}}`,
	} {
		for _, same := range spellings {
			id := "Idempotency-Key: " + client.NewID()
			first := h.expect(h.send(line, strings.Replace(body, "?", same[len(same)-1], 1), id), 200, "")
			for _, text := range same {
				h.expect(h.send(line, strings.Replace(body, "?", text, 1), id), 200, first.body)
			}
			h.expect(h.send(line, strings.Replace(body, "?", "3", 1), id), 422, "has already run")
		}
	}
	h.send("PUT /v1/objects/a", `{"b":1.0,"a":"\u00eb"}`)
	h.expect(h.send("GET /v1/objects/a", ""), 200, `{"b":1.0,"a":"\u00eb"}`)
}

func TestARetryInAnotherSpellingMatchesAReceiptThatIsOnlyLookedUp(t *testing.T) {
	h := start(t, Config{})
	id := "Idempotency-Key: " + client.NewID()
	first := h.expect(h.send("PUT /v1/objects/a", `{"b":1,"a":2.0}`, id), 200, "")
	h.mu.Lock()
	h.script.onlyLooksUp = true
	h.mu.Unlock()
	h.expect(h.send("PUT /v1/objects/a", `{"a":2.0, "b":1}`, id), 200, first.body)
}

// A receipt from before cluster version 2 has only the fingerprint of the first spelling.
func TestARetryMatchesAReceiptOfTheFirstRelease(t *testing.T) {
	h := start(t, Config{})
	id := "Idempotency-Key: " + client.NewID()
	first := h.expect(h.send("PUT /v1/objects/a", `{"b":1,"a":2.0}`, id), 200, "")
	ops, _ := h.seen()
	h.mu.Lock()
	h.receipts[ops[0].ID] = receipt{ops[0].Fingerprint(), h.receipts[ops[0].ID].outcome}
	h.mu.Unlock()
	h.expect(h.send("PUT /v1/objects/a", `{"b":1,"a":2.0}`, id), 200, first.body)
}

func TestACommandInAnotherSpellingIsTheSameCommand(t *testing.T) {
	h := start(t, Config{})
	id := "Idempotency-Key: " + client.NewID()
	h.send("PUT /v1/endpoints/mail", `{"url":"https://mail.example/a"}`, id)
	h.send("PUT /v1/endpoints/%6dail", `{ "url": "https:\/\/mail.example\/a" }`, id)
	h.send("PUT /v1/endpoints/mail", `{"url":"https://mail.example/b"}`, id)
	if _, seen := h.seen(); len(seen) != 3 || seen[1].ID != seen[0].ID || seen[2].ID == seen[0].ID {
		t.Errorf("the core got %+v", seen)
	}
}
