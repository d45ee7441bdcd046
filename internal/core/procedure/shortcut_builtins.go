package procedure

import (
	"slices"
	"strconv"
	"strings"
)

// These are the commonest of Starlark's functions and methods, for the commonest of their arguments. None has names.
// One that does not serve a call has changed nothing, and the call then goes over the bridge.
type (
	ownFunction func(s *shortcut, args []value) (result value, served bool) // it has at least one argument
	ownMethod   func(s *shortcut, receiver value, args []value) (result value, served bool)
)

var ownFunctions = map[string]ownFunction{
	"len": func(s *shortcut, args []value) (value, bool) {
		size := s.size(args[0])
		return whole(int64(size)), len(args) == 1 && size >= 0
	},
	"type": func(s *shortcut, args []value) (value, bool) {
		return s.typeNames[args[0].kind()], len(args) == 1 && args[0].kind() <= dictKind
	},
	"int": func(_ *shortcut, args []value) (value, bool) {
		return args[0], len(args) == 1 && args[0].kind() == intKind
	},
	"str": func(s *shortcut, args []value) (value, bool) {
		if len(args) != 1 || args[0].kind() != intKind || !s.pay(stepsPerNode) {
			return stopped, false
		}
		start := len(s.text)
		s.text = strconv.AppendInt(s.text, args[0].number(), 10)
		return s.textAt(start, len(s.text)-start, true), true
	},
	"min": func(_ *shortcut, args []value) (value, bool) { return extreme(args, -1) },
	"max": func(_ *shortcut, args []value) (value, bool) { return extreme(args, 1) },
	"reject": func(s *shortcut, args []value) (value, bool) {
		if len(args) != 1 || args[0].kind() != textKind || args[0].length() == 0 || args[0].length() > maxDetailBytes {
			return stopped, false
		}
		return s.check(nil, rejection(s.copyOf(args[0]))), true
	},
}

// extreme is the larger of two integers, or with a sign of -1 the smaller.
func extreme(args []value, sign int64) (value, bool) {
	if len(args) != 2 || args[0].kind() != intKind || args[1].kind() != intKind {
		return stopped, false
	}
	if sign*args[1].number() > sign*args[0].number() {
		return args[1], true
	}
	return args[0], true
}

type methodName struct {
	receiver kind
	name     string
}

var ownMethods = map[methodName]ownMethod{
	{listKind, "append"}: func(s *shortcut, list value, args []value) (value, bool) {
		if len(args) != 1 || !s.change(list) {
			return stopped, true
		}
		s.push(list, args[0])
		return none, true
	},
	{listKind, "extend"}: func(s *shortcut, list value, args []value) (value, bool) {
		if len(args) != 1 {
			return stopped, true
		}
		return s.extend(list, args[0]), true
	},
	{listKind, "pop"}: (*shortcut).popElement,

	{dictKind, "get"}: withKey(func(s *shortcut, dict value, at int, args []value) value {
		return s.valueAt(dict, at, args, none)
	}),
	{dictKind, "pop"}: withKey(func(s *shortcut, dict value, at int, args []value) value {
		v := valueIf(s.change(dict) && s.pay(s.size(dict)/4), s.valueAt(dict, at, args, stopped))
		if v != stopped && at >= 0 {
			s.cut(dict, at, at+2)
		}
		return v
	}),
	{dictKind, "setdefault"}: withKey(func(s *shortcut, dict value, at int, args []value) value {
		v := s.valueAt(dict, at, args, none)
		return valueIf(at >= 0 || s.setElement(dict, args[0], v), v)
	}),
	{dictKind, "keys"}:   listing(func(_ *shortcut, entry []value) value { return entry[0] }),
	{dictKind, "values"}: listing(func(_ *shortcut, entry []value) value { return entry[1] }),
	{dictKind, "items"}:  listing(func(s *shortcut, entry []value) value { return s.newNode(tupleKind, entry...) }),

	{textKind, "startswith"}: withText("startswith", func(s *shortcut, x, y value) value {
		return boolean(strings.HasPrefix(s.string(x), s.string(y)))
	}),
	{textKind, "endswith"}: withText("endswith", func(s *shortcut, x, y value) value {
		return boolean(strings.HasSuffix(s.string(x), s.string(y)))
	}),
	{textKind, "removeprefix"}: withText("removeprefix", func(s *shortcut, x, y value) value {
		return s.tail(x, strings.TrimPrefix(s.string(x), s.string(y)))
	}),
	{textKind, "lstrip"}: withText("lstrip", func(s *shortcut, x, y value) value {
		return s.tail(x, strings.TrimLeft(s.string(x), s.string(y)))
	}),
	{textKind, "partition"}: withText("partition", func(s *shortcut, x, separator value) value {
		before, after, found := strings.Cut(s.string(x), s.string(separator))
		if !found {
			separator = s.tail(x, "")
		}
		return s.newNode(tupleKind, s.subtext(x, 0, len(before)), separator, s.tail(x, after))
	}),
	{textKind, "split"}: withText("split", func(s *shortcut, x, separator value) value {
		fields, at := s.newNode(listKind), 0
		for field := range strings.SplitSeq(s.string(x), s.string(separator)) {
			s.push(fields, s.subtext(x, at, at+len(field)))
			at += len(field) + separator.length()
		}
		return fields
	}),
}

// tail is the end of a text, as long as rest.
func (s *shortcut) tail(text value, rest string) value {
	return s.subtext(text, text.length()-len(rest), text.length())
}

// withText makes a method of texts that takes one more, which is short but not empty.
func withText(name string, method func(s *shortcut, x, y value) value) ownMethod {
	return func(s *shortcut, x value, args []value) (value, bool) {
		if len(args) != 1 || args[0].kind() != textKind || args[0].length() == 0 || args[0].length() > shortNeedle {
			return stopped, false
		}
		if s.meter.payScan(name, s.string(x), s.string(args[0])) != nil {
			return stopped, true
		}
		return method(s, x, args[0]), true
	}
}

// withKey makes a method of dicts that takes a key and perhaps a default. It is told the key's place, or -1.
func withKey(method func(s *shortcut, dict value, at int, args []value) value) ownMethod {
	return func(s *shortcut, dict value, args []value) (value, bool) {
		if len(args) == 1 || len(args) == 2 {
			if at, ok := s.lookUp(dict, args[0]); ok {
				return method(s, dict, at, args), true
			}
		}
		return stopped, true
	}
}

// valueAt is the value of the key at some place, or else the default among the arguments, or else the last resort.
func (s *shortcut) valueAt(dict value, at int, args []value, otherwise value) value {
	switch {
	case at >= 0:
		return s.elements(dict)[at+1]
	case len(args) == 2:
		return args[1]
	}
	return otherwise
}

// listing makes a method of dicts that lists something for each entry.
func listing(of func(s *shortcut, entry []value) value) ownMethod {
	return func(s *shortcut, dict value, args []value) (value, bool) {
		if len(args) > 0 || !s.pay(stepsPerNode*(1+s.size(dict))) {
			return stopped, true
		}
		list := s.newNode(listKind)
		for entry := range slices.Chunk(s.elements(dict), 2) {
			s.push(list, of(s, entry))
		}
		return list, true
	}
}

func (s *shortcut) popElement(list value, args []value) (value, bool) {
	index := whole(-1)
	if len(args) > 0 {
		index = args[0]
	}
	i, exists := position(index, s.size(list))
	if len(args) > 1 || !exists || !s.change(list) || !s.pay(len(args)*s.size(list)/8) {
		return stopped, true
	}
	v := s.elements(list)[i]
	s.cut(list, i, i+1)
	return v, true
}
