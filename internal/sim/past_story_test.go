package sim

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestTheFirstProxysClockDoesNotSetTheClustersPast(t *testing.T) {
	t.Parallel()
	for _, wrong := range []time.Duration{9 * time.Hour, -24 * time.Hour} {
		c := New(Options{Seed: 1, Regions: 3, Proxies: 2})
		c.populate()
		c.machines[0].SetWallError(wrong)
		if err := c.Settle(settleLimit); err != nil {
			t.Fatal(err)
		}
		if lag := c.Wall() - c.atlas.Past; lag < 0 || lag > object.MaxLead {
			t.Errorf("with a clock that is off by %v, it is %d ms behind", wrong, lag)
		}
	}
}
