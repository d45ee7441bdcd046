package baselines

import (
	"context"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/workload"
)

// timers is the part of the application that expires holds. The database stores each timer with
// its hold, and drops it with its expiry. The application also keeps them in memory, and so never polls.
type timers struct {
	ctx   context.Context
	serve func(*workload.Op) object.Outcome
	// outcomes has every timer that was set, by its ID, and nil until it has run.
	outcomes sync.Map
}

// set starts the timers that a hold has made, unless a duplicate has.
func (t *timers) set(hold *workload.Op, made []*object.FollowUp) {
	for _, f := range made {
		if _, known := t.outcomes.LoadOrStore(f.ID, nil); !known {
			time.AfterFunc(time.Until(time.UnixMilli(int64(f.Due()))), func() { t.run(hold.Scheduled(f, 0, 0)) })
		}
	}
}

func (t *timers) run(op *workload.Op) {
	for ; t.ctx.Err() == nil; time.Sleep(time.Second) {
		ctx := contextOf(&op.Operation)
		if outcome := t.serve(op); outcome.Status.Ran() {
			outcome.Context = &ctx
			t.outcomes.Store(op.ID, outcome)
			return
		}
	}
}

// outcome tells the lab what became of a timer, as a follow-up's receipt does.
func (t *timers) outcome(id object.OpID) object.Outcome {
	stored, _ := t.outcomes.Load(id)
	if outcome, ran := stored.(object.Outcome); ran {
		return outcome
	}
	return object.Outcome{Status: object.NoProcedure, Detail: "it has not run yet"}
}
