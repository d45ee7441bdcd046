package procedure

import (
	"strings"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// Procedures mostly take keys apart, put them together, and use the fields of records. Each of these idioms is one
// closure here, in the place of several, and allocates no value that it only passes on. It pays as its parts would.

// literalText is the value of a short string literal.
func literalText(e syntax.Expr) (text string, is bool) {
	if !shortString(e) {
		return "", false
	}
	return e.(*syntax.Literal).Value.(string), true
}

// hooked is what an expression passes through a hook, or nil if it does not.
func hooked(e syntax.Expr, name string) syntax.Expr {
	if index, is := e.(*syntax.IndexExpr); is && isNamed(index.X, name) {
		return index.Y
	}
	return nil
}

// payLiteralKey costs nothing while no dict can have a long chain.
func (s *shortcut) payLiteralKey(key starlark.Value) bool {
	return s.meter.widest < probesPerStep || s.meter.key(key) == nil
}

// field is x["name"].
func (t translator) field(x, name syntax.Expr) expression {
	s, container, key := t.shortcut, t.expression(x), t.constant(name)
	return func(f frame) starlark.Value {
		if dict, is := container(f).(*starlark.Dict); is && s.payLiteralKey(key) {
			if v, found, _ := dict.Get(key); found {
				return v
			}
		}
		return nil
	}
}

// setField is x["name"] = v, for a name that may be new.
func (t translator) setField(x, name syntax.Expr) assignment {
	s, container, key := t.shortcut, t.expression(x), t.constant(name)
	return func(f frame, v starlark.Value) bool {
		dict, is := container(f).(*starlark.Dict)
		return is && s.meter.grow(dict) == nil && s.payLiteralKey(key) && dict.SetKey(key, v) == nil
	}
}

// equalsText is x == "text", or its opposite. The x is often a slice of a key.
func (t translator) equalsText(x syntax.Expr, text string, equal bool) expression {
	slice, _ := hooked(x, hookMade).(*syntax.SliceExpr)
	if slice == nil || slice.Step != nil {
		operand := t.expression(x)
		return func(f frame) starlark.Value {
			v := operand(f)
			if v == nil {
				return nil
			}
			s, isString := v.(starlark.String)
			return starlark.Bool((isString && string(s) == text) == equal)
		}
	}
	s, bounds := t.shortcut, t.sliceBounds(slice)
	return func(f frame) starlark.Value {
		whole, from, to := bounds(f)
		switch whole := whole.(type) {
		case nil:
			return nil
		case starlark.String:
			return s.check(starlark.Bool((string(whole[from:to]) == text) == equal), s.meter.payCopies(1, to-from))
		}
		return s.check(starlark.Bool(!equal), s.meter.shallow(whole.Slice(from, to, 1)))
	}
}

// terms lists the operands of a + b + c, where each sum passes the meter.
func terms(e syntax.Expr) []syntax.Expr {
	if sum, is := e.(*syntax.IndexExpr); is {
		if left := hooked(sum.X, operatorHook(syntax.PLUS)); left != nil {
			return append(terms(left), sum.Y)
		}
	}
	return []syntax.Expr{e}
}

// sum adds from left to right. While the terms are strings, it only collects their bytes.
func (t translator) sum(operands []syntax.Expr) expression {
	s, all := t.shortcut, t.expressions(operands)
	return func(f frame) starlark.Value {
		total := all[0](f)
		first, isString := total.(starlark.String)
		if !isString {
			for i := 1; i < len(all) && total != nil; i++ {
				total = s.operate(syntax.PLUS, total, all[i](f), s.meter.apply)
			}
			return total
		}
		joined := append(make([]byte, 0, 512), first...)
		for _, term := range all[1:] {
			next, isString := term(f).(starlark.String) // nothing else can be added to one
			if !isString || s.meter.payCopies(1, len(joined)+len(next)) != nil {
				return nil
			}
			joined = append(joined, next...)
		}
		return starlark.String(joined)
	}
}

// textMethods are methods of strings, given one argument: a string that is not empty, which is passed both bare and as a value.
var textMethods = map[string]func(s, text string, value starlark.Value) starlark.Value{
	"startswith": func(s, text string, _ starlark.Value) starlark.Value {
		return starlark.Bool(strings.HasPrefix(s, text))
	},
	"endswith": func(s, text string, _ starlark.Value) starlark.Value {
		return starlark.Bool(strings.HasSuffix(s, text))
	},
	"lstrip": func(s, text string, _ starlark.Value) starlark.Value {
		return starlark.String(strings.TrimLeft(s, text))
	},
	"partition": func(s, text string, separator starlark.Value) starlark.Value {
		before, after, found := strings.Cut(s, text)
		if !found {
			separator = starlark.String("")
		}
		return starlark.Tuple{starlark.String(before), separator, starlark.String(after)}
	},
}

// textMethod calls one of textMethods with a literal, or is nil.
func (t translator) textMethod(dot *syntax.DotExpr, arg syntax.Expr) expression {
	name := dot.Name.Name
	method := textMethods[name]
	text, _ := literalText(arg)
	if method == nil || text == "" {
		return nil
	}
	s, receiver, value := t.shortcut, t.expression(dot.X), t.constant(arg)
	return func(f frame) starlark.Value {
		x, is := receiver(f).(starlark.String)
		if !is || s.meter.payScan(name, string(x), text) != nil {
			return nil
		}
		return method(string(x), text, value)
	}
}
