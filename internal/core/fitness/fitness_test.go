package fitness

import (
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// lapse notes one symptom, and returns how long the proxy then takes to be fit.
func lapse(r *Record, now *time.Duration) time.Duration {
	r.Note(SlowLinks, *now)
	began := *now
	for r.Note("", *now); r.Level() != Fit; r.Note("", *now) {
		*now += time.Second
	}
	return *now - began
}

func TestProbationDoublesWithEachRelapseAndIsForgotten(t *testing.T) {
	var r Record
	now := time.Minute
	var got []time.Duration
	for _, fitFor := range []time.Duration{0, time.Second, time.Second, time.Second, time.Second, 2 * time.Minute, 24 * time.Hour} {
		now += fitFor
		got = append(got, lapse(&r, &now)/time.Second)
	}
	if want := []time.Duration{5, 10, 20, 40, 40, 20, 5}; !slices.Equal(got, want) {
		t.Errorf("the probations took %d seconds, want %d", got, want)
	}
}

func TestASymptomOnProbationStartsItAgainWithoutLengtheningIt(t *testing.T) {
	var r Record
	now := time.Minute
	r.Note(Starved, now)
	r.Note("", now)
	now += minProbation - time.Second
	if got := lapse(&r, &now); got != minProbation {
		t.Errorf("it took %v", got)
	}
}

func TestAProxyGivesNoticeBeforeItYields(t *testing.T) {
	for symptom, wait := range map[Symptom]time.Duration{SlowLinks: notice, SlowDisk: notice, Starved: starvedNotice} {
		var r Record
		r.Note(symptom, time.Minute)
		if r.MustYield(time.Minute+wait-1) || !r.MustYield(time.Minute+wait) {
			t.Errorf("%s: it did not wait for exactly the notice", symptom)
		}
		r.Note("", time.Minute+wait)
		if r.MustYield(time.Hour) {
			t.Errorf("%s: it yields on probation", symptom)
		}
	}
}

func TestLinksAreSlowOnlyIfEveryAnswerIsLate(t *testing.T) {
	for name, c := range map[string]struct {
		promptEvery int // probes
		slow        bool
	}{"all are prompt": {1, false}, "one in ten is prompt": {10, false}, "none is prompt": {1000, true}} {
		var l Links
		slow := false
		for now := time.Minute; now < 2*time.Minute; now += 50 * ms {
			if turn, due := l.Probe(now); due && turn%c.promptEvery == 0 {
				l.Answered(110*ms, 100*ms, now)
			} else if due {
				l.Answered(200*ms, 100*ms, now)
			}
			slow = slow || l.Slow(now)
		}
		if slow != c.slow {
			t.Errorf("%s: slow is %v", name, slow)
		}
	}
}

func TestAProxyThatHasHeardNoOtherRegionYetIsNotJudged(t *testing.T) {
	var l Links
	if l.Slow(time.Hour) {
		t.Error("the first region of a new cluster would be unfit")
	}
}

func TestOnlyRepeatedWaitsWithoutWorkAreStarvation(t *testing.T) {
	for name, c := range map[string]struct {
		late, work time.Duration // in each round
		rounds     int
		starved    bool
	}{
		"idle":           {0, ms, 100, false},
		"busy":           {200 * ms, 200 * ms, 100, false},
		"one long pause": {10 * time.Second, ms, 1, false},
		"stutter":        {80 * ms, 20 * ms, 20, true},
	} {
		now, used := time.Minute, time.Duration(0)
		p := Processor{Clock: func() time.Duration { return used }}
		p.BeginRound(now, now)
		for range c.rounds {
			due := now + 20*ms
			now = due + c.late
			used += c.work
			p.BeginRound(now, due)
		}
		if p.Starved() != c.starved {
			t.Errorf("%s: starved is %v", name, p.Starved())
		}
	}
}

func TestTheWorseTheLossTheSoonerItShows(t *testing.T) {
	// showsAfter stops a proxy for some time in every 100 ms.
	showsAfter := func(stopped time.Duration) (passed time.Duration) {
		p := Processor{Clock: func() time.Duration { return 0 }}
		p.BeginRound(time.Minute, time.Minute)
		for !p.Starved() && passed < time.Minute {
			passed += 100 * ms
			p.BeginRound(time.Minute+passed, time.Minute+passed-stopped)
		}
		return passed
	}
	for stopped, want := range map[time.Duration]time.Duration{80 * ms: 500 * ms, 30 * ms: 3 * time.Second, 15 * ms: time.Minute} {
		if got := showsAfter(stopped); got != want {
			t.Errorf("stops of %v show after %v, want %v", stopped, got, want)
		}
	}
}
