package admit

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// crowdInKernel is a listener whose backlog never ends.
type crowdInKernel struct{ net.Listener }

func (crowdInKernel) Accept() (net.Conn, error) { return new(net.TCPConn), nil }

func TestAListenerMakesUpForALateTurnWithinItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const late = 100 * time.Millisecond
		throttle := ofFirstCore(halfCore)
		l, began, count := Pace(crowdInKernel{}, throttle), time.Now(), 0
		acceptUntil := func(end time.Duration) {
			for ; time.Since(began) < end; count++ {
				_, _ = l.Accept()
			}
		}
		throttle.Choke(late)
		if acceptUntil(late + time.Millisecond); count < 400 {
			t.Errorf("in a turn that was %v late it takes %d connections", late, count)
		}
		if acceptUntil(time.Second); time.Duration(count)*connectionCost > time.Second/2 {
			t.Errorf("in a second it takes %d connections", count)
		}
	})
}
