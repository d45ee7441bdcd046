package followup

import (
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
)

// Guard remembers, across a proxy's restarts, which calls were running when it died.
type Guard interface {
	// Enter comes before a run of a follow-up with some version of its module. It
	// refuses one that has killed this proxy too often. Otherwise Leave follows the run.
	Enter(id object.OpID, code uint64) (allowed bool)
	Leave()
}

// Deadly is the error of a call that its guard has refused.
const Deadly = "this call has repeatedly killed or hung a proxy; mend and deploy its module, and then retry it"

// Guarded runs a follow-up's call, unless the guard refuses it. It then has an error like
// any other, and so stays as failed. The guard may be nil.
func Guarded(e *env.Env, guard Guard, op *object.Operation, run func() (object.Effects, bool)) (effects object.Effects, finished bool) {
	if guard == nil {
		return run()
	}
	if !guard.Enter(op.ID, deployed(e, op.Call)) {
		return object.Effects{Outcome: object.Outcome{Status: object.Rejected, Error: true, Detail: Deadly}, Fault: Deadly}, true
	}
	effects, finished = run()
	guard.Leave() // not deferred, since a panic is a death
	return effects, finished
}
