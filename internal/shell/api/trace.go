package api

import (
	"strings"

	"github.com/halden-market/fletch/internal/core/traffic"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// recordTrace exports a sampled request's trace, and tells its client the ID.
func (s *Server) recordTrace(x *exchange, r *route, name operationName, outcome traffic.Outcome, p *problem.Problem) {
	t := x.Trace
	t.Traceparent = string(x.header("Traceparent"))
	t.Tracestate = string(x.header("Tracestate"))
	t.Method = r.method
	t.Route = r.pattern
	t.Operation = strings.ToValidUTF8(name.String(), "?") // or the whole batch could not be encoded
	t.ID = x.OperationID.OpID
	t.Origin = s.config.Self
	t.Began = x.Time()
	t.Status = x.Response.StatusCode()
	t.Outcome = outcome
	if p != nil {
		t.Code = p.Code
	}
	x.Response.Header.Set("Fletch-Trace", s.config.Tracer.Record(t, s.backend.Atlas()))
}
