package proxy

import (
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/budget"
	"github.com/halden-market/fletch/internal/procedure"
	"github.com/halden-market/fletch/internal/wire"
)

// office is the face that a proxy shows its desks and its origin.
type office Proxy

func (o *office) Seek(m wire.Seeker)  { (*Proxy)(o).seek(0, m) }
func (o *office) Hold(m wire.Message) { o.lobby.hold((*Proxy)(o), o.config.Self, m) }
func (o *office) Stir()               { o.lobby.stirred = true }
func (o *office) Lag() time.Duration  { return max(o.clock.Lag, o.intake.lag(o.router.Now)) }

func (o *office) Throttles() *budget.Throttles { return &o.throttles }
func (o *office) Crowded() bool                { return len(o.lobby.held) >= lobbyRush }

func (o *office) Module(name string, version uint64) *procedure.Module {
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
