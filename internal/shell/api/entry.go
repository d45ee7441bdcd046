package api

import (
	"bytes"
	"crypto/sha256"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// atDoor makes a handler's requests pass the door. Usual is their priority, unless a module or the caller says otherwise.
func (s *Server) atDoor(usual object.Priority, handle handler) handler {
	return func(x *exchange) *problem.Problem {
		if p := x.parsePriority(); p != nil {
			return p
		}
		if x.newToken { // it has had its turn, and a refusal now would waste the check
			return handle(x)
		}
		return s.admit(x, admission.Claim{Priority: max(s.priorityOf(x, usual), x.Priority), Caller: x.Caller(), User: x.Identity != nil, Cost: x.cost()}, handle)
	}
}

func (x *exchange) cost() admission.Cost {
	if x.reads() {
		return admission.ReadCost
	}
	return admission.WriteCost + admission.Bytes(min(max(x.Request.Header.ContentLength(), 0), operations.MaxTxnBody))
}

// admitNewToken has an operation pass the door before its token's signature is checked, so that a refusal costs no check.
// It takes the turn of whoever last proved herself on its connection, or else of its address. Such strangers get as much
// together as all the others. A first token over TLS needs no turn, since its handshake has had one.
func (s *Server) admitNewToken(x *exchange) *problem.Problem {
	stranger := x.conn.token == ""
	if x.route.meter.operation == "" || stranger && x.conn.Socket.Secured {
		return s.dispatch(x)
	}
	if secret := x.secret(); bytes.Count(secret, []byte(".")) != 2 || s.users.Known(sha256.Sum256(secret)) != nil {
		return s.dispatch(x)
	}
	x.newToken = true
	_ = x.parseTimeout() // dispatch reports a bad one
	if stranger {
		x.conn.Socket.Rest() // which charges for the head that she chose
	}
	x.conn.Socket.StopTiming()
	return s.admit(x, admission.Claim{Priority: admit.Unverified, Caller: x.conn.caller, User: stranger, Cost: max(x.cost(), admission.WriteCost)}, s.checkNewToken)
}

// checkNewToken waits for no throttle, since the door has paced it. A false token is paid for afterwards.
func (s *Server) checkNewToken(x *exchange) *problem.Problem {
	x.conn.Socket.EarnCredit()
	x.conn.Socket.StartTiming()
	p := s.dispatch(x)
	if x.Token == nil {
		x.conn.Socket.Forfeit()
	}
	return p
}

// admit lets a handler have a request in its turn, or refuses it. A proxy that diverts its clients must refuse all of
// them alike, since any other answer tells a client or a balancer that it is back. Only one that has nowhere else to go may stay.
func (s *Server) admit(x *exchange, claim admission.Claim, handle handler) *problem.Problem {
	if s.backend.Diverts() && len(x.header("Fletch-Last-Resort")) == 0 {
		if x.conn.token != "" {
			x.conn.Socket.EarnCredit()
		}
		return problem.FromRequest(object.Unavailable, node.Diverting, true)
	}
	if s.door.Enters(claim) {
		if x.isAbandoned() { // it may have lain in the kernel for seconds
			return problem.Overloaded.Because(admit.DoorFull)
		}
		return handle(x)
	}
	x.turn = turn{claim: claim, handle: handle, since: time.Now()}
	if x.turn.verdict = s.door.TurnsAway(claim); x.turn.verdict.Refused {
		return x.takeTurn()
	}
	if x.crewed {
		return nil
	}
	x.turn.verdict, _ = s.door.Pass(claim, x.Timeout)
	return x.takeTurn()
}

// isAbandoned is never true while there is time for all, since a client that closes only its own half still wants an answer.
func (x *exchange) isAbandoned() bool { return x.server.door.Crowded() && x.conn.HasHungUp() }

// turn is a request's wait at the door.
type turn struct {
	claim   admission.Claim
	handle  handler // nil unless the request has yet to take its turn
	since   time.Time
	verdict admit.Verdict
}

// takeTurn acts on the door's verdict.
func (x *exchange) takeTurn() *problem.Problem {
	handle, v, waited := x.turn.handle, x.turn.verdict, time.Since(x.turn.since)
	x.turn = turn{}
	late := waited > x.Timeout/2+admit.Leeway // which leaves too little for the work
	if v.Refused || late || x.isAbandoned() {
		refusal := problem.Overloaded.Because(admit.DoorFull)
		refusal.RetryAfter = v.RetryAfter
		if !v.Unpaced { // or else short timeouts would be a way past the polls and the throttle alike
			x.conn.Socket.EarnCredit()
		}
		return refusal
	}
	x.Waited = waited
	x.Timeout = max(x.Timeout-waited, time.Millisecond)
	return handle(x)
}

// priorityOf is the declared priority of the procedure that a request calls, or else the usual.
func (s *Server) priorityOf(x *exchange, usual object.Priority) object.Priority {
	if declared, is := s.rules.Current().Priorities[x.Name()]; is && bytes.HasPrefix(x.URI().PathOriginal(), []byte("/v1/call/")) {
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
