package admission

import (
	"math"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// rush runs a line that moves up once a millisecond, for 20 s. A service always has requests in it, and
// users who each ask once arrive at some multiple of its pace. It counts the turns of the last 10 s.
func rush(usersPerTurn int) (services, users int) {
	const gap, turns = time.Millisecond, 20_000
	var l Line[int]
	service := Waiter[int]{Claim: Claim{Priority: object.Normal, Caller: 0, Cost: WriteCost}, Deadline: math.MaxInt64}
	callers := object.Caller(0)
	for turn := range turns {
		now := start + time.Duration(turn)*gap
		if !l.TurnsAway(service.Claim, Target, gap, now) {
			service.Since = now
			l.Add(service)
		}
		for range usersPerTurn {
			callers++
			l.Add(Waiter[int]{Claim: user(callers, WriteCost), Since: now, Deadline: math.MaxInt64})
		}
		if next := l.Next(); turn >= turns/2 && next.User {
			users++
		} else if turn >= turns/2 {
			services++
		}
		if turn%50 == 0 {
			l.Expire(Patience, false, now)
		}
	}
	return services, users
}

func TestACrowdOfUsersKeepsItsHalfBesideAService(t *testing.T) {
	for _, usersPerTurn := range []int{1, 2, 4} {
		if services, users := rush(usersPerTurn); !near(float64(users), float64(services), 0.2) {
			t.Errorf("with %d users for each turn, the service had %d turns and the users %d", usersPerTurn, services, users)
		}
	}
}

func TestARequestDoesNotInheritThePlaceOfACheaperOne(t *testing.T) {
	var l Line[int]
	join(&l, user(1, WriteCost), 100)
	l.Add(Waiter[int]{Claim: user(2, WriteCost), Since: start, Deadline: start}) // a decoy with a tiny timeout
	join(&l, user(2, 500*WriteCost), 1)
	l.Expire(Patience, false, start)
	if served := serve(&l, 100); served[2] > 0 {
		t.Errorf("a request that costs 500 writes went within the first 100 turns: %v", served)
	}
}
