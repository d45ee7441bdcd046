package erasure

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

func (c *cluster) restart(i int) {
	c.start(i).catchUp(c.t.Context())
}

// Bug 1840. Some proxy of a large fleet may restart every minute, for hours.
func TestAProxyThatIsClearOfAnErasureStaysSoThroughARestart(t *testing.T) {
	c := newCluster(t)
	c.begin("k")
	c.now += kept
	c.proxies[1].service.agreedErasure(t.Context(), c.atlas)
	c.restart(1)
	c.proxies[1].hold(c.now)
	if !c.anyScrubs() {
		t.Error("all wait for a receipt that is younger than the erasure")
	}
}

func TestARestartForgetsNoReceiptThatAnErasureWaitsFor(t *testing.T) {
	const lead object.Millis = 200_000
	for name, holder := range map[string]int{"its own": 1, "one that it was told of": 0} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			date := c.now + lead
			c.proxies[holder].hold(date)
			id := c.begin("k")
			c.now += kept
			c.proxies[1].service.agreedErasure(t.Context(), c.atlas)
			c.proxies[holder].hold()
			c.proxies[1].hold(date)
			c.restart(1)
			c.expectReady(id, 0, id)
		})
	}
}
