package history

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/object"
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

// collect turns records into operations: it joins the attempts of each ID, and
// drops what cannot have had an effect and showed nothing.
func collect(records []Record, options Options, report *Report) []operation {
	c := collector{report: report, byID: map[object.OpID]int32{}, ops: make([]operation, 0, len(records))}
	report.Checked = len(records)
	for i := range records {
		r := &records[i]
		if err := r.validate(options); err != nil {
			report.Add(Malformed, "%s: %v", describe(&r.Op), err)
			continue
		}
		op := operation{Operation: &r.Op, sent: r.Sent, deadline: never}
		switch status := r.Outcome.Status; {
		case status.Ran():
			op.outcome, op.deadline = &r.Outcome, r.Answered+options.Uncertainty
		case status.Refused(), r.Op.Writes == 0:
			continue
		}
		c.add(op)
		for j := range r.Others {
			c.add(operation{Operation: &r.Op, outcome: &r.Others[j], sent: r.Sent, deadline: never})
		}
	}
	for i := range c.ops {
		if c.ops[i].outcome == nil {
			report.Unknown++
		}
	}
	return c.ops
}

type collector struct {
	report *Report
	byID   map[object.OpID]int32
	ops    []operation
}

// add keeps apart the attempts of what writes nothing: having no receipt, each
// of them reads anew.
func (c *collector) add(op operation) {
	if op.Writes > 0 && op.ID != (object.OpID{}) {
		i, seen := c.byID[op.ID]
		if seen && (c.ops[i].Operation == op.Operation || c.ops[i].Fingerprint() == op.Fingerprint()) {
			c.join(&c.ops[i], op)
			return
		}
		c.byID[op.ID] = int32(len(c.ops))
	}
	c.ops = append(c.ops, op)
}

func (c *collector) join(op *operation, attempt operation) {
	if op.Operation != attempt.Operation {
		c.report.Checked--
	}
	op.sent, op.deadline = min(op.sent, attempt.sent), min(op.deadline, attempt.deadline)
	switch {
	case op.outcome == nil:
		op.outcome = attempt.outcome
	case attempt.outcome != nil && !sameOutcome(op.outcome, attempt.outcome):
		c.report.Add(Disagreement, "%s was answered\n    %s\n  and also\n    %s",
			describe(op.Operation), describeOutcome(op.outcome), describeOutcome(attempt.outcome))
	}
}

func (r *Record) validate(options Options) error {
	op := &r.Op
	switch {
	case int(op.Writes) > len(op.Keys), r.IsRead() && (len(op.Keys) != 1 || op.Writes != 0):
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
	switch {
	case r.IsRead() && len(outcome.Got) != 1:
		return fmt.Errorf("a read with %d values", len(outcome.Got))
	case !r.IsRead() && len(outcome.Versions) != len(r.Op.Keys):
		return fmt.Errorf("%d versions for %d keys", len(outcome.Versions), len(r.Op.Keys))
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
type role uint8

const (
	reads    role = iota
	mayWrite      // a procedure decides, or a deletion may find nothing to delete
	writes
)

func (op *operation) role(i int) role {
	switch {
	case i >= int(op.Writes), op.outcome != nil && op.outcome.Status != object.Succeeded:
		return reads
	case op.Call != nil:
		return mayWrite
	}
	put := slices.IndexFunc(op.Txn.Put, func(p object.Put) bool { return int(p.Key) == i })
	switch {
	case put < 0:
		return reads
	case op.outcome == nil, len(op.Txn.Put[put].Value) == 0:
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
