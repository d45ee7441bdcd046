// Package tracing samples requests, and exports their traces to OpenTelemetry. The core knows
// nothing of that: it brings back a wire.Trace, and the origin makes all the spans from it.
//
// It promises that no caller can have more requests traced than a limit, that a request which is
// not sampled allocates nothing here, and that no request waits for the collector.
package tracing

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"
)

// The defaults of Config.
const (
	DefaultSample = 0.001
	DefaultLimit  = 10
)

// batchSpans keeps the encoding of one batch from holding up the proxy's one processor.
const batchSpans = 128

// Config says what is traced, and where the traces go.
type Config struct {
	// Endpoint is the base URL of a collector for OTLP over HTTP. Without one, here or in OpenTelemetry's variables, nothing is traced.
	//
	// Traces tell where one slow operation spent its time. They are off because they need a
	// collector. Turn them on if you have one: a sampled call takes 35 allocations or more in place
	// of 10, and any other no more. The time was lost in the noise. See journal/observing.md.
	Endpoint string
	// Sample is the share that is traced of the requests that come without a traceparent.
	Sample float64
	// Limit is the most traces a second for each of three reasons: that share, a service's
	// traceparent, and a user's. So shoppers cannot crowd out the others.
	Limit int
}

// Check says what is wrong with a config.
func (c Config) Check() error {
	_, err := parseCollector("--trace-endpoint", c.Endpoint)
	switch {
	case c.Endpoint == "":
		return nil
	case err != nil:
		return err
	}
	return c.checkAmounts()
}

func (c Config) checkAmounts() error {
	switch {
	case !(c.Sample >= 0 && c.Sample <= 1):
		return errors.New("--trace-sample is from 0 to 1")
	case c.Limit < 1:
		return errors.New("--trace-limit is at least 1")
	}
	return nil
}

// Tracer is one proxy's. A nil Tracer samples nothing.
type Tracer struct {
	provider *sdk.TracerProvider
	spans    trace.Tracer
	share    float64

	sampled, services, users allowance
}

// allowance limits the traces that are made for one reason.
type allowance struct {
	limiter          *rate.Limiter
	traced, declined prometheus.Counter
}

func (a allowance) take(now time.Time) bool {
	if !a.limiter.AllowN(now, 1) {
		a.declined.Inc()
		return false
	}
	a.traced.Inc()
	return true
}

// New starts a tracer, or returns nil if there is no collector. The library also reads its
// usual variables, such as OTEL_EXPORTER_OTLP_HEADERS and OTEL_RESOURCE_ATTRIBUTES.
func New(config Config, proxy, region string, registry prometheus.Registerer, log *slog.Logger) (*Tracer, error) {
	if err := config.Check(); err != nil {
		return nil, err
	}
	endpoint, err := config.collector()
	if err != nil {
		// The variables may be meant for every program on the machine, so they are no reason not to serve.
		log.Warn("cannot export traces", "error", err)
	}
	if endpoint == nil {
		return nil, nil
	}
	if err := config.checkAmounts(); err != nil {
		return nil, err
	}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { log.Warn("cannot export traces", "error", err) }))
	exporter, err := otlptracehttp.New(context.Background(), otlptracehttp.WithEndpointURL(endpoint.String()))
	if err != nil {
		return nil, err
	}
	self := resource.NewSchemaless(
		attribute.String("service.name", "fletch"), attribute.String("service.instance.id", proxy), attribute.String("cloud.region", region))
	if self, err = resource.Merge(self, resource.Environment()); err != nil {
		return nil, err
	}
	return newTracer(config, registry, sdk.WithResource(self), sdk.WithBatcher(redialing{exporter}, sdk.WithMaxExportBatchSize(batchSpans))), nil
}

// redialing closes the connection of an export that failed. HTTP/2 would keep one that a firewall has forgotten.
type redialing struct{ sdk.SpanExporter }

func (r redialing) ExportSpans(ctx context.Context, spans []sdk.ReadOnlySpan) error {
	var used atomic.Pointer[net.Conn]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { used.Store(&got.Conn) }})
	err := r.SpanExporter.ExportSpans(ctx, spans)
	if conn := used.Load(); err != nil && conn != nil {
		_ = (*conn).Close()
	}
	return err
}

func newTracer(config Config, registry prometheus.Registerer, options ...sdk.TracerProviderOption) *Tracer {
	counts := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "fletch_traces_total", Help: "Requests that were to be traced, by reason (sample, service or user) and result (traced or over_limit).",
	}, []string{"reason", "result"})
	allow := func(reason string) allowance {
		return allowance{rate.NewLimiter(rate.Limit(config.Limit), config.Limit), counts.WithLabelValues(reason, "traced"), counts.WithLabelValues(reason, "over_limit")}
	}
	provider := sdk.NewTracerProvider(append(options, sdk.WithSampler(sdk.AlwaysSample()))...) // Samples has decided by then
	return &Tracer{
		provider: provider, spans: provider.Tracer("github.com/halden-market/fletch"), share: config.Sample,
		sampled: allow("sample"), services: allow("service"), users: allow("user"),
	}
}

// A traceparent is like 00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01. The lowest bit of
// its last digit says that the caller traces the request.
const parentLength = 55

// Samples decides whether to trace a request, given its traceparent header and whether a user
// sent it. The library parses the header only afterwards, since that allocates.
func (t *Tracer) Samples(traceparent []byte, user bool, now time.Time) bool {
	switch {
	case t == nil:
		return false
	case len(traceparent) < parentLength:
		return rand.Float64() < t.share && t.sampled.take(now)
	case strings.IndexByte("13579bdf", traceparent[parentLength-1]) < 0:
		return false
	case user:
		return t.users.take(now)
	}
	return t.services.take(now)
}

// Close exports what is left, until the context ends.
func (t *Tracer) Close(ctx context.Context) {
	if t != nil {
		_ = t.provider.Shutdown(ctx) // traces are not worth holding up a stop
	}
}
