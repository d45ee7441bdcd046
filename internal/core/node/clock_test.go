package node_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
)

func TestOneSlowClockInASmallIslandRefusesNoGoodID(t *testing.T) {
	c, err := sim.Start(sim.Options{Regions: 3, Proxies: 2})
	if err != nil {
		t.Fatal(err)
	}
	c.Machine("osaka-1").SetWallError(-time.Hour)
	island := append(c.In("osaka"), c.In("tokyo")...)
	c.Isolate(island...)
	c.Advance(4 * time.Second)
	answers := 0
	for _, m := range island {
		m.Submit(c.Write(map[object.Key]string{"k@osaka": "1"}), time.Second, func(a node.Answer) {
			if answers++; a.Outcome.Status == object.Invalid {
				t.Errorf("%s: %s", m, a.Outcome.Detail)
			}
		})
	}
	if c.Advance(3 * time.Second); answers != len(island) {
		t.Errorf("%d of %d operations ended", answers, len(island))
	}
}
