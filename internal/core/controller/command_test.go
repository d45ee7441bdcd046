package controller

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	noon = object.Millis(1_800_000_000_000)
	year = object.Millis(365 * 24 * 3_600_000)
)

func TestAClockThatIsAheadGivesNoLiveTokensNameAway(t *testing.T) {
	for reached, replaced := range map[object.Millis]bool{noon: false, noon + year: true} {
		f := newFixture()
		f.agree(func(p *plan) {
			p.next.Tokens = []atlas.Token{{Name: "shop", Hash: []byte("old"), Expires: noon + 1000}}
		})
		c := commands{env: f.env, news: f.news}
		c.add(&wire.CommandRequest{Since: f.machine.Atlas.Version, Command: &atlas.Command{AddToken: &atlas.Token{Name: "shop", Hash: []byte("new")}}})
		f.agree(func(p *plan) {
			p.wall, p.reached = noon+year, reached
			c.carryOutNew(p)
		})
		if hash := string(f.machine.Atlas.Tokens[0].Hash); (hash == "new") != replaced {
			t.Errorf("once the time has surely reached %d, the name is the %s token's", reached, hash)
		}
	}
}

// order plans one harmless command while the time seems to be wall, and returns it.
func (f *fixture) order(date, wall object.Millis) *command {
	c, version := commands{env: f.env, news: f.news}, f.machine.Atlas.Version
	m := &wire.CommandRequest{Since: version, Command: &atlas.Command{RemoveEndpoint: "none", ID: uint64(version), Date: date}}
	m.ReplyTo.RequestID = uint64(version)
	c.add(m)
	f.agree(func(p *plan) {
		p.wall = wall
		c.carryOutNew(p)
	})
	return c.waiting[0]
}

func TestForgettingACommandShutsOutNobodyWithTheRightTime(t *testing.T) {
	for name, test := range map[string]struct{ ahead, wall, past object.Millis }{
		"far ahead":              {year, noon, noon},
		"a little ahead":         {30_000, noon, noon},
		"the time may be later":  {year, noon + year, noon},
		"Past is behind as well": {year, noon + year, noon - year},
	} {
		f := newFixture()
		f.machine.Atlas.Past = test.past
		f.order(noon+test.ahead, noon)
		for i := range object.Millis(3 * maxApplied) {
			if cmd := f.order(noon+i, test.wall); cmd.version == 0 || cmd.problem != "" {
				t.Fatalf("%s: command %d is not carried out: %s", name, i, cmd.problem)
			}
		}
		if problem := f.orderAt(noon+test.ahead, noon+test.ahead); problem != "" {
			t.Errorf("%s: once that date has come, %s", name, problem)
		}
	}
}

// A date that is counted from Past could be days early, as after an outage.
func TestNoCommandIsCarriedOutWhileNothingBoundsTheTime(t *testing.T) {
	if cmd := newFixture().order(noon, 0); cmd.version != 0 {
		t.Error("the command is carried out")
	}
}

func TestIDsFromTheFutureGetHalfTheMemoryThoughTheTimeMayBeTheirs(t *testing.T) {
	f := newFixture()
	carriedOut := 0
	for i := range object.Millis(2 * maxApplied) {
		if f.order(noon+year+i, noon+year).problem == "" {
			carriedOut++
		}
	}
	if carriedOut != maxApplied/2 {
		t.Errorf("%d of them are carried out", carriedOut)
	}
	if cmd := f.order(noon, noon); cmd.problem != "" {
		t.Error(cmd.problem)
	}
}

// A refusal speaks for one attempt. Another with the same ID may still run, so a refused command leaves no date behind.
func TestACopyOfARefusedAttemptAtACommandNeverRunsThoughItIsForgotten(t *testing.T) {
	f := newFixture()
	m := &wire.CommandRequest{Since: f.machine.Atlas.Version, Command: &atlas.Command{RemoveIssuer: "login", By: []byte("unknown"), ID: 1 << 60, Date: noon}}
	deliver := func() []*command {
		c := commands{env: f.env, news: f.news}
		c.add(m)
		f.agree(func(p *plan) {
			p.wall = noon
			c.carryOutNew(p)
		})
		return c.waiting
	}
	if deliver()[0].problem == "" {
		t.Fatal("the test needs a command that is refused")
	}
	for i := range object.Millis(2 * maxApplied) {
		f.order(noon-2*maxApplied+i, noon)
	}
	if len(deliver()) > 0 {
		t.Error("the copy is judged anew")
	}
}
