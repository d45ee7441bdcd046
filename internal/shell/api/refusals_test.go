package api

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/origin"
	"github.com/halden-market/fletch/internal/core/traffic"
)

func TestRefusalsAreCountedByReasonAndPriority(t *testing.T) {
	h := start(t, Config{})
	h.expect(h.send("PUT /v1/procedures/m", "priority('buy', 'high')\ndef buy(objects, args): pass", "Content-Type: text/plain"), 200, "")
	const asked = "Fletch-Priority: high" // which raises nothing
	for _, c := range []struct {
		line, body, header string
		fail               object.Status
		detail             string
		reason, priority   string
	}{
		{"POST /v1/call/m.buy", `{"write":["a"]}`, asked, object.Overloaded, origin.HolderFull, "holder", "high"},
		{"POST /v1/call/m.buy", `{"write":["a"]}`, "Fletch-Priority: low", object.Overloaded, origin.Costly, "costly", "low"},
		{"PUT /v1/objects/m.buy", "1", asked, object.Overloaded, budget.Refusal, "memory", "normal"},
		{"POST /v1/txn", `{"get":["a"]}`, asked, object.Overloaded, origin.HolderFull, "holder", "low"},
		{"GET /v1/objects/a", "", asked, object.Unavailable, "", "unavailable", "low"},
		{"GET /v1/objects/a", "", asked, object.Overloaded, "something new", "other", "low"},
	} {
		h.play(script{fail: c.fail, detail: c.detail})
		h.send(c.line, c.body, c.header)
		h.expect(h.send("GET /metrics", ""), 200, fmt.Sprintf(`fletch_refusals_total{priority=%q,reason=%q} 1`, c.priority, c.reason))
	}
	for detail, reason := range reasonByDetail {
		if !slices.Contains(reasons, reason) {
			t.Errorf("%q has a reason that has no counter", detail)
		}
	}
}

func TestARateOfRefusalsLastsForOneSpan(t *testing.T) {
	m := newRefusalMeter(prometheus.NewRegistry())
	began := m.since
	for range 10 {
		m.observe("door", object.Low)
	}
	rate := []traffic.Refusals{{Reason: "door", Priority: "low", Rate: 5}}
	for second, want := range [][]traffic.Refusals{nil, nil, rate, rate, nil} {
		if got := m.recent(began.Add(time.Duration(second) * time.Second)); !slices.Equal(got, want) {
			t.Errorf("after %d s: %v, want %v", second, got, want)
		}
	}
}

func TestTheStatusHasEachLoadAndTheSumOfRefusals(t *testing.T) {
	h := start(t, Config{})
	h.play(script{cluster: &atlas.ClusterStatus{Fullness: []traffic.Fullness{
		{Load: 40, Refusals: []traffic.Refusals{{Reason: "door", Priority: "low", Rate: 100}, {Reason: "holder", Priority: "high", Rate: 1}}},
		{Load: 95, Full: true, Refusals: []traffic.Refusals{{Reason: "holder", Priority: "high", Rate: 2}}},
	}}})
	status, err := h.client(adminSecret).Status(t.Context())
	must(t, err)
	first, second := status.Proxies[0], status.Proxies[1]
	if first.Load != 40 || first.Full || second.Load != 95 || !second.Full {
		t.Errorf("the proxies are %+v", status.Proxies)
	}
	if !slices.Equal(status.Refusals, []client.Refusals{
		{Reason: "holder", Priority: client.High, Rate: 3, Proxies: 2, MostAt: second.Name},
		{Reason: "door", Priority: client.Low, Rate: 100, Proxies: 1, MostAt: first.Name},
	}) {
		t.Errorf("the refusals are %+v", status.Refusals)
	}
}
