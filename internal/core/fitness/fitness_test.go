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

// rounds describes each round of a proxy: how late it is, and how long the proxy ran and was queued since the last.
type rounds struct{ late, ran, queued time.Duration }

func (r rounds) play(count int) (p *Processor, dearReadings int) {
	now, ran, queued := time.Minute, time.Duration(0), time.Duration(0)
	p = &Processor{Clocks: Clocks{
		Ran:    func() time.Duration { return ran },
		Queued: func() time.Duration { dearReadings++; return queued },
	}}
	p.BeginRound(now, now)
	for range count {
		due := now + 20*ms
		now = due + r.late
		ran += r.ran
		queued += r.queued
		p.BeginRound(now, due)
	}
	return p, dearReadings
}

func TestOnlyRepeatedWaitsWithoutWorkAreStarvation(t *testing.T) {
	for name, c := range map[string]struct {
		rounds
		count         int
		starved, full bool
	}{
		"idle":                      {rounds{0, ms, 0}, 100, false, false},
		"busy":                      {rounds{200 * ms, 200 * ms, 0}, 100, false, true},
		"one of six on a core":      {rounds{130 * ms, 25 * ms, 125 * ms}, 100, false, true},
		"idle on a crowded core":    {rounds{20 * ms, ms, 20 * ms}, 100, false, false},
		"always ready, and prompt":  {rounds{0, 3 * ms, 17 * ms}, 100, false, false},
		"one long pause":            {rounds{10 * time.Second, ms, 0}, 1, false, false},
		"stutter":                   {rounds{80 * ms, 20 * ms, 0}, 20, true, false},
		"stutter on a crowded core": {rounds{80 * ms, 4 * ms, 16 * ms}, 20, true, false},
	} {
		if p, _ := c.play(c.count); p.Starved() != c.starved || p.Full() != c.full {
			t.Errorf("%s: starved is %v, and the delay %v", name, p.Starved(), p.Delay())
		}
	}
}

func TestAPunctualProxySeldomReadsTheDearClock(t *testing.T) {
	if _, readings := (rounds{ms, 10 * ms, ms}).play(100); readings > 10 {
		t.Errorf("it was read %d times in 100 rounds", readings)
	}
}

func TestTheWorseTheLossTheSoonerItShows(t *testing.T) {
	// showsAfter stops a proxy for some time in every 100 ms.
	showsAfter := func(stopped time.Duration) (passed time.Duration) {
		never := func() time.Duration { return 0 }
		p := Processor{Clocks: Clocks{Ran: never, Queued: never}}
		p.BeginRound(time.Minute, time.Minute)
		for !p.Starved() && passed < time.Minute {
			passed += 100 * ms
			p.BeginRound(time.Minute+passed, time.Minute+passed-stopped)
		}
		return passed
	}
	for stopped, want := range map[time.Duration]time.Duration{80 * ms: 500 * ms, 30 * ms: 2600 * ms, 15 * ms: time.Minute} {
		if got := showsAfter(stopped); got != want {
			t.Errorf("stops of %v show after %v, want %v", stopped, got, want)
		}
	}
}

func TestOnlyABusyProxySpacesItsPacketsAndByNoMoreThanItsDelay(t *testing.T) {
	for name, c := range map[string]struct {
		rounds
		least, most time.Duration
	}{
		"idle":               {rounds{0, ms, 0}, 0, 0},
		"half used":          {rounds{0, 10 * ms, 0}, 0, 0},
		"seven tenths used":  {rounds{0, 14 * ms, 0}, 5 * ms, 9 * ms},
		"nine tenths used":   {rounds{0, 18 * ms, 0}, 16 * ms, 18 * ms},
		"far behind":         {rounds{200 * ms, 220 * ms, 0}, 20 * ms, 20 * ms},
		"stopped, with room": {rounds{200 * ms, 20 * ms, 0}, 0, 0},
	} {
		if p, _ := c.play(100); p.Pace() < c.least || p.Pace() > c.most {
			t.Errorf("%s: the pace is %v, at a load of %d and a delay of %v", name, p.Pace(), p.Load(), p.Delay())
		}
	}
}

func TestAProxyWithSpareCoresSpacesItsPacketsLater(t *testing.T) {
	for ran, paced := range map[time.Duration]bool{15 * ms: false, 19 * ms: true} {
		p, _ := rounds{ran: ran}.play(100)
		if p.Clocks.Cores = 4; (p.Pace() > 0) != paced {
			t.Errorf("the pace is %v, at a load of %d", p.Pace(), p.Load())
		}
	}
}
