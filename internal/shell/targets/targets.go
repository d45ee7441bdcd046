// Package targets finds the procedures that a module schedules, so that a deploy which would leave one missing can be refused.
//
// This is no part of compiling, since a module that is stored must go on running whatever becomes of the others.
package targets

import (
	"fmt"
	"slices"
	"strings"

	"github.com/halden-market/fletch/internal/core/procedure"
	"go.starlark.net/resolve"
	"go.starlark.net/syntax"
)

// Target is a procedure that a source names for ctx.later, by a literal or by a global that is one.
// A name that the code computes is known only when it runs.
type Target struct {
	Name string
	Pos  syntax.Position
}

// Module is the name of the target's module.
func (t Target) Module() string {
	module, _, _ := strings.Cut(t.Name, ".")
	return module
}

// Module is what a deploy must know of one.
type Module struct {
	Name       string
	Procedures []string
	Targets    []Target // file by file
	confined   bool
}

// Of takes a module and its source.
func Of(name, source string, compiled *procedure.Module) Module {
	return Module{name, compiled.Procedures(), findTargets(name+".star", source), len(compiled.Bounds()) > 0}
}

func (m Module) has(function string) bool { return slices.Contains(m.Procedures, function) }

// CheckTargets reports a target that is known to be missing: from this module, or from another that is deployed.
// Deployed returns that one's procedures. A module that is absent may be deployed next, or be optional.
func (m Module) CheckTargets(deployed func(module string) (procedures []string, found bool)) error {
	for _, target := range m.Targets {
		module, function, err := procedure.SplitName(target.Name)
		if err != nil {
			return fmt.Errorf("%s: later: %w", target.Pos, err)
		}
		if module == m.Name {
			if !m.has(function) {
				return fmt.Errorf("%s: later: module %s has no procedure %s", target.Pos, module, function)
			}
		} else if m.confined { // the call would fail, and meanwhile the other module could not drop its procedure
			return fmt.Errorf("%s: later: %s is confined, so it schedules only its own procedures", target.Pos, m.Name)
		} else if procedures, found := deployed(module); found && !slices.Contains(procedures, function) {
			return fmt.Errorf("%s: later: module %s has no procedure %s; if it is to get one, deploy that first", target.Pos, module, function)
		}
	}
	return nil
}

// CheckKeeps reports a procedure that this module would take from another, which has those targets.
// Had lists the procedures of the version that it replaces.
func (m Module) CheckKeeps(had []string, targets []Target) error {
	for _, target := range targets {
		if module, function, _ := strings.Cut(target.Name, "."); module == m.Name && slices.Contains(had, function) && !m.has(function) {
			return fmt.Errorf("this would remove %s, which %s schedules; change or remove that module first", target.Name, target.Pos)
		}
	}
	return nil
}

// findTargets takes a source that compiles. It parses that again, since compiling hides the calls.
func findTargets(file, source string) (targets []Target) {
	trees := procedure.Parse(file, source)
	exports := map[string]map[string]*syntax.Literal{} // by file and name
	for _, tree := range trees {
		always := func(string) bool { return true }
		_ = resolve.File(tree, always, always)
		constants := constantsOf(tree, exports)
		syntax.Walk(tree, func(node syntax.Node) bool {
			if call, is := node.(*syntax.CallExpr); is {
				targets = appendTargets(targets, scheduledBy(call), constants)
			}
			return true
		})
	}
	return targets
}

// constants are the names of a file that stand for literals, by the places where they are bound.
type constants map[*syntax.Ident]*syntax.Literal

// constantsOf also adds those that the file defines to exports.
func constantsOf(tree *syntax.File, exports map[string]map[string]*syntax.Literal) constants {
	found := constants{}
	exports[tree.Path] = map[string]*syntax.Literal{}
	for _, stmt := range tree.Stmts {
		switch s := stmt.(type) {
		case *syntax.AssignStmt:
			global, isName := s.LHS.(*syntax.Ident)
			if literal, isLiteral := procedure.Unparen(s.RHS).(*syntax.Literal); isName && isLiteral {
				found[global] = literal
				exports[tree.Path][global.Name] = literal
			}
		case *syntax.LoadStmt:
			for i, name := range s.To {
				found[name] = exports[s.ModuleName()][s.From[i].Name]
			}
		}
	}
	return found
}

// scheduledBy returns the argument that names a procedure, if a call is of ctx.later. Nothing else has such a method.
func scheduledBy(call *syntax.CallExpr) syntax.Expr {
	if method, is := procedure.Unparen(call.Fn).(*syntax.DotExpr); !is || method.Name.Name != "later" {
		return nil
	}
	for i, arg := range call.Args {
		if named, is := arg.(*syntax.BinaryExpr); is && named.Op == syntax.EQ {
			if named.X.(*syntax.Ident).Name == "procedure" {
				return named.Y
			}
		} else if i == 1 {
			return arg
		}
	}
	return nil
}

func appendTargets(targets []Target, name syntax.Expr, constants constants) []Target {
	var literal *syntax.Literal
	switch e := procedure.Unparen(name).(type) {
	case *syntax.CondExpr:
		return appendTargets(appendTargets(targets, e.True, constants), e.False, constants)
	case *syntax.Ident:
		literal = constants[e.Binding.(*resolve.Binding).First]
	case *syntax.Literal:
		literal = e
	}
	if literal == nil || literal.Token != syntax.STRING {
		return targets
	}
	return append(targets, Target{Name: literal.Value.(string), Pos: literal.TokenPos})
}
