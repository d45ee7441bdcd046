package node

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const noon, hour = object.Millis(1_800_000_000_000), object.Millis(3_600_000)

// hearing returns the clockSync of a proxy that has heard proxies 2 and up. The first clock is its own.
func hearing(f *fixture, clocks ...object.Millis) *clockSync {
	c := newClockSync(f.Env, clocks[0])
	for i, wall := range clocks[1:] {
		if wall != 0 {
			c.hear(object.ProxyID(i+2), wall)
		}
	}
	c.tick(clocks[0])
	return c
}

func TestEachRegionHasOneSayInTheClustersTime(t *testing.T) {
	if wall := hearing(newFixture(), noon-hour, noon-hour, noon, 0, noon).wall(); wall != noon {
		t.Errorf("two slow clocks in one region moved the time by %d ms", wall-noon)
	}
}

func TestATieLeavesBothTimesPossible(t *testing.T) {
	if c := hearing(newFixture(), noon-hour, 0, noon); c.wall() != noon-hour || c.latest() != noon {
		t.Errorf("the time is between %d and %d ms from noon", c.wall()-noon, c.latest()-noon)
	}
}

func TestASilentProxysClockStopsCounting(t *testing.T) {
	f := newFixture()
	c := hearing(f, noon, 0, noon-hour, 0, noon-hour)
	f.Now += clockLife + time.Second
	c.tick(noon)
	if c.wall() != noon || c.regions != 1 {
		t.Errorf("%d regions count, and the time is %d ms off", c.regions, c.wall()-noon)
	}
}

func TestTheAtlasKeepsTimeWhenAllClocksAreHeardLate(t *testing.T) {
	f := newFixture()
	f.View.Past = noon
	if latest := hearing(f, noon-hour, noon-hour, noon-hour, noon-hour, noon-hour).latest(); latest < noon {
		t.Errorf("it may be at most %d ms from noon, which has come", latest-noon)
	}
}
