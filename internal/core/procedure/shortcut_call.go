package procedure

import (
	"cmp"
	"slices"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// argumentList is a call's arguments as they are written: the positional ones, and then one for each name.
type argumentList struct {
	values []syntax.Expr
	names  []starlark.Value
}

func (a argumentList) positional() int { return len(a.values) - len(a.names) }

// slotsAmong finds the parameter of each argument, and reports whether each has one to itself.
func (a argumentList) slotsAmong(parameters []starlark.Value) (slots []int, fit bool) {
	for slot := range a.values {
		if named := slot - a.positional(); named >= 0 {
			slot = slices.Index(parameters, a.names[named])
		}
		if slot < 0 || slot >= len(parameters) || slices.Contains(slots, slot) {
			return nil, false
		}
		slots = append(slots, slot)
	}
	return slots, true
}

// argumentsOf leaves * and ** to translator.unary, which gives up.
func argumentsOf(e *syntax.CallExpr) (args argumentList) {
	for _, arg := range e.Args {
		if named, is := arg.(*syntax.BinaryExpr); is && named.Op == syntax.EQ {
			args.names, arg = append(args.names, starlark.String(named.X.(*syntax.Ident).Name)), named.Y
		}
		args.values = append(args.values, arg)
	}
	return args
}

// nameOfBuiltin is empty unless an expression is a name that the module has not defined itself.
func (t translator) nameOfBuiltin(expr syntax.Expr) string {
	if id, is := expr.(*syntax.Ident); is && id.Binding.(*resolve.Binding).Scope == resolve.Predeclared {
		return id.Name
	}
	return ""
}

func (t translator) callOf(e *syntax.CallExpr) *expression {
	args := argumentsOf(e)
	if function, is := t.constant(e.Fn).(*starlark.Function); is {
		return t.routineCall(t.routines[function], args)
	}
	if dot, is := cmp.Or(hooked(e.Fn, hookMethod), e.Fn).(*syntax.DotExpr); is {
		return t.methodCall(dot, args)
	}
	s, callee, operands := t.shortcut, t.expression(e.Fn), t.operands(args.values)
	own := ownFunctions[t.nameOfBuiltin(e.Fn)]
	if len(args.names) > 0 || len(args.values) == 0 {
		own = nil
	}
	return computed(func() value {
		function := callee.get()
		if function == stopped || !operands.evaluate() {
			return stopped
		}
		if own != nil {
			if result, served := own(s, operands.values); served {
				return result
			}
		}
		return s.callForeign(function, operands.values, args.names)
	})
}

func (t translator) routineCall(r *routine, args argumentList) *expression {
	if r == nil {
		return giveUp
	}
	if ordinary := r.function.NumParams() - 1; r.function.HasVarargs() { // the rest are one more argument, a tuple
		if len(args.names) > 0 || len(args.values) < ordinary {
			return giveUp
		}
		args.values = append(args.values[:ordinary:ordinary], &syntax.TupleExpr{List: args.values[ordinary:]})
	}
	slots, arguments, fit := t.bind(r.function, args)
	if !fit {
		return giveUp
	}
	s, operands := t.shortcut, t.operands(args.values)
	return computed(func() value {
		for i, operand := range operands.all {
			v := operand.get()
			if v == stopped {
				return stopped
			}
			arguments[slots[i]] = v
		}
		return s.enter(r, arguments)
	})
}

// bind finds the parameter of each argument, and the default of each other parameter. It reports whether all get exactly one value.
func (t translator) bind(function *starlark.Function, args argumentList) (slots []int, defaults []value, fit bool) {
	var parameters []starlark.Value
	for i := range function.NumParams() {
		name, _ := function.Param(i)
		parameters = append(parameters, starlark.String(name))
	}
	if slots, fit = args.slotsAmong(parameters); !fit {
		return nil, nil, false
	}
	defaults = make([]value, len(parameters))
	for slot := range defaults {
		if slices.Contains(slots, slot) {
			continue
		}
		if defaults[slot] = t.bringConstant(function.ParamDefault(slot)); defaults[slot] == stopped {
			return nil, nil, false
		}
	}
	return slots, defaults, true
}

// methodCall finds the method before it evaluates the arguments, as the interpreter does.
func (t translator) methodCall(dot *syntax.DotExpr, args argumentList) *expression {
	s, name, owner, operands := t.shortcut, dot.Name.Name, t.expression(dot.X), t.operands(args.values)
	var has [kinds]bool
	var own [kinds]ownMethod
	for k, sample := range map[kind]starlark.HasAttrs{textKind: starlark.String(""), listKind: new(starlark.List), dictKind: new(starlark.Dict)} {
		has[k] = slices.Contains(sample.AttrNames(), name)
		if len(args.names) == 0 {
			own[k] = ownMethods[methodName{k, name}]
		}
	}
	if name == "update" && args.positional() == 0 {
		own[dictKind] = t.updateByName(args.names)
	}
	if name == "later" {
		own[contextKind] = t.later(args)
		has[contextKind] = own[contextKind] != nil
	}
	return computed(func() value {
		receiver := owner.get()
		k := receiver.kind()
		if !has[k] {
			if method := s.attribute(receiver, name); method != stopped && operands.evaluate() {
				return s.callForeign(method, operands.values, args.names)
			}
			return stopped
		}
		if !operands.evaluate() {
			return stopped
		}
		if own[k] != nil {
			if result, served := own[k](s, receiver, operands.values); served {
				return result
			}
		}
		return s.callMethodAbroad(receiver, name, operands.values, args.names)
	})
}

// updateByName is dict.update(name = value, …). The resolver allows no name twice.
func (t translator) updateByName(names []starlark.Value) ownMethod {
	entries := make([]value, 2*len(names))
	for i, name := range names {
		entries[2*i] = t.newText(string(name.(starlark.String)))
	}
	return func(s *shortcut, dict value, args []value) (value, bool) {
		for i, arg := range args {
			entries[2*i+1] = arg
		}
		return valueIf(s.update(dict, entries), none), true
	}
}
