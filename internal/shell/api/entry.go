package api

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"hash/maphash"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// gated makes a handler's requests pass the gate, if they have not done so before they were routed.
func (s *Server) gated(handle handler) handler {
	return func(x *exchange) *problem.Problem {
		if p := x.parsePriority(); p != nil {
			return p
		}
		if x.unverified { // it has had its turn, and a refusal now would waste the check
			return handle(x)
		}
		return s.admit(x, handle)
	}
}

// claimOf checks no signature, so that a refusal costs none. A token that has not been
// verified takes the turn of whoever last proved herself on its connection, or else of its address.
func (s *Server) claimOf(x *exchange) admit.Claim {
	secret := x.secret()
	claim := admit.Claim{Priority: object.Low, Reads: x.reads(), Party: x.conn.party, Caller: x.conn.caller}
	if known := s.auth.Known(secret); known.Token != nil {
		claim.Party, claim.Caller = partyOf(known), known.Number()
	}
	if !claim.Reads {
		_ = x.parsePriority() // a bad one is reported when the request starts
		claim.Priority = max(s.priorityOf(x, object.Normal), x.Priority)
		claim.Bytes = min(max(x.Request.Header.ContentLength(), 0), operations.MaxTxnBody)
	}
	claim.Name = maphash.Comparable(addressSeed, [...]uint64{
		maphash.Bytes(addressSeed, secret), maphash.Bytes(addressSeed, x.RequestURI()), maphash.Bytes(addressSeed, x.writtenID),
	})
	return claim
}

func partyOf(c admit.Credential) admit.Party {
	if c.Identity != nil {
		return admit.Users
	}
	return admit.Services
}

// admitNewToken has an operation pass the gate before its token's signature is checked.
// A first token over TLS needs no turn, since its handshake has had one.
func (s *Server) admitNewToken(x *exchange) *problem.Problem {
	stranger := x.conn.token == ""
	if x.route.meter.operation == "" || stranger && x.conn.Socket.Secured && !x.passed {
		return s.dispatch(x)
	}
	if secret := x.secret(); bytes.Count(secret, []byte(".")) != 2 || s.users.Known(sha256.Sum256(secret)) != nil {
		return s.dispatch(x)
	}
	x.unverified = true
	_ = x.parseTimeout() // dispatch reports a bad one
	if stranger {
		x.conn.Socket.Rest() // which charges for the head that she chose
	}
	x.conn.Socket.StopTiming()
	return s.admit(x, s.checkNewToken)
}

// checkNewToken waits for no throttle, since the gate has paced it. A false token is paid for afterwards.
func (s *Server) checkNewToken(x *exchange) *problem.Problem {
	x.conn.Socket.EarnCredit()
	x.conn.Socket.StartTiming()
	p := s.dispatch(x)
	if x.Token == nil {
		x.conn.Socket.Forfeit()
	}
	return p
}

// admit lets a handler have a request in its turn, or refuses it.
func (s *Server) admit(x *exchange, handle handler) *problem.Problem {
	if p := x.diversion(s.backend.Diverts()); p != nil {
		return p
	}
	if !x.passed {
		began := time.Now()
		if retryAfter, refused := s.gate.Pass(s.claimOf(x), x.Timeout); refused {
			return s.overflow(x, retryAfter)
		}
		x.passed, x.Waited = true, time.Since(began)
		x.Timeout = max(x.Timeout-x.Waited, time.Millisecond)
	}
	// While there is time for all, a client that closes only its own half still gets an answer.
	if s.gate.Crowded() && x.conn.HasHungUp() {
		return x.refusalAtGate(0)
	}
	return handle(x)
}

// overflow answers a request for which the gate has no room. A turn here is of no use while a neighbour is idle.
func (s *Server) overflow(x *exchange, retryAfter time.Duration) *problem.Problem {
	return cmp.Or(x.diversion(s.backend.Diverts() || s.backend.Overflows()), x.refusalAtGate(retryAfter))
}

// diversion is the refusal that sends a client elsewhere, if that is wanted. Only one that has nowhere else to go may stay.
// A proxy that diverts must refuse all its clients alike, since any other answer tells a client or a balancer that it is back.
func (x *exchange) diversion(wanted bool) *problem.Problem {
	if !wanted || len(x.header("Fletch-Last-Resort")) > 0 {
		return nil
	}
	if x.conn.token != "" {
		x.conn.Socket.EarnCredit()
	}
	return problem.FromRequest(object.Unavailable, node.Diverting, true)
}

var fullGate = *problem.Overloaded.Because(admit.GateFull)

// refusalAtGate has been paced by the gate, and so owes the throttle nothing.
func (x *exchange) refusalAtGate(retryAfter time.Duration) *problem.Problem {
	x.conn.Socket.EarnCredit()
	refusal := fullGate
	refusal.RetryAfter = retryAfter
	return &refusal
}

// priorityOf is the declared priority of the procedure that a request calls, or else the usual.
func (s *Server) priorityOf(x *exchange, usual object.Priority) object.Priority {
	if x.route == nil || x.route.meter.operation != "call" {
		return usual
	}
	if declared, is := s.rules.Current().Priorities[x.Name()]; is {
		return declared
	}
	return usual
}

func (x *exchange) parsePriority() *problem.Problem {
	text := x.header("Fletch-Priority")
	if len(text) == 0 {
		return nil
	}
	priority, known := object.ParsePriority(string(text))
	if !known {
		return problem.Invalid.Because("Fletch-Priority is high, normal or low, not %.40q", text)
	}
	x.Priority = priority
	return nil
}
