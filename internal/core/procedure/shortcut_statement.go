package procedure

import (
	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// stepsPerTurn make a turn of a loop cost what it does in the interpreter.
const stepsPerTurn = 4

// translator makes the closures of one function.
type translator struct {
	*shortcut
	routine *routine
	// Both are frozen, so their names are constants. Brought has those that the heap has.
	globals, predeclared starlark.StringDict
	brought              map[*resolve.Binding]value
}

type statement func() flow

// flow says what follows a statement.
type flow uint8

const (
	goesOn flow = iota
	breaks
	continues
	returns
	stops
)

func (f flow) repeats() bool { return f == goesOn || f == continues }

func (f flow) afterLoop() flow {
	if f == returns || f == stops {
		return f
	}
	return goesOn
}

func goOnIf(ok bool) flow {
	if ok {
		return goesOn
	}
	return stops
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
		steps uint64
	}
	m, all := t.meter, make([]priced, len(stmts))
	for i, stmt := range stmts {
		all[i] = priced{t.statement(stmt), uint64(stepsOf(stmt))}
	}
	return func() flow {
		for _, next := range all {
			if m.thread.Steps += next.steps; m.thread.Steps >= m.checkAt && m.check() != nil { // pay is too large to be inlined
				return stops
			}
			if flow := next.run(); flow != goesOn {
				return flow
			}
		}
		return goesOn
	}
}

func (t translator) statement(stmt syntax.Stmt) statement {
	s := t.shortcut
	switch stmt := stmt.(type) {
	case *syntax.ExprStmt:
		x := t.expression(stmt.X)
		return func() flow { return goOnIf(x.get() != stopped) }
	case *syntax.AssignStmt: // instrument has left no other operator than =
		x := t.expression(stmt.RHS)
		if variable := t.variable(stmt.LHS); variable != nil {
			return func() flow {
				*variable = x.get()
				return goOnIf(*variable != stopped)
			}
		}
		assign := t.assignment(stmt.LHS)
		return func() flow {
			v := x.get()
			return goOnIf(v != stopped && assign(v))
		}
	case *syntax.BranchStmt:
		next := map[syntax.Token]flow{syntax.BREAK: breaks, syntax.CONTINUE: continues, syntax.PASS: goesOn}[stmt.Token]
		return func() flow { return next }
	case *syntax.IfStmt:
		var otherwise statement
		if len(stmt.False) > 0 {
			otherwise = t.block(stmt.False)
		}
		return t.choice(stmt.Cond, t.block(stmt.True), otherwise)
	case *syntax.ForStmt:
		return t.loop(stmt.Vars, stmt.X, stepsOf(stmt.Vars), t.block(stmt.Body))
	case *syntax.WhileStmt:
		return t.while(stmt)
	case *syntax.ReturnStmt:
		x := t.optional(stmt.Result)
		return func() flow {
			if s.result = x.get(); s.result == stopped {
				return stops
			}
			return returns
		}
	}
	return func() flow { return stops }
}

// choice is an if, as a statement or a clause. Otherwise may be nil.
func (t translator) choice(cond syntax.Expr, then, otherwise statement) statement {
	s, condition := t.shortcut, t.expression(cond)
	return func() flow {
		switch c := condition.get(); {
		case c == stopped:
			return stops
		case s.truth(c):
			return then()
		case otherwise != nil:
			return otherwise()
		}
		return goesOn
	}
}

// loop is a for, as a statement or a clause. Each element costs some steps beside those that the body pays.
func (t translator) loop(vars, over syntax.Expr, steps int, body statement) statement {
	s, assign := t.shortcut, t.assignment(vars)
	turn := func(element value) flow {
		if element == stopped || !s.pay(stepsPerTurn+steps) || !assign(element) {
			return stops
		}
		return body()
	}
	if call, is := over.(*syntax.CallExpr); is && t.nameOfBuiltin(call.Fn) == "range" && len(call.Args) == 1 && len(argumentsOf(call).names) == 0 {
		count := t.expression(call.Args[0])
		return func() (next flow) {
			n, is := smallInt(count.get())
			for i := 0; i < n && is && next.repeats(); i++ {
				next = turn(numbered(intKind, i))
			}
			return max(next.afterLoop(), goOnIf(is))
		}
	}
	iterable := t.expression(over)
	return func() flow { return s.iterate(iterable.get(), turn).afterLoop() }
}

func (s *shortcut) iterate(over value, turn func(value) flow) (next flow) {
	stride := 1
	switch over.kind() {
	case dictKind:
		stride = 2
	case listKind, tupleKind:
	case foreignKind:
		return s.iterateAbroad(s.foreign[over.number()], turn)
	default:
		return stops
	}
	s.node(over).locks++
	for at := 0; at < len(s.elements(over)) && next.repeats(); at += stride {
		next = turn(s.elements(over)[at])
	}
	s.node(over).locks--
	return next
}

func (s *shortcut) iterateAbroad(over starlark.Value, turn func(value) flow) (next flow) {
	elements := starlark.Iterate(over)
	if elements == nil {
		return stops
	}
	defer elements.Done()
	for element := new(starlark.Value); next.repeats() && elements.Next(element); {
		next = turn(s.check(*element, nil))
	}
	return next
}

func (t translator) while(stmt *syntax.WhileStmt) statement {
	s, steps := t.shortcut, stepsPerTurn+stepsOf(stmt)
	turn := t.choice(stmt.Cond, t.block(stmt.Body), func() flow { return breaks })
	return func() (next flow) {
		for next.repeats() {
			if !s.pay(steps) {
				return stops
			}
			next = turn()
		}
		return next.afterLoop()
	}
}

// variable is the place of a function's own variable, or nil if the expression is none.
func (t translator) variable(expr syntax.Expr) *value {
	if id, is := Unparen(expr).(*syntax.Ident); is {
		if binding := id.Binding.(*resolve.Binding); binding.Scope == resolve.Local {
			return &t.routine.variables[binding.Index]
		}
	}
	return nil
}

// assignment stores a value in a target, and reports false if the call has stopped.
type assignment func(value) bool

func (t translator) assignment(target syntax.Expr) assignment {
	s := t.shortcut
	switch e := Unparen(target).(type) {
	case *syntax.Ident: // a function can bind only its own variables
		variable := t.variable(e)
		return func(v value) bool {
			*variable = v
			return true
		}
	case *syntax.IndexExpr:
		container, key := t.expression(e.X), t.expression(e.Y)
		return func(v value) bool {
			x := container.get()
			return x != stopped && s.setElement(x, key.get(), v)
		}
	case *syntax.DotExpr:
		owner := t.expression(e.X)
		return func(v value) bool {
			o := owner.get()
			if o.kind() != objectKind || e.Name.Name != "value" || !s.machine.handles[o.number()].writable {
				return false
			}
			s.held[o.number()].value, s.held[o.number()].assigned = v, true
			return true
		}
	case *syntax.TupleExpr:
		return t.unpacking(e.List)
	case *syntax.ListExpr:
		return t.unpacking(e.List)
	}
	return func(value) bool { return false }
}

// unpacking takes all elements before it assigns any.
func (t translator) unpacking(targets []syntax.Expr) assignment {
	s, assigns, elements := t.shortcut, make([]assignment, len(targets)), make([]value, len(targets))
	for i, target := range targets {
		assigns[i] = t.assignment(target)
	}
	return func(v value) bool {
		if !v.isSequence() || len(s.elements(v)) != len(assigns) {
			return false
		}
		copy(elements, s.elements(v))
		for i, assign := range assigns {
			if !assign(elements[i]) {
				return false
			}
		}
		return true
	}
}
