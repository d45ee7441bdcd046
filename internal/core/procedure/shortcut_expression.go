package procedure

import (
	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// expression gives stopped if the call has stopped. A variable or a constant is only a place, and needs no call.
type expression struct {
	evaluate func() value
	place    *value
}

func (e *expression) get() value {
	if e.place != nil {
		return *e.place
	}
	return e.evaluate()
}

func computed(evaluate func() value) *expression { return &expression{evaluate: evaluate} }

func fixed(v value) *expression { return &expression{place: &v} }

// giveUp stands for what the shortcut does not implement.
var giveUp = fixed(stopped)

func (t translator) expression(expr syntax.Expr) *expression {
	switch e := expr.(type) {
	case *syntax.Literal:
		return t.literal(e)
	case *syntax.Ident:
		return t.name(e)
	case *syntax.ParenExpr:
		return t.expression(e.X)
	case *syntax.CondExpr:
		return t.conditional(e)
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
		return t.gather(listKind, e.List)
	case *syntax.TupleExpr:
		return t.gather(tupleKind, e.List)
	case *syntax.DictExpr:
		return t.dict(e)
	case *syntax.Comprehension:
		return t.comprehension(e)
	}
	return giveUp
}

// optional is None for an expression that is left out.
func (t translator) optional(expr syntax.Expr) *expression {
	if expr == nil {
		return fixed(none)
	}
	return t.expression(expr)
}

func (t translator) literal(e *syntax.Literal) *expression {
	switch v := e.Value.(type) {
	case int64:
		return fixed(t.bring(starlark.MakeInt64(v), 1, 0))
	case float64:
		return fixed(t.bring(starlark.Float(v), 1, 0))
	case string:
		if e.Token == syntax.STRING {
			return fixed(t.newText(v))
		}
	}
	return giveUp
}

func (t translator) name(e *syntax.Ident) *expression {
	if variable := t.variable(e); variable != nil {
		return &expression{place: variable}
	}
	binding := e.Binding.(*resolve.Binding)
	if _, known := t.brought[binding]; !known {
		t.brought[binding] = t.bringConstant(t.constant(e))
	}
	return fixed(t.brought[binding])
}

// bringConstant imports a value that is frozen.
func (t translator) bringConstant(v starlark.Value) value {
	clear(t.originals) // one that could not be imported has left unfinished nodes there
	return t.bring(v, 1, 0)
}

// constant is the value of a name from outside the function, and otherwise nil.
func (t translator) constant(expr syntax.Expr) (v starlark.Value) {
	if e, is := expr.(*syntax.Ident); is {
		switch binding := e.Binding.(*resolve.Binding); binding.Scope {
		case resolve.Global:
			v = t.globals[e.Name]
		case resolve.Predeclared:
			v = t.predeclared[e.Name]
		case resolve.Free: // a name that the file has loaded
			_, v = t.routine.function.FreeVar(binding.Index)
		default:
		}
	}
	return v
}

// operands are expressions that are evaluated in turn, each into a place of its own.
type operands struct {
	all    []*expression
	values []value
}

func (t translator) operands(exprs []syntax.Expr) *operands {
	o := &operands{values: make([]value, len(exprs))}
	for _, e := range exprs {
		o.all = append(o.all, t.expression(e))
	}
	return o
}

// evaluate reports false if the call has stopped.
func (o *operands) evaluate() bool {
	for i, e := range o.all {
		v := e.get()
		if v == stopped {
			return false
		}
		o.values[i] = v
	}
	return true
}

func (t translator) gather(k kind, exprs []syntax.Expr) *expression {
	s, elements := t.shortcut, t.operands(exprs)
	return computed(func() value {
		if elements.evaluate() && s.pay(stepsPerNode) {
			return s.newNode(k, elements.values...)
		}
		return stopped
	})
}

func (t translator) conditional(e *syntax.CondExpr) *expression {
	s, condition, then, otherwise := t.shortcut, t.expression(e.Cond), t.expression(e.True), t.expression(e.False)
	return computed(func() value {
		switch c := condition.get(); {
		case c == stopped:
			return stopped
		case s.truth(c):
			return then.get()
		}
		return otherwise.get()
	})
}

func (t translator) unary(e *syntax.UnaryExpr) *expression {
	if e.Op == syntax.STAR || e.Op == syntax.STARSTAR {
		return giveUp
	}
	s, op, operand := t.shortcut, e.Op, t.expression(e.X)
	return computed(func() value {
		switch x := operand.get(); {
		case x == stopped:
			return stopped
		case op == syntax.NOT:
			return boolean(!s.truth(x))
		case x.kind() == intKind || x.kind() == foreignKind:
			return s.check(starlark.Unary(op, s.export(x)))
		}
		return stopped
	})
}

// binary is an operator that has no hook.
func (t translator) binary(e *syntax.BinaryExpr) *expression {
	s, left, right := t.shortcut, t.expression(e.X), t.expression(e.Y)
	switch {
	case e.Op == syntax.AND || e.Op == syntax.OR:
		decisive := e.Op == syntax.OR
		return computed(func() value {
			if x := left.get(); x == stopped || s.truth(x) == decisive {
				return x
			}
			return right.get()
		})
	case shortString(e.Y) && (e.Op == syntax.EQL || e.Op == syntax.NEQ):
		text, equal := *right.place, e.Op == syntax.EQL
		return computed(func() value {
			if x := left.get(); x != stopped {
				return boolean(s.same(text, x) == equal)
			}
			return stopped
		})
	}
	return t.operator(e.Op, left, right)
}

func (t translator) operator(op syntax.Token, left, right *expression) *expression {
	s := t.shortcut
	return computed(func() value {
		if x := left.get(); x != stopped {
			return s.operate(op, x, right.get())
		}
		return stopped
	})
}

// hooked is what an expression passes through a hook, or nil if it does not.
func hooked(e syntax.Expr, name string) syntax.Expr {
	if index, is := e.(*syntax.IndexExpr); is {
		if id, is := index.X.(*syntax.Ident); is && id.Name == name {
			return index.Y
		}
	}
	return nil
}

// index is x[y], which is also how hooks are written. The shortcut's operations pay for themselves, so it passes few of those.
func (t translator) index(e *syntax.IndexExpr) *expression {
	s := t.shortcut
	for _, op := range meteredOperators {
		if left := hooked(e.X, operatorHook(op)); left != nil {
			return t.operator(op, t.expression(left), t.expression(e.Y))
		}
	}
	if id, is := e.X.(*syntax.Ident); is {
		switch id.Name {
		case hookMade, hookKey, hookExact, hookGrow, hookMethod:
			return t.expression(e.Y)
		case hookRecord:
			return t.gather(dictKind, e.Y.(*syntax.TupleExpr).List)
		case hookDict:
			pairs := t.expression(e.Y)
			return computed(func() value { return s.collect(pairs.get()) })
		case hookPay:
			steps := int(e.Y.(*syntax.Literal).Value.(int64))
			return computed(func() value { return valueIf(s.pay(steps), none) })
		}
	}
	container, key := t.expression(e.X), t.expression(e.Y)
	if shortString(hooked(e.Y, hookKey)) {
		return computed(func() value { return s.field(container.get(), *key.place) })
	}
	return computed(func() value {
		if x := container.get(); x != stopped {
			return s.element(x, key.get())
		}
		return stopped
	})
}

func valueIf(ok bool, v value) value {
	if ok {
		return v
	}
	return stopped
}

func (t translator) slice(e *syntax.SliceExpr) *expression {
	if e.Step != nil {
		return giveUp
	}
	s, sequence, low, high := t.shortcut, t.expression(e.X), t.optional(e.Lo), t.optional(e.Hi)
	return computed(func() value {
		x := sequence.get()
		if x == stopped {
			return stopped
		}
		lo := low.get()
		if lo == stopped {
			return stopped
		}
		return s.slice(x, lo, high.get())
	})
}

func (t translator) dict(e *syntax.DictExpr) *expression {
	s := t.shortcut
	var keys, values []*expression
	for _, item := range e.List {
		entry := item.(*syntax.DictEntry)
		keys, values = append(keys, t.expression(entry.Key)), append(values, t.expression(entry.Value))
	}
	return computed(func() value {
		dict := s.newNode(dictKind)
		for i := range keys {
			key := keys[i].get()
			if !key.isKey() {
				return stopped
			}
			v := values[i].get()
			if v == stopped || !s.setElement(dict, key, v) || s.size(dict) == i { // a repeated key is an error
				return stopped
			}
		}
		return valueIf(s.pay(stepsPerNode), dict)
	})
}

// comprehension makes a list, since instrument has left no other kind.
func (t translator) comprehension(e *syntax.Comprehension) *expression {
	var list value
	s, body := t.shortcut, t.expression(e.Body)
	step := statement(func() flow {
		v := body.get()
		s.push(list, v)
		return goOnIf(v != stopped)
	})
	steps := stepsOf(e)
	for i := len(e.Clauses) - 1; i >= 0; i-- {
		switch c := e.Clauses[i].(type) {
		case *syntax.ForClause:
			step = t.loop(c.Vars, c.X, steps, step)
		case *syntax.IfClause:
			step = t.choice(c.Cond, step, nil)
		}
	}
	return computed(func() value {
		list = s.newNode(listKind)
		return valueIf(s.pay(stepsPerNode) && step() == goesOn, list)
	})
}

// attribute is x.name, but for a method of a text, a list or a dict, which the shortcut can only call at once.
func (t translator) attribute(e *syntax.DotExpr) *expression {
	s, operand, name := t.shortcut, t.expression(e.X), e.Name.Name
	if name == "value" {
		return computed(func() value {
			if o := operand.get(); o.kind() == objectKind {
				return s.valueOf(o)
			}
			return stopped
		})
	}
	return computed(func() value { return s.attribute(operand.get(), name) })
}

func (s *shortcut) attribute(owner value, name string) value {
	var own *value // where the call keeps it
	switch c := &s.machine.context; {
	case owner.kind() == objectKind && name == "key":
		if own = &s.held[owner.number()].key; *own == stopped {
			*own = s.newText(string(s.machine.handles[owner.number()].name))
		}
		return *own
	case owner.kind() == contextKind && name == "now":
		if err := c.use(); err != nil {
			return s.check(nil, err)
		}
		return whole(int64(c.given.Now))
	case owner.kind() == contextKind && name == "id":
		if s.id == stopped {
			s.id = s.check(c.Attr(name))
		}
		return s.id
	case owner.kind() < objectKind || name == "value":
		return stopped
	}
	if owner, has := s.export(owner).(starlark.HasAttrs); has {
		v, err := owner.Attr(name)
		if err != nil {
			return s.check(nil, err)
		}
		return s.bring(s.meter.wrap(v), 1, 0) // ctx.caller is frozen
	}
	return stopped
}
