package procedure

import (
	"errors"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// shortcutSteps is the most that a call spends on the shortcut, and so the most that it can waste there.
	// It is enough to change a value of the largest size, unless that has over 20,000 members.
	shortcutSteps = 120_000
	// shortcutSource is the size of the largest module that has one, since its syntax and its closures take memory.
	shortcutSource = 64 << 10
)

// errGaveUp ends a call that the interpreter must run instead.
var errGaveUp = errors.New("the call is not for the shortcut")

// shortcut runs the usual call without the interpreter, as Go closures that are made from the instrumented syntax.
// It has values of its own (shortcut_value.go), and copies the JSON of whatever a call has not changed (shortcut_json.go).
//
// The interpreter stays the definition of the language. A call has no effect until it has ended, so the shortcut may give
// up at any point, and the interpreter then runs the call from its start. It does so at any error, at anything that it does not
// implement, and after shortcutSteps. So it must only agree with the interpreter on what succeeds, and on the order in which things
// are evaluated, which decides whether an error or a rejection comes first. Every error's text, and every limit, is the interpreter's.
//
// Nothing of one call is left for the next, so no result and no price depends on what a machine has run before.
type shortcut struct {
	machine  *machine
	meter    *meter
	routines map[*starlark.Function]*routine // of the functions that the module's files define at their top levels

	heap
	constants extent
	ownHeap   *heap // the machine's memory, while the call has that of a large heap
	typeNames [kinds]value

	// These are of the call under way.
	held      [object.MaxKeys]held
	id        value                    // ctx.id, once it has been asked for
	originals map[starlark.Value]value // of the lists and dicts that have crossed the bridge
	result    value                    // of the latest return statement
	cause     error                    // why the call has stopped
}

// routine is a function. Starlark forbids recursion, so its variables have one place for good. So has every operand that must wait for another.
type routine struct {
	function  *starlark.Function
	variables []value // parameters first
	body      statement
	running   bool
}

// translate makes the routines of a module whose top levels have run.
func (s *shortcut) translate(m *machine, programs []program, globals []starlark.StringDict, predeclared starlark.StringDict) {
	*s = shortcut{machine: m, meter: &m.meter, routines: map[*starlark.Function]*routine{}, originals: map[starlark.Value]value{}}
	s.nodes = make([]node, 1)
	for k, name := range [kinds]string{noneKind: "NoneType", boolKind: "bool", intKind: "int", textKind: "string", listKind: "list", tupleKind: "tuple", dictKind: "dict"} {
		s.typeNames[k] = s.newText(name)
	}
	s.meter.restart(shortcutSteps) // for the globals. Calls that use those beyond it are the interpreter's
	for i, p := range programs {
		if p.syntax != nil {
			s.translateFile(p.syntax, translator{shortcut: s, globals: globals[i], predeclared: predeclared, brought: map[*resolve.Binding]value{}})
		}
	}
	s.constants = s.extent()
	s.forget()
}

func (s *shortcut) translateFile(file *syntax.File, t translator) {
	bodies := map[*routine][]syntax.Stmt{}
	var routines []*routine // all of which must exist before any is translated
	for _, stmt := range file.Stmts {
		if def, is := stmt.(*syntax.DefStmt); is && isPlain(def.Function.(*resolve.Function)) {
			r := &routine{function: t.globals[def.Name.Name].(*starlark.Function)} // a global is bound only once
			r.variables = make([]value, len(def.Function.(*resolve.Function).Locals))
			s.routines[r.function], bodies[r], routines = r, def.Body, append(routines, r)
		}
	}
	for _, t.routine = range routines {
		t.routine.body = t.block(bodies[t.routine])
	}
}

// isPlain reports whether a function has only ordinary parameters and perhaps *args, and shares no variable with an inner one.
func isPlain(f *resolve.Function) bool {
	for _, local := range f.Locals {
		if local.Scope != resolve.Local {
			return false
		}
	}
	return !f.HasKwargs && f.NumKwonlyParams == 0
}

// call is machine.interpret, but that it may fail with errGaveUp, and that its errors have no position.
func (s *shortcut) call(function *starlark.Function, declared *Signature, op *object.Operation) (object.Effects, error) {
	r := s.routines[function]
	if r == nil || function.HasVarargs() || function.NumParams() != 2 && function.NumParams() != 3 {
		return object.Effects{}, errGaveUp
	}
	defer s.forget()
	s.cause = errGaveUp
	args, _ := s.read(op.Call.Args, false, false)
	if args == stopped {
		return object.Effects{}, errGaveUp
	}
	if declared != nil {
		if err := s.holdTo(args, func(v starlark.Value) error { return declared.checkArgs(s.meter, v, s.machine.context.scheduled()) }); err != nil {
			return object.Effects{}, err
		}
	}
	for i := range op.Named() {
		s.stack = append(s.stack, numbered(objectKind, i))
	}
	arguments := [...]value{s.newNode(listKind, s.stack...), args, value(contextKind)}
	s.stack = s.stack[:0]
	result := s.enter(r, arguments[:function.NumParams()])
	if result == stopped {
		return object.Effects{}, declared.checkRejection(s.cause)
	}
	effects, ok := s.effects(result)
	if !ok || declared != nil && s.holdTo(result, func(v starlark.Value) error { return declared.checkResult(s.meter, v) }) != nil {
		return object.Effects{}, errGaveUp
	}
	return effects, nil
}

// holdTo gives a value to one of a signature's checks.
func (s *shortcut) holdTo(v value, check func(starlark.Value) error) error {
	if exported := s.export(v); exported != nil {
		return check(exported)
	}
	return errGaveUp
}

// forget lets go of all that a call has made.
func (s *shortcut) forget() {
	s.shrink(s.constants)
	if s.ownHeap != nil {
		largeHeaps.Put(s.trade(s.ownHeap))
	}
	if s.spare() > largeHeap+s.constants.text+8*s.constants.cells+32*s.constants.nodes { // appending leaves some room beyond the constants
		largeHeaps.Put(s.trade(new(heap)))
	}
	if len(s.originals) > 8 { // it would stay large, and slow to clear
		s.originals = map[starlark.Value]value{}
	}
	clear(s.originals)
	clear(s.held[:])
	s.ownHeap, s.id = nil, stopped
}

func (s *shortcut) enter(r *routine, arguments []value) (result value) {
	if r.running {
		return stopped
	}
	r.running = true
	clear(r.variables[copy(r.variables, arguments):])
	switch r.body() {
	case returns:
		result = s.result
	case goesOn:
		result = none
	default:
	}
	r.running = false
	return result
}

// pay reports false if the call has stopped.
func (s *shortcut) pay(steps int) bool {
	s.meter.thread.Steps += uint64(steps)
	return s.meter.thread.Steps < s.meter.checkAt || s.meter.check() == nil
}
