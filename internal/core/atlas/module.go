package atlas

import (
	"fmt"

	"github.com/halden-market/fletch/internal/core/object"
)

// Every proxy is sent all modules at each deploy, so a module keeps few of its earlier versions.
const (
	MaxEarlier      = 5
	MaxEarlierBytes = 256 << 10 // of their sources together; the newest is kept whatever its size
)

// Module is deployed Starlark source.
//
// Its version only ever rises, since a holder takes a higher one for newer code. So a rollback
// is a new version with an old source, and a removal is a new version with none.
type Module struct {
	Name    string
	Version uint64
	Source  string
	// Deployed is the atlas that first had this version. It rises even past deploys that a recovery of the atlas has lost.
	Deployed Version
	// By is the name of the token that made this version, and At is when.
	By string
	At object.Millis
	// Earlier has versions that had a source, newest first. Their own Earlier is nil.
	Earlier []Module
}

// Removed reports whether this version is a removal. It compiles, and has no procedures or rules.
func (m *Module) Removed() bool { return m.Source == "" }

// Find returns this version or an earlier one, or nil if that is not kept.
func (m *Module) Find(version uint64) *Module {
	if version == m.Version {
		return m
	}
	return find(m.Earlier, func(e *Module) bool { return e.Version == version })
}

// Module finds a module that has been deployed, though it may have been removed since, or returns nil.
func (a *Atlas) Module(name string) *Module {
	return find(a.Modules, func(m *Module) bool { return m.Name == name })
}

// checkCurrent refuses a deploy that was meant to replace another version. Its sender may have read an old atlas.
func (a editor) checkCurrent(name string, version uint64) error {
	if m := a.Module(name); version != 0 && m != nil && m.Version != version {
		return fmt.Errorf("%s is at version %d, not %d: look at its versions, and ask again", name, m.Version, version)
	}
	return nil
}

func (a editor) deploy(m Module) error {
	m.Deployed = a.Version
	switch old := a.Module(m.Name); {
	case old == nil && m.Removed():
		return fmt.Errorf("there is no module named %q", m.Name)
	case old == nil:
		m.Version = 1
		a.Modules = append(a.Modules, m)
	case old.Source != m.Source:
		m.Version = old.Version + 1
		m.Earlier = old.history()
		*old = m
	}
	return nil
}

// history is what the next version keeps of this one and those before it.
func (m *Module) history() []Module {
	if m.Removed() {
		return m.Earlier
	}
	kept, bytes := []Module{*m}, len(m.Source)
	kept[0].Earlier = nil
	for _, earlier := range m.Earlier {
		bytes += len(earlier.Source)
		if len(kept) == MaxEarlier || bytes > MaxEarlierBytes {
			break
		}
		kept = append(kept, earlier)
	}
	return kept
}
