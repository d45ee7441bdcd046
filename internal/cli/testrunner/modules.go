package testrunner

import (
	"fmt"
	"sync"

	"github.com/halden-market/fletch/internal/cli/offline"
)

// origin says where a module comes from: a file, or else the library.
type origin struct{ path, name string }

// modules are compiled once, however many tests deploy them.
type modules struct {
	mu       sync.Mutex
	compiled map[origin]*offline.Module
}

func newModules() *modules { return &modules{compiled: map[origin]*offline.Module{}} }

func (m *modules) get(from origin) (module *offline.Module, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case m.compiled[from] != nil:
		return m.compiled[from], nil
	case from.path != "":
		module, err = offline.FromFile(from.path, from.name)
	default:
		module, err = offline.FromLibrary(from.name)
	}
	if err != nil {
		return nil, fmt.Errorf("the module cannot be deployed: %w", err)
	}
	m.compiled[from] = module
	return module, nil
}
