package operations

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
)

// slowCore tells the time only when a test gives it one.
type slowCore struct {
	Backend
	walls chan object.Millis
}

func (c slowCore) Stats() node.Stats { return node.Stats{Wall: <-c.walls} }

func TestTheClockCountsOnWhileTheCoreIsHeldUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		core := slowCore{walls: make(chan object.Millis, 1)}
		c := &Clock{backend: core}
		if got := c.Now(); got != object.Millis(time.Now().UnixMilli()) {
			t.Errorf("before the core has run it is %d", got)
		}
		core.walls <- 5000
		synctest.Wait()
		time.Sleep(2 * time.Second)
		if got, want := c.Now(), 7000+object.Millis(clockTimeout.Milliseconds()); got != want {
			t.Errorf("without the core it is %d, want %d", got, want)
		}
		core.walls <- 90_000
		synctest.Wait()
		if got := c.Now(); got != 90_000 {
			t.Errorf("after the core has answered it is %d", got)
		}
	})
}

func TestTheClockAsksTheCoreAfterAFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		core := slowCore{walls: make(chan object.Millis, 1)}
		c := &Clock{backend: core}
		core.walls <- 5000
		c.Now()
		c.last.Load().machine -= 10_000
		core.walls <- 15_000
		if got := c.Now(); got != 15_000 {
			t.Errorf("it is %d", got)
		}
	})
}
