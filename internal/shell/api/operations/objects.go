package operations

import (
	"net/http"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/budget"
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
// A request on objects takes three steps, so that nothing need wait with it for the core. One of the Plan methods
// checks it. Run, or else Start, has the core answer it. Conclude says what that answer means.
//
// Its caller has checked that the token has a scope for the kind of request, and has its keys from ParseKey.
type Runner struct {
	backend Backend
	starter Starter // nil unless the backend is one
	clock   *Clock
	rates   *admit.Rates
	tracer  *tracing.Tracer // may be nil

	parsing  admit.Parsing
	window   admit.Window
	listings admit.Slots
}

// NewRunner takes nil for no tracer.
func NewRunner(backend Backend, c *Clock, r *admit.Rates, tracer *tracing.Tracer) *Runner {
	starter, _ := backend.(Starter)
	return &Runner{backend: backend, starter: starter, clock: c, rates: r, tracer: tracer, window: admit.NewWindow()}
}

// plan is what a request asks of the core: its Op if it has one, and otherwise a read of key.
type plan struct {
	key    object.Key
	traced bool
	began  time.Time
	// The rest is for operations.
	idGiven   bool
	canonical *object.Operation // nil if the operation is spelled so already
	unmet     *problem.Kind     // of a condition that fails
}

// PlanGet plans a read. If that succeeds, its outcome has the value.
func (s *Runner) PlanGet(x *Request, key object.Key) {
	x.plan = plan{key: key, traced: s.sample(x)}
}

// body returns when a request's body has come, and it is its turn to be parsed.
func (s *Runner) body(x *Request, limit int) (body []byte, parsed func(), p *problem.Problem) {
	if body, p = x.Envelope.Body(limit); p != nil || len(body) <= admit.FreeValues {
		return body, func() {}, p
	}
	began := time.Now()
	parsed, begun := s.parsing.Begin(&x.Connection.Socket.Account, body)
	if !begun {
		return nil, nil, problem.Overloaded.Because(admit.LargeRequests)
	}
	x.Timeout = x.Left(began)
	return body, parsed, nil
}

// PlanPut plans to store the request's body under a key.
func (s *Runner) PlanPut(x *Request, key object.Key, conditions []object.Condition) *problem.Problem {
	body, parsed, p := s.body(x, MaxValueBody)
	if p != nil {
		return p
	}
	defer parsed()
	r := decode(body)
	value := r.value()
	if p := r.end(); p != nil {
		return p
	}
	return s.planWrite(x, key, conditions, value)
}

func (s *Runner) PlanDelete(x *Request, key object.Key, conditions []object.Condition) *problem.Problem {
	return s.planWrite(x, key, conditions, nil)
}

func (s *Runner) planWrite(x *Request, key object.Key, conditions []object.Condition, value []byte) *problem.Problem {
	txn := &object.Txn{If: conditions, Put: []object.Put{{Value: value}}}
	return s.planOperation(x, &object.Operation{Keys: []object.Key{key}, Writes: 1, Txn: txn}, &problem.PreconditionFailed)
}

// PlanTxn plans the transaction in the request's body.
func (s *Runner) PlanTxn(x *Request) *problem.Problem {
	body, parsed, p := s.body(x, MaxTxnBody)
	if p != nil {
		return p
	}
	defer parsed()
	r := decode(body)
	op := parseTxn(&r)
	if p := r.end(); p != nil {
		return p
	}
	if p := x.mayRun(op); p != nil {
		return p
	}
	return s.planOperation(x, op, &problem.ConditionFailed)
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

// PlanCall is PlanTxn for a procedure, which is named module.function.
func (s *Runner) PlanCall(x *Request, name string) *problem.Problem {
	return s.fineFor(x, s.planCall(x, name))
}

// fineFor charges a user for a call that has failed by her own doing, and returns its problem.
func (s *Runner) fineFor(x *Request, p *problem.Problem) *problem.Problem {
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

func (s *Runner) planCall(x *Request, name string) *problem.Problem {
	module, function, _ := strings.Cut(name, ".")
	if !IsName(module) || function == "" || !utf8.ValidString(function) {
		return problem.NoProcedure.Because("a procedure is named like module.function, not %.80q", name)
	}
	body, parsed, p := s.body(x, MaxValueBody)
	if p != nil {
		return p
	}
	defer parsed()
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
	return s.planOperation(x, op, &problem.ConditionFailed)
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

// Submit takes an operation through all three steps. Its caller must have been allowed its keys.
func (s *Runner) Submit(x *Request, op *object.Operation, unmet problem.Kind) (object.Outcome, *problem.Problem) {
	if p := s.planOperation(x, op, &unmet); p != nil {
		return object.Outcome{}, p
	}
	s.Run(x)
	p := s.concludeOperation(x)
	return x.Reply.Outcome, p
}

// planOperation gives an operation its ID.
func (s *Runner) planOperation(x *Request, op *object.Operation, unmet *problem.Kind) *problem.Problem {
	id, given, p := x.Envelope.GivenID()
	switch {
	case p != nil:
		return p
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
	x.plan = plan{traced: op.Traced, idGiven: given, unmet: unmet}
	s.respell(x)
	return nil
}

// respell lets an operation's receipt match a retry in any spelling.
func (s *Runner) respell(x *Request) {
	op, canonical := x.Op, canonicalOperation(x.Op)
	x.plan.canonical = canonical
	if canonical != nil {
		op.Canonical = canonical.Fingerprint()
	}
}

// Run returns once a planned request has the core's reply.
func (s *Runner) Run(x *Request) {
	x.begin()
	switch {
	case x.Op != nil:
		x.Reply = s.window.Submit(s.backend, x.Op, x.Timeout)
	case x.plan.traced:
		x.Reply = s.backend.TracedRead(x.plan.key, x.reader(), x.Timeout)
	default:
		x.Reply = s.backend.Read(x.plan.key, x.reader(), x.Timeout)
	}
}

// CanStart reports whether Start may take Run's place. A large operation must wait for the window.
func (s *Runner) CanStart(x *Request) bool {
	return s.starter != nil && !x.plan.traced && (x.Op == nil || x.Op.Size() <= budget.Bulk)
}

// Start is Run without the wait. The request belongs to the runner until it calls replied, which must not block.
func (s *Runner) Start(x *Request, replied func()) {
	x.begin()
	done := func(reply node.Answer) {
		x.Reply = reply
		replied()
	}
	if x.Op != nil {
		s.starter.StartSubmit(x.Op, x.Timeout, done)
	} else {
		s.starter.StartRead(x.plan.key, x.reader(), x.Timeout, done)
	}
}

func (x *Request) begin() {
	x.Connection.BeginOperation()
	x.plan.began = time.Now()
}

func (x *Request) reader() node.Reader {
	return node.Reader{Caller: x.Caller(), User: x.Identity != nil, Attempt: x.Attempt}
}

// Conclude returns the problem of a request that has its reply, or nil if it has succeeded. It may, rarely, wait for the core again.
func (s *Runner) Conclude(x *Request) *problem.Problem {
	if x.Op == nil {
		return x.concludeRead()
	}
	p := s.concludeOperation(x)
	if x.Op.Call == nil {
		return p
	}
	if x.Identity != nil {
		s.rates.Fine(x.Token.Name, admit.AbsentKeyCost*time.Duration(absentKeys(x.Op, &x.Reply.Outcome, x.Waited+x.Timeout)), time.Now())
	}
	return s.fineFor(x, p)
}

// noteReply takes the reply as final.
func (x *Request) noteReply() *problem.Problem {
	x.Replied, x.Wait = true, time.Since(x.plan.began)
	return problem.FromRequest(x.Reply.Outcome.Status, x.Reply.Outcome.Detail, x.Reply.RetryAtOnce)
}

func (x *Request) concludeRead() *problem.Problem {
	if x.plan.traced {
		x.keepTrace([]object.Key{x.plan.key}, &x.Reply)
	}
	if p := x.noteReply(); p != nil {
		p.RetryAfter = x.Reply.RetryAfter
		return p
	}
	if x.Reply.Outcome.Got[0].Version == 0 {
		return problem.Absent.Because("there is no object %q", x.plan.key)
	}
	return nil
}

// askAgainIfMisspelled is for a receipt that has a canonical fingerprint which the request did not carry: this proxy may have
// only asked for the receipt. Since there is a receipt, this cannot run.
func (s *Runner) askAgainIfMisspelled(x *Request) {
	canonical := x.plan.canonical
	if canonical == nil || x.Reply.Outcome.Status != object.IDReused || canonical.Size() > MaxTxnBody {
		return
	}
	x.Reply = s.window.Submit(s.backend, canonical, max(x.Left(x.plan.began), admit.Leeway))
}

func (s *Runner) concludeOperation(x *Request) *problem.Problem {
	op, answer, outcome := x.Op, &x.Reply, &x.Reply.Outcome
	s.askAgainIfMisspelled(x)
	if outcome.Status == object.Invalid && !x.plan.idGiven {
		// Our own ID may be at fault, if the cluster's time has just stepped back.
		s.invent(x)
		op.ID, op.Epoch = x.runningID(), x.OperationID.epoch
		s.respell(x)
		x.Reply = s.window.Submit(s.backend, op, x.Left(x.plan.began))
		s.askAgainIfMisspelled(x)
	}
	if op.Traced {
		x.keepTrace(op.Keys, answer)
	}
	p := x.noteReply()
	if outcome.Status == object.ConditionFailed {
		p = x.plan.unmet.Because("%s", p.Detail)
	}
	if outcome.Status == object.TooOld && outcome.Detail == object.BeforeRecovery {
		p = beforeRecovery(s.backend.Atlas().Epoch())
	}
	if outcome.Status == object.Overloaded || outcome.Status == object.Unavailable {
		p.RetryAfter = answer.RetryAfter
	}
	if outcome.Status.Ran() {
		if p != nil {
			p.Versions = appendVersions(nil, op, outcome)
			p.Error = outcome.Error
		}
		if outcome.Error && op.User != nil {
			p.Detail += "; a service token that makes this call is told why"
		}
		if p != nil && showsContext(op, outcome) {
			p.CallContext = DescribeContext(outcome)
		}
	}
	return p
}

// sample decides whether an operation is traced. Its caller has been admitted by now, so strangers have no say.
func (s *Runner) sample(x *Request) bool {
	return s.tracer != nil && s.tracer.Samples(x.Envelope.Traceparent(), x.Identity != nil, x.Arrived)
}

// keepTrace keeps the core's part of a sampled request's trace, until the request has its status.
func (x *Request) keepTrace(keys []object.Key, answer *node.Answer) {
	x.Trace = &tracing.Request{Keys: keys, Trace: answer.Trace, Holder: answer.Holder, Answered: time.Now()}
}
