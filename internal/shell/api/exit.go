package api

import (
	"net/http"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// A request's rights are checked as it comes. But its answer may have been made for another caller, or long
// afterwards. So they are checked here again, by the route and by the outcome, where no handler can forget it.
//
// An operation and a command need no second look at their token: a log has put them before any revocation. A watch looks all the time.

// mayHear checks the outcome of a call against the token. Whoever repeats a call's ID gets the outcome of its first
// attempt, from the receipt or by joining it, and that may have found keys under wider rights. A user's IDs are hers alone.
func (x *exchange) mayHear(outcome *object.Outcome) *problem.Problem {
	if slices.ContainsFunc(outcome.Found, func(key object.Key) bool { return !x.Covers(string(key)) }) {
		return problem.Forbidden.Because("a call with this ID has run under another token, and found a key outside the token's prefixes %q", x.Token.Prefixes)
	}
	return nil
}

const feedReadPattern = "/v1/feeds/{name}/read"

// isQuestion reports whether a route takes a token and changes nothing, and is neither an operation nor a watch.
func (r *route) isQuestion() bool {
	return r.needsProof() && r.scopes != public && r.pattern != "/v1/watch" && (r.method == http.MethodGet || r.pattern == feedReadPattern)
}

// asksShelves reports whether a question's answer has keys or values from other proxies. Those
// may tell of a time after a revocation which this proxy has missed, if it was frozen meanwhile.
func (r *route) asksShelves() bool {
	return slices.Contains([]string{"/v1/objects", "/v1/where/{key}", "/v1/follow-ups", "/v1/follow-ups/{id}", feedReadPattern}, r.pattern)
}

// lastProofTime is the most of its timeout that such a question keeps for the proof at its end.
const lastProofTime = time.Second

// answerQuestion lets an answer leave only if its token is still valid once it has been made.
func (s *Server) answerQuestion(x *exchange, r *route) *problem.Problem {
	x.conn.Asking.Store(true)
	began, timeout := time.Now(), x.Timeout
	if r.asksShelves() {
		x.Timeout -= min(timeout/4, lastProofTime)
	}
	if p := r.handle(x); p != nil {
		return p
	}
	x.Timeout = timeout
	x.Timeout = x.Left(began)
	p := s.judgeAgain(x, r)
	if p != nil {
		x.Response.ResetBody()
		x.Response.Header.Del("Content-Disposition") // a profile has one
	}
	return p
}

func (s *Server) judgeAgain(x *exchange, r *route) *problem.Problem {
	if r.asksShelves() {
		return s.prove(x, r)
	}
	return s.reauthorize(x)
}
