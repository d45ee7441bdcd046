package tracing

import (
	"context"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/traffic"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Request is a sampled request that has its answer. It has no values, arguments or tokens, since
// those are not for a collector.
type Request struct {
	Traceparent, Tracestate string

	Method, Route string
	// Operation is a procedure's name, or else get, put, delete or txn.
	Operation string
	ID        object.OpID // zero for a read
	Keys      []object.Key

	Origin          object.ProxyID
	Began, Answered time.Time
	// Trace is nil if the request never left its origin.
	Trace   *wire.Trace
	Holder  object.ProxyID
	Status  int
	Code    string // the problem's, if any
	Outcome traffic.Outcome
}

// stages names the span of each stage. Most stages usually take no time, and have a span only if
// they did. Those that say what became of the request always have one.
var stages = map[wire.Stage]struct {
	name   string
	always bool
}{
	wire.Admitting:  {name: "wait for window"},
	wire.Unanswered: {name: "unanswered try"},
	wire.Queued:     {name: "wait in queue"},
	wire.Routing:    {name: "route"},
	wire.Parked:     {name: "wait for holder"},
	wire.Sent:       {name: "travel", always: true},
	wire.ByCourier:  {name: "travel by courier", always: true},
	wire.MovingOut:  {name: "move out", always: true},
	wire.MovingIn:   {name: "move in", always: true},
	wire.Waiting:    {name: "wait to run"},
	wire.Costly:     {name: "wait as costly call", always: true},
	wire.Running:    {name: "run", always: true},
	wire.Committing: {name: "commit", always: true},
	wire.Replaying:  {name: "replay receipt", always: true},
	wire.Reading:    {name: "read", always: true},
}

// Record makes a request's spans: one for all of it, and within that one for each stage. It returns the trace's ID.
func (t *Tracer) Record(r *Request, a *atlas.Atlas) string {
	headers := propagation.MapCarrier{"traceparent": r.Traceparent, "tracestate": r.Tracestate}
	ctx := propagation.TraceContext{}.Extract(context.Background(), headers)
	world := places{a}
	ctx, whole := t.spans.Start(ctx, r.Operation, trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(r.Began), trace.WithAttributes(
		attribute.String("http.request.method", r.Method), attribute.String("http.route", r.Route), attribute.Int("http.response.status_code", r.Status),
		attribute.String("fletch.outcome", r.Outcome.String()), keys(r.Keys, ^uint16(0)), attribute.String("fletch.proxy", world.name(r.Origin)),
	))
	if r.ID != (object.OpID{}) {
		whole.SetAttributes(attribute.String("fletch.id", r.ID.String()))
	}
	if r.Holder != 0 {
		whole.SetAttributes(attribute.String("fletch.holder", world.name(r.Holder)))
	}
	if r.Code != "" {
		whole.SetAttributes(attribute.String("fletch.code", r.Code))
	}
	if r.Outcome == traffic.Error || r.Outcome == traffic.Refused || r.Outcome == traffic.Unknown {
		whole.SetStatus(codes.Error, r.Outcome.String())
	}
	if r.Trace != nil && len(r.Trace.Steps) > 1 {
		t.recordStages(ctx, r, world)
	}
	whole.End(trace.WithTimestamp(r.Answered))
	return whole.SpanContext().TraceID().String()
}

func (t *Tracer) recordStages(ctx context.Context, r *Request, world places) {
	record := func(name string, proxy object.ProxyID, from, to time.Time, more ...attribute.KeyValue) {
		if to.Before(r.Began) { // a retry that joins an earlier attempt gets that attempt's trace
			return
		}
		if from.Before(r.Began) {
			from = r.Began
		}
		_, span := t.spans.Start(ctx, name, trace.WithTimestamp(from), trace.WithAttributes(append(more, attribute.String("fletch.proxy", world.name(proxy)))...))
		span.End(trace.WithTimestamp(to))
	}
	steps := r.Trace.Steps
	at := r.Answered.Add(steps[0].At - steps[len(steps)-1].At)
	record("accept", r.Origin, r.Began, at)
	for i, length := range lengths(steps, world.oneWay) {
		step, next := steps[i], steps[i+1]
		var more []attribute.KeyValue
		if step.Keys != 0 {
			more = append(more, keys(r.Keys, step.Keys))
		}
		if step.Courier != 0 {
			more = append(more, attribute.String("fletch.courier", world.name(step.Courier)))
		}
		if next.Proxy != step.Proxy {
			more = append(more, attribute.String("fletch.to", world.name(next.Proxy)))
		}
		if stage, known := stages[step.Stage]; known && (stage.always || length > 0) {
			record(stage.name, step.Proxy, at, at.Add(length), more...)
		}
		at = at.Add(length)
	}
}

// keys lists those keys that have their bit set.
func keys(all []object.Key, bits uint16) attribute.KeyValue {
	var chosen []string
	for i, key := range all {
		if bits>>i&1 == 1 {
			chosen = append(chosen, string(key))
		}
	}
	return attribute.StringSlice("fletch.keys", chosen)
}

// places knows proxies by an atlas, which may lack the newest.
type places struct{ atlas *atlas.Atlas }

func (p places) name(id object.ProxyID) string {
	if proxy := p.atlas.Proxy(id); proxy != nil {
		return proxy.Name
	}
	return "unknown"
}

// shortestHop is about what a message takes inside a region.
const shortestHop = 500 * time.Microsecond

func (p places) oneWay(from, to object.ProxyID) time.Duration {
	a, b := p.atlas.Proxy(from), p.atlas.Proxy(to)
	if a == nil || b == nil {
		return shortestHop
	}
	return shortestHop + p.atlas.RoundTrip(a.Region, b.Region)/2
}
