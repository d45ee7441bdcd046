package origin

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Clients that do as they are told must not multiply the load, however long the
// backlog, and must keep the credit in use until it is gone.
func TestABacklogReturnsAtAboutThePaceOfTheCredit(t *testing.T) {
	const perSecond, offered, seconds = 300, 1000, 20
	op := &object.Operation{Keys: []object.Key{"hot"}, Writes: 1}
	a := newAdmission(nil)
	a.credits["hot"] = &credit{gap: time.Second / perSecond}
	due := map[time.Duration]int{}
	for i := range time.Duration(offered * seconds) {
		due[i*time.Millisecond]++
	}
	var attempts int
	var now time.Duration
	for ; len(due) > 0; now += time.Millisecond {
		for range due[now] {
			attempts++
			if key, admitted := a.admit(op, now); !admitted {
				due[now+a.turnAway(key, now).Truncate(time.Second)+time.Second]++
			}
			clear(a.underWay)
		}
		delete(due, now)
	}
	if attempts > 3*offered*seconds {
		t.Errorf("%d attempts for %d operations", attempts, offered*seconds)
	}
	if least := offered * seconds * time.Second / perSecond; now > least*5/4 {
		t.Errorf("the backlog was gone after %v, where the credit allows %v", now, least)
	}
	t.Log(attempts, "attempts in", now)
}

func TestAPassingRushSendsNobodyAwayForLong(t *testing.T) {
	op := &object.Operation{Keys: []object.Key{"hot"}, Writes: 1}
	a, began := newAdmission(nil), time.Hour
	a.admit(op, began)
	a.release(op, &wire.Answer{Credit: 2}, began)
	for i := range time.Duration(1000) {
		if wait := a.turnAway("hot", began+i*time.Millisecond); wait > 2*time.Second {
			t.Fatalf("client %d of a one-second rush is sent away for %v", i, wait)
		}
	}
}

func TestAnOlderOperationGetsCreditBeforeANewOne(t *testing.T) {
	a, now := newAdmission(nil), time.Minute
	a.credits["hot"] = &credit{gap: 10 * time.Millisecond}
	admits := func(date object.Millis) bool {
		_, admitted := a.admit(&object.Operation{ID: object.NewOpID(date, 0, 0), Keys: []object.Key{"hot"}, Writes: 1}, now)
		return admitted
	}
	for admits(5000) {
	}
	if !admits(4000) {
		t.Error("an operation that is back after a second is refused like a new one")
	}
	older := 0
	for admits(0) {
		older++
	}
	if limit := int(maxSeniority / (10 * time.Millisecond)); older > limit {
		t.Errorf("%d old operations went beyond the credit", older)
	}
}

func TestANewLeaderIsSentMoreThanTheLastButNotEverything(t *testing.T) {
	op := &object.Operation{Keys: []object.Key{"hot"}, Writes: 1}
	admittedInASecond := func(elected object.ShelfID) (n int) {
		a, began := newAdmission(nil), time.Hour
		a.admit(op, began)
		a.release(op, &wire.Answer{Shelf: 7, Credit: 20}, began)
		a.newLeader(elected)
		a.newLeader(elected)
		for ms := range time.Duration(1000) {
			if _, admitted := a.admit(op, began+ms*time.Millisecond); admitted {
				n++
			}
		}
		return n
	}
	if other, same := admittedInASecond(8), admittedInASecond(7); other > 22 || same < 80 || same > 88 {
		t.Errorf("a credit of 20 admits %d after another shelf's election, and %d after two of its own", other, same)
	}
}

var promptCall = &object.Operation{
	ID: object.NewOpID(1000, 0, 0), Keys: []object.Key{"hot"}, Writes: 1, Step: &object.Step{Action: object.RunFollowUp, Prompt: true},
}

func TestAPromptFollowUpGoesBeforeClientsAndAtTheirCost(t *testing.T) {
	client := &object.Operation{ID: object.NewOpID(1, 0, 0), Keys: promptCall.Keys, Writes: 1}
	a, now := newAdmission(nil), time.Hour
	a.admit(client, now)
	a.release(client, &wire.Answer{Credit: 1}, now)
	a.admit(client, now)
	if _, admitted := a.admit(promptCall, now); !admitted {
		t.Error("it was refused for want of credit")
	}
	if _, admitted := a.admit(client, now+time.Second); admitted {
		t.Error("it used no credit")
	}
	if rank(promptCall).Compare(rank(client)) >= 0 {
		t.Error("it stands behind an older client at a gate")
	}
}
