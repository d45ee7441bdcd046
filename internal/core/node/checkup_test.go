package node

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/fitness"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/envtest"
)

func TestAnUnfitProxyIsReplaceableOnlyByAFitNeighbourHoweverLateItHearsOfIt(t *testing.T) {
	f := newFixture()
	c := checkup{env: f.Env}
	c.tick(true)
	pinged := f.Now
	f.Now += 2 * time.Second
	c.onPong(2, &wire.Pong{Stamp: pinged})
	c.onPong(3, &wire.Pong{Stamp: pinged, Fit: true})
	if c.replaceable() {
		t.Error("an unfit neighbour or another region counted")
	}
	c.onPong(2, &wire.Pong{Stamp: pinged, Fit: true})
	if !c.replaceable() {
		t.Error("a late pong did not count")
	}
}

func TestAnUnfitProxyThatHearsNothingForASecondStaysReplaceable(t *testing.T) {
	f := newFixture()
	c := checkup{env: f.Env}
	c.tick(true)
	f.Now += 2 * time.Second
	c.onPong(2, &wire.Pong{Stamp: f.Now, Fit: true})
	f.Now += 1500 * time.Millisecond
	if !c.replaceable() {
		t.Error("it would be a relay again, just when it is furthest behind")
	}
	c.onPong(2, &wire.Pong{Stamp: f.Now})
	if c.replaceable() {
		t.Error("it has heard that its neighbour is no longer fit")
	}
}

// queueFor has requests for hot objects wait, or none, for some time.
func (c *checkup) queueFor(length time.Duration, waits bool) {
	for end := c.env.Now + length; c.env.Now < end; {
		c.env.Now += 50 * time.Millisecond
		c.noteQueue(waits)
	}
}

func TestAProxyIsBackloggedByAnUnbrokenQueueAndForAWhileAfterIt(t *testing.T) {
	f := newFixture()
	c := checkup{env: f.Env}
	const brief = backloggedAfter * 50 * time.Millisecond
	for i, step := range []struct {
		length      time.Duration
		waits, want bool
	}{
		{time.Second, false, false}, {brief, true, false},
		{time.Millisecond, false, false}, {brief, true, false}, {time.Millisecond, true, true},
		{env.BackloggedFor - time.Second, false, true}, {time.Second, false, false},
	} {
		c.queueFor(step.length, step.waits)
		if f.Backlogged != step.want {
			t.Errorf("after step %d, backlogged is %t", i, f.Backlogged)
		}
	}
}

func TestAQueueThatAStallLeftIsNoBacklog(t *testing.T) {
	f := newFixture()
	c := checkup{env: f.Env}
	c.queueFor(time.Second, false)
	for range 2 {
		f.Now += time.Second
		c.noteQueue(true)
	}
	if f.Backlogged {
		t.Error("it is backlogged")
	}
}

func TestABackloggedProxyDivertsOnlyWhileANeighbourHasRoom(t *testing.T) {
	f := newFixture()
	c := checkup{env: f.Env}
	expect := func(want bool, when string) {
		t.Helper()
		if c.diverts() != want {
			t.Errorf("%s, diverts is %t", when, !want)
		}
	}
	c.onPong(2, &wire.Pong{Stamp: f.Now, Fit: true})
	expect(false, "with no backlog")
	c.queueFor(fitness.NewsLasts, true)
	expect(false, "with only old news of its neighbour")
	c.onPong(2, &wire.Pong{Stamp: f.Now, Fit: true, Full: true})
	c.onPong(2, &wire.Pong{Stamp: f.Now, Fit: true, Delay: roomyBelow})
	expect(false, "with a full neighbour")
	c.onPong(2, &wire.Pong{Stamp: f.Now})
	expect(false, "with an unfit neighbour")
	c.onPong(3, &wire.Pong{Stamp: f.Now, Fit: true})
	expect(false, "with room in another region")
	c.onPong(2, &wire.Pong{Stamp: f.Now, Fit: true})
	expect(true, "with room next door")
}

func TestOnABadHostACrowdedGateSendsClientsAwayThoughRoundsAreShort(t *testing.T) {
	for _, crowded := range []bool{false, true} {
		f := newFixture()
		f.Crowded = crowded
		clock := func() fitness.MachineTime { return fitness.MachineTime{Busy: f.Now / 2, Stolen: f.Now / 2} }
		c := checkup{env: f.Env, host: fitness.Host{Clock: clock}}
		for range 100 {
			f.Now += 50 * time.Millisecond
			c.onPong(2, &wire.Pong{Stamp: f.Now, Fit: true})
			c.tick(false)
		}
		if c.record.Symptom() != fitness.BadHost || c.diverts() != crowded {
			t.Errorf("crowded is %t, its symptom %q, and diverts %t", crowded, c.record.Symptom(), c.diverts())
		}
	}
}

func TestOnlyABackloggedProxyAsksAYoungerNeighbourForRoom(t *testing.T) {
	const younger = 2
	for _, waits := range []bool{false, true} {
		f := newFixture()
		c := checkup{env: f.Env}
		for range 3 {
			c.queueFor(time.Second, waits)
			c.tick(false)
		}
		if asked := slices.ContainsFunc(f.Sent, func(s envtest.Sent) bool { return s.To == younger }); asked != waits {
			t.Errorf("backlogged is %t, and it sent %v", f.Backlogged, f.Sent)
		}
	}
}

func TestAProxyWithAQueueDoesNotBlameItsLinks(t *testing.T) {
	f := newFixture()
	c := checkup{env: f.Env}
	c.onPong(3, &wire.Pong{Stamp: f.Now})
	for _, waits := range []bool{true, false} {
		for range 40 {
			c.queueFor(time.Millisecond, waits)
			c.tick(false)
		}
		if unfit := c.record.Symptom() == fitness.SlowLinks; unfit == waits {
			t.Errorf("requests wait: %t; unfit: %t", waits, unfit)
		}
	}
}
