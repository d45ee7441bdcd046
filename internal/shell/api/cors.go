package api

import (
	"net/http"
	"slices"

	"github.com/halden-market/fletch/internal/shell/api/problem"
)

const (
	corsMethods        = "GET, HEAD, POST, PUT, DELETE"
	corsRequestHeaders = "Authorization, Content-Type, Idempotency-Key, If-Match, If-None-Match, Fletch-Clock, Fletch-Direct, Fletch-Last-Resort, Fletch-Priority, Fletch-Sent, Fletch-Target, Fletch-Timeout, Fletch-Timing, Cache-Control, Last-Event-ID, Traceparent, Tracestate"
	corsAnswerHeaders  = "ETag, Fletch-Epoch, Fletch-Holder, Fletch-Time, Fletch-Trace, Idempotency-Key, Retry-After, Server-Timing, WWW-Authenticate"
	// corsSeconds is the longest that Chrome remembers a preflight.
	corsSeconds = "7200"
)

// allowOrigin lets a page of a configured origin see the answer, be that a success or not.
// Tokens are not cookies, so a page of any other origin has none to send.
func (s *Server) allowOrigin(x *exchange) (allowed bool) {
	origin := x.header("Origin")
	if len(origin) == 0 {
		return false
	}
	headers := &x.Response.Header
	headers.Set("Vary", "Origin")
	if !slices.ContainsFunc(s.backend.Atlas().CORS.Origins, func(o string) bool { return o == "*" || o == string(origin) }) {
		return false
	}
	headers.SetBytesV("Access-Control-Allow-Origin", origin)
	headers.Set("Access-Control-Expose-Headers", corsAnswerHeaders)
	return true
}

// preflight answers a browser that asks whether it may send a request.
func (s *Server) preflight(x *exchange) *problem.Problem {
	if !s.allowOrigin(x) {
		return problem.Forbidden.Because("the origin %.200q is not among those of `fletch cors`", x.header("Origin"))
	}
	headers := &x.Response.Header
	headers.Set("Access-Control-Allow-Methods", corsMethods)
	headers.Set("Access-Control-Allow-Headers", corsRequestHeaders)
	headers.Set("Access-Control-Max-Age", corsSeconds)
	x.SetStatusCode(http.StatusNoContent)
	return nil
}

func (x *exchange) isPreflight() bool {
	return x.IsOptions() && len(x.header("Access-Control-Request-Method")) > 0
}
