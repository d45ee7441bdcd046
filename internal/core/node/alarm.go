package node

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/controller"
	"github.com/halden-market/fletch/internal/core/object"
)

// alarmEvery is how often a proxy reports while its alarm lasts.
const alarmEvery = controller.ReportEvery / 5

// alarm has a proxy report often for a while after it has found a closed port, and again if the atlas then gets a new leader.
// The controller replaces a dead voter only once most proxies have reported since, and every further death until then adds up.
type alarm struct {
	closed []object.ProxyID // those whose ports were closed, and that are still suspected
	leader object.ProxyID   // of the atlas, at the last report
	until  time.Duration
}

func (a *alarm) raise(id object.ProxyID, now time.Duration) {
	if !slices.Contains(a.closed, id) {
		a.closed = append(a.closed, id)
		a.until = now + controller.ReportEvery
	}
}

// sound lists the closed ports for a report, or none if the alarm is over.
func (a *alarm) sound(leader object.ProxyID, suspected func(object.ProxyID) bool, now time.Duration) []object.ProxyID {
	a.closed = slices.DeleteFunc(a.closed, func(id object.ProxyID) bool { return !suspected(id) })
	if leader != a.leader {
		a.leader, a.until = leader, now+controller.ReportEvery
	}
	if now > a.until || len(a.closed) == 0 {
		return nil
	}
	return slices.Clone(a.closed)
}
