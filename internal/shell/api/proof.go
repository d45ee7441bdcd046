package api

import (
	"net/http"
	"strconv"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// A proxy that was frozen with its clocks has missed the recoveries and revocations since, and cannot tell by itself.
// So every route rests on something from outside:
//
//   - An operation or a read takes its date and the version that judged its token to the core, whose gate checks both.
//   - A repair that needs no leader of the atlas has its token judged by most proxies.
//   - Any other request waits until the core has proved its atlas, and is then judged by that.

// parseSent reads the client's date for this attempt.
func (x *exchange) parseSent() *problem.Problem {
	text := x.header("Fletch-Sent")
	if len(text) == 0 {
		return nil
	}
	sent, err := strconv.ParseUint(string(text), 10, 62)
	if err != nil || sent == 0 {
		return problem.Invalid.Because("Fletch-Sent is the cluster's time in milliseconds since 1970, and not %.40q", text)
	}
	x.Attempt.Sent = object.Millis(sent)
	return nil
}

// setBack is how far an answer may put a client's reckoning back. That errs late by the time that a request travels.
const setBack = 2000

// tellTime gives a shelf's answer the cluster's time at which its request came, from which the client reckons Fletch-Sent.
// It tells none that is well behind the client's, since the shelf's clocks may have stood still while the client's ran.
// If it is the client that errs, that costs it proofs until its reckoning expires.
func (x *exchange) tellTime(answer *node.Answer) {
	if !answer.Outcome.Status.Ran() {
		return
	}
	came := int64(answer.Wall) - time.Since(x.Time()).Milliseconds()
	if answer.Wall == 0 || came+setBack < int64(x.Attempt.Sent) {
		x.Response.Header.Del("Fletch-Time") // a user has been told this proxy's own
		return
	}
	x.Response.Header.SetBytesV("Fletch-Time", strconv.AppendInt(x.scratch.out[:0], came, 10))
}

// tellOwnTime gives an answer this proxy's time. Clients date their IDs by that, but not Fletch-Sent.
func (x *exchange) tellOwnTime(now object.Millis) {
	x.Response.Header.Set("Fletch-Time", strconv.FormatInt(int64(now), 10))
}

// correctDate tells the time to a caller whose write may have failed for its ID's date.
// She has dated that by some earlier answer, and would go on so, since none of her writes succeeds.
func (s *Server) correctDate(x *exchange, p *problem.Problem) {
	if x.Token == nil {
		return
	}
	id, given, _ := x.GivenID()
	if !given {
		return
	}
	if now := s.clock.Now(); p.Status == http.StatusBadRequest || p.Status == http.StatusGone || id.Time() > now+object.MaxLead {
		x.tellOwnTime(now)
	}
}

// diagnosisPatience is how long a request for the status or the metrics waits for a proof.
const diagnosisPatience = 500 * time.Millisecond

// prove has the atlas proved, and then judges the token again. A proxy that
// can prove nothing still tells an operator why: see route.freshness.
func (s *Server) prove(x *exchange, r *route) *problem.Problem {
	began, patience := time.Now(), x.Timeout
	optional := r.freshness() < node.CaughtUp
	if optional {
		patience = min(x.Timeout/4, diagnosisPatience)
	}
	x.conn.Socket.Rest()
	if !s.backend.Prove(patience) && !optional {
		return problem.FromRequest(object.Unavailable, node.Unproved, true)
	}
	x.Timeout = x.Left(began)
	return s.reauthorize(x)
}

// needsProof is false of operations, reads and those repairs. A command needs one though the atlas's
// leader judges its token too, since this proxy's atlas may turn it down before that.
func (r *route) needsProof() bool {
	repairs := r.freshness() < node.CaughtUp && r.method != http.MethodGet
	return r.meter.operation == "" && !repairs
}
