package procedure

import (
	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// giveUp stands for what the shortcut does not implement.
func giveUp(frame) starlark.Value { return nil }

func (t translator) expression(expr syntax.Expr) expression {
	if v := t.constant(expr); v != nil {
		return func(frame) starlark.Value { return v }
	}
	switch e := expr.(type) {
	case *syntax.Ident:
		if binding := e.Binding.(*resolve.Binding); binding.Scope == resolve.Local {
			slot := binding.Index
			return func(f frame) starlark.Value { return f[slot] }
		}
	case *syntax.ParenExpr:
		return t.expression(e.X)
	case *syntax.CondExpr:
		return choose(t.expression(e.Cond), t.expression(e.True), t.expression(e.False), nil)
	case *syntax.UnaryExpr:
		return t.unary(e)
	case *syntax.BinaryExpr:
		return t.binary(e)
	case *syntax.IndexExpr:
		return t.index(e)
	case *syntax.SliceExpr:
		return t.slice(e)
	case *syntax.DotExpr:
		return t.attribute(e)
	case *syntax.CallExpr:
		return t.callOf(e)
	case *syntax.ListExpr:
		return t.gather(e.List, func(elements starlark.Tuple) starlark.Value { return starlark.NewList(elements) })
	case *syntax.TupleExpr:
		return t.gather(e.List, func(elements starlark.Tuple) starlark.Value { return elements })
	case *syntax.DictExpr:
		return t.dict(e)
	case *syntax.Comprehension:
		return t.comprehension(e)
	}
	return giveUp
}

// optional is None for an expression that is left out.
func (t translator) optional(expr syntax.Expr) expression {
	if expr == nil {
		return func(frame) starlark.Value { return starlark.None }
	}
	return t.expression(expr)
}

// constant is the value of a literal or of a name from outside the function, and otherwise nil.
func (t translator) constant(expr syntax.Expr) starlark.Value {
	switch e := expr.(type) {
	case *syntax.Literal:
		switch v := e.Value.(type) {
		case int64:
			return starlark.MakeInt64(v)
		case float64:
			return starlark.Float(v)
		case string:
			if e.Token == syntax.STRING {
				return starlark.String(v)
			}
		}
	case *syntax.Ident:
		switch binding := e.Binding.(*resolve.Binding); binding.Scope {
		case resolve.Global:
			return t.globals[e.Name]
		case resolve.Predeclared:
			return t.predeclared[e.Name]
		case resolve.Free: // a name that the file has loaded
			_, v := t.function.FreeVar(binding.Index)
			return v
		default:
		}
	}
	return nil
}

// both evaluates two expressions in turn. The second result is nil if the call has stopped.
func both(f frame, first, second expression) (x, y starlark.Value) {
	if x = first(f); x != nil {
		y = second(f)
	}
	return x, y
}

// apply passes an expression's value through a function.
func (t translator) apply(expr syntax.Expr, function hook) expression {
	s, operand := t.shortcut, t.expression(expr)
	return func(f frame) starlark.Value {
		if x := operand(f); x != nil {
			return s.check(function(x))
		}
		return nil
	}
}

type expressions []expression

func (t translator) expressions(exprs []syntax.Expr) expressions {
	all := make(expressions, len(exprs))
	for i, e := range exprs {
		all[i] = t.expression(e)
	}
	return all
}

// evaluate reports false if the call has stopped.
func (all expressions) evaluate(f frame, into []starlark.Value) bool {
	for i, e := range all {
		if into[i] = e(f); into[i] == nil {
			return false
		}
	}
	return true
}

// gather builds something from the values of some expressions, which it may keep.
func (t translator) gather(exprs []syntax.Expr, build func(starlark.Tuple) starlark.Value) expression {
	all := t.expressions(exprs)
	return func(f frame) starlark.Value {
		if values := make(starlark.Tuple, len(all)); all.evaluate(f, values) {
			return build(values)
		}
		return nil
	}
}

func (t translator) unary(e *syntax.UnaryExpr) expression {
	switch op := e.Op; op {
	case syntax.NOT:
		return t.apply(e.X, func(x starlark.Value) (starlark.Value, error) { return !x.Truth(), nil })
	case syntax.MINUS, syntax.PLUS, syntax.TILDE:
		return t.apply(e.X, func(x starlark.Value) (starlark.Value, error) { return starlark.Unary(op, x) })
	default:
		return giveUp
	}
}

// binary is an operator that needs no hook.
func (t translator) binary(e *syntax.BinaryExpr) expression {
	if text, is := literalText(e.Y); is && (e.Op == syntax.EQL || e.Op == syntax.NEQ) {
		return t.equalsText(e.X, text, e.Op == syntax.EQL)
	}
	if e.Op != syntax.AND && e.Op != syntax.OR {
		return t.operator(e.Op, e.X, e.Y, unmetered)
	}
	left, right, decisive := t.expression(e.X), t.expression(e.Y), starlark.Bool(e.Op == syntax.OR)
	return func(f frame) starlark.Value {
		if x := left(f); x == nil || x.Truth() == decisive {
			return x
		}
		return right(f)
	}
}

func unmetered(op syntax.Token, x, y starlark.Value) (starlark.Value, error) {
	if compares(op) {
		holds, err := starlark.Compare(op, x, y)
		return starlark.Bool(holds), err
	}
	return starlark.Binary(op, x, y)
}

// operation applies any binary operator.
type operation func(op syntax.Token, x, y starlark.Value) (starlark.Value, error)

func (t translator) operator(op syntax.Token, l, r syntax.Expr, general operation) expression {
	s, left, right := t.shortcut, t.expression(l), t.expression(r)
	return func(f frame) starlark.Value {
		if x := left(f); x != nil {
			return s.operate(op, x, right(f), general)
		}
		return nil
	}
}

// operate takes nil for y if the call has stopped.
func (s *shortcut) operate(op syntax.Token, x, y starlark.Value, general operation) starlark.Value {
	if y == nil {
		return nil
	}
	if z := onSmallInts(op, x, y); z != nil {
		return z
	}
	return s.check(general(op, x, y))
}

// smallInt returns an integer of at most 32 bits.
func smallInt(v starlark.Value) (n int64, is bool) {
	if i, isInt := v.(starlark.Int); isInt {
		n, is = i.Int64()
	}
	return n, is && n == int64(int32(n))
}

// onSmallInts applies the commonest operators to such integers, and is otherwise nil.
func onSmallInts(op syntax.Token, x, y starlark.Value) starlark.Value {
	a, small := smallInt(x)
	if !small {
		return nil
	}
	b, small := smallInt(y)
	if !small {
		return nil
	}
	switch op {
	case syntax.PLUS, syntax.PLUS_EQ:
		return starlark.MakeInt64(a + b)
	case syntax.MINUS:
		return starlark.MakeInt64(a - b)
	case syntax.STAR:
		return starlark.MakeInt64(a * b)
	case syntax.EQL:
		return starlark.Bool(a == b)
	case syntax.LT:
		return starlark.Bool(a < b)
	case syntax.LE:
		return starlark.Bool(a <= b)
	case syntax.GT:
		return starlark.Bool(a > b)
	default:
		return nil
	}
}

// index is x[y], which is also how hooks are written.
func (t translator) index(e *syntax.IndexExpr) expression {
	if operands := terms(e); len(operands) > 2 {
		return t.sum(operands)
	}
	if inner, is := e.X.(*syntax.IndexExpr); is {
		for _, op := range meteredOperators {
			if isNamed(inner.X, operatorHook(op)) {
				return t.operator(op, inner.Y, e.Y, t.meter.apply)
			}
		}
	}
	h, isHook := t.constant(e.X).(hook)
	switch {
	case isNamed(e.X, hookRecord):
		return t.record(e.Y.(*syntax.TupleExpr).List)
	case isHook:
		return t.apply(e.Y, h)
	case shortString(hooked(e.Y, hookKey)):
		return t.field(e.X, hooked(e.Y, hookKey))
	}
	container, key := t.expression(e.X), t.expression(e.Y)
	return func(f frame) starlark.Value {
		if x, y := both(f, container, key); y != nil {
			return element(x, y)
		}
		return nil
	}
}

func isNamed(e syntax.Expr, name string) bool {
	id, is := e.(*syntax.Ident)
	return is && id.Name == name
}

// element is x[y], or nil if there is none.
func element(x, y starlark.Value) starlark.Value {
	switch x := x.(type) {
	case starlark.Mapping:
		if v, found, err := x.Get(y); found && err == nil {
			return v
		}
	case starlark.Indexable:
		if i, is := position(y, x.Len()); is && 0 <= i && i < x.Len() {
			return x.Index(i)
		}
	}
	return nil
}

// setElement reports whether x[y] = v has succeeded.
func setElement(x, y, v starlark.Value) bool {
	switch x := x.(type) {
	case *starlark.Dict:
		return x.SetKey(y, v) == nil
	case *starlark.List:
		i, is := position(y, x.Len())
		return is && 0 <= i && i < x.Len() && x.SetIndex(i, v) == nil
	}
	return false
}

// position counts a negative index from the end.
func position(index starlark.Value, length int) (int, bool) {
	i, is := smallInt(index)
	if i < 0 {
		i += int64(length)
	}
	return int(i), is
}

func (t translator) slice(e *syntax.SliceExpr) expression {
	if e.Step != nil {
		return giveUp
	}
	bounds := t.sliceBounds(e)
	return func(f frame) starlark.Value {
		if x, from, to := bounds(f); x != nil {
			return x.Slice(from, to, 1)
		}
		return nil
	}
}

// sliceBounds evaluates the parts of a slice without a step. The sequence is nil if the call has stopped.
func (t translator) sliceBounds(e *syntax.SliceExpr) func(frame) (x starlark.Sliceable, from, to int) {
	sequence, low, high := t.expression(e.X), t.optional(e.Lo), t.optional(e.Hi)
	return func(f frame) (starlark.Sliceable, int, int) {
		x, is := sequence(f).(starlark.Sliceable)
		if !is {
			return nil, 0, 0
		}
		lo, hi := both(f, low, high)
		from, isFrom := boundOf(lo, 0, x.Len())
		to, isTo := boundOf(hi, x.Len(), x.Len())
		if !isFrom || !isTo {
			return nil, 0, 0
		}
		return x, from, max(from, to)
	}
}

// boundOf is one end of a slice.
func boundOf(index starlark.Value, usual, length int) (int, bool) {
	if _, none := index.(starlark.NoneType); none {
		return usual, true
	}
	i, is := position(index, length)
	return min(max(i, 0), length), is
}

// record is hookRecord, without the tuple.
func (t translator) record(members []syntax.Expr) expression {
	s, all := t.shortcut, t.expressions(members)
	return func(f frame) starlark.Value {
		defer s.popTo(len(s.slots))
		if values, fits := s.push(len(all)); fits && all.evaluate(f, values) {
			return s.check(s.meter.dict(values))
		}
		return nil
	}
}

func (t translator) dict(e *syntax.DictExpr) expression {
	var keys, values expressions
	for _, item := range e.List {
		entry := item.(*syntax.DictEntry)
		keys, values = append(keys, t.expression(entry.Key)), append(values, t.expression(entry.Value))
	}
	return func(f frame) starlark.Value {
		dict := new(starlark.Dict)
		for i := range keys {
			key, value := both(f, keys[i], values[i])
			if value == nil || !setElement(dict, key, value) || dict.Len() == i { // a repeated key is an error
				return nil
			}
		}
		return dict
	}
}

// comprehension makes a list, since instrument has left no other kind.
func (t translator) comprehension(e *syntax.Comprehension) expression {
	var elements []starlark.Value // without recursion, it is evaluated only once at a time
	body := t.expression(e.Body)
	step := statement(func(f frame) flow {
		v := body(f)
		elements = append(elements, v)
		return goOnIf(v != nil)
	})
	steps := stepsOf(e)
	for i := len(e.Clauses) - 1; i >= 0; i-- {
		switch c := e.Clauses[i].(type) {
		case *syntax.ForClause:
			step = t.loop(c.Vars, c.X, steps, step)
		case *syntax.IfClause:
			step = choose(t.expression(c.Cond), step, t.block(nil), stops)
		}
	}
	return func(f frame) (list starlark.Value) {
		if step(f) == goesOn {
			list = starlark.NewList(elements)
		}
		elements = nil
		return list
	}
}
