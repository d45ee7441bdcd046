package procedure

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

// grammar makes programs that mostly run. A capital letter in angle brackets is drawn from its own forms: an
// integer, a string, a list, a dict, anything, or a statement. The first three forms of each have no such letter.
var grammar = map[string][]string{
	"I": {"i", "2", "-1", "0", "2147483647", "(1 << 40)", "(<I> + <I>)", "(<I> - 1)", "(<I> * <I>)", "(<I> // <I>)", "(<I> % 3)", "(<I> & ~<I>)", "(<I> | <I>)",
		"(-<I>)", "len(<L>)", "len(<S>)", "<L>[<I>]", "<D>['a']", "<D>.get(<S>, <I>)", "_sum(<I>)", "_sum(b = <I>, a = <I>)", "_note(l, <I>)", "ctx.now",
		"(<I> if <X> else <I>)", "(<I> or <I>)", "(<I> and <I>)", "max(<I>, <I>)", "l.pop()", "<D>.pop(<S>, <I>)", "(<I> + <I> + <I>)", "objects[0].value['n']", "(<I> - <I>)"},
	"S": {"s", "'a'", "'b'", "''", "(<S> + <S>)", "<S>[<I>:]", "<S>[:<I>]", "<S>[<I>:<I>]", "<S>[<I>]", "type(<X>)", "str(<X>)", "('%s' % <I>)", "objects[0].key",
		"<S>.partition(<S>)[2]", "<S>.strip(<S>)", "<S>[::-1]", "(<S> + <S> + <S>)", "(<S> + <X> + <S> + <S>)", "<S>.partition('b')[<I>]", "<S>.partition('')[0]", "<S>.lstrip('ab')", "<S>.lstrip('')", "ctx.later(1, 'm.f', write = [<S>])"},
	"L": {"l", "[3, 4]", "FROZEN", "[]", "[<I>, <I>]", "(<L> + <L>)", "(<L> + <L> + <L>)", "<L>[<I>:<I>]", "[<I> for i in <L> if <X>]", "[i + j for i in <L> for j in <L>]",
		"list(range(<I> % 4)[<I>:])", "sorted(<L>, reverse = True)", "sorted(<L>, key = _sum)", "list(<D>.values())"},
	"D": {"d", "args", "{}", "{'a': <I>, 'b': <I>}", "{<S>: <I>, <X>: <I>}", "{str(i): <I> for i in <L>}", "(<D> | <D>)", "dict(a = <I>)", "objects[0].value"},
	"X": {"None", "True", "1.5", "<I>", "<S>", "<L>", "<D>", "(<I> < <I>)", "(<I> > <I>)", "(<I> >= 2)", "(<X> == <X>)", "(<I> == <I>)", "(<S> != 'a')", "(<I> in <L>)",
		"(<S> not in <D>)", "(not <X>)", "(<X>, <X>)", "(<X> or reject(<S>))", "reject(<S>)", "late", "_sum(*<L>)", "_sum()", "_sum(1, a = <I>)", "_again(<I>)",
		"_sort(<I>)", "(lambda: 1)()", "<X>.get(<X>)", "len(<X>, <X>)", "b'x'", "<X>(<X>)", "len(x = <X>)",
		"(<S>[:<I>] == 'ab')", "(<X>[<I>:] != '')", "(<X> == 'a')", "<S>.startswith('a')", "<X>.endswith('c')", "<X>['a']", "<X>.pop(<X>, <X>)"},
	"T": {"pass", "late = 1", "l.append(i)", "i = <I>", "s = <S>", "l = <L>", "d = <D>", "i += <I>", "i -= <I>", "l += <L>", "d |= <D>", "<D>[<S>] = <I>", "<L>[<I>] = <I>",
		"d['a'] += <I>", "<X>['b'] = <X>", "<L>.append(<I>)", "i, l[i] = <I>, <I>", "l[1], l[0] = l", "i, (s, late) = <I>, <X>", "objects[0].value = <X>", "objects[0].value['n'] += <I>", "<X>",
		"if <X>:\n  <T>\nelif <X>:\n  <T>\nelse:\n  <T>", "if <X>:\n  return <X>", "for i in <L>:\n  <T>\n  if <X>:\n    break\n  <T>",
		"for s in <D>:\n  if <X>:\n    continue\n  <T>", "while i < 5:\n  i += 1\n  <T>\n  if <X>:\n    break"},
}

var symbol = regexp.MustCompile(`<[A-Z]>`)

func expand(r *rand.Rand, form string, depth int) string {
	return symbol.ReplaceAllStringFunc(form, func(name string) string {
		forms := grammar[name[1:2]]
		if name != "<T>" && r.IntN(40) == 0 {
			forms = grammar["X"]
		}
		if r.IntN(4) >= depth {
			forms = forms[:3]
		}
		return strings.ReplaceAll(expand(r, forms[r.IntN(len(forms))], depth-1), "\n", "\n  ")
	})
}

const drawnModule = `
FROZEN = [5, 6]
def _sum(a, b = 10): return a - b
def _note(l, x):
  l.append(x)
  return len(l)
def _again(n): return n > 0 and _again(0)
def _sort(n): return n > 0 and sorted([0], key = _sort)
def f(objects, args, ctx):
  i, s, l, d = 1, "abc", [1, 2], {"a": 7}
  if False: late = 0
  <T>
  <T>
  <T>
  return [i, s, l, d]
`

// compareWithInterpreter reports whether the shortcut has served the call.
func compareWithInterpreter(t *testing.T, source string) (served bool) {
	module, err := Compile("m", source)
	if err != nil || !module.Has("f") {
		return false
	}
	op := &object.Operation{Keys: []object.Key{"k"}, Writes: 1, Call: &object.Call{Module: "m", Function: "f", Args: []byte(`{"a":1,"c":2}`)}}
	ctx, values := object.Context{Now: 1000}, []object.Value{{Version: 1, JSON: []byte(`{"n":3,"a":1.10}`)}}
	m := module.idle[0]
	m.meter.reset(m.chain, nil, shortcutSteps*StepTime)
	m.context = context{machine: m, op: op, given: ctx}
	_, err = m.runBy(m.shortcut.call, op, values)
	got := module.RunIn(ctx, op, values)
	m.shortcut.routines = nil
	if want := module.RunIn(ctx, op, values); !reflect.DeepEqual(got, want) {
		t.Fatalf("%s\nthe shortcut: %s\nthe interpreter: %s", source, show(got), show(want))
	}
	_, rejects := errors.AsType[rejection](err)
	return err == nil || rejects
}

func TestTheShortcutAgreesWithTheInterpreter(t *testing.T) {
	programs, served := 20_000, 0
	if testing.Short() {
		programs /= 4
	}
	for seed := range programs {
		if compareWithInterpreter(t, expand(rand.New(rand.NewPCG(uint64(seed), 0)), drawnModule, 4)) {
			served++
		}
	}
	if served < programs/3 { // most of the others fail
		t.Errorf("the shortcut served only %d of %d", served, programs)
	}
}

func FuzzShortcut(f *testing.F) {
	for seed := range uint64(50) {
		f.Add(expand(rand.New(rand.NewPCG(seed, 1)), drawnModule, 5))
	}
	f.Fuzz(func(t *testing.T, source string) { compareWithInterpreter(t, source) })
}
