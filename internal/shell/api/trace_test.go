package api

import (
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admin"
	"github.com/halden-market/fletch/internal/shell/tracing"
)

const (
	traceID     = "4bf92f3577b34da6a3ce929d0e0e4736"
	traceparent = "traceparent: 00-" + traceID + "-00f067aa0ba902b7-0"
)

// newTracer has no collector, and samples only for callers that ask.
func newTracer(t testing.TB, limit int) *tracing.Tracer {
	tracer, err := tracing.New(tracing.Config{Endpoint: "http://127.0.0.1:1", Limit: limit}, "osaka-1", "osaka", prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
	must(t, err)
	t.Cleanup(func() { tracer.Close(t.Context()) }) // which has ended by then
	return tracer
}

func TestAShopperCannotUseUpTheTracesOfServices(t *testing.T) {
	h := start(t, Config{Tracer: newTracer(t, 1)})
	ann := h.login(admin.MaxLimit, 0).as("ann")
	call := func(headers ...string) (trace string) {
		trace = h.expect(h.send("POST /v1/call/wallet.add", `{"write":["wallet/ann"]}`, headers...), 200, "").Header.Get("Fletch-Trace")
		if ops, _ := h.seen(); ops[len(ops)-1].Traced != (trace != "") {
			t.Fatalf("the answer names the trace %q, but the core was told otherwise", trace)
		}
		return trace
	}
	if call(ann) != "" || call(ann, traceparent+"0") != "" || call(ann, traceparent+"1") != traceID {
		t.Fatal("her traceparent was not followed")
	}
	for tries := 0; call(ann, traceparent+"1") != ""; tries++ {
		if tries == 100 {
			t.Fatal("she has no limit")
		}
	}
	if h.send("GET /v1/objects/a", "", traceparent+"1").Header.Get("Fletch-Trace") != traceID {
		t.Error("a service's read was not traced")
	}
}

// BenchmarkTracing is BenchmarkRequest's call, with a collector and without.
func BenchmarkTracing(b *testing.B) {
	for _, c := range []struct {
		name, header string
		tracer       *tracing.Tracer
	}{
		{"off", "", nil},
		{"unsampled", "", newTracer(b, 1)},
		{"unsampled parent", traceparent + "0\r\n", newTracer(b, 1)},
		{"over the limit", traceparent + "1\r\n", newTracer(b, 1)},
		{"sampled", traceparent + "1\r\n", newTracer(b, 1e9)},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			s := New(Config{Tracer: c.tracer, Backend: instant{newFake(b), node.Answer{Outcome: object.Outcome{Versions: []object.Version{7, 188}}}}})
			text := request("POST /v1/call/shop.hold", c.header+"Idempotency-Key: 0190a6e0-7b1c-7abc-8def-0123456789ab\r\n",
				`{"write":["cart/81f2@osaka","block/1/3@osaka"],"args":{"seats":2}}`)
			var conn tape
			for b.Loop() {
				conn.in.WriteString(text)
				conn.out.Reset()
				conn.play(s)
			}
		})
	}
}
