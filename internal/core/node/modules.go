package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/procedure"
)

// modulesPart says how much memory compiled modules may take: one part in so many of the share for data, and beside that.
const modulesPart = 4

// modules compiles the atlas's procedures as they are needed.
//
// Invariant: all but the one that was last compiled fit into their part.
type modules map[string]*compiled

type compiled struct {
	version uint64
	module  *procedure.Module // nil if it does not compile
	usedAt  time.Duration
}

// find takes the share for data, of which 0 is no limit.
func (m modules) find(e *env.Env, name string, share int) (module *procedure.Module, version uint64) {
	deployed := e.View.Module(name)
	if deployed == nil {
		return nil, 0
	}
	found := m[name]
	if found == nil || found.version != deployed.Version {
		m.trim(e, share/modulesPart)
		found = &compiled{version: deployed.Version}
		found.module, _ = procedure.Compile(name, deployed.Source) // the API has refused any that does not compile
		m[name] = found
	}
	found.usedAt = e.Now
	return found.module, found.version
}

// trim forgets those that have been replaced or removed, and those used longest ago that do not fit.
func (m modules) trim(e *env.Env, room int) {
	latestFirst := func(a, b string) int { return cmp.Or(cmp.Compare(m[b].usedAt, m[a].usedAt), cmp.Compare(a, b)) }
	taken := 0
	for _, name := range slices.SortedFunc(maps.Keys(m), latestFirst) {
		switch kept, deployed := m[name], e.View.Module(name); {
		case deployed == nil || deployed.Version != kept.version:
			delete(m, name)
		case kept.module == nil:
		case room > 0 && taken+kept.module.Size() > room:
			delete(m, name)
		default:
			taken += kept.module.Size()
		}
	}
}
