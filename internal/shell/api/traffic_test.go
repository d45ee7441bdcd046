package api

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/traffic"
)

func TestOperationsAreCountedByHowTheyEnded(t *testing.T) {
	h := start(t, Config{})
	for _, c := range []struct {
		line, body string
		fail       object.Status
		want       traffic.Outcome
		waitsOf    string
	}{
		{"POST /v1/call/counter.add", `{"write":["a"],"args":{"n":1}}`, 0, traffic.Succeeded, "counter.add"},
		{"GET /v1/objects/absent", "", 0, traffic.Succeeded, "get"},
		{"POST /v1/call/counter.add", `{"write":["a"],"args":{"n":-1}}`, 0, traffic.Rejected, "counter.add"},
		{"PUT /v1/objects/a", "1", object.ConditionFailed, traffic.Rejected, "put"},
		{"POST /v1/call/counter.add", `{"write":["a"],"args":{}}`, 0, traffic.Error, "counter.add"},
		{"POST /v1/call/counter.add", `{"write":["a"]}`, object.Overloaded, traffic.Refused, ""},
		{"GET /v1/objects/a", "", object.Unavailable, traffic.Refused, ""},
		{"POST /v1/call/counter.add", `{"write":["a"]}`, object.TimedOut, traffic.Unknown, "counter.add"},
		{"POST /v1/call/counter.invented", `{"write":["a"]}`, object.TooOld, traffic.Unknown, "call"},
		{"POST /v1/call/missing.add", `{"write":["a"]}`, 0, traffic.Invalid, ""},
		{"PUT /v1/objects/a", "{", 0, traffic.Invalid, ""},
	} {
		h.play(script{fail: c.fail})
		h.send(c.line, c.body)
		h.send("GET /v1/status", "") // which is no operation
		tally := h.server.Tally()
		var want [traffic.Outcomes]uint32
		want[c.want] = 1
		var names []string
		for _, w := range tally.Waits {
			names = append(names, w.Operation)
		}
		if tally.Counts != want || !slices.Equal(names, strings.Fields(c.waitsOf)) {
			t.Errorf("%s %s was counted as %+v, not as %v with waits of %q", c.line, c.body, tally, c.want, c.waitsOf)
		}
	}
	metrics := h.send("GET /metrics", "")
	h.expect(metrics, 200, `fletch_operations_total{outcome="error"} 1`)
	h.expect(metrics, 200, `fletch_operations_total{outcome="rejected"} 2`)
	h.expect(metrics, 200, `fletch_operation_seconds_count{operation="counter.add"} 4`)
}

func TestStatusHasTheTrafficIfAsked(t *testing.T) {
	h := start(t, Config{})
	h.play(script{cluster: &atlas.ClusterStatus{Now: time.Minute, Traffic: []traffic.Sample{{
		End: 58 * time.Second, Reporting: 3, Proxies: 4, Rates: [traffic.Outcomes]float32{traffic.Error: 2.5},
		Waits: []traffic.Percentiles{{Operation: "get", Count: 9, P99: 7 * time.Millisecond}},
	}}}})
	samples, err := h.client(adminSecret).Traffic(t.Context())
	must(t, err)
	if len(samples) != 1 || samples[0].AgeMs != 2000 || samples[0].Rates["error"] != 2.5 || samples[0].Waits[0].P99Ms != 7 {
		t.Errorf("%+v", samples)
	}
	if status := h.send("GET /v1/status", ""); strings.Contains(status.body, "traffic") {
		t.Error(status.body)
	}
}
