package controller

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// orderAt plans one harmless command while the voters agree on the time, and returns why it is turned down.
func (f *fixture) orderAt(date, wall object.Millis) (problem string) {
	c, version := commands{env: f.env, news: f.news}, f.machine.Atlas.Version
	m := &wire.CommandRequest{Since: version, Command: &atlas.Command{RemoveEndpoint: "none", ID: uint64(version), Date: date}}
	m.ReplyTo.RequestID = uint64(version)
	c.add(m)
	f.agree(func(p *plan) {
		p.wall, p.reached = wall, wall
		c.carryOutNew(p)
	})
	return c.waiting[0].problem
}

func TestAJobWithAFastClockShutsOutNoOtherAdmin(t *testing.T) {
	f := newFixture()
	f.machine.Atlas.Past = noon
	for i := range object.Millis(2 * maxApplied) {
		f.orderAt(noon+50_000+i, noon)
	}
	if problem := f.orderAt(noon-10_000, noon); problem != "" {
		t.Error(problem)
	}
	for now := noon; now < noon+60_000; now += 500 { // and not when the job's dates come either
		if problem := f.orderAt(now, now); problem != "" {
			t.Fatalf("%d ms later: %s", now-noon, problem)
		}
	}
}

func TestABurstOfCommandsShutsOutNoAdminWhoseClockIsALittleSlow(t *testing.T) {
	f := newFixture()
	f.machine.Atlas.Past = noon
	for i := range object.Millis(2 * usualApplied) {
		f.orderAt(noon+i, noon+i)
	}
	if problem := f.orderAt(noon-30_000, noon+1000); problem != "" {
		t.Error(problem)
	}
}

func TestCommandsUnderClocksThatWereAheadShutOutNobodyAfterTheRepair(t *testing.T) {
	f := newFixture()
	f.machine.Atlas.Past = noon
	for i := range object.Millis(2 * usualApplied) {
		f.orderAt(noon+year+i, noon+year)
	}
	for i := range object.Millis(2 * maxApplied) {
		f.machine.Atlas.Past = noon + 1000*i
		if problem := f.orderAt(noon+1000*i, noon+1000*i); problem != "" {
			t.Fatal(problem)
		}
	}
}

func TestTheMemoryOfCommandsShrinksOnceTheirDatesHavePassed(t *testing.T) {
	f := newFixture()
	f.machine.Atlas.Past = noon
	for i := range object.Millis(2 * usualApplied) {
		f.orderAt(noon+i, noon)
	}
	f.machine.Atlas.Past = noon + year
	f.orderAt(noon+year, noon+year)
	if n := len(f.machine.Atlas.Applied); n != usualApplied {
		t.Errorf("%d commands are remembered", n)
	}
	if f.orderAt(noon, noon+year) == "" {
		t.Error("a date that was forgotten is taken")
	}
}

func TestAFullMemoryForgetsWrongDatesAsASpan(t *testing.T) {
	f := newFixture()
	f.machine.Atlas.Past, f.machine.Atlas.Format.InUse = noon, 3
	for i := range object.Millis(maxApplied + 10) {
		f.orderAt(noon+year+i, noon+year)
	}
	if problem := f.orderAt(noon, noon); problem != "" {
		t.Error(problem)
	}
	if f.orderAt(noon+year, noon+year) == "" {
		t.Error("a date that was forgotten is taken")
	}
}

func TestCommandsFromTheFarFutureLeaveRoomForAClockThatIsALittleFast(t *testing.T) {
	f := newFixture()
	f.machine.Atlas.Past = noon
	for i := range object.Millis(maxApplied) {
		f.orderAt(noon+year+i, noon)
	}
	if problem := f.orderAt(noon+8000, noon); problem != "" {
		t.Error(problem)
	}
	for i := range object.Millis(2 * maxApplied) {
		f.orderAt(noon+50_000+i, noon)
		if problem := f.orderAt(noon+i, noon); problem != "" {
			t.Fatalf("an admin with the right time is told: %s", problem)
		}
	}
}
