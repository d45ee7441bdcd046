package operations

import (
	"net/http"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/tracing"
)

// The largest bodies leave room for white space and keys around their values.
const (
	MaxValueBody = 2 * object.MaxValueBytes
	MaxTxnBody   = (object.MaxKeys + 1) * object.MaxValueBytes
)

// Runner runs the requests that read, write and list objects. Every operation
// passes the window, and every page of a listing takes a slot of its token's.
//
// Its caller has checked that the token has a scope for the kind of request, and has its keys from ParseKey.
type Runner struct {
	backend Backend
	clock   *Clock
	rates   *admit.Rates
	tracer  *tracing.Tracer // may be nil

	window   admit.Window
	listings listings
}

// NewRunner takes nil for no tracer.
func NewRunner(backend Backend, c *Clock, r *admit.Rates, tracer *tracing.Tracer) *Runner {
	return &Runner{backend: backend, clock: c, rates: r, tracer: tracer, window: admit.NewWindow(), listings: listings{slots: map[string]chan struct{}{}}}
}

func (s *Runner) Get(x *Request, key object.Key) (object.Value, *problem.Problem) {
	x.Connection.BeginOperation()
	began := time.Now()
	answer := s.read(x, key)
	x.Reply, x.Replied, x.Wait = answer, true, time.Since(began)
	if p := problem.FromRequest(answer.Outcome.Status, answer.Outcome.Detail, answer.RetryAtOnce); p != nil {
		p.RetryAfter = answer.RetryAfter
		return object.Value{}, p
	}
	value := answer.Outcome.Got[0]
	if value.Version == 0 {
		return value, problem.Absent.Because("there is no object %q", key)
	}
	return value, nil
}

func (s *Runner) read(x *Request, key object.Key) node.Answer {
	who := node.Reader{Caller: x.Caller(), User: x.Identity != nil, Attempt: x.Attempt}
	if !s.sample(x) {
		return s.backend.Read(key, who, x.Timeout)
	}
	answer := s.backend.TracedRead(key, who, x.Timeout)
	x.keepTrace([]object.Key{key}, &answer)
	return answer
}

// Put stores the request's body under a key, and returns its version.
func (s *Runner) Put(x *Request, key object.Key, conditions []object.Condition) (object.Version, *problem.Problem) {
	body, p := x.Envelope.Body(MaxValueBody)
	if p != nil {
		return 0, p
	}
	r := decode(body)
	value := r.value()
	if p := r.end(); p != nil {
		return 0, p
	}
	return s.writeOne(x, key, conditions, value)
}

func (s *Runner) Delete(x *Request, key object.Key, conditions []object.Condition) (object.Version, *problem.Problem) {
	return s.writeOne(x, key, conditions, nil)
}

func (s *Runner) writeOne(x *Request, key object.Key, conditions []object.Condition, value []byte) (object.Version, *problem.Problem) {
	txn := &object.Txn{If: conditions, Put: []object.Put{{Value: value}}}
	outcome, p := s.Submit(x, &object.Operation{Keys: []object.Key{key}, Writes: 1, Txn: txn}, problem.PreconditionFailed)
	if p != nil {
		return 0, p
	}
	return outcome.Versions[0], nil
}

// Txn runs the transaction in the request's body. If it succeeds, the request has the operation and its outcome.
func (s *Runner) Txn(x *Request) *problem.Problem {
	body, p := x.Envelope.Body(MaxTxnBody)
	if p != nil {
		return p
	}
	r := decode(body)
	op := parseTxn(&r)
	if p := r.end(); p != nil {
		return p
	}
	if p := x.mayRun(op); p != nil {
		return p
	}
	_, p = s.Submit(x, op, problem.ConditionFailed)
	return p
}

// mayRun checks a txn's scopes and keys. A condition on a key that it writes is part of
// that write, but one on any other key is a read.
func (x *Request) mayRun(op *object.Operation) *problem.Problem {
	if op.Writes > 0 {
		if p := x.Needs(atlas.ScopeWrite); p != nil {
			return p
		}
	}
	if len(op.Txn.Get) > 0 || len(op.Keys) > int(op.Writes) {
		if p := x.Needs(atlas.ScopeRead); p != nil {
			return p
		}
	}
	return x.MayTouch(op.Keys...)
}

// Call is txn for a procedure, which is named module.function.
func (s *Runner) Call(x *Request, name string) *problem.Problem {
	p := s.runCall(x, name)
	if p != nil && isCallersDoing(p) {
		s.rates.Fine(x.Token.Name, (admit.FailedCallCost-1)*x.PerRequest(), time.Now())
	}
	return p
}

// PerRequest is how much of a user's rate one request takes. It is 0 for a service token, which is never fined.
func (x *Request) PerRequest() time.Duration {
	if x.Identity == nil || x.Token.Rate == 0 {
		return 0
	}
	return time.Second / time.Duration(x.Token.Rate)
}

// isCallersDoing is false of a failure that a fault or an overload would bring on anybody. A refusal
// for want of memory goes first to those who hold most, and may leave one more receipt.
func isCallersDoing(p *problem.Problem) bool {
	return p.Status < http.StatusInternalServerError && p.Code != problem.Overloaded.Code
}

func (s *Runner) runCall(x *Request, name string) *problem.Problem {
	module, function, _ := strings.Cut(name, ".")
	if !IsName(module) || function == "" || !utf8.ValidString(function) {
		return problem.NoProcedure.Because("a procedure is named like module.function, not %.80q", name)
	}
	body, p := x.Envelope.Body(MaxValueBody)
	if p != nil {
		return p
	}
	r := decode(body)
	op := parseCall(&r, &object.Call{Module: module, Function: function})
	if p := r.end(); p != nil {
		return p
	}
	if x.Identity != nil {
		op.User = &x.Identity.User
		// Her args take a holder's time to parse, so they count for as many reads as in any line.
		s.rates.Fine(x.Token.Name, time.Duration(admission.Bytes(op.Size()))*x.PerRequest(), x.Arrived)
	}
	if p := x.mayCall(op); p != nil {
		return p
	}
	op.Prefixes = x.Token.Prefixes
	outcome, p := s.Submit(x, op, problem.ConditionFailed)
	if x.Identity != nil {
		s.rates.Fine(x.Token.Name, admit.AbsentKeyCost*time.Duration(absentKeys(op, &outcome, x.Waited+x.Timeout)), time.Now())
	}
	return p
}

// absentKeys counts the keys that a user's call has left absent. If she has made it end without
// telling, all count, since their stubs may have been made by then.
func absentKeys(op *object.Operation, outcome *object.Outcome, timeout time.Duration) (count int) {
	status := outcome.Status
	if status == object.TooOld || status == object.IDReused || status == object.TimedOut && timeout < admit.FairTimeout {
		return len(op.Keys)
	}
	for _, version := range outcome.Versions {
		if version == 0 {
			count++
		}
	}
	return count
}

// Submit gives an operation its ID and runs it. Its caller must have been allowed its keys.
func (s *Runner) Submit(x *Request, op *object.Operation, unmet problem.Kind) (object.Outcome, *problem.Problem) {
	id, given, p := x.Envelope.GivenID()
	switch {
	case p != nil:
		return object.Outcome{}, p
	case given:
		x.OperationID = id
	default:
		s.invent(x)
	}
	op.ID, op.Epoch = x.runningID(), x.OperationID.epoch
	x.Op = op
	x.ReadOnly = op.Writes == 0
	op.Caller = x.Caller()
	op.Priority = x.Priority
	op.Attempt = x.Attempt
	op.Traced = s.sample(x)
	x.Connection.BeginOperation()
	began := time.Now()
	answer := s.run(op, x.Timeout)
	if answer.Outcome.Status == object.Invalid && !given {
		// Our own ID may be at fault, if the cluster's time has just stepped back.
		s.clock.invalidate()
		s.invent(x)
		op.ID, op.Epoch = x.runningID(), x.OperationID.epoch
		answer = s.run(op, x.Left(began))
	}
	wait := time.Since(began)
	if op.Traced {
		x.keepTrace(op.Keys, &answer)
	}
	x.Reply, x.Replied, x.Wait = answer, true, wait

	outcome := answer.Outcome
	p = problem.FromRequest(outcome.Status, outcome.Detail, answer.RetryAtOnce)
	if outcome.Status == object.ConditionFailed {
		p = unmet.Because("%s", p.Detail)
	}
	if outcome.Status == object.TooOld && outcome.Detail == object.BeforeRecovery {
		p = beforeRecovery(s.backend.Atlas().Epoch())
	}
	if outcome.Status == object.Overloaded || outcome.Status == object.Unavailable {
		p.RetryAfter = answer.RetryAfter
	}
	if outcome.Status.Ran() {
		if p != nil {
			p.Versions = appendVersions(nil, op, &outcome)
			p.Error = outcome.Error
		}
		if outcome.Error && op.User != nil {
			p.Detail += "; a service token that makes this call is told why"
		}
		if p != nil && showsContext(op, &outcome) {
			p.CallContext = DescribeContext(&outcome)
		}
	}
	return outcome, p
}

// run submits an operation so that its receipt matches a retry in any spelling.
func (s *Runner) run(op *object.Operation, timeout time.Duration) node.Answer {
	began, canonical := time.Now(), canonicalOperation(op)
	if canonical == nil {
		return s.window.Submit(s.backend, op, timeout)
	}
	if s.backend.Atlas().Format.InUse >= 2 {
		op.Canonical = canonical.Fingerprint()
	}
	answer := s.window.Submit(s.backend, op, timeout)
	if answer.Outcome.Status != object.IDReused || canonical.Size() > MaxTxnBody {
		return answer
	}
	// The receipt may have a canonical fingerprint that the request did not carry: this proxy may not have heard of
	// version 2 yet, or have only asked for the receipt. Since there is a receipt, this cannot run.
	return s.window.Submit(s.backend, canonical, max(timeout-time.Since(began), admit.Leeway))
}

// sample decides whether an operation is traced. Its caller has been admitted by now, so strangers have no say.
func (s *Runner) sample(x *Request) bool {
	return s.tracer != nil && s.tracer.Samples(x.Envelope.Traceparent(), x.Identity != nil, x.Arrived)
}

// keepTrace keeps the core's part of a sampled request's trace, until the request has its status.
func (x *Request) keepTrace(keys []object.Key, answer *node.Answer) {
	x.Trace = &tracing.Request{Keys: keys, Trace: answer.Trace, Holder: answer.Holder, Answered: time.Now()}
}
