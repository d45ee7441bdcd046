package agent

import (
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	collect "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	otlp "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/halden-market/fletch/lab/report"
)

const (
	// tracesPerSecond bounds what one proxy traces, and mostTraces what is kept of it between two readings.
	tracesPerSecond = 100
	mostTraces      = 100_000
	mostBatchBytes  = 16 << 20
)

// collector takes the traces of a machine's proxies, as OpenTelemetry's own would.
type collector struct {
	mu sync.Mutex
	// stages has those of each trace whose last span, which is the whole request's, has yet to come.
	stages map[string][]report.Stage
	traces map[string][]report.Trace // by origin
}

// start listens on the loopback interface until a context ends. It returns the flags that have a proxy send it a share of its requests.
func (c *collector) start(ctx context.Context, share float64) (flags []string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: c, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	context.AfterFunc(ctx, func() { _ = server.Close() })
	return []string{
		"--trace-endpoint", "http://" + listener.Addr().String(),
		"--trace-sample", strconv.FormatFloat(share, 'f', -1, 64), "--trace-limit", strconv.Itoa(tracesPerSecond),
	}, nil
}

func (c *collector) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var batch collect.ExportTraceServiceRequest
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, mostBatchBytes))
	if err == nil {
		err = proto.Unmarshal(body, &batch)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	for _, resource := range batch.ResourceSpans {
		for _, scope := range resource.ScopeSpans {
			for _, span := range scope.Spans {
				c.add(span)
			}
		}
	}
}

func (c *collector) add(span *otlp.Span) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.traces == nil {
		c.stages, c.traces = map[string][]report.Stage{}, map[string][]report.Trace{}
	}
	id, proxy := string(span.TraceId), attribute(span, "fletch.proxy")
	length := time.Duration(span.EndTimeUnixNano - span.StartTimeUnixNano)
	if span.Kind != otlp.Span_SPAN_KIND_SERVER {
		if len(c.stages) < mostTraces {
			c.stages[id] = append(c.stages[id], report.Stage{Name: span.Name, Proxy: proxy, Length: length})
		}
		return
	}
	trace := report.Trace{Holder: attribute(span, "fletch.holder"), Wait: length}
	if strings.HasSuffix(span.Name, ".checkout") {
		trace.Stages = c.stages[id]
	}
	delete(c.stages, id)
	if span.Status.GetCode() != otlp.Status_STATUS_CODE_ERROR && len(c.traces[proxy]) < mostTraces {
		c.traces[proxy] = append(c.traces[proxy], trace)
	}
}

func attribute(span *otlp.Span, key string) string {
	for _, a := range span.Attributes {
		if a.Key == key {
			return a.Value.GetStringValue()
		}
	}
	return ""
}

// take returns a proxy's traces of answered requests since the last call.
func (c *collector) take(proxy string) []report.Trace {
	c.mu.Lock()
	defer c.mu.Unlock()
	traces := c.traces[proxy]
	delete(c.traces, proxy)
	return traces
}
