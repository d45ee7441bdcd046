package monitoring

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/component/componenttest"
	"go.opentelemetry.io/collector/confmap"
	"go.opentelemetry.io/collector/consumer/consumertest"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/receiver/otlpreceiver"
	"go.opentelemetry.io/collector/receiver/receivertest"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev/loopback"
)

// collector is the OpenTelemetry Collector's own receiver.
type collector struct {
	url  string
	sink consumertest.TracesSink
}

func startCollector(t *testing.T) *collector {
	address, factory := loopback.ForTest(t), otlpreceiver.NewFactory()
	c, config := &collector{url: "http://" + address}, factory.CreateDefaultConfig()
	check(t, confmap.NewFromStringMap(map[string]any{"protocols::http::endpoint": address}).Unmarshal(config))
	receiver, err := factory.CreateTraces(t.Context(), receivertest.NewNopSettings(factory.Type()), config, &c.sink)
	check(t, err)
	check(t, receiver.Start(t.Context(), componenttest.NewNopHost()))
	t.Cleanup(func() { check(t, receiver.Shutdown(context.Background())) })
	return c
}

// await returns the first request of a trace that a proxy has answered with some status: its
// span, and those of its stages in order.
func (c *collector) await(t *testing.T, id pcommon.TraceID, status int) (whole ptrace.Span, stages []ptrace.Span) {
	eventually(t, func() error {
		spans := c.spans()
		at := slices.IndexFunc(spans, func(s ptrace.Span) bool {
			return s.TraceID() == id && attribute(s, "http.response.status_code") == fmt.Sprint(status)
		})
		if at < 0 {
			return fmt.Errorf("none of %d spans is the answer %d in trace %v", len(spans), status, id)
		}
		whole = spans[at]
		stages = slices.DeleteFunc(spans, func(s ptrace.Span) bool { return s.ParentSpanID() != whole.SpanID() })
		return nil
	})
	return whole, stages
}

func (c *collector) spans() (spans []ptrace.Span) {
	for _, batch := range c.sink.AllTraces() {
		for _, resource := range batch.ResourceSpans().All() {
			for _, scope := range resource.ScopeSpans().All() {
				for _, span := range scope.Spans().All() {
					spans = append(spans, span)
				}
			}
		}
	}
	return spans
}

func attribute(s ptrace.Span, name string) string {
	if value, found := s.Attributes().Get(name); found {
		return value.AsString()
	}
	return ""
}

// caller stands for a service that traces its own requests.
type caller struct{ trace pcommon.TraceID }

const callersSpan = "00f067aa0ba902b7"

func newCaller() (c caller) {
	_, _ = rand.Read(c.trace[:])
	return c
}

func (c caller) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("traceparent", fmt.Sprintf("00-%v-%s-01", c.trace, callersSpan))
	return http.DefaultTransport.RoundTrip(r)
}

func TestATraceFollowsACheckoutAcrossProxies(t *testing.T) {
	t.Parallel()
	collector := startCollector(t)
	c := startShop(t, "--trace-endpoint", collector.url, "--trace-sample", "0")

	shopper := newCaller()
	_, err := connect(t, c, "frankfurt-1", client.Config{Transport: shopper}).Call(t.Context(), "shop.checkout", sale)
	check(t, err)
	whole, stages := collector.await(t, shopper.trace, http.StatusOK)
	if whole.Name() != "shop.checkout" || whole.ParentSpanID().String() != callersSpan || whole.Status().Code() == ptrace.StatusCodeError {
		t.Errorf("the request's span is %q, under %v, with %v", whole.Name(), whole.ParentSpanID(), whole.Status().Code())
	}
	var names []string
	end := whole.StartTimestamp()
	for _, s := range stages {
		t.Logf("%12v %-20s %s %s %s %s", s.EndTimestamp().AsTime().Sub(s.StartTimestamp().AsTime()), s.Name(),
			attribute(s, "fletch.proxy"), attribute(s, "fletch.courier"), attribute(s, "fletch.to"), attribute(s, "fletch.keys"))
		names = append(names, s.Name()+" at "+attribute(s, "fletch.proxy"))
		if s.StartTimestamp() != end && s.Name() != "accept" {
			t.Errorf("%s does not begin where the stage before it ends", s.Name())
		}
		end = s.EndTimestamp()
	}
	// A busy machine can add retries and failovers, and change who does what.
	holder := attribute(whole, "fletch.holder")
	has := func(prefix string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
	}
	ran := has("move") && has("run at "+holder) && has("commit at "+holder)
	if !has("accept at frankfurt-1") || !ran && !has("replay receipt at "+holder) || holder != "frankfurt-1" && !has("travel") {
		t.Errorf("the stages are %q", names)
	}

	// Both get 409, and only the second is an error.
	for args, want := range map[string]ptrace.StatusCode{`{"seats": 2000000}`: ptrace.StatusCodeUnset, `{"typo": 1}`: ptrace.StatusCodeError} {
		shopper := newCaller()
		_, _ = connect(t, c, "osaka-1", client.Config{Transport: shopper}).Call(t.Context(), "shop.checkout", withArgs(args))
		if whole, _ := collector.await(t, shopper.trace, http.StatusConflict); whole.Status().Code() != want {
			t.Errorf("a checkout with %s has the status %v", args, whole.Status().Code())
		}
	}
	if slices.ContainsFunc(collector.spans(), func(s ptrace.Span) bool { return s.Name() == "put" }) {
		t.Error("a write was traced unasked")
	}
}

func TestATraceHasNoValueArgumentOrToken(t *testing.T) {
	t.Parallel()
	collector := startCollector(t)
	c := startShop(t, "--trace-endpoint", collector.url, "--trace-sample", "0")
	writer, shopper := newCaller(), newCaller()
	_, err := connect(t, c, "frankfurt-1", client.Config{Transport: writer}).Put(t.Context(), "card", "her-value")
	check(t, err)
	collector.await(t, writer.trace, http.StatusOK)
	_, _ = connect(t, c, "frankfurt-1", client.Config{Transport: shopper}).Call(t.Context(), "shop.checkout", withArgs(`{"her-argument": 1}`))
	collector.await(t, shopper.trace, http.StatusConflict)

	for _, batch := range collector.sink.AllTraces() {
		text, err := new(ptrace.JSONMarshaler).MarshalTraces(batch)
		check(t, err)
		for _, secret := range []string{"her-value", "her-argument", c.Token} {
			if strings.Contains(string(text), secret) {
				t.Errorf("%q is in %s", secret, text)
			}
		}
	}
}
