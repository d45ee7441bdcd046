package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
)

// modulesPart says how much memory compiled modules may take: one part in so many of the share for data, and beside that.
// They also borrow what data leaves free, since each compiling holds up the whole proxy.
const modulesPart = 4

// After a module has been compiled again, the next one waits restPerByte of its size, and longestRest at most.
// That is about four times what the compiling took.
const restPerByte, longestRest = 16 * time.Nanosecond, 800 * time.Millisecond

// wantLife is how long a module that was pushed out keeps its place in line unasked. A call that waits asks at each tick.
const wantLife = 500 * time.Millisecond

// modules compiles the atlas's procedures as they are needed. If those in use do not fit, they push each
// other out. Their calls then wait for each other's rests, in the order of their coming, and the proxy keeps most of its time for the others.
//
// Invariant: all but the one that was last compiled fit into their part.
type modules map[string]*compiled

// compiled outlasts its module's code, since a call's origin needs only the rest.
type compiled struct {
	version    uint64
	procedures []string // in order
	priorities map[string]object.Priority

	module    *procedure.Module // nil if it does not compile, or was pushed out
	pushedOut bool
	usedAt    time.Duration
	restUntil time.Duration
	// While it is pushed out, it has been in line from wantedSince, and is until wantedUntil.
	wantedSince, wantedUntil time.Duration
}

// describe returns nil unless a module is deployed. It takes the share for data, of which 0 is no limit.
func (m modules) describe(e *env.Env, name string, share int) *compiled {
	deployed := e.View.Module(name)
	if deployed == nil {
		return nil
	}
	found := m[name]
	if found == nil || found.version != deployed.Version {
		found = m.compile(e, deployed, share)
	}
	return found
}

func (m modules) compile(e *env.Env, deployed *atlas.Module, share int) *compiled {
	m.trim(e, roomForModules(e, share))
	made := &compiled{version: deployed.Version, usedAt: e.Now}
	if module, err := procedure.Compile(deployed.Name, deployed.Source); err == nil { // the API has refused any other
		made.module, made.procedures, made.priorities = module, module.Procedures(), module.Priorities()
	}
	m[deployed.Name] = made
	return made
}

func (c *compiled) has(function string) bool {
	_, has := slices.BinarySearch(c.procedures, function)
	return has
}

// find returns a module's code, or nil while that has to wait.
func (m modules) find(e *env.Env, name string, share int) (module *procedure.Module, version uint64) {
	found := m.describe(e, name, share)
	if found == nil {
		return nil, 0
	}
	if found.pushedOut && m.getsTurn(found, e.Now) {
		found = m.compile(e, e.View.Module(name), share)
		if found.module != nil {
			found.restUntil = e.Now + min(time.Duration(found.module.Size())*restPerByte, longestRest)
		}
	}
	found.usedAt = e.Now
	return found.module, found.version
}

// getsTurn keeps a module in line, and reports whether it may be compiled now.
func (m modules) getsTurn(wanted *compiled, now time.Duration) bool {
	if now >= wanted.wantedUntil {
		wanted.wantedSince = now
	}
	wanted.wantedUntil = now + wantLife
	for _, other := range m {
		if now < other.restUntil || now < other.wantedUntil && other.wantedSince < wanted.wantedSince {
			return false
		}
	}
	return true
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

// trim forgets those that have been replaced or removed, and the code of those used longest ago that do not fit.
func (m modules) trim(e *env.Env, room int) {
	latestFirst := func(a, b string) int { return cmp.Or(cmp.Compare(m[b].usedAt, m[a].usedAt), cmp.Compare(a, b)) }
	taken := 0
	for _, name := range slices.SortedFunc(maps.Keys(m), latestFirst) {
		switch kept, deployed := m[name], e.View.Module(name); {
		case deployed == nil || deployed.Version != kept.version:
			delete(m, name)
		case kept.module == nil:
		case room > 0 && taken+kept.module.Size() > room:
			kept.module, kept.pushedOut = nil, true
		default:
			taken += kept.module.Size()
		}
	}
}
