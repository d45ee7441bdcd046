package admission

import (
	"slices"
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

func TestHigherPrioritiesGoFirstAndNoneStarves(t *testing.T) {
	var l Line[int]
	for _, p := range []object.Priority{object.Low, object.Normal, object.High} {
		join(&l, Claim{Priority: p, Caller: object.Caller(p), Cost: ReadCost}, 2)
	}
	if first := serve(&l, 1); l.Highest() != object.High || first[object.Caller(object.High)] != 1 {
		t.Errorf("the first turn went to %v", first)
	}
	served := serve(&l, 1000)
	if high, normal, low := served[0], served[1], served[2]; low == 0 || normal < 3*low || high < 3*normal {
		t.Errorf("the turns were %v", served)
	}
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
	const gap = time.Millisecond
	var l Line[int]
	l.Add(Waiter[int]{Claim: Claim{Priority: object.High}, Since: start, Deadline: start + Patience/2})
	join(&l, user(1, ReadCost), 1)
	join(&l, Claim{Priority: object.Low, Patient: true}, 1)
	for _, step := range []struct {
		after, gap time.Duration
		left       int
	}{{Patience/2 - 1, gap, 3}, {Patience / 2, gap, 2}, {Patience - 1, gap, 2}, {Patience, gap, 1}, {2 * Patience, gap, 1}, {2 * Patience, 0, 0}} {
		before := l.Len()
		if refused := l.Expire(Patience, step.gap, start+step.after); l.Len() != step.left || len(refused) != before-step.left {
			t.Errorf("at %+v, %d were refused and %d are left", step, len(refused), l.Len())
		}
	}
}

// askedBack counts those of a refused backlog who are to return in each second.
func askedBack(backlog int, gap time.Duration) (counts [LongestAbsence / time.Second]int) {
	var l Line[int]
	join(&l, user(1, ReadCost), backlog)
	for _, r := range l.Expire(Patience, gap, start+Patience) {
		counts[r.RetryAfter/time.Second]++
	}
	return counts
}

func TestABacklogIsAskedBackNoFasterThanTheLineMoves(t *testing.T) {
	const perSecond = 1000
	if counts := askedBack(1500, time.Second/perSecond); slices.Max(counts[:]) > perSecond/2 {
		t.Errorf("they return in these numbers: %v", counts)
	}
	if counts := askedBack(10, time.Second/perSecond); counts[0] != 10 {
		t.Errorf("a few return in these numbers: %v", counts)
	}
	if counts := askedBack(100_000, time.Second/perSecond); slices.Max(counts[:]) > 100_000/5 {
		t.Errorf("more than there is time for return in these numbers: %v", counts)
	}
}

func TestInALongRushOnlyTheCallersThatCrowdAreTurnedAwayAtOnce(t *testing.T) {
	const gap, now = 10 * time.Millisecond, start + Patience
	var l Line[int]
	crowd := user(1, ReadCost)
	turnedAway := func(claim Claim, now time.Duration) bool {
		_, refused := l.TurnsAway(claim, Patience, gap, now)
		return refused
	}
	join(&l, crowd, 1000)
	if turnedAway(crowd, start) {
		t.Error("one was turned away before anybody had waited in vain")
	}
	l.Expire(Patience, gap, now)
	join(&l, crowd, 1000)
	buyer := crowd
	buyer.Priority = object.High
	if !turnedAway(crowd, now) || turnedAway(user(2, ReadCost), now) || turnedAway(buyer, now) {
		t.Error("the wrong ones are turned away")
	}
}
