package followup

import (
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
)

// Guard remembers, across a proxy's restarts, which calls were running when it died.
// It holds no death against a follow-up that came with another chance.
type Guard interface {
	// Delays reports whether a follow-up must wait, since this proxy has died in its runs for no known reason.
	Delays(id object.OpID, chance uint64) bool
	// Enter comes before a run. It refuses a follow-up that has killed this proxy too often. Otherwise Leave follows the run.
	// The core and its workers all call it, and it lets one run in at a time.
	Enter(id object.OpID, chance uint64) (allowed bool)
	Leave()
}

const (
	// Deadly is the error of a call that its guard has refused.
	Deadly = "this call has repeatedly killed or hung a proxy; mend and deploy its module, and then retry it"
	// Suspect is the detail of a run that its guard has delayed.
	Suspect = "the holder has repeatedly died while this call ran"
)

// chance changes with each deploy of a call's module, and with each retry by an operator.
func chance(e *env.Env, f *object.FollowUp) uint64 {
	return deployed(e, f.Call) + uint64(f.Progress.RetryAt)
}

// Delayed reports whether a call must be tried later. The guard may be nil.
func Delayed(e *env.Env, guard Guard, f *object.FollowUp) bool {
	return guard != nil && f.Call != nil && guard.Delays(f.ID, chance(e, f))
}

// Guarding returns a function, for any goroutine, that runs a follow-up's call unless the guard refuses it. The call
// then has an error like any other, and so stays as failed. The guard may be nil.
func Guarding(e *env.Env, guard Guard, f *object.FollowUp) func(run func() (object.Effects, bool)) (effects object.Effects, finished bool) {
	if guard == nil {
		return func(run func() (object.Effects, bool)) (object.Effects, bool) { return run() }
	}
	chance := chance(e, f)
	return func(run func() (object.Effects, bool)) (object.Effects, bool) {
		if !guard.Enter(f.ID, chance) {
			return object.Effects{Outcome: object.Outcome{Status: object.Rejected, Error: true, Detail: Deadly}, Fault: Deadly}, true
		}
		effects, finished := run()
		guard.Leave() // not deferred, since a panic is a death
		return effects, finished
	}
}
