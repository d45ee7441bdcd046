package sim

import (
	"time"

	"github.com/halden-market/fletch/internal/core/fitness"
)

// hostClock is what a machine's kernel says of its processors. The zero value says that they are always idle.
type hostClock struct {
	busy, stolen float64 // shares of all time
	total        fitness.MachineTime
	readAt       time.Duration
}

func (c *hostClock) read(now time.Duration) fitness.MachineTime {
	passed := float64(now - c.readAt)
	c.readAt = now
	c.total.Busy += time.Duration(c.busy * passed)
	c.total.Stolen += time.Duration(c.stolen * passed)
	c.total.Idle += time.Duration((1 - c.busy - c.stolen) * passed)
	return c.total
}

// SetStolen makes the machine's kernel say that it is busy for one share of all time, and that its host
// steals another. That delays nothing.
func (m *Machine) SetStolen(busy, stolen float64) {
	m.host.read(m.cluster.now)
	m.host.busy, m.host.stolen = busy, stolen
}
