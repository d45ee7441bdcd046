package fence

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/controller"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
)

// Backing tells the atlas's leader whether most of the roll are in touch with it. If not, they may recover
// the atlas without its voters, so it must vouch for nothing: see atlas.Electorate.
//
// A recovery begins with atlasPollTime in which those that it gives up are silent. That is as long as
// the backing and the last lease that it allows last together.
type Backing struct {
	env     *env.Env
	heardAt []time.Duration // by proxy
	until   time.Duration
}

// NewBacking has heard nobody.
func NewBacking(e *env.Env) *Backing { return &Backing{env: e} }

// Hear takes any message from a proxy.
func (b *Backing) Hear(from object.ProxyID) {
	for int(from) >= len(b.heardAt) {
		b.heardAt = append(b.heardAt, 0)
	}
	b.heardAt[from] = b.env.Now
}

// Holds counts anew only once the last count is a tick old.
func (b *Backing) Holds() bool {
	const recount = 50 * time.Millisecond
	now, view := b.env.Now, b.env.View
	if !view.Electorate().NeedsMost() || now < b.until {
		return true
	}
	most := view.Electorate().Most(func(p *atlas.Proxy) bool {
		return p.ID == b.env.Self || int(p.ID) < len(b.heardAt) && now+recount-b.heardAt[p.ID] < controller.AtlasLease
	})
	if most {
		b.until = now + recount
	}
	return most
}
