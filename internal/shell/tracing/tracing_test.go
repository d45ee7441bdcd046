package tracing

import (
	"context"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	ms        = time.Millisecond
	traceID   = "4bf92f3577b34da6a3ce929d0e0e4736"
	sampled   = "00-" + traceID + "-00f067aa0ba902b7-01"
	unsampled = "00-" + traceID + "-00f067aa0ba902b7-02"
)

func recording(config Config) (*Tracer, *tracetest.SpanRecorder) {
	recorder := tracetest.NewSpanRecorder()
	return newTracer(config, prometheus.NewRegistry(), sdk.WithSpanProcessor(recorder)), recorder
}

func TestNoCallerTracesBeyondItsLimitOrAtAnothersCost(t *testing.T) {
	tracer, _ := recording(Config{Sample: 1, Limit: 10})
	var users, services, own, unasked int
	count := func(total *int, traced bool) {
		if traced {
			*total++
		}
	}
	start := time.Now()
	for i := range 100_000 { // ten seconds
		now := start.Add(time.Duration(i) * 100 * time.Microsecond)
		count(&users, tracer.Samples([]byte(sampled), true, now))
		count(&unasked, tracer.Samples([]byte(unsampled), false, now))
		if i%2000 == 0 {
			count(&services, tracer.Samples([]byte(sampled), false, now))
			count(&own, tracer.Samples(nil, true, now))
		}
	}
	if users < 100 || users > 110 || services != 50 || own != 50 || unasked != 0 {
		t.Errorf("%d traces for users, %d of 50 for services, %d of 50 sampled, and %d against their caller's wish", users, services, own, unasked)
	}
}

// checkout goes from proxy 1 to its hub, and abroad. The three clocks have nothing in common.
func checkout() (*Request, *atlas.Atlas) {
	world := &atlas.Atlas{
		Regions: []atlas.Region{{RoundTrips: []time.Duration{0, 198 * ms}}, {RoundTrips: []time.Duration{198 * ms, 0}}},
		Proxies: []atlas.Proxy{{ID: 1, Name: "origin"}, {ID: 2, Name: "hub"}, {ID: 3, Name: "holder", Region: 1}},
	}
	began := time.Unix(1000, 0)
	return &Request{
		Traceparent: sampled, Operation: "shop.checkout", Keys: []object.Key{"cart", "block"}, Origin: 1, Began: began, Answered: began.Add(426 * ms),
		Trace: &wire.Trace{Steps: []wire.Step{
			{Stage: wire.Admitting, Proxy: 1, At: time.Hour},
			{Stage: wire.Sent, Proxy: 1, At: time.Hour},
			{Stage: wire.MovingOut, Proxy: 2, At: 0, Keys: 1},
			{Stage: wire.Sent, Proxy: 2, At: 4 * ms},
			{Stage: wire.Running, Proxy: 3, At: 9 * time.Hour},
			{Stage: wire.Committing, Proxy: 3, At: 9*time.Hour + ms},
			{Stage: wire.Sent, Proxy: 3, At: 9*time.Hour + 21*ms},
			{Stage: wire.Answered, Proxy: 1, At: time.Hour + 424*ms},
		}},
	}, world
}

func TestSpansFillTheWaitWhateverTheClocksSay(t *testing.T) {
	tracer, recorder := recording(Config{})
	request, world := checkout()
	if id := tracer.Record(request, world); id != traceID {
		t.Errorf("the trace is %s", id)
	}
	var got []string
	for _, span := range recorder.Ended() {
		line := fmt.Sprint(span.StartTime().Sub(request.Began).Round(ms), " ", span.EndTime().Sub(span.StartTime()).Round(ms), " ", span.Name())
		for _, a := range span.Attributes() {
			if a.Key == "fletch.keys" || a.Key == "fletch.to" || a.Key == "fletch.proxy" {
				line += fmt.Sprint(" ", a.Value.AsInterface())
			}
		}
		got = append(got, line)
	}
	want := []string{
		"0s 2ms accept origin",
		"2ms 1ms travel hub origin",
		"3ms 4ms move out [cart] hub",
		"7ms 199ms travel holder hub",
		"206ms 1ms run holder",
		"207ms 20ms commit holder",
		"227ms 199ms travel origin holder",
		"0s 426ms shop.checkout [cart block] origin",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q\nwant %q", got, want)
	}
}

func TestAHopByCourierStartsAtTheCourier(t *testing.T) {
	_, world := checkout()
	got := lengths([]wire.Step{
		{Stage: wire.ByCourier, Proxy: 1, Courier: 3}, {Stage: wire.Sent, Proxy: 3}, {Stage: wire.Answered, Proxy: 1, At: 100 * ms},
	}, places{world}.oneWay)
	if got[0] > ms || got[1] < 99*ms {
		t.Errorf("the hops take %v", got)
	}
}

func TestStagesNeverOutlastTheWait(t *testing.T) {
	request, world := checkout()
	request.Trace.Steps[6].At += time.Second
	var sum time.Duration
	for _, length := range lengths(request.Trace.Steps, places{world}.oneWay) {
		sum += length.Abs()
	}
	if sum.Round(ms) != 424*ms {
		t.Errorf("the stages take %v", sum)
	}
}

func TestASilentCollectorHoldsUpNoRequest(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	tracer, err := New(Config{Endpoint: "http://" + silent.Addr().String(), Limit: 1}, "a", "b", prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	for range 20_000 { // which would be hours of timeouts, if a full queue made them wait
		tracer.Record(checkout())
	}
	over, cancel := context.WithCancel(t.Context())
	cancel()
	tracer.Close(over)
}

func TestAFailedExportDoesNotLeaveItsConnectionToTheNext(t *testing.T) {
	var first atomic.Value
	collector := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if first.CompareAndSwap(nil, r.RemoteAddr); first.Load() == r.RemoteAddr {
			w.WriteHeader(http.StatusBadRequest) // it stands for a timeout, which HTTP/2 survives as well
		}
	}))
	collector.EnableHTTP2 = true
	collector.StartTLS()
	defer collector.Close()
	trust := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(trust, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: collector.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("OTEL_EXPORTER_OTLP_CERTIFICATE", trust)
	tracer, err := New(Config{Endpoint: collector.URL, Limit: 1}, "a", "osaka", prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = tracer.provider.Shutdown(t.Context()) }()
	export := func() error {
		_, span := tracer.spans.Start(t.Context(), "span")
		span.End()
		return tracer.provider.ForceFlush(t.Context())
	}
	// The library may find out that the connection is closed only by trying it once more.
	if errs := []error{export(), export(), export()}; errs[0] == nil || errs[2] != nil {
		t.Errorf("the exports ended with %v", errs)
	}
}

func TestDecidingAllocatesNothing(t *testing.T) {
	tracer, _ := recording(Config{Sample: DefaultSample, Limit: 1})
	now := time.Now()
	for _, header := range [][]byte{nil, []byte(sampled), []byte(unsampled), []byte("nonsense")} {
		if allocations := testing.AllocsPerRun(1000, func() { tracer.Samples(header, true, now) }); allocations > 0 {
			t.Errorf("%q takes %v allocations", header, allocations)
		}
	}
}
