package tracing

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestTracesArePostedToThePathThatTheSettingsMean(t *testing.T) {
	var posted atomic.Value
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { posted.Store(r.URL.Path) }))
	defer collector.Close()
	for _, c := range []struct{ flag, variables, path, warning string }{
		{flag: "URL", path: "/v1/traces"},
		{flag: "URL/otlp", path: "/otlp/v1/traces"},
		{flag: "URL/otlp/", path: "/otlp/v1/traces"},
		{flag: "URL/otlp/v1/traces/", path: "/otlp/v1/traces"},
		{flag: "URL/flag", variables: exactVariable + "=URL/other", path: "/flag/v1/traces"},
		{variables: baseVariable + "=URL/otlp", path: "/otlp/v1/traces"},
		{variables: baseVariable + "=URL/otlp " + exactVariable + "=URL/v2/trace/otlp", path: "/v2/trace/otlp"},
		{},
		{variables: baseVariable + "=URL OTEL_SDK_DISABLED=true"},
		{variables: baseVariable + "=URL OTEL_TRACES_EXPORTER=none"},
		{variables: baseVariable + "=URL OTEL_EXPORTER_OTLP_PROTOCOL=grpc", warning: "over HTTP"},
		{variables: baseVariable + "=URL?key=1", warning: "would not be sent"},
		{variables: baseVariable + "=nonsense", warning: "is a URL like"},
	} {
		t.Run(c.flag+" "+c.variables, func(t *testing.T) {
			for variable := range strings.FieldsSeq(baseVariable + "= " + exactVariable + "= " + c.variables) {
				name, value, _ := strings.Cut(variable, "=")
				t.Setenv(name, strings.Replace(value, "URL", collector.URL, 1))
			}
			var log strings.Builder
			config := Config{Endpoint: strings.Replace(c.flag, "URL", collector.URL, 1), Limit: 1}
			tracer, err := New(config, "a", "osaka", prometheus.NewRegistry(), slog.New(slog.NewTextHandler(&log, nil)))
			if err != nil {
				t.Fatal(err)
			}
			posted.Store("")
			if tracer != nil {
				_, span := tracer.spans.Start(t.Context(), "span")
				span.End()
				tracer.Close(t.Context())
			}
			if posted.Load() != c.path || !strings.Contains(log.String(), c.warning) {
				t.Errorf("it posted to %q, and logged %q", posted.Load(), &log)
			}
		})
	}
}
