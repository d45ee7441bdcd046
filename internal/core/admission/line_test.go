package admission

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const start = time.Hour

func user(caller object.Caller, cost Cost) Claim {
	return Claim{Priority: object.Normal, Caller: caller, User: true, Cost: cost}
}

func join(l *Line[int], claim Claim, count int) {
	for i := range count {
		l.Add(Waiter[int]{Claim: claim, Since: start, Deadline: start + time.Minute, Request: i})
	}
}

// serve gives some turns, and counts them by caller. Whoever is served joins again.
func serve(l *Line[int], turns int) map[object.Caller]int {
	served := map[object.Caller]int{}
	for range turns {
		w := l.Next()
		served[w.Caller]++
		l.Add(w)
	}
	return served
}

func near(got, want, tolerance float64) bool {
	return got >= want*(1-tolerance) && got <= want*(1+tolerance)
}

func TestOneCallersRequestsKeepTheirOrder(t *testing.T) {
	var l Line[int]
	join(&l, user(1, ReadCost), 100)
	for want := range 100 {
		if got := l.Next().Request; got != want || l.Len() != 99-want {
			t.Fatalf("turn %d went to %d, and %d are left", want, got, l.Len())
		}
	}
}

func TestCallersGetEqualSharesByCost(t *testing.T) {
	var l Line[int]
	join(&l, user(1, ReadCost), 1000)
	join(&l, user(2, ReadCost), 2)
	join(&l, user(3, 10*ReadCost), 1000)
	if served := serve(&l, 2100); !near(float64(served[1]), 1000, 0.02) || !near(float64(served[2]), 1000, 0.02) || !near(float64(served[3]), 100, 0.02) {
		t.Errorf("the turns were %v", served)
	}
}

func TestANewcomerNeitherWaitsForABacklogNorHasSavedUp(t *testing.T) {
	var l Line[int]
	join(&l, user(1, ReadCost), 1000)
	serve(&l, 500)
	join(&l, user(2, ReadCost), 1000)
	if served := serve(&l, 100); !near(float64(served[2]), 50, 0.05) {
		t.Errorf("the turns were %v", served)
	}
}

func TestACallerPaysForWhatARequestTurnedOutToCost(t *testing.T) {
	var l Line[int]
	join(&l, user(1, ReadCost), 100)
	l.Charge(user(2, 50*ReadCost)) // she has nothing in line just now
	join(&l, user(2, ReadCost), 100)
	if served := serve(&l, 150); !near(float64(served[2]), 50, 0.05) {
		t.Errorf("the turns were %v", served)
	}
}

func TestAServiceGetsAsMuchAsAllUsersTogether(t *testing.T) {
	const service, users = 1000, 100
	var l Line[int]
	for caller := range object.Caller(users) {
		join(&l, user(caller, WriteCost), 2)
	}
	join(&l, Claim{Priority: object.Normal, Caller: service, Cost: WriteCost}, 2)
	if served := serve(&l, 10_000); !near(float64(served[service]), 5000, 0.05) || !near(float64(served[7]), 5000/users, 0.1) {
		t.Errorf("the service had %d turns, and a user %d", served[service], served[7])
	}
}

func TestNobodyWaitsBeyondPatienceOrDeadline(t *testing.T) {
	var l Line[int]
	l.Add(Waiter[int]{Claim: Claim{Priority: object.High}, Since: start, Deadline: start + Patience/2})
	join(&l, user(1, ReadCost), 1)
	join(&l, Claim{Priority: object.Low, Patient: true}, 1)
	for _, step := range []struct {
		after time.Duration
		stuck bool
		left  int
	}{{Patience/2 - 1, false, 3}, {Patience / 2, false, 2}, {Patience - 1, false, 2}, {Patience, false, 1}, {2 * Patience, false, 1}, {2 * Patience, true, 0}} {
		before := l.Len()
		if refused := l.Expire(Patience, step.stuck, start+step.after); l.Len() != step.left || len(refused) != before-step.left {
			t.Errorf("at %+v, %d were refused and %d are left", step, len(refused), l.Len())
		}
	}
}

// keepRefusing has requests outwait their patience for some time, from start + Patience on.
func keepRefusing(l *Line[int], claim Claim, length time.Duration, stuck bool) {
	for after := time.Duration(0); after <= length; after += Patience / 2 {
		join(l, claim, 1)
		l.Expire(Patience, stuck, start+Patience+after)
	}
}

func TestOnlyRefusalsThatGoOnWhileTheLineMovesMakeARush(t *testing.T) {
	for _, c := range []struct {
		length      time.Duration
		stuck, rush bool
	}{{RushAfter / 2, false, false}, {RushAfter, false, true}, {10 * RushAfter, true, false}} {
		var l Line[int]
		keepRefusing(&l, user(1, ReadCost), c.length, c.stuck)
		if end := start + Patience + c.length; l.InRush(end+Patience-1) != c.rush || l.InRush(end+Patience) {
			t.Errorf("%+v is judged wrongly", c)
		}
	}
}

func TestShortTimeoutsMakeNoRush(t *testing.T) {
	var l Line[int]
	for now := start; now < start+10*RushAfter; now += Step {
		l.Add(Waiter[int]{Since: now, Deadline: now})
		if len(l.Expire(Patience, false, now)) != 1 || l.InRush(now) {
			t.Fatal("a caller has made the line impatient with all")
		}
	}
}

func TestInARushACallerGainsNothingByAskingOften(t *testing.T) {
	const callers, gap, now = 1000, time.Millisecond, start + Patience + RushAfter
	var l Line[int]
	keepRefusing(&l, user(1, ReadCost), RushAfter, false)
	for _, step := range []struct {
		wait  time.Duration
		share float64
	}{{Target / 2, 0}, {Target * 3 / 4, 0.5}, {Target + gap, 1}} {
		for time.Duration(l.Len())*gap < step.wait {
			join(&l, user(object.Caller(callers+l.Len()), ReadCost), 1)
		}
		refused := 0
		for caller := range object.Caller(callers) {
			first := l.TurnsAway(user(caller, ReadCost), Target, gap, now)
			if first {
				refused++
			}
			if l.TurnsAway(user(caller, ReadCost), Target, gap, now+time.Microsecond) != first {
				t.Fatal("a caller has drawn a second lot")
			}
		}
		if !near(float64(refused), step.share*callers, 0.15) {
			t.Errorf("%d of %d are turned away from a line of %v", refused, callers, step.wait)
		}
	}
}

func TestInALongRushOnlyTheCallersThatCrowdAreTurnedAwayAtOnce(t *testing.T) {
	const gap, now = 10 * time.Millisecond, start + Patience + RushAfter
	var l Line[int]
	crowd := user(1, ReadCost)
	turnedAway := func(claim Claim, now time.Duration) bool { return l.TurnsAway(claim, Target, gap, now) }
	join(&l, crowd, 1000)
	if turnedAway(crowd, start) {
		t.Error("one was turned away before anybody had waited in vain")
	}
	keepRefusing(&l, crowd, RushAfter, false)
	join(&l, crowd, 1000)
	modest, followUp := user(3, ReadCost), crowd
	followUp.Patient = true
	join(&l, modest, int(Target/gap))
	if !turnedAway(crowd, now) || turnedAway(user(2, ReadCost), now) || turnedAway(modest, now) || turnedAway(followUp, now) {
		t.Error("the wrong ones are turned away")
	}
	if turnedAway(crowd, now+Patience) {
		t.Error("one was turned away when the refusals had ended")
	}
}
