package followup

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// callTimeout is long enough for an attempt to become the oldest that wants its objects.
	callTimeout = 10 * time.Second
	// A call that did not get to run waits from firstMiss to longestMiss, twice as long each time.
	firstMiss   = object.Millis(200)
	longestMiss = object.Millis(10_000)
	// callTries is how often a call is refused as impossible before it fails, which takes 15 to 19 s.
	// The reason may be only that this proxy's atlas is old.
	callTries = 5
)

// call starts an attempt at a call, unless it is too soon for one.
func (s *Schedule) call(a *attempt, wall object.Millis) {
	switch {
	case s.executor.Awaits(a.carrier, a.ID): // its carrier has been brought here for it
		s.putOff(a.entry, lookAgain)
	case deployed(s.env, a.Call) < a.Module: // a holder waits for the version that the origin has, and for no newer one
		if uint64(s.env.View.Version) >= a.Module {
			s.setBack(a, Result{Error: "a recovery of the atlas has lost the code that this call needs; deploy it again"}, callTries)
		}
		s.putOff(a.entry, lookAgain)
	default:
		s.begin(a)
		s.proxy.Submit(request(a.entry, wall), callTimeout, func(outcome object.Outcome) { s.answered(a, outcome) })
	}
}

// deployed tells which atlas brought the code that this proxy has for a call, or 0 if it has none.
func deployed(e *env.Env, call *object.Call) uint64 {
	if module := e.View.Module(call.Module); module != nil {
		return uint64(module.Deployed)
	}
	return 0
}

// request is the operation that runs a call. Its ID is dated now, and not when the call was due.
// Older operations go first, and a backlog of follow-ups should not go before clients.
func request(e *entry, wall object.Millis) *object.Operation {
	op := e.Operation()
	op.ID = object.NewOpID(wall, binary.BigEndian.Uint64(e.ID[:8]), binary.BigEndian.Uint64(e.ID[8:]))
	if !slices.Contains(op.Keys, e.carrier) {
		op.Keys = append(slices.Clip(op.Keys), e.carrier)
	}
	op.Step = &object.Step{Action: object.RunFollowUp, FollowUp: e.ID, Carrier: uint8(slices.Index(op.Keys, e.carrier)), Prompt: e.Prompt, ByUser: e.ByUser}
	if !e.Prompt {
		op.Priority = object.Low // so that a wave which falls due together yields to shoppers
	}
	return op
}

// answered takes the end of an attempt. Only the log removes a follow-up, so one that has run is put off too.
func (s *Schedule) answered(a *attempt, outcome object.Outcome) {
	if s.closed {
		return
	}
	delay := lookAgain
	switch outcome.Status {
	case object.Succeeded, object.Rejected:
		s.Counts.Ran++
	case object.ConditionFailed:
	case object.NoProcedure, object.Invalid:
		s.setBack(a, Result{Error: outcome.Detail}, callTries)
	default:
		delay = min(firstMiss<<a.misses, longestMiss)
		a.misses = min(a.misses+1, 16)
	}
	s.end(a, delay)
}
