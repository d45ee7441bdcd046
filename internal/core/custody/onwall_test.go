package custody

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
)

// groupTime is a group whose voters agree on a time.
type groupTime object.Millis

func (g groupTime) Wall() (object.Millis, bool) { return object.Millis(g), true }

func TestAPermitEndsByTheEarlierOfItsShelfsTimeAndItsProxys(t *testing.T) {
	const start, now, end = 1_000_000_000, time.Minute, time.Minute + 10*time.Second
	a := &atlas.Atlas{}
	a.Format.InUse = format.Newest
	e := &env.Env{View: &atlas.View{Atlas: a}, Now: now, WallAtZero: start}
	for shelfAhead, want := range map[object.Millis]object.Millis{0: start + 70_000, 600_000: start + 70_000, -5000: start + 65_000} {
		if got := OnWall(e, groupTime(start+60_000+shelfAhead), end); got != want {
			t.Errorf("with the shelf's clocks %d ms ahead, it ends %d ms late", shelfAhead, got-want)
		}
	}
}
