package procedure

import (
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// The shortcut has only the commonest operators and built-in functions itself. For any other it exports copies of
// the operands, has the interpreter's own function work on those, and imports the result. Within that, each copy stands for its original.

// export returns nil if the call has stopped.
func (s *shortcut) export(v value) starlark.Value { return s.exportAt(v, 0) }

func (s *shortcut) exportAt(v value, depth int) starlark.Value {
	switch v.kind() {
	case noneKind:
		return starlark.None
	case boolKind:
		return starlark.Bool(v == yes)
	case intKind:
		return starlark.MakeInt64(v.number())
	case textKind:
		if s.pay(1 + v.length()/bytesPerStep) {
			return starlark.String(s.copyOf(v))
		}
	case listKind, tupleKind, dictKind:
		if depth < shortcutDepth && s.pay(stepsPerNode+len(s.elements(v))) {
			return s.exportNode(v, depth+1)
		}
	case objectKind:
		return &s.machine.handles[v.number()]
	case contextKind:
		return &s.machine.context
	case foreignKind:
		return s.foreign[v.number()]
	default:
	}
	return nil
}

func (s *shortcut) exportNode(v value, depth int) (exported starlark.Value) {
	elements := s.exportAll(s.elements(v), depth)
	switch {
	case elements == nil:
		return nil
	case v.kind() == tupleKind:
		return elements
	case v.kind() == listKind:
		exported = starlark.NewList(elements)
	default:
		dict, err := s.meter.dict(elements)
		if err != nil {
			return nil
		}
		exported = dict
	}
	s.originals[exported] = v
	return exported
}

func (s *shortcut) exportAll(values []value, depth int) starlark.Tuple {
	all := make(starlark.Tuple, len(values))
	for i, v := range values {
		if all[i] = s.exportAt(v, depth); all[i] == nil {
			return nil
		}
	}
	return all
}

// check imports the result of the interpreter's work, unless that has failed.
func (s *shortcut) check(v starlark.Value, err error) value {
	if err != nil {
		s.cause = err
		return stopped
	}
	return s.bring(v, 0, 0)
}

// bring imports a value. Its new lists and dicts get so many locks.
func (s *shortcut) bring(v starlark.Value, locks int32, depth int) value {
	switch v := v.(type) {
	case nil:
		return stopped
	case starlark.NoneType:
		return none
	case starlark.Bool:
		return boolean(bool(v))
	case starlark.Int:
		if n, fits := v.Int64(); fits && whole(n) != stopped {
			return whole(n)
		}
	case starlark.String:
		if !s.pay(len(v) / bytesPerStep) {
			return stopped
		}
		return s.newText(string(v))
	case starlark.Tuple:
		return s.refill(s.newNode(tupleKind), v, locks, depth+1)
	case *starlark.List:
		return s.bringNode(listKind, v, locks, depth+1)
	case *starlark.Dict:
		return s.bringNode(dictKind, v, locks, depth+1)
	case *handle:
		for i := range s.machine.handles {
			if v == &s.machine.handles[i] {
				return numbered(objectKind, i)
			}
		}
	case *context:
		return value(contextKind)
	}
	s.foreign = append(s.foreign, v)
	return numbered(foreignKind, len(s.foreign)-1)
}

func (s *shortcut) bringNode(k kind, v starlark.Value, locks int32, depth int) value {
	if original, known := s.originals[v]; known {
		return original
	}
	self := s.newNode(k)
	s.originals[v] = self
	return s.refill(self, v, locks, depth)
}

// refill gives a node the contents of a list, a tuple or a dict.
func (s *shortcut) refill(self value, from starlark.Value, locks int32, depth int) value {
	if depth > shortcutDepth || !s.pay(stepsPerNode+2*starlark.Len(from)) {
		return stopped
	}
	first := len(s.stack)
	if dict, isDict := from.(*starlark.Dict); isDict {
		for _, entry := range dict.Items() {
			key, v := s.bring(entry[0], locks, depth), s.bring(entry[1], locks, depth)
			if !key.isKey() {
				return stopped
			}
			s.stack = append(s.stack, key, v)
		}
	} else {
		for i := range starlark.Len(from) {
			element := s.bring(from.(starlark.Indexable).Index(i), locks, depth)
			s.stack = append(s.stack, element)
		}
	}
	if slices.Contains(s.stack[first:], stopped) {
		return stopped
	}
	s.cut(self, 0, len(s.elements(self)))
	s.push(self, s.stack[first:]...)
	s.stack, s.node(self).locks = s.stack[:first], locks
	// A constant must not get its index from a call, whose part of the heap goes.
	return valueIf(self.kind() != dictKind || s.admitKeys(self), self)
}

// operateAbroad applies a binary operator that changes neither side.
func (s *shortcut) operateAbroad(op syntax.Token, x, y value) value {
	left, right := s.export(x), s.export(y)
	if left == nil || right == nil {
		return stopped
	}
	return s.check(s.meter.apply(op, left, right))
}

// callAbroad calls a built-in function. It gives up on a function as an argument: the interpreter would run that, and could not tell if it recursed.
// It also gives up on getattr, which could reach an object's value or bind a method to a copy.
func (s *shortcut) callAbroad(callee starlark.Value, args []value, names []starlark.Value) value {
	function, callable := callee.(starlark.Callable)
	values := s.exportAll(args, 0)
	if !callable || isFunction(function) || function.Name() == "getattr" || values == nil || slices.ContainsFunc(values, isFunction) {
		return stopped
	}
	positional := len(values) - len(names)
	var named []starlark.Tuple
	if len(names) > 0 {
		named = make([]starlark.Tuple, len(names))
		pairs := make(starlark.Tuple, 2*len(names))
		for i, name := range names {
			pairs[2*i], pairs[2*i+1] = name, values[positional+i]
			named[i] = pairs[2*i : 2*i+2 : 2*i+2]
		}
	}
	return s.check(function.CallInternal(&s.meter.thread, values[:positional:positional], named))
}

func isFunction(v starlark.Value) bool {
	_, is := v.(*starlark.Function)
	return is
}

// callForeign is callAbroad for a callee that may be anything, such as a method of a global's.
func (s *shortcut) callForeign(callee value, args []value, names []starlark.Value) value {
	if callee.kind() != foreignKind {
		return stopped
	}
	if method, is := s.foreign[callee.number()].(interface{ Receiver() starlark.Value }); is && method.Receiver() != nil {
		return stopped
	}
	return s.callAbroad(s.foreign[callee.number()], args, names)
}

// callMethodAbroad calls a method that a text, a list or a dict has, and takes over any change to the copy.
func (s *shortcut) callMethodAbroad(receiver value, name string, args []value, names []starlark.Value) value {
	exported, is := s.export(receiver).(starlark.HasAttrs)
	changes := receiver.kind() != textKind && name != "index"
	if !is || changes && !s.change(receiver) {
		return stopped
	}
	method, _ := exported.Attr(name)
	result := s.callAbroad(s.meter.wrap(method), args, names)
	if result != stopped && changes && s.refill(receiver, exported, 0, 0) == stopped {
		return stopped
	}
	return result
}
