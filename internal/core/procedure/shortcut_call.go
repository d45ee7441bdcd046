package procedure

import (
	"cmp"
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// argumentList is a call's arguments as they are written: the positional ones, and then one for each name.
type argumentList struct {
	values []syntax.Expr
	names  []string
}

func (a argumentList) positional() int { return len(a.values) - len(a.names) }

// callOf leaves * and ** to translator.unary, which gives up.
func (t translator) callOf(e *syntax.CallExpr) expression {
	var args argumentList
	for _, arg := range e.Args {
		if named, is := arg.(*syntax.BinaryExpr); is && named.Op == syntax.EQ {
			args.names, arg = append(args.names, named.X.(*syntax.Ident).Name), named.Y
		}
		args.values = append(args.values, arg)
	}
	switch callee := t.constant(e.Fn).(type) {
	case *starlark.Function:
		return t.routineCall(t.routines[callee], args)
	case *starlark.Builtin:
		if simple := simpleFunctions[callee]; simple != nil && len(e.Args) == 1 && args.positional() == 1 {
			return t.apply(e.Args[0], simple)
		}
	}
	if dot, is := cmp.Or(hooked(e.Fn, hookMethod), e.Fn).(*syntax.DotExpr); is && len(args.names) == 0 {
		if simple := t.simpleMethod(dot, e.Args); simple != nil {
			return simple
		}
	}
	return t.builtinCall(e.Fn, args)
}

func (t translator) routineCall(r *routine, args argumentList) expression {
	if r == nil {
		return giveUp
	}
	slots, defaults, fit := bind(r.function, args)
	if !fit {
		return giveUp
	}
	s, values := t.shortcut, t.expressions(args.values)
	return func(f frame) starlark.Value {
		defer s.popTo(len(s.slots))
		variables, fits := s.push(r.slots)
		if !fits {
			return nil
		}
		copy(variables, defaults)
		for i, value := range values {
			if variables[slots[i]] = value(f); variables[slots[i]] == nil {
				return nil
			}
		}
		return s.enter(r, variables)
	}
}

// bind finds the parameter of each argument, and the default of each parameter. It reports whether all get exactly one value.
func bind(function *starlark.Function, args argumentList) (slots []int, defaults frame, fit bool) {
	var parameters []string
	for i := range function.NumParams() {
		name, _ := function.Param(i)
		parameters, defaults = append(parameters, name), append(defaults, function.ParamDefault(i))
	}
	for slot := range args.values {
		if named := slot - args.positional(); named >= 0 {
			slot = slices.Index(parameters, args.names[named])
		}
		if slot < 0 || slot >= len(parameters) || slices.Contains(slots, slot) {
			return nil, nil, false
		}
		slots = append(slots, slot)
	}
	for slot, value := range defaults {
		if value == nil && !slices.Contains(slots, slot) {
			return nil, nil, false
		}
	}
	return slots, defaults, true
}

// simpleFunctions are the commonest of Starlark's own, with one argument and no tuple for it.
var simpleFunctions = map[starlark.Value]hook{
	starlark.Universe["type"]: func(x starlark.Value) (starlark.Value, error) { return starlark.String(x.Type()), nil },
	starlark.Universe["len"]: func(x starlark.Value) (starlark.Value, error) {
		if length := starlark.Len(x); length >= 0 {
			return starlark.MakeInt(length), nil
		}
		return nil, errGaveUp
	},
}

// simpleMethod calls one of the commonest methods without binding it, or is nil. Only dicts have get, or pop with a default, and only lists append.
func (t translator) simpleMethod(dot *syntax.DotExpr, args []syntax.Expr) expression {
	switch {
	case dot.Name.Name == "get" && len(args) == 1:
		return t.lookUp((*starlark.Dict).Get, t.expression(dot.X), t.expression(args[0]), t.optional(nil))
	case dot.Name.Name == "get" && len(args) == 2:
		return t.lookUp((*starlark.Dict).Get, t.expression(dot.X), t.expression(args[0]), t.expression(args[1]))
	case dot.Name.Name == "pop" && len(args) == 2:
		return t.lookUp((*starlark.Dict).Delete, t.expression(dot.X), t.expression(args[0]), t.expression(args[1]))
	case dot.Name.Name == "append" && len(args) == 1:
		receiver, element := t.expression(dot.X), t.expression(args[0])
		return func(f frame) starlark.Value {
			if list, is := receiver(f).(*starlark.List); is {
				if v := element(f); v != nil && list.Append(v) == nil {
					return starlark.None
				}
			}
			return nil
		}
	case len(args) == 1:
		return t.textMethod(dot, args[0])
	}
	return nil
}

func (s *shortcut) lookUp(find func(*starlark.Dict, starlark.Value) (starlark.Value, bool, error), receiver, key, otherwise expression) expression {
	return func(f frame) starlark.Value {
		dict, is := receiver(f).(*starlark.Dict)
		if !is {
			return nil
		}
		k, fallback := both(f, key, otherwise)
		if fallback == nil || s.meter.key(k) != nil {
			return nil
		}
		v, found, err := find(dict, k)
		if !found {
			v = fallback
		}
		return s.check(v, err)
	}
}

// builtinCall gives up on a function as an argument. The interpreter would run that, and could not tell if it recursed.
func (t translator) builtinCall(fn syntax.Expr, args argumentList) expression {
	s, callee, all, positional := t.shortcut, t.expression(fn), t.expressions(args.values), args.positional()
	var names []starlark.Value
	for _, name := range args.names {
		names = append(names, starlark.String(name))
	}
	return func(f frame) starlark.Value {
		function, callable := callee(f).(starlark.Callable)
		values := make(starlark.Tuple, len(all))
		if !callable || isFunction(function) || !all.evaluate(f, values) || slices.ContainsFunc(values, isFunction) {
			return nil
		}
		var named []starlark.Tuple
		for i, name := range names {
			named = append(slices.Grow(named, len(names)-i), starlark.Tuple{name, values[positional+i]})
		}
		return s.check(function.CallInternal(&s.meter.thread, values[:positional:positional], named))
	}
}

func isFunction(v starlark.Value) bool {
	_, is := v.(*starlark.Function)
	return is
}

// attribute is x.name.
func (t translator) attribute(e *syntax.DotExpr) expression {
	s, operand, name := t.shortcut, t.expression(e.X), e.Name.Name
	return func(f frame) starlark.Value {
		if owner, has := operand(f).(starlark.HasAttrs); has {
			return s.check(owner.Attr(name))
		}
		return nil
	}
}
