package api

import (
	"bytes"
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
		claim := admission.Claim{Priority: max(s.priorityOf(x, usual), x.Priority), Caller: x.Caller(), User: x.Identity != nil, Cost: admission.ReadCost}
		if !x.reads() {
			claim.Cost = admission.WriteCost + admission.Bytes(min(max(x.Request.Header.ContentLength(), 0), operations.MaxTxnBody))
		}
		return s.admit(x, claim, handle)
	}
}

// admit lets a handler have a request in its turn, or refuses it. A proxy that diverts its clients must refuse all of
// them alike, since any other answer tells a client or a balancer that it is back. Only one that has nowhere else to go may stay.
func (s *Server) admit(x *exchange, claim admission.Claim, handle handler) *problem.Problem {
	if s.backend.Diverts() && len(x.header("Fletch-Last-Resort")) == 0 {
		x.conn.Socket.EarnCredit()
		return problem.FromRequest(object.Unavailable, node.Diverting, true)
	}
	if s.door.Enters(claim) {
		return handle(x)
	}
	x.turn = turn{claim: claim, handle: handle, since: time.Now()}
	if x.crewed {
		return nil
	}
	x.turn.verdict, _ = s.door.Pass(claim, x.Timeout)
	return x.takeTurn()
}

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
	if v.Refused || waited > x.Timeout/2+admit.Leeway { // a late poll leaves too little for the work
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
