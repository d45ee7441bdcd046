package fitness

import (
	"testing"
	"time"
)

func TestRoundsAreSpacedOnlyUnderAHeavyLoad(t *testing.T) {
	for name, c := range map[string]struct {
		ran, queued time.Duration // in each 100
		cores       int
		want        time.Duration
	}{
		"the usual load":       {30, 10, 1, 0},
		"a shared machine":     {25, 45, 2, 0},
		"a shared core":        {50, 50, 1, 24 * time.Millisecond},
		"half of one core":     {50, 0, 1, 0},
		"most of one core":     {65, 0, 1, 6 * time.Millisecond},
		"one busy core of one": {90, 0, 1, 24 * time.Millisecond},
		"one busy core of two": {90, 0, 2, 0},
		"two busy of many":     {180, 0, 32, 24 * time.Millisecond},
		"a crowded machine":    {15, 85, 2, 24 * time.Millisecond},
	} {
		var p pacer
		const windows = 20
		for i := range time.Duration(windows + 1) {
			p.endWindow(100, i*c.ran, i*c.queued, c.cores, 0)
		}
		if p.gap().Round(10*time.Microsecond) != c.want {
			t.Errorf("%s: a gap of %v", name, p.gap())
		}
		if p.endWindow(100, windows*c.ran, windows*c.queued, c.cores, 0); p.gap() != 0 {
			t.Errorf("%s: a gap of %v after an idle window", name, p.gap())
		}
	}
}

// The figures are those of the median proxy on rented machines in a sale.
func TestAWaitForAProcessorSpacesNothingOnAMachineWithIdleTime(t *testing.T) {
	for name, c := range map[string]struct {
		idle   time.Duration // in each 100
		cores  int
		spaced bool
	}{
		"an idle machine":   {60, 8, false},
		"a crowded machine": {10, 8, true},
		"perhaps a quota":   {60, 2, true},
	} {
		var now time.Duration
		h := Host{Clock: func() MachineTime { return MachineTime{Busy: now * (100 - c.idle) / 100, Idle: now * c.idle / 100} }}
		p := Processor{Clocks: Clocks{Ran: func() time.Duration { return now * 72 / 100 }, Queued: func() time.Duration { return now * 66 / 100 }, Cores: c.cores}}
		for ; now < 5*time.Second; now += ms {
			h.Tick(now, false)
			p.Spare = h.Spare()
			p.BeginRound(now, now)
		}
		if p.Gap() > 0 != c.spaced || p.Pace() > 0 != c.spaced {
			t.Errorf("%s: rounds are %v apart, and packets %v", name, p.Gap(), p.Pace())
		}
	}
}
