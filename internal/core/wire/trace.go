package wire

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

//go:generate go run -C ../../../tools ./encoders $PWD/trace.go trace_gen.go
//msgp:tuple Trace Step

// Trace is what has become of a request so far. It travels with the request, and returns to the
// origin in the answer. Nothing is ever decided by it.
//
// Nearly all requests have none. A trace is never changed, so the copies of a request may share one.
type Trace struct {
	Steps []Step
}

// Step is the start of a stage, which lasts until the next step.
type Step struct {
	Stage Stage
	Proxy object.ProxyID
	// At is on that proxy's monotonic clock, and so says nothing beside another proxy's.
	At time.Duration
	// Keys has a bit for each of the operation's keys whose object is moving.
	Keys uint16
	// Courier is set for the stage ByCourier.
	Courier object.ProxyID
}

// Stage is what a request is doing.
type Stage uint8

// The stages. Only append to them.
const (
	Admitting  Stage = iota // at the origin, before it may leave
	Unanswered              // an earlier try is under way, of which nothing more is known
	Queued                  // in a proxy's work queue
	Routing                 // a proxy decides where it goes
	Parked                  // it has come before its object, or before its shelf's leader
	Sent                    // on its way to the proxy of the next step
	ByCourier               // the same, from a courier; At is when that should have the commit
	MovingOut               // objects have been given, and it waits to leave with them
	MovingIn                // it waits for objects to arrive
	Waiting                 // it has its objects, and waits for a throttle, an archive or the next round
	Costly                  // it waits for its turn as a costly call
	Running                 // its procedure uses the processor
	Committing              // its outcome waits for the replicas
	Replaying               // it had run before, and gets the stored outcome
	Reading                 // a read is at its object
	Answered                // the origin has the answer; always the last
)

// MaxSteps bounds the trace of a request that goes in circles. Each further step replaces the last.
const MaxSteps = 64

// NewTrace starts a trace at a request's origin.
func NewTrace(origin object.ProxyID, at time.Duration) *Trace {
	return &Trace{Steps: []Step{{Stage: Admitting, Proxy: origin, At: at}}}
}

// Then returns the trace with one more step, or nil if it is nil.
func (t *Trace) Then(step Step) *Trace {
	if t == nil {
		return nil
	}
	return t.then(step)
}

func (t *Trace) then(step Step) *Trace {
	if n := len(t.Steps); n > 0 {
		if last := t.Steps[n-1]; last.Stage == step.Stage && last.Proxy == step.Proxy && last.Keys == step.Keys {
			return t
		}
	}
	return &Trace{Steps: slices.Concat(t.Steps[:min(len(t.Steps), MaxSteps-1)], []Step{step})}
}

// Way lists the proxies that the request has come to, in order, up to the one that answered it.
func (t *Trace) Way() (way []object.ProxyID) {
	if t == nil {
		return nil
	}
	for _, step := range t.Steps {
		if step.Stage != Answered {
			way = append(way, step.Proxy)
		}
	}
	return slices.Compact(way)
}

// Leaving returns a message as it should be sent to another proxy: itself or, if it has a trace, a
// copy with the step of its departure.
func Leaving(m Message, sent Step) Message {
	switch m := m.(type) {
	case *Answer:
		if m.Trace != nil {
			noted := *m
			noted.Trace = m.Trace.Then(sent)
			return &noted
		}
	case KeyRouted:
		if trace := m.Routing().Trace; trace != nil {
			noted := m.Copy()
			noted.Routing().Trace = trace.Then(sent)
			return noted
		}
	}
	return m
}
