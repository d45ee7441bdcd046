package procedure

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

// grammar makes programs that mostly run. A capital letter in angle brackets is drawn from its own forms: an
// integer, a string, a list, a dict, a key, an object, anything, or a statement. The first three forms of each have no such letter.
var grammar = map[string][]string{
	"I": {"i", "2", "-1", "0", "2147483647", "(1 << 40)", "(<I> + <I>)", "(<I> - 1)", "(<I> * <I>)", "(<I> // <I>)", "(<I> % 3)", "(<I> & ~<I>)", "(<I> | <I>)",
		"(-<I>)", "len(<L>)", "len(<S>)", "<L>[<I>]", "<D>['a']", "<D>.get(<S>, <I>)", "_sum(<I>)", "_sum(b = <I>, a = <I>)", "_note(l, <I>)", "ctx.now",
		"(<I> if <X> else <I>)", "(<I> or <I>)", "(<I> and <I>)", "max(<I>, <I>)", "l.pop()", "<D>.pop(<S>, <I>)", "(<I> + <I> + <I>)", "objects[0].value['n']", "(<I> - <I>)",
		"(1 << 59)", "-(1 << 59)", "((1 << 59) - 1)", "(<I> % <I>)", "(<I> ^ <I>)", "min(<I>, <I>)", "int(<X>)", "sum(<L>)", "<L>.pop(<I>)", "<L>.index(<I>)", "<D>.setdefault(<S>, <I>)",
		"<D>.pop(<S>)", "<D>[<K>]", "<O>.version", "range(9)[<I>]", "len(range(<I> % 9)[<I>:])", "<S>.find(<S>)", "args['c']"},
	"S": {"s", "'a'", "'b'", "''", "(<S> + <S>)", "<S>[<I>:]", "<S>[:<I>]", "<S>[<I>:<I>]", "<S>[<I>]", "type(<X>)", "str(<X>)", "('%s' % <I>)", "objects[0].key",
		"<S>.partition(<S>)[2]", "<S>.strip(<S>)", "<S>[::-1]", "(<S> + <S> + <S>)", "(<S> + <X> + <S> + <S>)", "<S>.partition('b')[<I>]", "<S>.partition('')[0]", "<S>.lstrip('ab')", "<S>.lstrip('')", "ctx.later(1, 'm.f', write = [<S>])",
		"'é'", "'\\n\"'", "'a/b/'", "'k7'", "ctx.id", "ctx.region", "str(<I>)", "<S>.removeprefix(<S>)", "<S>.lstrip(<S>)", "<S>.join([<S>, <S>])", "<S>.upper()", "json.encode(<X>)", "(<S> * 40)",
		"<O>.key", "<O>.value['s']", "ctx.later(<I>, 'm.f', write = ['k'], read = [<S>], args = <X>)", "ctx.later(<X>, procedure = 'n.f', read = ('k',))", "ctx.send('e', <X>)", "ctx.later(1, 'm.typed', [<S>, <S>], args = <X>)", "ctx.later(1, <S>, <L>, <X>)"},
	"L": {"l", "[3, 4]", "FROZEN", "[]", "[<I>, <I>]", "(<L> + <L>)", "(<L> + <L> + <L>)", "<L>[<I>:<I>]", "[<I> for i in <L> if <X>]", "[i + j for i in <L> for j in <L>]",
		"list(range(<I> % 4)[<I>:])", "sorted(<L>, reverse = True)", "sorted(<L>, key = _sum)", "list(<D>.values())",
		"[<X>, <X>]", "<D>.keys()", "_rest(<I>, <I>, <I>, <I>)", "_rest(<I>, <I>)", "_rest(<I>)", "_rest(1, 2, more = <L>)", "<D>.values()", "<D>.items()", "<S>.split(<S>)", "<O>.value['l']", "args['l']", "(<L> * 2)", "reversed(<L>)", "zip(<L>, <L>)", "sorted([<L>, <L>])[0]",
		"[i for i in range(<I> % 50)]", "[c for c in <S>.elems()]", "max([l], [<L>])[0]", "(<L>, <L>)[<I>]"},
	"D": {"d", "args", "{}", "{'a': <I>, 'b': <I>}", "{<S>: <I>, <X>: <I>}", "{str(i): <I> for i in <L>}", "(<D> | <D>)", "dict(a = <I>)", "objects[0].value",
		"<O>.value", "<O>.value['d']", "args['d']", "TABLE", "LARGE", "{'k%d' % i: i for i in range(<I> % 50)}", "{<K>: <X>, <K>: <X>}", "dict(<D>)", "json.decode(json.encode(<D>))",
		"{'d': <D>, 'l': <L>}", "[<D>][0]", "list([<D>])[0]", "(ctx.caller or d)", "_default()"},
	"K": {"'a'", "1", "'k7'", "<S>", "<I>", "True", "None", "1.0", "(1, 2)", "'k%d' % (<I> % 50)"},
	"O": {"objects[0]", "objects[1]", "objects[2]", "ctx.need(write = ['found'])[0]", "ctx.need(read = [<S>])[0]", "list(objects)[<I>]"},
	"X": {"None", "True", "1.5", "<I>", "<S>", "<L>", "<D>", "(<I> < <I>)", "(<I> > <I>)", "(<I> >= 2)", "(<X> == <X>)", "(<I> == <I>)", "(<S> != 'a')", "(<I> in <L>)",
		"(<S> not in <D>)", "(not <X>)", "(<X>, <X>)", "(<X> or reject(<S>))", "reject(<S>)", "late", "_sum(*<L>)", "_sum()", "_sum(1, a = <I>)", "_again(<I>)",
		"_sort(<I>)", "(lambda: 1)()", "<X>.get(<X>)", "len(<X>, <X>)", "b'x'", "<X>(<X>)", "len(x = <X>)",
		"(<S>[:<I>] == 'ab')", "(<X>[<I>:] != '')", "(<X> == 'a')", "<S>.startswith('a')", "<X>.endswith('c')", "<X>['a']", "<X>.pop(<X>, <X>)",
		"<O>", "<O>.value", "<O>.value['f']", "(<X> != <X>)", "(<X> <= <X>)", "(<S> < <S>)", "(<X> in <X>)", "(<K> in <D>)", "(<S> in <S>)", "(<X> + <X>)", "(<X> * <X>)", "(<I> / <I>)", "(-<X>)",
		"<X>[<X>]", "<X>[<X>:<X>]", "ctx.scheduled", "<X>.value", "<X>.key", "getattr(<X>, 'value', 1)", "hasattr(<X>, 'value')", "bool(<X>)", "reject(<X>)", "<L>.append", "GET('d')", "<X>.clear()", "CYCLE(l)"},
	"T": {"pass", "late = 1", "l.append(i)", "i = <I>", "s = <S>", "l = <L>", "d = <D>", "i += <I>", "i -= <I>", "l += <L>", "d |= <D>", "<D>[<S>] = <I>", "<L>[<I>] = <I>",
		"d['a'] += <I>", "<X>['b'] = <X>", "<L>.append(<I>)", "i, l[i] = <I>, <I>", "l[1], l[0] = l", "i, (s, late) = <I>, <X>", "objects[0].value = <X>", "objects[0].value['n'] += <I>", "<X>",
		"if <X>:\n  <T>\nelif <X>:\n  <T>\nelse:\n  <T>", "if <X>:\n  return <X>", "for i in <L>:\n  <T>\n  if <X>:\n    break\n  <T>",
		"for s in <D>:\n  if <X>:\n    continue\n  <T>", "while i < 5:\n  i += 1\n  <T>\n  if <X>:\n    break",
		"<O>.value = <X>", "<O>.value['d']['a'] = <X>", "<O>.value['l'].append(<X>)", "<O>.value['l'][<I>] = <X>", "<D>[<K>] = <X>", "<D>.pop(<K>, None)", "<D>.update(a = <X>, z = <X>)", "<D>.update(<D>)",
		"<D>.popitem()", "<D>.clear()", "<L>.extend(<X>)", "<L>.insert(<I>, <X>)", "<L>.remove(<X>)", "l += <X>", "s += <S>", "return <X>", "for i in range(<X>):\n  <T>\n  if i > 3:\n    break", "for i, late in <D>.items():\n  <T>",
		"for i in <X>:\n  <T>"},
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
TABLE = {"a": 1, "d": {"a": 2}, "l": [3], 1: (4, [5])}
LARGE = {"k%d" % i: i for i in range(40)}
GET = TABLE.get
def CYCLE(l): l.append(l)
def _default(d = {"a": 1}): return d
def _sum(a, b = 10): return a - b
def _rest(a, b = 2, *more): return [a, b] + list(more)
def _note(l, x):
  l.append(x)
  return len(l)
def _again(n): return n > 0 and _again(0)
def _sort(n): return n > 0 and sorted([0], key = _sort)
signature("typed", args = "int")
def typed(objects, args): pass
def f(objects, args, ctx):
  i, s, l, d = 1, "abc", [1, 2], {"a": 7}
  if False: late = 0
  <T>
  <T>
  <T>
  return [i, s, l, d]
`

// drawnValues are what the objects and the arguments may be.
var drawnValues = []string{
	`{"n":3,"a":1,"c":2,"s":"b/a","f":1.10,"l":[1,2,3],"d":{"a":4,"l":[[],{}]}}`,
	`{"n":3,"a":1,"c":2,"s":"é\/\u00e9","f":-0,"l":[-1,true,null,576460752303423488],"d":{"a":1e400}}`,
	`{"n":3,"a":1,"c":2,"s":"\n","f":1.5,"l":[1, 2],"d":{"a":4}}`,
	` {"n": 3, "a": 1, "c": 2, "s": "", "f": 1e2, "l": [0], "d": {"a":4}}`,
	`{"n":3,"a":1,"c":2,"a":5,"l":[],"d":{}}`,
	`{"n":3,"a":1,"c":2,"l":["a","b"],"d":{"a":0,` + numberedKeys(40) + `}}`,
	`{"n":3,"a":1,"c":2,"l":` + strings.Repeat("[", 70) + strings.Repeat("]", 70) + `,"d":{}}`,
	`{"n":3,"a":1,"c":2,"l":[1,2],"d":{"a":0},"s":"b","large":{` + numberedKeys(900) + `}}`, // it needs a large heap
	`7`, `"a"`, `null`, ``,
}

func numberedKeys(count int) string {
	members := make([]string, count)
	for i := range members {
		members[i] = fmt.Sprintf(`"k%d":%d`, i, i)
	}
	return strings.Join(members, ",")
}

type oneObject object.Object

func (o *oneObject) Object(key object.Key) *object.Object {
	if key != o.Key {
		return nil
	}
	return (*object.Object)(o)
}

// compareWithInterpreter runs a call on drawn values, and reports whether the shortcut has brought it to an outcome.
// The call must also come to the same, at the same price, whatever its machine has run before.
func compareWithInterpreter(t *testing.T, source string, seed uint64) (served bool) {
	module, err := Compile("m", source)
	if err != nil || !module.Has("f") {
		return false
	}
	r := rand.New(rand.NewPCG(seed, 2))
	draw := func() []byte { return []byte(drawnValues[r.IntN(len(drawnValues))*r.IntN(2)]) }
	op := &object.Operation{Keys: []object.Key{"k", "l", "m"}, Writes: 2, Call: &object.Call{Module: "m", Function: "f", Args: draw()}}
	ctx, shelf := object.Context{Now: 1000, Region: "osaka"}, &oneObject{Key: "found", Version: 1, Value: draw()}
	values := []object.Value{{Version: 1, JSON: draw()}, {Version: 2, JSON: draw()}, {Version: 3, JSON: draw()}}
	got, cost := module.RunOn(shelf, ctx, op, values, nil, MaxTime)

	m := module.idle[0]
	m.meter.reset(m.chain, nil, shortcutSteps*StepTime)
	m.context = context{machine: m, op: op, given: ctx, shelf: shelf}
	_, err = m.runBy(m.shortcut.call, op, values)
	served = (err == nil || isVerdict(err)) && !got.Lacking
	m.meter.reset(m.chain, nil, shortcutSteps*StepTime)
	m.context = context{machine: m, op: op, given: ctx, shelf: shelf}
	_, _ = m.runBy(m.shortcut.call, op, []object.Value{values[1], values[2], values[0]})
	if again, costAgain := module.RunOn(shelf, ctx, op, values, nil, MaxTime); !reflect.DeepEqual(got, again) || cost != costAgain {
		t.Fatalf("%s\nat first: %s, %+v\nthen: %s, %+v", source, show(got), cost, show(again), costAgain)
	}
	m.shortcut.routines = nil
	want, _ := module.RunOn(shelf, ctx, op, values, nil, MaxTime)
	if want.Lacking { // it has no outcome yet, and only the interpreter says where it stopped
		want.Outcome.Detail, want.Fault = got.Outcome.Detail, got.Fault
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s\nseed %d\nthe shortcut: %s\nthe interpreter: %s", source, seed, show(got), show(want))
	}
	return served
}

func TestTheShortcutAgreesWithTheInterpreter(t *testing.T) {
	programs, served := 28_000, 0
	if testing.Short() {
		programs /= 4
	}
	for seed := range programs {
		if compareWithInterpreter(t, expand(rand.New(rand.NewPCG(uint64(seed), 0)), drawnModule, 2+seed%3), uint64(seed)) {
			served++
		}
	}
	t.Logf("the shortcut served %d of %d", served, programs)
	if served < programs/4 { // most of the others fail
		t.Errorf("the shortcut served only %d of %d", served, programs)
	}
}

func FuzzShortcut(f *testing.F) {
	for seed := range uint64(50) {
		f.Add(expand(rand.New(rand.NewPCG(seed, 1)), drawnModule, 5), seed)
	}
	f.Fuzz(func(t *testing.T, source string, seed uint64) { compareWithInterpreter(t, source, seed) })
}

// FuzzDrawnPrograms draws whole programs, where FuzzShortcut changes their bytes.
func FuzzDrawnPrograms(f *testing.F) {
	f.Add(uint64(0))
	f.Fuzz(func(t *testing.T, seed uint64) {
		r := rand.New(rand.NewPCG(seed, 0))
		compareWithInterpreter(t, expand(r, drawnModule, 2+r.IntN(4)), r.Uint64())
	})
}
