package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// admit lets requests in at some rate for ten seconds, and returns when that ends.
func admit(turns *Turns, perSecond int, now time.Duration) time.Duration {
	for range 10 * perSecond {
		now += time.Second / time.Duration(perSecond)
		turns.Count(now)
	}
	return now
}

// askedBack counts those of a refused backlog who are to return in each second.
func askedBack(turns *Turns, priority object.Priority, backlog int, now time.Duration) (counts [LongestAbsence / time.Second]int) {
	line := LastTurn{at: now + 1} // it has long been refusing
	for range backlog {
		counts[turns.Give(&line, priority, 0, now)/time.Second]++
	}
	return counts
}

func TestABacklogIsAskedBackAsFastAsRequestsAreLetIn(t *testing.T) {
	const perSecond = 1000
	refuse := func(backlog int) [LongestAbsence / time.Second]int {
		var turns Turns
		return askedBack(&turns, object.Normal, backlog, admit(&turns, perSecond, start))
	}
	if counts := refuse(5 * perSecond); slices.Max(counts[:]) > perSecond*11/10 || slices.Max(counts[6:]) > 0 {
		t.Errorf("they return in these numbers: %v", counts)
	}
	if counts := refuse(10); counts[0] != 10 {
		t.Errorf("a few return in these numbers: %v", counts)
	}
	if counts := refuse(100_000); slices.Max(counts[:]) > 100_000/5 {
		t.Errorf("more than there is time for return in these numbers: %v", counts)
	}
}

func TestTurnsFollowTheLatestPace(t *testing.T) {
	var turns Turns
	now := start
	for _, perSecond := range []int{4000, 1000, 4000} {
		now = admit(&turns, perSecond, now+time.Hour)
		if counts := askedBack(&turns, object.Normal, 3*perSecond, now); !near(float64(counts[0]), float64(perSecond), 0.1) {
			t.Errorf("at %d a second, they return in these numbers: %v", perSecond, counts)
		}
	}
}

func TestTheBacklogOfAnOutageIsNotAskedBackAtThePaceOfTheOutage(t *testing.T) {
	for _, perSecond := range []int{0, 5} {
		var turns Turns
		if counts := askedBack(&turns, object.Low, 3*fewestReturns, admit(&turns, perSecond, start)); !near(float64(counts[0]), fewestReturns, 0.1) {
			t.Errorf("at %d a second, they return in these numbers: %v", perSecond, counts)
		}
	}
}

func TestNobodyStaysAwayMuchLongerThanTheRefusalsHaveLasted(t *testing.T) {
	var turns Turns
	var line LastTurn
	for lasted := time.Duration(0); lasted < 10*time.Second; lasted += time.Second / (10 * fewestReturns) {
		if turn := turns.Give(&line, object.Low, 0, start+lasted); turn <= 0 || turn > lasted+firstAbsence || turn < lasted/2 {
			t.Fatalf("after %v one is asked back in %v", lasted, turn)
		}
	}
}

func TestSparingTurnsLeaveMostOfThePaceToOthers(t *testing.T) {
	const perSecond = 4000
	var turns Turns
	var line LastTurn
	var last time.Duration
	now := admit(&turns, perSecond, start)
	for range 5 * perSecond {
		last = turns.GiveSparingly(&line, object.Low, 0, now)
	}
	if !near(last.Seconds(), 30, 0.05) {
		t.Errorf("five seconds' worth return in %v", last)
	}
}

func TestABuyerIsAskedBackBeforeOthersAndBeforeSheGivesUp(t *testing.T) {
	const givesUpAfter = 30
	var turns Turns
	now := admit(&turns, 1000, start)
	others := askedBack(&turns, object.Normal, 100_000, now)
	buyers := askedBack(&turns, object.High, 100_000, now)
	if buyers[0] < others[0]*2/5 || slices.Max(buyers[givesUpAfter:]) > 0 {
		t.Errorf("buyers return in these numbers: %v, and others in these: %v", buyers, others)
	}
}

func TestACallerWhoIgnoresHerTurnsSendsNobodyElseFarAway(t *testing.T) {
	const greedy object.Caller = 7
	var turns Turns
	var line LastTurn
	for i := range 100_000 { // ten seconds
		now := start + time.Duration(i)*100*time.Microsecond
		turns.GiveSparingly(&line, object.Normal, greedy, now)
		if i%101 > 0 {
			continue
		}
		if turn := turns.GiveSparingly(&line, object.Normal, object.Caller(i), now); turn > time.Second {
			t.Fatalf("after %d refusals of one caller, another is asked back in %v", i, turn)
		}
	}
}

func TestACrowdsFirstTurnsKeepThePace(t *testing.T) {
	const perSecond = 125
	var turns Turns
	var line LastTurn
	var last time.Duration
	for shopper := range object.Caller(10 * perSecond) {
		last = turns.GiveSparingly(&line, object.Normal, shopper, start)
	}
	if !near(last.Seconds(), 10, 0.05) {
		t.Errorf("ten seconds' worth return in %v", last)
	}
}

func TestWhoeverIsRefusedAfterASurgeDoesNotGoBehindAllOfIt(t *testing.T) {
	const crowd = 20 * fewestReturns
	var turns Turns
	var line LastTurn
	for shopper := range object.Caller(crowd) {
		turns.GiveSparingly(&line, object.Normal, shopper, start)
	}
	for shopper := range object.Caller(200) {
		if turn := turns.GiveSparingly(&line, object.Normal, crowd+shopper, start+5*time.Second); turn > earlyWithin {
			t.Fatalf("shopper %d of a later stall is asked back in %v", shopper, turn)
		}
		if again := turns.GiveSparingly(&line, object.Normal, crowd+shopper, start+5*time.Second); again <= earlyWithin {
			t.Fatal("she asks before her turn, and gets another early one")
		}
	}
}
