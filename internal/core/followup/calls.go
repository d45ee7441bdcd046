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
	// slowAfter is how long a call keeps its place in its window. Those for a shelf that has just
	// died would otherwise fill it.
	slowAfter = time.Second
	// A call that did not get to run waits from firstMiss to longestMiss, twice as long each time.
	firstMiss   = object.Millis(200)
	longestMiss = object.Millis(10_000)
	// callTries is how often a call is refused as impossible before it fails, which takes 15 to 19 s.
	// The reason may be only that this proxy's atlas is old.
	callTries = 5
)

// call starts an attempt at a call, unless it should give way.
func (s *Schedule) call(a *attempt, wall object.Millis) {
	op := request(a.entry, wall)
	a.congested = s.stuck.includesAny(a.Keys) || s.proxy.Congested(op)
	switch {
	case s.awaits(a.carrier, a.ID): // its carrier has been brought here for it
		s.putOff(a.entry, lookAgain)
	case deployed(s.env, a.Call) < a.Module: // a holder waits for the version that the origin has, and for no newer one
		if uint64(s.env.View.Version) >= a.Module {
			s.setBack(a, Result{Error: "a recovery of the atlas has lost the code that this call needs; deploy it again"}, callTries)
		}
		s.putOff(a.entry, lookAgain)
	case a.congested && a.from.congested >= congestedWindow:
		s.putOff(a.entry, firstMiss)
	default:
		s.begin(a)
		s.young = append(s.young, a)
		s.proxy.Submit(op, callTimeout, func(outcome object.Outcome, busy bool) { s.answered(a, outcome, busy) })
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
	op.Step = &object.Step{Action: object.RunFollowUp, FollowUp: e.ID, Carrier: uint8(slices.Index(op.Keys, e.carrier)), Prompt: e.Prompt}
	return op
}

// answered takes the end of an attempt. Only the log removes a follow-up, so one that has run is put off too.
func (s *Schedule) answered(a *attempt, outcome object.Outcome, busy bool) {
	if s.closed {
		return
	}
	delay := lookAgain
	switch outcome.Status {
	case object.Succeeded, object.Rejected:
		s.Counts.Ran++
		if a.from != nil {
			a.from.adapt(busy)
		}
	case object.ConditionFailed:
	case object.NoProcedure, object.Invalid:
		s.setBack(a, Result{Error: outcome.Detail}, callTries)
	default:
		delay = min(firstMiss<<a.misses, longestMiss)
		a.misses = min(a.misses+1, 16)
	}
	if a.from == nil {
		s.stuck.count(a.Keys, -1)
	}
	s.end(a, delay)
}

// releaseSlow takes the calls that have had no answer for long out of their windows.
func (s *Schedule) releaseSlow() {
	for len(s.young) > 0 && (s.young[0].from == nil || s.env.Now-s.young[0].began >= slowAfter) {
		if a := s.young[0]; a.from != nil {
			s.stuck.count(a.Keys, 1)
			s.release(a)
		}
		s.young[0] = nil
		s.young = s.young[1:]
	}
}

// stuckKeys counts, for each key, the calls on it that are running and have lost their place in a
// window. More calls on such a key would most likely be stuck too.
type stuckKeys map[object.Key]int

func (s stuckKeys) count(keys []object.Key, change int) {
	for _, key := range keys {
		s[key] += change
		if s[key] == 0 {
			delete(s, key)
		}
	}
}

func (s stuckKeys) includesAny(keys []object.Key) bool {
	return slices.ContainsFunc(keys, func(key object.Key) bool { return s[key] > 0 })
}
