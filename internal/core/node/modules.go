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
// They also borrow what data leaves free, since each compiling holds up the whole proxy.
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
		m.trim(e, roomForModules(e, share))
		found = &compiled{version: deployed.Version}
		found.module, _ = procedure.Compile(name, deployed.Source) // the API has refused any that does not compile
		m[name] = found
	}
	found.usedAt = e.Now
	return found.module, found.version
}

// roomForModules is 0 if there is no limit.
func roomForModules(e *env.Env, share int) int { return share/modulesPart + min(e.SpareMemory, share) }

// giveWay returns what was borrowed, as data grows.
func (m modules) giveWay(e *env.Env, share int) {
	taken, largest := 0, 0
	for _, kept := range m {
		if kept.module != nil {
			taken, largest = taken+kept.module.Size(), max(largest, kept.module.Size())
		}
	}
	if room := roomForModules(e, share); room > 0 && taken-largest > room {
		m.trim(e, room)
	}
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
