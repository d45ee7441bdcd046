// Package library lists the modules of procedures that ship with Fletch. They are ordinary
// Starlark: the core knows nothing of them, and a cluster has one only once it is deployed.
package library

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/halden-market/fletch/library/allot"
)

var sources = map[string]string{allot.Module: allot.Source}

// Names lists the modules.
func Names() []string { return slices.Sorted(maps.Keys(sources)) }

// Source returns a module's source, which must be deployed under that name.
func Source(name string) ([]byte, error) {
	source, found := sources[name]
	if !found {
		return nil, fmt.Errorf("no library %q: try %s", name, strings.Join(Names(), ", "))
	}
	return []byte(source), nil
}
