package api

import (
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/traffic"
	"github.com/halden-market/fletch/internal/shell/tracing"
)

// sample decides whether an operation is traced. Its caller has been admitted by now, so strangers have no say.
func (s *objectHandlers) sample(x *exchange) bool {
	return s.tracer != nil && s.tracer.Samples(x.header("Traceparent"), x.identity != nil, x.Time())
}

// keepTrace keeps the core's part of a sampled request's trace, until the request has its status.
func (x *exchange) keepTrace(keys []object.Key, answer *node.Answer) {
	x.trace = &tracing.Request{Keys: keys, Trace: answer.Trace, Holder: answer.Holder, Answered: time.Now()}
}

// recordTrace exports a sampled request's trace, and tells its client the ID.
func (s *Server) recordTrace(x *exchange, r *route, name operationName, outcome traffic.Outcome, p *problem) {
	t := x.trace
	t.Traceparent = string(x.header("Traceparent"))
	t.Tracestate = string(x.header("Tracestate"))
	t.Method = r.method
	t.Route = r.pattern
	t.Operation = strings.ToValidUTF8(name.String(), "?") // or the whole batch could not be encoded
	t.ID = x.id.OpID
	t.Origin = s.config.Self
	t.Began = x.Time()
	t.Status = x.Response.StatusCode()
	t.Outcome = outcome
	if p != nil {
		t.Code = p.Code
	}
	x.Response.Header.Set("Fletch-Trace", s.config.Tracer.Record(t, s.backend.Atlas()))
}
