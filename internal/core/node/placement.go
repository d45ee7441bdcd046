package node

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/exec/adaptive"
	"github.com/halden-market/fletch/internal/core/exec/pull"
)

// choosePlacement is the only place in the core that looks at the placement setting, which
// is fixed when the cluster is created.
func (n *Node) choosePlacement() {
	if n.router.Env.View.Settings.Placement == atlas.Pull {
		n.placement = pull.New(n.router)
	} else {
		n.placement = adaptive.New(n.router.Env, n.router)
	}
	n.router.HubQueue = n.placement.HubQueue()
	n.router.Env.NoCouriers = !n.placement.UsesCouriers()
}
