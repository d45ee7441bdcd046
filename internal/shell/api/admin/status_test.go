package admin

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// Bug 1641.
func TestAProxyThatDiedWhileLeavingIsNotUp(t *testing.T) {
	a := &atlas.Atlas{Proxies: []atlas.Proxy{{ID: 1, State: atlas.Leaving}, {ID: 2, State: atlas.Leaving, SilentIn: 7}}}
	proxies := view{namer: namer{a}}.describeProxies(nil, &atlas.ClusterStatus{})
	if running, dead := proxies[0], proxies[1]; !running.Up || dead.Up || dead.State != "leaving" {
		t.Errorf("the one that runs is %+v, and the dead one %+v", running, dead)
	}
}
