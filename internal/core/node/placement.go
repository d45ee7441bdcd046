package node

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/exec"
	"github.com/halden-market/fletch/internal/core/exec/adaptive"
	"github.com/halden-market/fletch/internal/core/exec/pull"
	"github.com/halden-market/fletch/internal/core/locate"
)

// choosePlacement is the only place in the core that looks at the placement setting, which
// is fixed when the cluster is created.
func choosePlacement(e *env.Env, router *locate.Router) (placement exec.Placement) {
	if e.View.Settings.Placement == atlas.Pull {
		placement = pull.New(router)
	} else {
		placement = adaptive.New(e, router)
	}
	router.HubQueue = placement.HubQueue()
	e.NoCouriers = !placement.UsesCouriers()
	return placement
}
