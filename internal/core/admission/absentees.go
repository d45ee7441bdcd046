package admission

import (
	"maps"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// mostAbsentees is what a proxy asks back in LongestAbsence, at twice the least rate. Any more return as newcomers.
	mostAbsentees = 2 * fewestReturns * int(LongestAbsence/time.Second)
	// lateness is how long after her turn a client may return. Retry-After rounds up by a second, and she adds up to one more.
	lateness = 2*time.Second + Patience
)

// Absentees remembers when those who have been given a turn first asked, so that a refusal does not send them to the back
// of the backlog. The zero value is empty.
//
// A user has one entry for each priority, which ends when any such request of hers is let in. So asking more often earns her nothing.
// A service stands for many, and has one for each operation.
type Absentees struct {
	all     map[absentee]absence
	sweptAt time.Duration
}

type absentee struct {
	caller    object.Caller
	priority  object.Priority
	operation object.OpID
}

type absence struct{ firstAsked, until time.Duration }

func absenteeOf(claim Claim) absentee {
	if claim.User {
		return absentee{caller: claim.Caller, priority: claim.Priority}
	}
	return absentee{claim.Caller, claim.Priority, claim.Operation}
}

// Add notes that a request which came at some time has been refused, and should return at its turn.
func (a *Absentees) Add(claim Claim, came, turn time.Duration) {
	who := absenteeOf(claim)
	entry, known := a.all[who]
	switch {
	case a.all == nil:
		a.all = map[absentee]absence{}
	case !known && len(a.all) >= mostAbsentees:
		return
	}
	if came >= entry.until {
		entry.firstAsked = came
	}
	entry.until = max(entry.until, turn+lateness)
	a.all[who] = entry
}

// Age is a request's Claim.Age.
func (a *Absentees) Age(claim Claim, now time.Duration) time.Duration {
	if entry := a.all[absenteeOf(claim)]; now < entry.until {
		return now - entry.firstAsked
	}
	return 0
}

// Remove notes that a request has been let in.
func (a *Absentees) Remove(claim Claim) { delete(a.all, absenteeOf(claim)) }

// Tick forgets those who have not returned.
func (a *Absentees) Tick(now time.Duration) {
	if now-a.sweptAt < lateness {
		return
	}
	a.sweptAt = now
	maps.DeleteFunc(a.all, func(_ absentee, entry absence) bool { return now >= entry.until })
	if len(a.all) == 0 {
		a.all = nil
	}
}
