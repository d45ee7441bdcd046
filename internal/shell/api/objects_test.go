package api

import (
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

func TestAnObjectsLife(t *testing.T) {
	h := start(t, Config{})
	const value = `{"z":9223372036854775807,"a":[1.50,"x y\u00e9"]}`
	h.expect(h.send("GET /v1/objects/a", ""), 404, `"absent"`)
	h.expect(h.send("PUT /v1/objects/a", "1", "If-Match: *"), 412, `"versions":{"a":0}`)
	h.expect(h.send("PUT /v1/objects/a", strings.ReplaceAll(value, ",", " ,\n"), "If-None-Match: *"), 200, `{"key":"a","version":1}`)
	got := h.expect(h.send("GET /v1/objects/a", ""), 200, `{"key":"a","version":1,"value":`+value+`}`)
	h.expect(h.send("PUT /v1/objects/a", "2", "If-None-Match: *"), 412, `"rejected"`)
	h.expect(h.send("PUT /v1/objects/a", "2", "If-Match: "+got.Header.Get("ETag")), 200, `"version":2`)
	h.expect(h.send("DELETE /v1/objects/a", "", `If-Match: "1"`), 412, `"versions":{"a":2}`)
	h.expect(h.send("DELETE /v1/objects/a", "", "If-Match: *"), 200, `{"key":"a","version":0}`)
	h.expect(h.send("GET /v1/objects/a", ""), 404, `"refused"`)
}

func TestKeysSurviveTheURL(t *testing.T) {
	h := start(t, Config{})
	keys := []string{"a//b", "a/b", "..", ".", "a/../b", "/a", "a/", "c:1/./x@osaka", strings.Repeat("k", 256)}
	for i, key := range keys {
		h.expect(h.send("PUT /v1/objects/"+key, fmt.Sprint(i)), 200, `{"key":"`+key+`","version":1}`)
	}
	for i, key := range keys {
		h.expect(h.send("GET /v1/objects/?key="+key, ""), 200, fmt.Sprintf(`"value":%d}`, i))
		if o, err := h.client(adminSecret).Get(t.Context(), key); err != nil || o.Key != key || string(o.Value) != fmt.Sprint(i) {
			t.Errorf("the client got %q as %+v, %v", key, o, err)
		}
	}
}

func TestTxnAndCall(t *testing.T) {
	h := start(t, Config{})
	h.expect(h.send("POST /v1/txn", `{"put":{"b":1,"c":[]},"get":["b"]}`), 200,
		`{"objects":{"b":{"version":0,"value":null}},"versions":{"b":1,"c":1}}`)
	h.expect(h.send("POST /v1/txn", `{"if":{"a":0,"b":1},"get":["c","b"],"delete":["c"]}`), 200,
		`{"objects":{"c":{"version":1,"value":[]},"b":{"version":1,"value":1}},"versions":{"c":0,"a":0,"b":1}}`)
	h.expect(h.send("POST /v1/txn", `{"if":{"b":7},"put":{"b":2}}`), 409, `"versions":{"b":1}`)
	h.expect(h.send("POST /v1/call/counter.add", `{"read":["a"],"args":{"n":2},"write":["z","b"]}`), 200,
		`{"result":["z","b","a"],"versions":{"z":1,"b":1,"a":0}}`)
	h.expect(h.send("POST /v1/call/counter.add", `{"write":["z"],"args":{"n":-1}}`), 409, `"detail":"only upward"`)
	h.expect(h.send("POST /v1/call/other.add", `{"write":["z"]}`), 404, `"no_procedure"`)
}

func TestOneRequestIsOneOperation(t *testing.T) {
	h := start(t, Config{})
	id := "Idempotency-Key: " + client.NewID()
	first := h.send("POST /v1/txn", `{"put":{"m":{"x":1},"z":2},"delete":["y","d"],"get":["b","a"],"if":{"q":0,"m":0}}`, id)
	for range 20 {
		again := `{ "if": {"m":0, "q":0}, "get": ["a","\u0062"], "delete": ["d","y"], "put": {"z": 2, "m": { "x": 1 }} }`
		h.expect(h.send("POST /v1/txn", again, id), 200, first.body)
	}
	ops, _ := h.seen()
	if want := []object.Key{"d", "m", "y", "z", "a", "b", "q"}; !slices.Equal(ops[0].Keys, want) || ops[0].Writes != 4 {
		t.Errorf("the keys are %v with %d writes", ops[0].Keys, ops[0].Writes)
	}
	h.expect(h.send("POST /v1/txn", `{"put":{"d":1}}`, id), 422, `"id_reused"`)
}

func TestOperationsShareNothingWithLaterRequests(t *testing.T) {
	h := start(t, Config{})
	for i := range 50 {
		h.send("POST /v1/call/counter.add", fmt.Sprintf(`{"write":["k%d"],"args":{"n":%d}}`, i, i))
	}
	ops, _ := h.seen()
	for i, op := range ops {
		want := &object.Call{Module: "counter", Function: "add", Args: fmt.Appendf(nil, `{"n":%d}`, i)}
		if !reflect.DeepEqual(op.Call, want) || string(op.Keys[0]) != fmt.Sprint("k", i) {
			t.Fatalf("operation %d became %v %s", i, op.Keys, op.Call.Args)
		}
	}
}

func TestMadeUpIDsFollowTheClustersClock(t *testing.T) {
	h := start(t, Config{})
	const skew = -365 * 24 * time.Hour
	h.play(script{skew: skew})
	earliest := time.Now().Add(skew - time.Second)
	r := h.send("PUT /v1/objects/a", "1")
	id, err := object.ParseOpID(r.Header.Get("Idempotency-Key"))
	must(t, err)
	if at := time.UnixMilli(int64(id.Time())); at.Before(earliest) || at.After(time.Now().Add(skew+time.Second)) {
		t.Errorf("the ID is dated %v", at)
	}
	h.expect(h.send("PUT /v1/objects/a", "1", "Idempotency-Key: "+id.String()), 200, `"version":1`)
}

func TestEveryStatusHasItsOutcome(t *testing.T) {
	h := start(t, Config{})
	for status, want := range map[object.Status]problem.Kind{
		object.Rejected:        {Status: 409, Outcome: "rejected"},
		object.ConditionFailed: {Status: 409, Outcome: "rejected"},
		object.Invalid:         {Status: 400, Outcome: "refused"},
		object.NoProcedure:     {Status: 404, Outcome: "refused"},
		object.IDReused:        {Status: 422, Outcome: "refused"},
		object.Overloaded:      {Status: 429, Outcome: "refused"},
		object.Unavailable:     {Status: 503, Outcome: "refused"},
		object.TimedOut:        {Status: 504, Outcome: "unknown"},
		object.TooOld:          {Status: 410, Outcome: "unknown"},
		object.TooOld + 1:      {Status: 500, Outcome: "unknown"},
	} {
		h.play(script{fail: status})
		r := h.expect(h.send("POST /v1/call/counter.add", `{"write":["a"]}`), want.Status, `"outcome":"`+string(want.Outcome))
		if r.problem.ID == "" || r.problem.ID != r.Header.Get("Idempotency-Key") {
			t.Errorf("a %d does not tell its ID", r.StatusCode)
		}
	}
	h.play(script{fail: object.Unavailable})
	for _, path := range []string{"/v1/objects/a", "/v1/where/a", "/v1/objects"} {
		h.expect(h.send("GET "+path, ""), 503, `"refused"`)
	}
	h.play(script{before: func() { panic("a bug") }})
	h.expect(h.send("PUT /v1/objects/a", "1"), 500, `"unknown"`)
}

func TestOnlyAProxyThatIsStoppingInvitesARetryAtOnce(t *testing.T) {
	h := start(t, Config{})
	for stopping, want := range map[bool]string{true: "0", false: "1"} {
		h.play(script{fail: object.Unavailable, stopping: stopping})
		for line, body := range map[string]string{"PUT /v1/objects/a": "1", "GET /v1/objects/a": "", "GET /v1/where/a": "", "GET /v1/objects": ""} {
			if got := h.expect(h.send(line, body), 503, `"refused"`).Header.Get("Retry-After"); got != want {
				t.Errorf("%s, stopping %v: Retry-After is %q", line, stopping, got)
			}
		}
	}
}

func TestBadInputNeverReachesTheCore(t *testing.T) {
	h := start(t, Config{})
	keys := func(from, n int) string {
		var list []string
		for i := range n {
			list = append(list, fmt.Sprintf(`"k%d"`, from+i))
		}
		return "[" + strings.Join(list, ",") + "]"
	}
	huge := `"` + strings.Repeat("x", object.MaxValueBytes-1) + `"`
	const put, txn, call = "PUT /v1/objects/a", "POST /v1/txn", "POST /v1/call/counter.add"
	for _, c := range []struct {
		line, body, header string
		status             int
		says               string
	}{
		{put, "", "", 400, "empty"},
		{put, "null", "", 400, "delete the key"},
		{put, "{", "", 400, "malformed"},
		{put, "1 2", "", 400, "more follows"},
		{put, `{"a":1,"a":2}`, "", 400, "duplicate"},
		{put, "\"\xff\"", "", 400, "UTF-8"},
		{put, strings.Repeat("[", 20_000), "", 400, "depth"},
		{put, strings.Repeat("[", 10_000) + strings.Repeat("]", 10_000), "", 400, "nested 200 deep"},
		{txn, `{"put":{"a":` + strings.Repeat("[", 202) + strings.Repeat("]", 202) + "}}", "", 400, "nested 200 deep"},
		{put, `"\ud800"`, "", 400, "surrogate"},
		{put, huge, "", 413, "262144"},
		{put, strings.Repeat(huge, 40), "", 413, "body"},
		{put, "1", "If-Match: W/\"1\", \"2\"", 400, "If-Match"},
		{put, "1", "If-Match: ", 400, "If-Match"},
		{put, "1", `If-None-Match: "1"`, 400, "If-None-Match"},
		{put, "1", "Idempotency-Key: 3b241101-e2bb-4255-8caf-4136c566a962", 400, "UUIDv7"},
		{put, "1", "Fletch-Timeout: 2", 400, "duration"},
		{put, "1", "Fletch-Timeout: -1s", 400, "duration"},
		{put, "1", "X-Padding: " + strings.Repeat("x", longHeadBytes), 413, "headers"},
		{"PUT /v1/objects/", "1", "", 400, "bad key"},
		{"PUT /v1/objects/a%20b", "1", "", 400, "bad key"},
		{"PUT /v1/objects/a@b@c", "1", "", 400, "bad key"},
		{"PUT /v1/objects/" + strings.Repeat("k", 257), "1", "", 400, "256 bytes"},
		{txn, "{}", "", 400, "at least one key"},
		{txn, "[]", "", 400, "is an object"},
		{txn, `{"iff":{"a":1},"put":{"a":1}}`, "", 400, "iff"},
		{txn, `{"put":{"a":1},"delete":["a"]}`, "", 400, "twice"},
		{txn, `{"put":{"a":1,"\u0061":2}}`, "", 400, "duplicate"},
		{txn, `{"get":["a","a"]}`, "", 400, "twice"},
		{txn, `{"put":{"a":null}}`, "", 400, "null"},
		{txn, `{"put":{"a":` + huge + `}}`, "", 413, "262144"},
		{txn, `{"if":{"a":-1}}`, "", 400, "whole number"},
		{txn, `{"if":{"a":"1"}}`, "", 400, "whole number"},
		{txn, `{"get":[7]}`, "", 400, "is a string"},
		{txn, `{"get":` + keys(0, 9) + `,"delete":` + keys(9, 8) + `}`, "", 400, "16 keys"},
		{call, `{"args":1}`, "", 400, "at least one key"},
		{call, `{"write":["a"],"read":["a"]}`, "", 400, "twice"},
		{call, `{"write":"a"}`, "", 400, "array of keys"},
		{call, `{"write":` + keys(0, 300) + `}`, "", 400, "16 keys"},
		{call, `{"write":["a"],"args":` + huge + `}`, "", 413, "args"},
		{"POST /v1/call/counter", `{"write":["a"]}`, "", 404, "module.function"},
		{"PUT /v1/procedures/m", "def f(:", "", 400, "m.star:1"},
		{"PUT /v1/procedures/m", "x = [i for i in range(1000000000)]", "", 400, "m.star"},
		{"PUT /v1/procedures/m.n", "", "", 400, "name"},
		{"GET /v1/objects?limit=0", "", "", 400, "limit"},
		{"GET /v1/objects?prefix=%20", "", "", 400, "no key starts"},
		{"POST /v1/shelves/3/recover", "", "", 400, "accept_data_loss"},
		{"POST /v1/cluster-versions/0/raise", "", "", 400, "from 1 up"},
		{"POST /v1/regions//drain", "", "", 400, "what to drain"},
		{"POST /v1/objects/a", "", "", 405, "GET or PUT or DELETE"},
		{"GET /v2", "", "", 404, "not_found"},
	} {
		var headers []string
		if c.header != "" {
			headers = append(headers, c.header)
		}
		if r := h.expect(h.send(c.line, c.body, headers...), c.status, c.says); r.problem.Outcome != client.Refused {
			t.Errorf("%.40s %.40s: the outcome is %q", c.line, c.body, r.problem.Outcome)
		}
	}
	h.expectUntouched()
	h.expect(h.send(put, huge[:1]+huge[2:]), 200, `"version":1`)
	h.expect(h.send(txn, `{"get":`+keys(0, 16)+`,"delete":`+keys(8, 8)+`}`), 200, `"k15":0`)
}

func TestTimeoutAndTiming(t *testing.T) {
	h := start(t, Config{})
	for header, want := range map[string]time.Duration{"": 10 * time.Second, "250ms": 250 * time.Millisecond, "5h": time.Minute} {
		r := h.send("PUT /v1/objects/a", "1", "Fletch-Timeout: "+header)
		h.mu.Lock()
		if h.timeout != want || r.Header.Get("Server-Timing") != "" {
			t.Errorf("with %q the core had %v, and the timing is %q", header, h.timeout, r.Header.Get("Server-Timing"))
		}
		h.mu.Unlock()
	}
	timing := h.send("PUT /v1/objects/a", "1", "Fletch-Timing: 1").Header.Get("Server-Timing")
	if !strings.Contains(timing, "gather;dur=3.000, commit;dur=20.000") || !strings.Contains(timing, `holder;desc="seoul-1"`) {
		t.Errorf("Server-Timing is %q", timing)
	}
}

func TestAHolderWithRoomIsNamedToThoseWhoAsk(t *testing.T) {
	h := start(t, Config{})
	expect := func(want string, r reply) {
		t.Helper()
		if got := r.Header.Get("Fletch-Holder"); got != want {
			t.Errorf("the holder is %q, and not %q", got, want)
		}
	}
	expect("https://seoul", h.send("GET /v1/objects/a", "", "Fletch-Direct: 1"))
	expect("https://seoul", h.send("PUT /v1/objects/a", "1", "Fletch-Direct: 1"))
	expect("", h.send("GET /v1/objects/a", ""))
	h.play(script{busy: true})
	expect("", h.send("GET /v1/objects/a", "", "Fletch-Direct: 1"))
}

func TestListingAndWhere(t *testing.T) {
	h := start(t, Config{})
	c := h.client(adminSecret)
	want := []string{"a/0", "a/1", "a/2", "a/3", "a/4", "a/5@osaka"}
	for _, key := range append([]string{"a", "b/1"}, want...) {
		_, err := c.Put(t.Context(), key, true)
		must(t, err)
	}
	var got []string
	for key, err := range c.Keys(t.Context(), "a/") {
		must(t, err)
		got = append(got, key)
	}
	if !slices.Equal(got, want) {
		t.Errorf("listed %v", got)
	}
	h.expect(h.send("GET /v1/objects?prefix=a/&after=a/1&limit=2", ""), 200, `{"keys":["a/2","a/3"],"next":"a/3"}`)
	got = nil
	for o, err := range c.Objects(t.Context(), "a/") {
		must(t, err)
		if o.Exists() && string(o.Value) == "true" {
			got = append(got, o.Key)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("listed %v with their values", got)
	}
	h.expect(h.send("GET /v1/objects?prefix=c&values=true", ""), 200, `{"keys":[],"objects":[],"next":""}`)
	h.expect(h.send("GET /v1/objects?values=perhaps", ""), 400, "true or false")
	h.expect(h.send("GET /v1/where/a", ""), http.StatusOK,
		`{"holder":"frankfurt-1","region":"frankfurt","moves":4,"path":["osaka-1","seoul-1","frankfurt-1"]`)
}

func TestATokenGetsOnlyAFewPagesAtOnce(t *testing.T) {
	h := start(t, Config{})
	_, other := h.mint(client.TokenSpec{Name: "other", Scopes: []string{"read"}})
	entered, proceed := make(chan bool), make(chan bool)
	defer close(proceed)
	h.play(script{before: func() { entered <- true; <-proceed }})
	for range operations.PagesAtOnce {
		h.dial(t).say(head("GET /v1/objects"))
		<-entered
	}
	h.play(script{})
	h.expect(h.send("GET /v1/objects", "", "Fletch-Timeout: 20ms"), 429, `"refused"`)
	h.expect(h.send("GET /v1/objects", "", other), 200, "")
}

func TestAMonitorSeesNoObject(t *testing.T) {
	h := start(t, Config{})
	_, monitor := h.mint(client.TokenSpec{Name: "prometheus", Scopes: []string{"monitor"}})
	h.expect(h.send("GET /metrics", "", monitor), 200, MetricReady)
	h.expect(h.send("GET /v1/status", "", monitor), 200, `"hot":[]`)
	for _, line := range []string{"GET /v1/objects", "GET /v1/objects/a", "GET /v1/where/a", "DELETE /v1/objects/a"} {
		h.expect(h.send(line, "", monitor), 403, `"refused"`)
	}
}
