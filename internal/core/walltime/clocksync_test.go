package walltime

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/sim/envtest"
)

const noon, hour = object.Millis(1_800_000_000_000), object.Millis(3_600_000)

func telling(groups ...replica.Epoch) Heard { return Heard{groups: groups, InTouch: true} }

// hearing returns the Clock of a proxy whose own clock is an hour slow, and whose groups have some times.
func hearing(f *envtest.Proxy, times ...object.Millis) *Clock {
	var epochs []replica.Epoch
	for _, wall := range times {
		epochs = append(epochs, replica.EpochOf(wall, f.Now))
	}
	c := New(f.Env, &replica.Host{Wall: noon - hour})
	c.follow(telling(epochs...))
	return c
}

func TestEachGroupHasOneSayInTheClustersTime(t *testing.T) {
	if wall := hearing(envtest.New(), noon-hour, noon, noon).Wall(); wall != noon {
		t.Errorf("one slow group moved the time by %d ms", wall-noon)
	}
}

func TestATieLeavesBothTimesPossible(t *testing.T) {
	if c := hearing(envtest.New(), noon-hour, noon); c.Wall() != noon-hour || c.Latest() != noon {
		t.Errorf("the time is between %d and %d ms from noon", c.Wall()-noon, c.Latest()-noon)
	}
}

// The proxy's own clock is slow, and so agrees with the earlier time.
func TestATimeThatGoesBackIsBelievedIfItLastsOrALeaderHasPutItBack(t *testing.T) {
	for setBack, ticks := range map[bool]int{true: 1, false: mostDoubts + 1} {
		f := envtest.New()
		f.Now += time.Minute
		c := hearing(f, noon)
		heard := telling(replica.EpochOf(noon-hour, f.Now))
		heard.setBack = setBack
		for range ticks {
			if c.Wall() != noon {
				t.Fatal("the time has gone back too soon")
			}
			c.follow(heard)
		}
		if c.Wall() != noon-hour {
			t.Errorf("the time has not gone back in %d ticks", ticks)
		}
	}
}

func TestLinksThatStaySlowDoNotPutTheTimeBack(t *testing.T) {
	f := envtest.New()
	c := hearing(f, noon)
	for range 3 * mostDoubts {
		c.follow(Heard{groups: []replica.Epoch{replica.EpochOf(noon-10_000, f.Now)}})
	}
	if c.Wall() != noon {
		t.Errorf("the time has gone back by %d ms", noon-c.Wall())
	}
}

func TestAProxyThatHearsNoGroupCountsOn(t *testing.T) {
	f := envtest.New()
	c := hearing(f, noon)
	f.Now += time.Hour
	c.follow(telling())
	if c.Wall() != noon+hour {
		t.Errorf("the time is %d ms off", c.Wall()-noon-hour)
	}
}

func TestTheAtlasKeepsTimeWhenAllClocksAreHeardLate(t *testing.T) {
	f := envtest.New()
	f.View.Past = noon
	if latest := hearing(f, noon-hour, noon-hour, noon-hour).Latest(); latest < noon {
		t.Errorf("it may be at most %d ms from noon, which has come", latest-noon)
	}
}

func TestATimeThatGoesBackIsDoubtedForAWhile(t *testing.T) {
	e := &env.Env{Now: time.Minute}
	c := New(e, &replica.Host{Wall: noon})
	c.follow(telling(replica.EpochOf(noon, e.Now)))
	heldUp := telling(replica.EpochOf(noon-10_000, e.Now))
	for i := range mostDoubts {
		if c.follow(heldUp); c.Wall() != noon {
			t.Fatalf("after %d ticks the time has gone back by %d ms", i+1, noon-c.Wall())
		}
	}
	if c.follow(heldUp); c.Wall() == noon {
		t.Error("the groups are never believed")
	}
}

// After a pause the groups tell the time from before it.
func TestTheLatestTimeRunsOnFromTheAtlassThoughTheGroupsTellAnOldOne(t *testing.T) {
	f := envtest.New()
	f.View.Past = noon
	f.Adopt(f.View)
	f.Now += time.Hour
	if latest := hearing(f, noon).Latest(); latest != noon+hour {
		t.Errorf("an hour after noon, it may be %d ms after noon at the latest", latest-noon)
	}
}
