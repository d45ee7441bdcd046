package history

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const never = time.Duration(math.MaxInt64)

// operation is something that took effect between sent and deadline, or, if its
// outcome is unknown, may have at any time after sent.
type operation struct {
	*object.Operation
	outcome *object.Outcome // nil if unknown
	// deadline is the time of the answer, plus the uncertainty of the clocks.
	sent, deadline time.Duration
}

// context is what its procedure was given, as far as that is known and mattered.
func (op *operation) context() object.Context {
	if op.outcome == nil || op.outcome.Context == nil {
		return object.Context{}
	}
	return *op.outcome.Context
}

// join takes in another attempt of the operation.
func (op *operation) join(attempt *operation, report *Report) {
	op.sent, op.deadline = min(op.sent, attempt.sent), min(op.deadline, attempt.deadline)
	switch {
	case op.outcome == nil:
		op.outcome = attempt.outcome
	case attempt.outcome != nil && !sameOutcome(op.outcome, attempt.outcome):
		report.Add(Disagreement, "%s was answered\n    %s\n  and also\n    %s",
			describe(op.Operation), describeOutcome(op.outcome), describeOutcome(attempt.outcome))
	}
}

func (r *Record) validate(options Options) error {
	op := &r.Op
	switch {
	case len(op.Keys) > math.MaxUint8, int(op.Writes) > len(op.Keys), r.IsRead() && (len(op.Keys) != 1 || op.Writes != 0):
		return errors.New("not a request that a client can make")
	case op.Call != nil && options.Call == nil:
		return errors.New("a call, but no procedures to replay it with")
	case !r.Outcome.Status.Ran():
		return nil
	case r.Answered+options.Uncertainty < r.Sent:
		return errors.New("answered before it was sent")
	}
	err := r.validateOutcome(&r.Outcome)
	for i := range r.Others {
		err = errors.Join(err, r.validateOutcome(&r.Others[i]))
	}
	return err
}

func (r *Record) validateOutcome(outcome *object.Outcome) error {
	switch keys := len(r.Op.Named()) + len(outcome.Found); {
	case r.IsRead() && len(outcome.Got) != 1:
		return fmt.Errorf("a read with %d values", len(outcome.Got))
	case !r.IsRead() && len(outcome.Versions) != keys:
		return fmt.Errorf("%d versions for %d keys", len(outcome.Versions), keys)
	}
	return nil
}

// version is what the answer says of key i afterwards.
func (op *operation) version(i int) object.Version {
	if op.Call == nil && op.Txn == nil {
		return op.outcome.Got[0].Version
	}
	return op.outcome.Versions[i]
}

// role is what an operation did to a key, as far as can be told without a replay.
// If its outcome is unknown, it is what it did if it had any effect.
type role uint8

const (
	reads    role = iota
	mayWrite      // a procedure decides, or a deletion may find nothing to delete
	writes

	roleBits = 2
)

func (op *operation) role(i int, options Options) role {
	switch {
	case op.outcome != nil && op.outcome.Status != object.Succeeded:
		return reads
	case i >= len(op.Named()):
		return mayWrite
	case i >= int(op.Writes):
		return reads
	case op.Call != nil && options.CallsUpdate && op.context().Allowance == 0:
		return writes
	case op.Call != nil:
		return mayWrite
	}
	put := slices.IndexFunc(op.Txn.Put, func(p object.Put) bool { return int(p.Key) == i })
	switch {
	case put < 0:
		return reads
	case len(op.Txn.Put[put].Value) == 0:
		return mayWrite
	}
	return writes
}

func (op *operation) String() string {
	if op.outcome == nil {
		return fmt.Sprintf("%s, sent at %s, outcome unknown", describe(op.Operation), clock(op.sent))
	}
	return fmt.Sprintf("%s, between %s and %s: %s",
		describe(op.Operation), clock(op.sent), clock(op.deadline), describeOutcome(op.outcome))
}

func clock(t time.Duration) string {
	if t == never {
		return "the end"
	}
	return fmt.Sprintf("%d.%06ds", t/time.Second, (t % time.Second).Abs().Microseconds())
}

func describe(op *object.Operation) string {
	switch {
	case op.Call != nil:
		return fmt.Sprintf("call %s %s.%s(%s) on %v", op.ID, op.Call.Module, op.Call.Function, excerpt(op.Call.Args), op.Keys)
	case op.Txn != nil:
		return fmt.Sprintf("txn %s on %v", op.ID, op.Keys)
	}
	return fmt.Sprintf("read of %v", op.Keys)
}

func describeOutcome(outcome *object.Outcome) string {
	parts := []string{"succeeded"}
	if outcome.Status != object.Succeeded {
		parts[0] = fmt.Sprintf("rejected (%s)", outcome.Detail)
	}
	if len(outcome.Result) > 0 {
		parts = append(parts, "result "+excerpt(outcome.Result))
	}
	for _, got := range outcome.Got {
		parts = append(parts, "saw "+describeValue(got))
	}
	for _, f := range outcome.FollowUps {
		parts = append(parts, "made the follow-up "+f.ID.String())
	}
	if len(outcome.Versions) > 0 {
		parts = append(parts, fmt.Sprint("versions afterwards ", outcome.Versions))
	}
	return strings.Join(parts, ", ")
}

func describeValue(v object.Value) string {
	if v.Version == 0 && len(v.JSON) == 0 {
		return "nothing"
	}
	return fmt.Sprintf("version %d = %s", v.Version, excerpt(v.JSON))
}

func excerpt(value []byte) string {
	const limit = 200
	switch {
	case IsDigest(value):
		return fmt.Sprintf("(digest %016x)", hash(value))
	case len(value) > limit:
		return fmt.Sprintf("%s... (digest %016x)", value[:limit], hash(value))
	}
	return string(value)
}
