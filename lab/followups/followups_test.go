package followups

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

const source = `
def hold(objects, args, ctx):
    objects[0].value = 1
    ctx.later(10, "shop.expire", write=[objects[0].key])

def expire(objects, args):
    objects[0].value -= 1
`

const (
	start = time.Hour
	due   = start + 10*time.Second
)

// shop is one object, on which calls run whenever a test says.
type shop struct {
	module *procedure.Module
	value  object.Value
}

func (s *shop) run(op *workload.Op, clock time.Duration) object.Outcome {
	ctx := object.Context{Now: object.Millis(clock.Milliseconds()), Allowance: op.Allowance}
	effects := s.module.RunIn(ctx, &op.Operation, []object.Value{s.value})
	s.value = object.Value{Version: s.value.Version + 1, JSON: effects.Puts[0].Value}
	effects.Outcome.Versions = []object.Version{s.value.Version}
	effects.Outcome.Context = &ctx
	return effects.Outcome
}

func TestACallThatRanTwiceEarlyOrNeverFailsTheRun(t *testing.T) {
	module, err := procedure.Compile("shop", source)
	if err != nil {
		t.Fatal(err)
	}
	options := history.Options{Call: func(ctx object.Context, op *object.Operation, values []object.Value) object.Effects {
		return module.RunIn(ctx, op, values)
	}}
	for name, c := range map[string]struct {
		runs   []time.Duration // by the cluster's clock
		seenAt time.Duration   // by the generator's
		want   history.Kind
		lag    time.Duration // of the time that the hold is told
	}{
		"once":                     {[]time.Duration{due + 30*time.Millisecond}, due + time.Second, "", 0},
		"never":                    {nil, due + time.Second, NeverRan, 0},
		"twice":                    {[]time.Duration{due, due}, due + time.Second, history.Phantom, 0},
		"early":                    {[]time.Duration{due - time.Millisecond}, due + time.Second, Early, 0},
		"by a clock that is ahead": {[]time.Duration{due}, due - time.Second, history.Cycle, 0},
		"on time, after a hold that was told an old time": {[]time.Duration{due - 970*time.Millisecond}, due - 900*time.Millisecond, "", time.Second},
		"by a clock that is ahead, after such a hold":     {[]time.Duration{due - time.Second}, due - 2*time.Second, history.Cycle, time.Second},
		"after a hold that was told too old a time":       {[]time.Duration{due - 2200*time.Millisecond}, due - 2100*time.Millisecond, history.Cycle, 2200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			s, ledger := &shop{module: module}, new(Ledger)
			hold := &workload.Op{Kind: workload.AbandonHold, Operation: object.Operation{
				ID: object.NewOpID(1, 2, 3), Keys: []object.Key{"block"}, Writes: 1, Call: &object.Call{Module: "shop", Function: "hold"},
			}}
			held := history.Record{Op: hold.Operation, Sent: start, Answered: start, Outcome: s.run(hold, start-c.lag)}
			ledger.Enter(hold, &held, 0)

			expire := ledger.Take()[0]
			expired := history.Begin(&expire.Operation, due+time.Minute)
			for _, at := range c.runs {
				expired.Outcome, expired.Answered = s.run(expire, at), expired.Sent
			}
			ledger.Enter(expire, &expired, 0)

			read := history.BeginRead("block", c.seenAt)
			read.Outcome, read.Answered = object.Outcome{Got: []object.Value{s.value}}, c.seenAt

			h := history.Pack([]history.Record{held, expired, read}, options)
			var r report.Report
			Audit(h, &r)
			for _, v := range h.Check().Violations {
				r.Violations = append(r.Violations, v.String())
			}
			if c.want == "" {
				if f := r.FollowUps; len(r.Violations) > 0 || f.Ran != 1 || f.LateMaxMs != 30 || f.Within2sShare != 1 {
					t.Errorf("violations: %q; %v", r.Violations, f)
				}
			} else if !slices.ContainsFunc(r.Violations, func(v string) bool { return strings.HasPrefix(v, string(c.want)) }) {
				t.Errorf("found %q, want %q", r.Violations, c.want)
			}
		})
	}
}

func TestTheBusiestMinuteMayStartAnywhere(t *testing.T) {
	var ids []object.OpID
	for _, second := range []object.Millis{110, 0, 50, 70, 109} {
		ids = append(ids, object.NewOpID(1000*second, 0, 0))
	}
	if got := busiest(ids, time.Minute); got != 3 {
		t.Errorf("%d in the busiest minute, want 3", got)
	}
}
