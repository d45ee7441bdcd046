package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

func TestBadInputChangesNothingAndHarmsNobody(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 2})
	check(t, c.Deploy(within(t), "bad", `
def spin(objects, args):
    objects[0].value = "spun"
    for _ in range(1 << 30):
        for _ in range(1 << 30):
            pass

def crash(objects, args):
    objects[0].value = "crashed"
    return 1 // 0
`))
	id := client.NewID()
	version, err := c.at("osaka-1").Put(within(t), "kept", "intact", client.WithID(id))
	check(t, err)
	l := c.load()

	for _, bad := range []struct {
		name, method, path, body string
		id                       string
		status                   int
	}{
		{"malformed JSON", "PUT", "/v1/objects/kept", `{"a":`, "", 400},
		{"null", "PUT", "/v1/objects/kept", `null`, "", 400},
		{"too large a value", "PUT", "/v1/objects/kept", `"` + strings.Repeat("x", 256<<10) + `"`, "", 413},
		{"a bad key", "POST", "/v1/txn", `{"put": {"kept": 1, "no spaces": 2}}`, "", 400},
		{"too long a key", "POST", "/v1/txn", `{"put": {"kept": 1, "` + strings.Repeat("k", 257) + `": 2}}`, "", 400},
		{"a repeated key", "POST", "/v1/call/tally.add", `{"write": ["kept", "kept"]}`, "", 400},
		{"an unknown region", "POST", "/v1/txn", `{"put": {"kept": 1, "k@atlantis": 2}}`, "", 400},
		{"an unknown module", "POST", "/v1/call/nothing.add", `{"write": ["kept"]}`, "", 404},
		{"an unknown function", "POST", "/v1/call/tally.nothing", `{"write": ["kept"]}`, "", 404},
		{"an ID that is no UUIDv7", "PUT", "/v1/objects/kept", `1`, "7", 400},
		{"an ID from the future", "PUT", "/v1/objects/kept", `1`, "0fffffff-ffff-7fff-bfff-ffffffffffff", 400},
		{"an ID used before", "PUT", "/v1/objects/kept", `"other"`, id, 422},
		{"a module that does not compile", "PUT", "/v1/procedures/tally", `def add(`, "", 400},
		{"a procedure that never ends", "POST", "/v1/call/bad.spin", `{"write": ["kept"]}`, "", 409},
		{"a procedure that fails", "POST", "/v1/call/bad.crash", `{"write": ["kept"]}`, "", 409},
	} {
		if bad.id == "" {
			bad.id = client.NewID()
		}
		outcome := "refused"
		if bad.status == http.StatusConflict {
			outcome = "rejected"
		}
		got := send(t, c.Token, bad.method, c.Process("tokyo-2").URL+bad.path, bad.body, "Idempotency-Key", bad.id)
		if got.status != bad.status || got.Outcome != outcome || got.Detail == "" {
			t.Errorf("%s: got %+v, want %d and %s", bad.name, got, bad.status, outcome)
		}
	}
	if got := send(t, "wrong", "PUT", c.Process("tokyo-2").URL+"/v1/objects/kept", `1`); got.status != http.StatusUnauthorized {
		t.Errorf("a wrong token: got %+v", got)
	}

	again, err := c.at("seoul-1").Put(within(t), "kept", "intact", client.WithID(id))
	check(t, err)
	kept, err := c.at("seoul-2").Get(within(t), "kept")
	check(t, err)
	if again != version || kept.Version != version || string(kept.Value) != `"intact"` {
		t.Errorf("version %d became %d with %s, and its ID now gets %d", version, kept.Version, kept.Value, again)
	}
	l.finish()
}
