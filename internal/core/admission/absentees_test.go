package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// overload offers a line twice what it serves for ten seconds, and returns the sorted waits. Whoever is refused returns as the clients do.
func overload(claimOf func(n int) Claim) (waits []time.Duration) {
	const gap, offered = 10 * time.Millisecond, 2000
	var l Line[int]
	var absent Absentees
	due := func(n int) time.Duration { return start + time.Duration(n/2)*gap }
	jitter := rand.New(rand.NewPCG(1, 2))
	coming := map[time.Duration][]int{}
	for n := range offered {
		coming[due(n)] = append(coming[due(n)], n)
	}
	for now := start; len(waits) < offered; now += gap {
		refuse := func(w Waiter[int]) {
			away := l.Hopeless(w.Claim)
			absent.Add(w.Claim, w.Since, now+away)
			back := now + away.Truncate(time.Second) + time.Second + gap*time.Duration(jitter.IntN(100))
			coming[back] = append(coming[back], w.Request)
		}
		for _, n := range coming[now] {
			w := Waiter[int]{Claim: claimOf(n), Since: now, Deadline: now + time.Minute, Request: n}
			if w.Age = absent.Age(w.Claim, now); l.TurnsAway(w.Claim, Patience/2, gap, now) {
				refuse(w)
			} else {
				l.Add(w)
			}
		}
		if l.Len() > 0 {
			next := l.Next()
			absent.Remove(next.Claim)
			waits = append(waits, now-due(next.Request))
		}
		for _, w := range l.Expire(Patience, false, now) {
			refuse(w)
		}
		absent.Tick(now)
	}
	slices.Sort(waits)
	return waits
}

// In strict order of age, the last would wait ten seconds.
func TestABacklogIsServedOldestFirst(t *testing.T) {
	for name, claimOf := range map[string]func(int) Claim{
		"users":     func(n int) Claim { return user(object.Caller(n), WriteCost) },
		"a service": func(n int) Claim { return Claim{Cost: WriteCost, Operation: object.NewOpID(object.Millis(n), 0, 0)} },
	} {
		if longest := slices.Max(overload(claimOf)); longest > 13*time.Second {
			t.Errorf("%s waited up to %v", name, longest)
		}
	}
}

func TestUsersWhoComeDuringAStallKeepTheirOrder(t *testing.T) {
	var l Line[int]
	for n := range 100 {
		l.Add(Waiter[int]{Claim: user(object.Caller(n), WriteCost), Since: start + time.Duration(n), Request: n})
	}
	for want := range 100 {
		if got := l.Next().Request; got != want {
			t.Fatalf("turn %d went to %d", want, got)
		}
	}
}

func TestAUsersRefusalsEarnHerOnlyOneEarlyTurn(t *testing.T) {
	var absent Absentees
	claims := []Claim{user(1, WriteCost), user(1, WriteCost)}
	for n := range claims {
		claims[n].Operation = object.NewOpID(object.Millis(n), 0, 0)
		absent.Add(claims[n], start, start)
	}
	if age := absent.Age(claims[0], start+time.Second); age != time.Second {
		t.Errorf("she returned with an age of %v", age)
	}
	absent.Remove(claims[0])
	if age := absent.Age(claims[1], start+time.Second); age != 0 {
		t.Errorf("her second request has an age of %v", age)
	}
}

func TestAbsenteesAreBoundedInNumberAndTime(t *testing.T) {
	var absent Absentees
	for n := range 2 * mostAbsentees {
		absent.Add(user(object.Caller(n), ReadCost), start, start)
	}
	kept, late := len(absent.all), absent.Age(user(0, ReadCost), start+lateness)
	absent.Tick(start + lateness)
	if kept != mostAbsentees || late != 0 || absent.all != nil {
		t.Errorf("%d were kept, one who came late had an age of %v, and %d are left", kept, late, len(absent.all))
	}
}
