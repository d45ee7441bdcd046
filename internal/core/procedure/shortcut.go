package procedure

import (
	"errors"
	"slices"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

const (
	// shortcutSteps is the most that a call spends on the shortcut, and so the most that it can waste there.
	shortcutSteps = 20_000
	// shortcutSource is the size of the largest module that has one, since its syntax and its closures take memory.
	shortcutSource = 64 << 10
	// shortcutSlots is how many variables a call may have at once.
	shortcutSlots = 512
	// stepsPerTurn are the interpreter's jumps in each turn of a loop.
	stepsPerTurn = 3
)

// errGaveUp ends a call that the interpreter must run instead.
var errGaveUp = errors.New("the call is not for the shortcut")

// shortcut runs the usual call without the interpreter, as Go closures that are made from the instrumented syntax.
// It has the interpreter's values, operators and built-in functions, and passes the same hooks.
//
// The interpreter stays the definition of the language. A call has no effect until it has ended, so the shortcut may give
// up at any point, and the interpreter then runs the call from its start. It does so at any error, at anything that it does not
// implement, and after shortcutSteps. So it must only agree with the interpreter on what succeeds, and on the order in which things
// are evaluated, which decides whether an error or a rejection comes first. Every error's text, and every limit, is the interpreter's.
type shortcut struct {
	meter    *meter
	routines map[*starlark.Function]*routine // of the functions that the module's files define at their top levels
	slots    []starlark.Value                // the frames of the calls under way; nil beyond them
	result   starlark.Value                  // of the latest return statement
	// cause is why the call has stopped, unless the shortcut has only given up.
	cause error
}

// frame has a function's variables, parameters first. One that has no value yet is nil.
type frame = []starlark.Value

// expression returns nil if the call has stopped.
type expression func(frame) starlark.Value

type statement func(frame) flow

// flow says what follows a statement.
type flow uint8

const (
	goesOn flow = iota
	breaks
	continues
	returns
	stops
)

// assignment stores a value in a target, and reports false if the call has stopped.
type assignment func(frame, starlark.Value) bool

type routine struct {
	function *starlark.Function
	slots    int
	body     statement
	running  bool // Starlark forbids recursion
}

// translator makes the closures of one function.
type translator struct {
	*shortcut
	function *starlark.Function
	// Both are frozen, so their names are constants.
	globals, predeclared starlark.StringDict
}

// add translates the functions of a file whose top level has run.
func (s *shortcut) add(file *syntax.File, globals, predeclared starlark.StringDict) {
	if s.routines == nil {
		s.routines, s.slots = map[*starlark.Function]*routine{}, make([]starlark.Value, 0, shortcutSlots)
	}
	var translations []func() // which need all of the file's routines to exist
	for _, stmt := range file.Stmts {
		def, is := stmt.(*syntax.DefStmt)
		if !is || !isPlain(def.Function.(*resolve.Function)) {
			continue
		}
		function := globals[def.Name.Name].(*starlark.Function) // a global is bound only once
		r := &routine{function: function, slots: len(def.Function.(*resolve.Function).Locals)}
		s.routines[function] = r
		translations = append(translations, func() { r.body = translator{s, function, globals, predeclared}.block(def.Body) })
	}
	for _, translate := range translations {
		translate()
	}
}

// isPlain reports whether a function has only ordinary parameters, and shares no variable with an inner one.
func isPlain(f *resolve.Function) bool {
	shared := func(b *resolve.Binding) bool { return b.Scope != resolve.Local }
	return !f.HasVarargs && !f.HasKwargs && f.NumKwonlyParams == 0 && !slices.ContainsFunc(f.Locals, shared)
}

// call is starlark.Call, but that it may fail with errGaveUp, and that its errors have no position.
func (s *shortcut) call(function *starlark.Function, args starlark.Tuple) (starlark.Value, error) {
	r := s.routines[function]
	if r == nil || len(args) != function.NumParams() {
		return nil, errGaveUp
	}
	defer s.popTo(0)
	s.cause = errGaveUp
	if variables, fits := s.push(r.slots); fits {
		copy(variables, args)
		if result := s.enter(r, variables); result != nil {
			return result, nil
		}
	}
	return nil, s.cause
}

func (s *shortcut) push(slots int) (variables frame, fits bool) {
	base := len(s.slots)
	if base+slots > cap(s.slots) {
		return nil, false
	}
	s.slots = s.slots[:base+slots]
	return s.slots[base:], true
}

func (s *shortcut) popTo(base int) {
	clear(s.slots[base:])
	s.slots = s.slots[:base]
}

func (s *shortcut) enter(r *routine, variables frame) (result starlark.Value) {
	if r.running {
		return nil
	}
	r.running = true
	switch r.body(variables) {
	case returns:
		result, s.result = s.result, nil
	case goesOn:
		result = starlark.None
	default:
	}
	r.running = false
	return result
}

// check passes a value on, unless there is an error.
func (s *shortcut) check(v starlark.Value, err error) starlark.Value {
	if err != nil {
		s.cause = err
		return nil
	}
	return v
}

// stepsOf is about what the interpreter would take for some syntax: a step for each node. It leaves out nested statements.
func stepsOf(root syntax.Node) (steps int) {
	syntax.Walk(root, func(node syntax.Node) bool {
		if _, nested := node.(syntax.Stmt); node == nil || nested && node != root {
			return false
		}
		steps++
		return true
	})
	return steps
}

func (t translator) block(stmts []syntax.Stmt) statement {
	type priced struct {
		run   statement
		steps int
	}
	meter, all := t.meter, make([]priced, len(stmts))
	for i, stmt := range stmts {
		all[i] = priced{t.statement(stmt), stepsOf(stmt)}
	}
	return func(f frame) flow {
		for _, s := range all {
			if meter.pay(s.steps) != nil {
				return stops
			}
			if next := s.run(f); next != goesOn {
				return next
			}
		}
		return goesOn
	}
}

func goOnIf(ok bool) flow {
	if ok {
		return goesOn
	}
	return stops
}

func (t translator) statement(stmt syntax.Stmt) statement {
	switch s := stmt.(type) {
	case *syntax.ExprStmt:
		x := t.expression(s.X)
		return func(f frame) flow { return goOnIf(x(f) != nil) }
	case *syntax.AssignStmt: // instrument has left no other operator than =
		value, assign := t.expression(s.RHS), t.assignment(s.LHS)
		return func(f frame) flow {
			v := value(f)
			return goOnIf(v != nil && assign(f, v))
		}
	case *syntax.BranchStmt:
		next := map[syntax.Token]flow{syntax.BREAK: breaks, syntax.CONTINUE: continues, syntax.PASS: goesOn}[s.Token]
		return func(frame) flow { return next }
	case *syntax.IfStmt:
		return choose(t.expression(s.Cond), t.block(s.True), t.block(s.False), stops)
	case *syntax.ForStmt:
		return t.loop(s.Vars, s.X, stepsOf(s.Vars), t.block(s.Body))
	case *syntax.WhileStmt:
		return t.while(s)
	case *syntax.ReturnStmt:
		value, shortcut := t.optional(s.Result), t.shortcut
		return func(f frame) flow {
			if shortcut.result = value(f); shortcut.result == nil {
				return stops
			}
			return returns
		}
	}
	return func(frame) flow { return stops }
}

// choose is an if, as a statement or an expression.
func choose[T any](condition expression, then, otherwise func(frame) T, stopped T) func(frame) T {
	return func(f frame) T {
		switch c := condition(f); {
		case c == nil:
			return stopped
		case bool(c.Truth()):
			return then(f)
		}
		return otherwise(f)
	}
}

// loop is a for, as a statement or a clause. Each element costs some steps beside those that the body pays.
func (t translator) loop(vars, over syntax.Expr, steps int, body statement) statement {
	meter, iterable, assign := t.meter, t.expression(over), t.assignment(vars)
	return func(f frame) flow {
		elements := starlark.Iterate(iterable(f))
		if elements == nil {
			return stops
		}
		defer elements.Done()
		var element starlark.Value
		next := goesOn
		for next.repeats() && elements.Next(&element) {
			if meter.pay(stepsPerTurn+steps) != nil || !assign(f, element) {
				return stops
			}
			next = body(f)
		}
		return next.afterLoop()
	}
}

func (t translator) while(s *syntax.WhileStmt) statement {
	meter, steps := t.meter, stepsPerTurn+stepsOf(s)
	turn := choose(t.expression(s.Cond), t.block(s.Body), func(frame) flow { return breaks }, stops)
	return func(f frame) flow {
		next := goesOn
		for next.repeats() {
			if meter.pay(steps) != nil {
				return stops
			}
			next = turn(f)
		}
		return next.afterLoop()
	}
}

func (f flow) repeats() bool { return f == goesOn || f == continues }

func (f flow) afterLoop() flow {
	if f == returns || f == stops {
		return f
	}
	return goesOn
}

func (t translator) assignment(target syntax.Expr) assignment {
	switch e := unparen(target).(type) {
	case *syntax.Ident: // a function can bind only its own variables
		slot := e.Binding.(*resolve.Binding).Index
		return func(f frame, v starlark.Value) bool {
			f[slot] = v
			return true
		}
	case *syntax.IndexExpr:
		if x, name := hooked(e.X, hookGrow), hooked(e.Y, hookKey); x != nil && shortString(name) {
			return t.setField(x, name)
		}
		container, key := t.expression(e.X), t.expression(e.Y)
		return func(f frame, v starlark.Value) bool {
			x, y := both(f, container, key)
			return y != nil && setElement(x, y, v)
		}
	case *syntax.DotExpr:
		owner, name := t.expression(e.X), e.Name.Name
		return func(f frame, v starlark.Value) bool {
			x, has := owner(f).(starlark.HasSetField)
			return has && x.SetField(name, v) == nil
		}
	case *syntax.TupleExpr:
		return t.unpacking(e.List)
	case *syntax.ListExpr:
		return t.unpacking(e.List)
	}
	return func(frame, starlark.Value) bool { return false }
}

// unpacking takes all elements before it assigns any.
func (t translator) unpacking(targets []syntax.Expr) assignment {
	assigns := make([]assignment, len(targets))
	for i, target := range targets {
		assigns[i] = t.assignment(target)
	}
	return func(f frame, v starlark.Value) bool {
		if starlark.Len(v) != len(assigns) {
			return false
		}
		elements, isTuple := v.(starlark.Tuple)
		if list, isList := v.(*starlark.List); isList {
			elements = make(starlark.Tuple, 0, 8)
			for i := range list.Len() {
				elements = append(elements, list.Index(i))
			}
		} else if !isTuple {
			return false
		}
		for i, assign := range assigns {
			if !assign(f, elements[i]) {
				return false
			}
		}
		return true
	}
}
