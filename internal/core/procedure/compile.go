package procedure

import (
	"fmt"
	"strings"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"github.com/halden-market/fletch/internal/core/format"
)

// program is one compiled file.
type program struct {
	*starlark.Program
	syntax *syntax.File // instrumented and resolved; nil if the module is to have no shortcut
}

// compiler compiles the files of one module, each after those that it loads.
type compiler struct {
	predeclared starlark.StringDict
	functions   int                        // in all files so far
	exports     map[string]map[string]bool // by file
	programs    []program
	since       format.Version // of the newest builtin that they name
}

// builtinsSince has those that some supported release lacks.
var builtinsSince = map[string]format.Version{"confine": 4}

func compile(name, source string) (*compiler, error) {
	if len(source) > MaxSourceBytes {
		return nil, fmt.Errorf("%s: a module has at most %d bytes, this one has %d", name, MaxSourceBytes, len(source))
	}
	trees, err := parseSource(name, source)
	if err != nil {
		return nil, err
	}
	c := &compiler{predeclared: new(rulebook).declare(new(meter).environment()), exports: map[string]map[string]bool{}}
	for i, tree := range trees {
		if err := c.add(tree.File); err != nil {
			return nil, err
		}
		if len(source) <= shortcutSource {
			c.programs[i].syntax = tree.File
		}
	}
	return c, nil
}

func (c *compiler) add(tree *syntax.File) (err error) {
	if err := c.checkLoads(tree); err != nil {
		return err
	}
	if c.functions, err = instrument(tree, c.functions); err != nil {
		return err
	}
	// The resolver's search for a likely spelling of each undefined name is
	// quadratic, so it is told that all names exist.
	code, err := starlark.FileProgram(tree, func(string) bool { return true })
	if err != nil {
		return err
	}
	c.programs = append(c.programs, program{Program: code})
	c.exports[tree.Path] = map[string]bool{}
	for _, global := range tree.Module.(*resolve.Module).Globals {
		c.exports[tree.Path][global.First.Name] = !strings.HasPrefix(global.First.Name, hidden)
	}
	return c.checkDefined(tree)
}

// checkLoads keeps the hooks of one file from another, since load takes any string for a name. It also spares
// the interpreter its search for a likely spelling.
func (c *compiler) checkLoads(tree *syntax.File) error {
	for _, load := range loadsOf(tree) {
		for _, name := range load.From {
			if !c.exports[load.ModuleName()][name.Name] {
				return fmt.Errorf("%s: %s does not define %.80q", load.Load, load.ModuleName(), name.Name)
			}
		}
	}
	return nil
}

func (c *compiler) checkDefined(tree *syntax.File) (err error) {
	syntax.Walk(tree, func(node syntax.Node) bool {
		id, isName := node.(*syntax.Ident)
		if !isName || err != nil {
			return err == nil
		}
		if binding, _ := id.Binding.(*resolve.Binding); binding != nil && binding.Scope == resolve.Predeclared {
			c.since = max(c.since, builtinsSince[id.Name])
			if !c.predeclared.Has(id.Name) {
				err = syntax.Error{Pos: id.NamePos, Msg: "undefined: " + id.Name}
			}
		}
		return err == nil
	})
	return err
}
