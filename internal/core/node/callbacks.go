package node

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/core/wire"
)

// callbacks is the face that a proxy shows its desks and its origin.
type callbacks Node

func (o *callbacks) Route(m wire.KeyRouted) { (*Node)(o).route(0, m) }
func (o *callbacks) Park(m wire.Message)    { o.parked.park((*Node)(o), o.config.Self, m) }
func (o *callbacks) RetryParked()           { o.parked.news = true }
func (o *callbacks) Lag() time.Duration     { return max(o.clock.Lag, o.workQueue.lag(o.router.Now)) }

func (o *callbacks) Throttles() *budget.Throttles { return &o.throttles }
func (o *callbacks) Crowded() bool                { return len(o.parked.held) >= parkedFew }

func (o *callbacks) Module(name string, version uint64) *procedure.Module {
	if module, have := o.modules.find(o.router.View, name); have >= version {
		return module
	}
	return nil
}

// modules compiles the atlas's procedures as they are needed.
type modules map[string]compiled

type compiled struct {
	version uint64
	module  *procedure.Module // nil if it does not compile
}

func (m *modules) find(view *atlas.View, name string) (module *procedure.Module, version uint64) {
	deployed := view.Module(name)
	if deployed == nil {
		return nil, 0
	}
	if (*m)[name].version != deployed.Version {
		if *m == nil {
			*m = modules{}
		}
		module, _ := procedure.Compile(name, deployed.Source) // the API has refused any that does not compile
		(*m)[name] = compiled{deployed.Version, module}
	}
	return (*m)[name].module, deployed.Version
}
