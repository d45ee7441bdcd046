package procedure

import (
	"cmp"
	"slices"
	"strings"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// The functions here may be given stopped for their last operand, and then stop too. Each pays about what the interpreter
// would for a long text or list, even where it does less, so that what ends within shortcutSteps would also end within MaxSteps.

func (s *shortcut) truth(v value) bool { return v == yes || v != no && s.isTruthy(v) }

func (s *shortcut) isTruthy(v value) bool {
	switch v.kind() {
	case noneKind, intKind:
		return v.number() != 0
	case textKind, listKind, tupleKind, dictKind:
		return s.size(v) > 0
	case foreignKind:
		return bool(s.foreign[v.number()].Truth())
	default:
		return true
	}
}

// size is len(v), or -1.
func (s *shortcut) size(v value) int {
	switch v.kind() {
	case textKind:
		return v.length()
	case listKind, tupleKind:
		return int(s.node(v).used)
	case dictKind:
		return int(s.node(v).used / 2)
	case foreignKind:
		return starlark.Len(s.foreign[v.number()])
	default:
		return -1
	}
}

// smallInt returns an integer of at most 32 bits.
func smallInt(v value) (n int, is bool) {
	return int(v.number()), v.kind() == intKind && v.number() == int64(int32(v.number()))
}

func (s *shortcut) operate(op syntax.Token, x, y value) (z value) {
	switch {
	case y == stopped:
		return stopped
	case x.kind() == intKind && y.kind() == intKind:
		z = onIntegers(op, x.number(), y.number())
	case x.kind() == textKind && y.kind() == textKind:
		z = s.onTexts(op, x, y)
	case op == syntax.EQL || op == syntax.NEQ:
		// The interpreter visits all of any other pair, and fails if one contains itself.
		if (x.isScalar() || y.isScalar()) && x.kind() != foreignKind && y.kind() != foreignKind {
			z = boolean((x == y) == (op == syntax.EQL))
		}
	case op == syntax.IN || op == syntax.NOT_IN:
		if found, known := s.contains(y, x); known {
			z = boolean(found == (op == syntax.IN))
		}
	case op == syntax.PLUS_EQ && x.kind() == listKind:
		return valueIf(s.extend(x, y) != stopped, x)
	case op == syntax.PIPE_EQ && x.kind() == dictKind:
		return valueIf(y.kind() == dictKind && s.update(x, s.elements(y)), x)
	case op == syntax.PLUS && x.isSequence() && x.kind() == y.kind() && s.pay(stepsPerNode+s.size(x)+s.size(y)):
		z = s.newNode(x.kind(), s.elements(x)...)
		s.push(z, s.elements(y)...)
	}
	if z == stopped {
		return s.operateAbroad(op, x, y)
	}
	return z
}

// onIntegers is stopped unless it knows the result.
func onIntegers(op syntax.Token, a, b int64) value {
	switch {
	case op == syntax.PLUS || op == syntax.PLUS_EQ:
		return whole(a + b)
	case op == syntax.MINUS:
		return whole(a - b)
	case op == syntax.STAR && a == int64(int32(a)) && b == int64(int32(b)):
		return whole(a * b)
	case op == syntax.SLASHSLASH && a >= 0 && b > 0:
		return whole(a / b)
	case op == syntax.PERCENT && a >= 0 && b > 0:
		return whole(a % b)
	case op == syntax.AMP:
		return whole(a & b)
	case op == syntax.PIPE:
		return whole(a | b)
	}
	return byOrder(op, cmp.Compare(a, b))
}

// byOrder is stopped unless the operator compares.
func byOrder(op syntax.Token, order int) value {
	switch op {
	case syntax.EQL:
		return boolean(order == 0)
	case syntax.NEQ:
		return boolean(order != 0)
	case syntax.LT:
		return boolean(order < 0)
	case syntax.LE:
		return boolean(order <= 0)
	case syntax.GT:
		return boolean(order > 0)
	case syntax.GE:
		return boolean(order >= 0)
	default:
		return stopped
	}
}

// shortNeedle is the longest text whose search takes no more than a scan. See meter.paySubstring.
const shortNeedle = 64

func (s *shortcut) onTexts(op syntax.Token, x, y value) value {
	switch {
	case !s.pay((x.length() + y.length()) / bytesPerStep):
		return stopped
	case op == syntax.PLUS || op == syntax.PLUS_EQ:
		return s.join(x, y)
	case (op == syntax.IN || op == syntax.NOT_IN) && x.length() <= shortNeedle:
		return boolean(strings.Contains(s.string(y), s.string(x)) == (op == syntax.IN))
	}
	return byOrder(op, strings.Compare(s.string(x), s.string(y)))
}

func (s *shortcut) contains(container, v value) (found, known bool) {
	if container.kind() == dictKind {
		at, known := s.lookUp(container, v)
		return at >= 0, known
	}
	if !container.isSequence() || !v.isKey() {
		return false, false
	}
	steps := 1
	if v.kind() == textKind {
		steps += v.length() / bytesPerStep
	}
	elements := s.elements(container)
	if !s.pay(steps*len(elements)) || v.kind() != textKind && slices.ContainsFunc(elements, func(e value) bool { return !e.isKey() }) {
		return false, false
	}
	return slices.ContainsFunc(elements, func(e value) bool { return s.same(v, e) }), true
}

// position counts a negative index from the end, and reports whether there is such an element.
func position(index value, length int) (int, bool) {
	i, is := smallInt(index)
	if i < 0 {
		i += length
	}
	return i, is && 0 <= i && i < length
}

// element is x[y].
func (s *shortcut) element(x, y value) value {
	if x.kind() == dictKind {
		if at, _ := s.lookUp(x, y); at >= 0 {
			return s.elements(x)[at+1]
		}
		return stopped
	}
	switch i, exists := position(y, s.size(x)); {
	case !exists:
	case x.kind() == textKind:
		return s.subtext(x, i, i+1)
	case x.isSequence():
		return s.elements(x)[i]
	default:
		if sequence, is := s.export(x).(starlark.Indexable); is {
			return s.check(sequence.Index(i), nil)
		}
	}
	return stopped
}

// field is x["name"].
func (s *shortcut) field(x, name value) value {
	if x.kind() != dictKind || s.node(x).used > unindexed {
		return s.element(x, name)
	}
	entries := s.elements(x)
	if at := s.search(entries, name); at >= 0 {
		return entries[at+1]
	}
	return stopped
}

// setElement reports whether x[y] = v has succeeded.
func (s *shortcut) setElement(x, y, v value) bool {
	if x.kind() == listKind {
		i, exists := position(y, s.size(x))
		if !exists || !s.change(x) {
			return false
		}
		s.elements(x)[i] = v
		return true
	}
	if x.kind() != dictKind || !s.change(x) {
		return false
	}
	switch at, ok := s.lookUp(x, y); {
	case at >= 0:
		s.elements(x)[at+1] = v
		return true
	default:
		return ok && s.insert(x, y, v)
	}
}

// update sets keys and values in turn, which may be a dict's own.
func (s *shortcut) update(dict value, entries []value) bool {
	for at := 0; at < len(entries); at += 2 {
		if !s.setElement(dict, entries[at], entries[at+1]) {
			return false
		}
	}
	return s.change(dict)
}

func (s *shortcut) extend(list, more value) value {
	if !more.isSequence() {
		return s.callMethodAbroad(list, "extend", []value{more}, nil)
	}
	if !s.change(list) || !s.pay(2*s.size(more)) {
		return stopped
	}
	s.push(list, s.elements(more)...)
	return none
}

// collect makes a dict of a list of pairs.
func (s *shortcut) collect(pairs value) value {
	if pairs == stopped {
		return stopped
	}
	dict := s.newNode(dictKind)
	for _, pair := range s.elements(pairs) {
		if !s.update(dict, s.elements(pair)) {
			return stopped
		}
	}
	return dict
}

// slice is x[low:high].
func (s *shortcut) slice(x, low, high value) value {
	size := s.size(x)
	from, isFrom := boundOf(low, 0, size)
	to, isTo := boundOf(high, size, size)
	switch to = max(from, to); {
	case !isFrom || !isTo || size < 0:
	case x.kind() == textKind:
		return valueIf(s.pay((to-from)/bytesPerStep), s.subtext(x, from, to))
	case x.isSequence():
		return valueIf(s.pay(stepsPerNode+to-from), s.newNode(x.kind(), s.elements(x)[from:to]...))
	case x.kind() == foreignKind:
		if sequence, is := s.export(x).(starlark.Sliceable); is {
			part := sequence.Slice(from, to, 1)
			return s.check(part, s.meter.shallow(part))
		}
	}
	return stopped
}

// boundOf is one end of a slice.
func boundOf(index value, usual, length int) (int, bool) {
	if index == none {
		return usual, true
	}
	i, is := smallInt(index)
	if i < 0 {
		i += length
	}
	return min(max(i, 0), length), is
}
