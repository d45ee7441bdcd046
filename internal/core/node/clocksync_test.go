package node

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
)

const noon, hour = object.Millis(1_800_000_000_000), object.Millis(3_600_000)

func telling(groups ...replica.Epoch) heardTimes { return heardTimes{groups: groups, inTouch: true} }

// hearing returns the clockSync of a proxy whose own clock is an hour slow, and whose groups have some times.
func hearing(f *fixture, times ...object.Millis) *clockSync {
	var epochs []replica.Epoch
	for _, wall := range times {
		epochs = append(epochs, replica.EpochOf(wall, f.Now))
	}
	c := newClockSync(f.Env, noon-hour)
	c.tick(telling(epochs...))
	return c
}

func TestEachGroupHasOneSayInTheClustersTime(t *testing.T) {
	if wall := hearing(newFixture(), noon-hour, noon, noon).wall(); wall != noon {
		t.Errorf("one slow group moved the time by %d ms", wall-noon)
	}
}

func TestATieLeavesBothTimesPossible(t *testing.T) {
	if c := hearing(newFixture(), noon-hour, noon); c.wall() != noon-hour || c.latest() != noon {
		t.Errorf("the time is between %d and %d ms from noon", c.wall()-noon, c.latest()-noon)
	}
}

// The proxy's own clock is slow, and so agrees with the earlier time.
func TestATimeThatGoesBackIsBelievedIfItLastsOrALeaderHasPutItBack(t *testing.T) {
	for setBack, ticks := range map[bool]int{true: 1, false: mostDoubts + 1} {
		f := newFixture()
		f.Now += time.Minute
		c := hearing(f, noon)
		heard := telling(replica.EpochOf(noon-hour, f.Now))
		heard.setBack = setBack
		for range ticks {
			if c.wall() != noon {
				t.Fatal("the time has gone back too soon")
			}
			c.tick(heard)
		}
		if c.wall() != noon-hour {
			t.Errorf("the time has not gone back in %d ticks", ticks)
		}
	}
}

func TestLinksThatStaySlowDoNotPutTheTimeBack(t *testing.T) {
	f := newFixture()
	c := hearing(f, noon)
	for range 3 * mostDoubts {
		c.tick(heardTimes{groups: []replica.Epoch{replica.EpochOf(noon-10_000, f.Now)}})
	}
	if c.wall() != noon {
		t.Errorf("the time has gone back by %d ms", noon-c.wall())
	}
}

func TestAProxyThatHearsNoGroupCountsOn(t *testing.T) {
	f := newFixture()
	c := hearing(f, noon)
	f.Now += time.Hour
	c.tick(telling())
	if c.wall() != noon+hour {
		t.Errorf("the time is %d ms off", c.wall()-noon-hour)
	}
}

func TestTheAtlasKeepsTimeWhenAllClocksAreHeardLate(t *testing.T) {
	f := newFixture()
	f.View.Past = noon
	if latest := hearing(f, noon-hour, noon-hour, noon-hour).latest(); latest < noon {
		t.Errorf("it may be at most %d ms from noon, which has come", latest-noon)
	}
}

func TestATimeThatGoesBackIsDoubtedForAWhile(t *testing.T) {
	e := &env.Env{Now: time.Minute}
	c := newClockSync(e, noon)
	c.tick(telling(replica.EpochOf(noon, e.Now)))
	heldUp := telling(replica.EpochOf(noon-10_000, e.Now))
	for i := range mostDoubts {
		if c.tick(heldUp); c.wall() != noon {
			t.Fatalf("after %d ticks the time has gone back by %d ms", i+1, noon-c.wall())
		}
	}
	if c.tick(heldUp); c.wall() == noon {
		t.Error("the groups are never believed")
	}
}

// After a pause the groups tell the time from before it.
func TestTheLatestTimeRunsOnFromTheAtlassThoughTheGroupsTellAnOldOne(t *testing.T) {
	f := newFixture()
	f.View.Past = noon
	f.Adopt(f.View)
	f.Now += time.Hour
	if latest := hearing(f, noon).latest(); latest != noon+hour {
		t.Errorf("an hour after noon, it may be %d ms after noon at the latest", latest-noon)
	}
}
