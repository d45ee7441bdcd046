package fitness

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// spell is a time in which a machine is busy and stolen from, in percent of all its time.
type spell struct {
	length       time.Duration
	busy, stolen time.Duration
	full         bool
	neighbours   []Percent
}

// play returns a host after some spells, and how often it changed its verdict.
func play(spells ...spell) (h *Host, changes int) {
	var total MachineTime
	var now time.Duration
	h = &Host{Clock: func() MachineTime { return total }}
	const step = 100 * time.Millisecond
	for _, s := range spells {
		for range s.length / step {
			now += step
			total.Busy += step * s.busy / 100
			total.Stolen += step * s.stolen / 100
			total.Idle += step * (100 - s.busy - s.stolen) / 100
			for id, stolen := range s.neighbours {
				h.Heard(object.ProxyID(id), stolen, now)
			}
			was := h.Starved()
			h.Tick(now, s.full)
			if h.Starved() != was {
				changes++
			}
		}
	}
	return h, changes
}

func TestAHostStarvesAProxyThatIsShortOfTimeAndWorseOffThanItsNeighbours(t *testing.T) {
	const long = 20 * time.Second
	good := []Percent{3, 8, 12}
	bad, calm := spell{long, 56, 37, false, good}, spell{long, 56, 4, false, good}
	for name, c := range map[string]struct {
		spells  []spell
		changes int
	}{
		"a bad host":                      {[]spell{calm, bad}, 1},
		"one full thread on a bad host":   {[]spell{{long, 25, 25, true, good}}, 1},
		"with two more on its machine":    {[]spell{{long, 56, 37, false, []Percent{39, 39, 5}}}, 1},
		"time to spare":                   {[]spell{{long, 28, 45, false, good}}, 0},
		"its own load":                    {[]spell{{long, 90, 10, true, good}}, 0},
		"all hosts are bad":               {[]spell{{long, 56, 37, true, []Percent{30, 35, 45}}}, 0},
		"all but one are":                 {[]spell{{long, 56, 37, true, []Percent{0, 30, 35, 45}}}, 0},
		"no neighbour":                    {[]spell{{long, 56, 37, true, nil}}, 0},
		"neighbours that fell silent":     {[]spell{calm, {NewsLasts, 56, 4, false, nil}, {long, 56, 37, true, nil}}, 0},
		"a burst":                         {[]spell{calm, {time.Second, 20, 80, true, good}, calm}, 0},
		"relieved, on the same host":      {[]spell{bad, {3 * restFor, 40, 15, false, good}}, 1},
		"a lull":                          {[]spell{bad, {2 * time.Second, 56, 0, false, good}, bad}, 1},
		"the host gets better":            {[]spell{bad, calm}, 2},
		"a short rest on the same host":   {[]spell{bad, {long, 10, 10, false, good}}, 1},
		"a long rest on the same host":    {[]spell{bad, {2 * restFor, 10, 10, false, good}}, 2},
		"the count of stolen time shrank": {[]spell{calm, {long, 100, -10, true, good}}, 0},
	} {
		if _, changes := play(c.spells...); changes != c.changes {
			t.Errorf("%s: the verdict changed %d times, want %d", name, changes, c.changes)
		}
	}
}

func TestAStarvedProxyIsOverrunOnlyIfItStaysFullAndNotForLong(t *testing.T) {
	good := []Percent{5}
	full, short := spell{3 * time.Second, 56, 37, true, good}, spell{3 * time.Second, 56, 37, false, good}
	stall := spell{hostWindow, 56, 37, true, good}
	for name, c := range map[string]struct {
		spells []spell
		want   bool
	}{
		"before it could hand anything over": {[]spell{full}, false},
		"full now and then":                  {[]spell{full, short, stall, short, stall, short, stall, short, stall}, false},
		"still full":                         {[]spell{full, full}, true},
		"just rid of its clients":            {[]spell{full, full, short}, true},
		"long rid of them":                   {[]spell{full, full, short, short, short, short}, false},
	} {
		if h, _ := play(c.spells...); !h.Starved() || h.Overrun() != c.want {
			t.Errorf("%s: starved is %t, and overrun %t", name, h.Starved(), h.Overrun())
		}
	}
}
