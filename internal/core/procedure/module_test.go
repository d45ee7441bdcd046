package procedure

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"go.starlark.net/starlark"

	"github.com/halden-market/fletch/internal/core/object"
)

// define is a module whose procedure f has the given body, starting on line 2.
func define(body string) string {
	return "def f(objects, args):\n    " + strings.ReplaceAll(body, "\n", "\n    ") + "\n"
}

// call runs f on the objects a and b, which it may write, and c.
func call(module *Module, args string, values ...string) object.Effects {
	op := &object.Operation{Keys: []object.Key{"a", "b", "c"}, Writes: 2, Call: &object.Call{Function: "f", Args: []byte(args)}}
	stored := make([]object.Value, len(op.Keys))
	for i, value := range values {
		if value != "" {
			stored[i] = object.Value{Version: object.Version(7 + i), JSON: []byte(value)}
		}
	}
	return module.Run(op, stored)
}

func mustCompile(t testing.TB, source string) *Module {
	t.Helper()
	module, err := Compile("m", source)
	if err != nil {
		t.Fatal(err)
	}
	return module
}

func show(effects object.Effects) string {
	shown := string(effects.Outcome.Result)
	if effects.Outcome.Status != object.Succeeded {
		shown += "rejected: " + effects.Outcome.Detail
	}
	for _, put := range effects.Puts {
		shown += fmt.Sprintf(" %c=%s", 'a'+put.Key, put.Value)
	}
	return shown
}

func TestRun(t *testing.T) {
	const a, c = `{"n": 1, "x": 1.50, "s": "\u00e9", "l": []}`, `{"l":[1]}`
	for _, test := range []struct{ name, body, want string }{
		{"nothing", `pass`, `null`},
		{"fields", `return [[o.key, o.version, o.value == None] for o in objects]`, `[["a",7,false],["b",0,true],["c",9,false]]`},
		{"only reading puts nothing", `return a.value["n"]`, `1`},
		{"changing back puts nothing", "a.value['n'] += 1\na.value['n'] -= 1", `null`},
		{"change", `a.value["l"].append(args["n"] + 1)`, `null a={"n":1,"x":1.50,"s":"é","l":[9223372036854775808]}`},
		{"assigning the same puts", `a.value = a.value`, `null a={"n":1,"x":1.50,"s":"é","l":[]}`},
		{"create and delete", `a.value, b.value = None, (1, 2.0)`, `null a= b=[1,2.0]`},
		{"deleting the absent", `b.value = None`, `null`},
		{"copy of a read object", `b.value = c.value`, `null b={"l":[1]}`},
		{"reject", "a.value = 1\nreject('no')", `rejected: no`},
		{"reject with a value", `reject([1])`, `rejected: [1]`},
		{"error", "a.value = 1\nreturn 1 // 0", `rejected: m.star:4:14: floored division by zero`},
		{"error in a metered operator", `return [] + args`, `rejected: m.star:3:15: unknown binary op: list + dict`},
		{"error in a built-in", `return int("x")`, `rejected: m.star:3:15: int: invalid literal with base 10: x`},
		{"missing key", `return args["m"]`, `rejected: m.star:3:16: key "m" not in dict`},
		{"assigning a read object", `c.value = 1`, `rejected: m.star:3:6: cannot change c: the call only reads it`},
		{"changing a read object", `c.value["l"].append(2)`, `rejected: m.star:3:24: append: cannot append to frozen list`},
		{"assigning a key", `a.key = "z"`, `rejected: m.star:3:6: cannot assign to .key of an object, only to .value`},
		{"changing a global", `G.append(1)`, `rejected: m.star:3:13: append: cannot append to frozen list`},
		{"endless", "while True:\n  pass", `the limit of 1000000 steps is used up`},
		{"large value", `b.value = "x" * 262143`, `rejected: m.star:1:1: the value of b: more than 262144 bytes of JSON`},
		{"large result", "a.value = 1\nreturn ['x' * 1000] * 300", `rejected: m.star:1:1: the result: more than 262144 bytes of JSON`},
		{"not JSON", `b.value = {1: 2}`, `JSON cannot hold a key of type int`},
		{"not a number", `return float("nan")`, `JSON cannot hold NaN`},
		{"half a character", `return "é"[:1]`, `JSON cannot hold a string that is not UTF-8`},
	} {
		module := mustCompile(t, define("a, b, c = objects\n"+test.body)+"G = []\n")
		for range 2 { // the first call must leave nothing behind
			effects := call(module, `{"n":9223372036854775807}`, a, "", c)
			got := show(effects)
			if got != test.want && (effects.Outcome.Status != object.Rejected || !strings.HasSuffix(got, ": "+test.want)) {
				t.Errorf("%s:\n got %s\nwant %s", test.name, got, test.want)
			}
		}
	}
}

func TestLargestValuesCanBeUsed(t *testing.T) {
	module := mustCompile(t, define("v = objects[0].value\nv.append(len(v))\nreturn len(objects[2].value)"))
	for _, element := range []string{`1`, `"seat"`, `{"row":1,"seat":22,"owner":"someone"}`} {
		count := (object.MaxValueBytes - 20) / (len(element) + 1)
		value := "[" + strings.Repeat(element+",", count-1) + element + "]"
		if effects := call(module, "", value, "", value); len(effects.Puts) != 1 {
			t.Errorf("%s: %s", element, effects.Outcome.Detail)
		}
	}
	module = mustCompile(t, define("d = {}\nfor i in range(4000):\n  d['k%d' % i] = i\nobjects[0].value = d"))
	if effects := call(module, ""); len(effects.Puts) != 1 {
		t.Errorf("a dict of 4,000: %s", effects.Outcome.Detail)
	}
}

func TestCompileErrors(t *testing.T) {
	longName := strings.Repeat("a", 1e5)
	for source, want := range map[string]string{
		"x = 1\ndef f(:":                    "m.star:2:8: got ':', want ')'",
		define("return nowhere"):            "m.star:2:12: undefined: nowhere",
		define("args() += 1"):               "m.star:2:12: cannot apply += to this",
		"x = 1\nx += 1":                     "m.star:2:1: cannot reassign global x declared at m.star:1:1",
		"load('other.star', 'x')":           "m.star:1:1: the source lacks other.star; `fletch deploy` and `fletch bundle` put a module's files together",
		"\nx = [][0]":                       "m.star:2:7: index 0 out of range: empty list",
		"x = [0 for _ in range(1 << 30)]":   "the limit of 1000000 steps is used up",
		"x = []\nx.append(x)":               "m.star: global x: a value contains itself, or is nested more than 200 deep",
		"x = 1" + strings.Repeat("0", 200):  "m.star:1:5: an integer has more than 512 bits",
		"x = 1" + strings.Repeat("+1", 1e5): "m.star:1:5: an expression is nested more than 500 deep",
		"f(" + longName + "=1)":             "m.star:1:3: an argument's name has at most 256 bytes",
		strings.Repeat("#", 1<<20):          "m.star: a module has at most 262144 bytes, this one has 1048576",
	} {
		if _, err := Compile("m", source); err == nil || !strings.HasPrefix(err.Error(), "m.star") || !strings.HasSuffix(err.Error(), want) {
			t.Errorf("%.40q:\n got %v\nwant %s", source, err, want)
		}
	}
}

func TestOnlyPublicFunctionsAreProcedures(t *testing.T) {
	module := mustCompile(t, "def g(o, a): return a[0]\ndef _h(o, a): pass\nn = 1\nsize = len")
	for name, want := range map[string]bool{"g": true, "_h": false, "n": false, "size": false, "len": false, hookKey: false, "": false} {
		if module.Has(name) != want {
			t.Errorf("Has(%q) is %v", name, !want)
		}
	}
	if got := show(call(module, "")); got != "rejected: module m has no procedure f" {
		t.Error(got)
	}
}

func TestConcurrentCalls(t *testing.T) {
	module := mustCompile(t, "T = {'k': [1, 2]}\n"+define("objects[0].value += args\nreturn [x + args for x in T['k']]"))
	var group sync.WaitGroup
	for n := range 8 {
		group.Go(func() {
			want := fmt.Sprintf("[%d,%d] a=%d", n+1, n+2, n+5)
			for range 500 {
				if got := show(call(module, fmt.Sprint(n), "5")); got != want {
					t.Errorf("got %s, want %s", got, want)
					return
				}
			}
		})
	}
	group.Wait()
}

// TestInstrumentingKeepsTheMeaning compares with the interpreter as it comes.
func TestInstrumentingKeepsTheMeaning(t *testing.T) {
	for _, body := range []string{
		"a = [1]\nb = a\nb += (2, 3)\nb += b\nc = a + a\nc *= 2\nreturn a, c",
		"a = {'x': 1}\nb = a\nb |= {'y': 2}\nreturn a, a | {'x': 3}",
		"n = 7\nn -= 2\nn *= n\nn //= 2\nn %= 7\nn <<= 70\nn >>= 1\nn |= 9\nn &= ~1\nn ^= 5\nf = 1\nf /= 4\nreturn n, f",
		"s = '%d %s'\ns %= (1, [2])\ns += '!'\nt = (1,)\nt += (2,)\nreturn s, t",
		"log = []\ndef see(x):\n  log.append(str(x))\n  return x\nd = {'k': [1]}\nsee(d)[see('k')][see(0)] += see(2)\n(d['k']) += see([3])\nreturn d, log",
		"d = {'k': 1}\ndef bump():\n  d['k'] = 10\n  return 1\nd['k'] += bump()\nreturn d",
		"a, b = 2, 3\nreturn a + b * (a - b) - a % b, a < b, [a] <= [a, b], a in [b], a not in {b: 1}, 'a' in 'cat', a != b, a == 2.0",
		"return {k: v for k, v in [('a', 1), ('b', 2), ('a', 3)] if v}, [x * y for x in range(3) for y in range(x)]",
		"def g(a, b = 2 * 3, *rest, **named):\n  return a, b, rest, named\nreturn g(1), g(z = 1 + 1, *[1, 2, 3], **{'y': 4})",
		"l = ['bb', 'a', 'ccc']\nreturn sorted(l, key = len, reverse = True), sorted(l, lambda s: -len(s)), max(l, key = len), min(3, 1)",
		"d = {}\nfor d['i'] in range(3):\n  pass\nd['a'], [d['b'], x] = 1, (2, 3)\nreturn d, x",
		"s = 'a,b,c'\nreturn s[1:], s[::-1], s.split(','), '-'.join(s.elems()), s.replace(',', ''), '{0}{k}'.format(1, k = 2), getattr(s, 'upper')()",
		"f = lambda x: [x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x]\nreturn f(0)",
		"log = []\nall = [{'z': log.append(i), 'a': {}, 'n': len(log)} for i in range(40)]\nall[0]['a']['k'] = 1\nreturn all",
		"return dict([('a', 1)], b = 2), list(zip([1], [2])), list(enumerate('ab'.codepoints())), str(len), type(str), str == str, str(''.join)",
	} {
		source := define(body)
		globals, err := starlark.ExecFileOptions(Dialect, new(starlark.Thread), "m.star", source+"result = f(None, None)", nil)
		if err != nil {
			t.Fatal(err)
		}
		want, err := newEncoder().encode(globals["result"])
		if got := show(call(mustCompile(t, source), "")); err != nil || got != string(want) {
			t.Errorf("%s\n got %s\nwant %s %v", source, got, want, err)
		}
	}
}

func FuzzModule(f *testing.F) {
	f.Add(define("objects[0].value['n'] += args[0]\nreturn {k: v for k, v in objects[2].value.items()}"))
	f.Add(define("return '%s{}'.format(*sorted(args, key = lambda x: -x)) % [dict(a = 1)[::2] * 3]"))
	f.Fuzz(func(t *testing.T, source string) {
		module, err := Compile("m", source)
		if err != nil {
			if strings.Contains(err.Error(), "m.star: internal error") {
				t.Fatal(err)
			}
			return
		}
		first, second := show(call(module, "[1,2]", `{"n":1}`, "", `{}`)), show(call(module, "[1,2]", `{"n":1}`, "", `{}`))
		if first != second || strings.Contains(first, "m.star: internal error") {
			t.Fatalf("%s\nthen %s", first, second)
		}
	})
}

func newEncoder() *encoder {
	e := &encoder{meter: new(meter)}
	e.meter.reset(0, nil, MaxTime)
	return e
}
