package api

import (
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
)

const (
	corsMethods        = "GET, HEAD, POST, PUT, DELETE"
	corsRequestHeaders = "Authorization, Content-Type, Idempotency-Key, If-Match, If-None-Match, Fletch-Direct, Fletch-Last-Resort, Fletch-Priority, Fletch-Sent, Fletch-Target, Fletch-Timeout, Fletch-Timing, Cache-Control, Last-Event-ID, Traceparent, Tracestate"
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
func (s *Server) preflight(x *exchange) *problem {
	if !s.allowOrigin(x) {
		return forbidden.because("the origin %.200q is not among those of `fletch cors`", x.header("Origin"))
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

func (s *adminHandlers) getCORS(x *exchange) *problem {
	return x.answerWith(client.CORS{Origins: append([]string{}, s.backend.Atlas().CORS.Origins...)})
}

func (s *adminHandlers) setCORS(x *exchange) *problem {
	var cors client.CORS
	if p := s.readSpec(x, &cors); p != nil {
		return p
	}
	if cors.Origins == nil {
		return invalid.because(`the body is like {"origins": ["https://shop.example"]}`)
	}
	for _, origin := range cors.Origins {
		if origin != "*" && !isOrigin(origin) {
			return invalid.because("an origin is * or is written as a browser sends it, like https://shop.example or http://localhost:3000, unlike %.200q", origin)
		}
	}
	if _, p := s.command(x, atlas.Command{SetCORS: &atlas.CORS{Origins: cors.Origins}}, "set origins", strings.Join(cors.Origins, ",")); p != nil {
		return p
	}
	return x.answerWith(cors)
}

// isOrigin refuses "null", which any page can make its origin, and whatever no browser would send.
func isOrigin(text string) bool {
	u, err := url.Parse(text)
	if err != nil || u.Host == "" || strings.Contains(text, "*") {
		return false
	}
	usualPort := u.Scheme == "https" && u.Port() == "443" || u.Scheme == "http" && u.Port() == "80"
	return !usualPort && text == strings.ToLower(u.Scheme+"://"+u.Host)
}
