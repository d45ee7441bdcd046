package offline

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/api/admin"
	"github.com/halden-market/fletch/internal/shell/plaintext"
	"github.com/halden-market/fletch/internal/shell/targets"
	"github.com/halden-market/fletch/library"
)

// Module is one that a cluster would take.
type Module struct {
	*procedure.Module
	Name    string
	path    string // empty for one of the library
	bundled bool
	targets targets.Module
}

// ReadSource returns what is deployed for a file: the file, with all that it loads.
func ReadSource(path string) ([]byte, error) {
	text, err := plaintext.ReadFile(path)
	if err != nil {
		return nil, err
	}
	source, err := procedure.Bundle(filepath.Base(path), string(text), func(loaded string) ([]byte, error) {
		text, err := plaintext.ReadFile(filepath.Join(filepath.Dir(path), loaded))
		if err == nil && !utf8.Valid(text) {
			err = fmt.Errorf("%s is not UTF-8", loaded)
		}
		return text, err
	})
	return []byte(source), err
}

// FromFile names the module after its file, unless it is given a name.
func FromFile(path, name string) (*Module, error) {
	source, err := ReadSource(path)
	if err != nil {
		return nil, err
	}
	return compile(cmp.Or(name, strings.TrimSuffix(filepath.Base(path), ".star")), string(source), path)
}

// FromLibrary returns a module that ships with Fletch.
func FromLibrary(name string) (*Module, error) {
	source, err := library.Source(name)
	if err != nil {
		return nil, err
	}
	return compile(name, string(source), "")
}

// FromSource returns a module that a cluster has.
func FromSource(name, source string) (*Module, error) { return compile(name, source, "") }

func compile(name, source, path string) (*Module, error) {
	compiled, err := admin.CheckModule(name, source)
	if err != nil {
		return nil, err
	}
	// What it lacks itself is reported once, and not by each test that deploys it.
	module := &Module{Module: compiled, Name: name, path: path, bundled: procedure.IsBundle(source), targets: targets.Of(name, source, compiled)}
	return module, cmp.Or(compiled.CheckRules(), New(0).Deploy(module))
}

// locate gives the frames of a trace the paths of their files.
func (m *Module) locate(trace procedure.Trace) procedure.Trace {
	for i := range trace.Stack {
		trace.Stack[i].File = m.pathOf(trace.Stack[i].File)
	}
	for i := range trace.Printed {
		trace.Printed[i].File = m.pathOf(trace.Printed[i].File)
	}
	return trace
}

func (m *Module) pathOf(file string) string {
	if m.bundled {
		return filepath.Join(filepath.Dir(m.path), file)
	}
	return cmp.Or(m.path, file)
}
