package procedure

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

// Values that are cheap to make and costly to use.
const (
	longString = "s = 'x' * 1000000\n"
	longList   = "l = [0] * 100000\n"
	wideDict   = "d = {i: i for i in range(3000)}\n"
	// 2^60 paths lead through t and u, and 100^9 through v and w, which are
	// shallow enough for Starlark to compare.
	shared   = "t, u = (), ()\nfor _ in range(60):\n  t, u = (t, t), (u, u)\n"
	branched = "v, w = [], []\nfor _ in range(9):\n  v, w = [v] * 100, [w] * 100\n"
)

// repeat does something 10,000 times and keeps the results. The loop itself is
// well within the limit, so only the cost of the expression can stop it.
func repeat(expr string) string { return "return len([" + expr + " for _ in range(10000)])" }

// collidingEntries fills the largest dict literal with integers that share one hash.
func collidingEntries() string {
	var entries strings.Builder
	for i := range int64(maxLiteralEntries) {
		fmt.Fprintf(&entries, "%d: 0,", i<<32)
	}
	return entries.String()
}

var attacks = map[string]string{
	"repeated string":      "'x' * 1000000000",
	"repeated bytes":       "1000000000 * b'x'",
	"repeated list":        "[0] * 1000000000",
	"repeated in place":    "l = [[0]]\nl[0] *= 1000000000",
	"doubled string":       "s = 'x'\nfor _ in range(31):\n  s += s",
	"doubled tuple":        "t = (0,)\nfor _ in range(27):\n  t = t + t",
	"doubled list":         "l = [0]\nfor _ in range(27):\n  l += l",
	"extended list":        "l = [0]\nfor _ in range(27):\n  l.extend(l)",
	"extended by getattr":  "getattr([], 'extend')(range(100000000))",
	"extended by range":    "l = []\nl += range(100000000)",
	"squared integer":      "n = 3\nfor _ in range(30):\n  n *= n",
	"shifted integer":      "n = 1\nfor _ in range(1000):\n  n <<= 500",
	"subtracted integer":   "n = 1\nfor _ in range(1000):\n  n = n - -n",
	"parsed integer":       "int('9' * 1000000)",
	"list of range":        "list(range(1000000000))",
	"tuple of range":       "tuple(range(1000000000))",
	"sorted range":         "sorted(range(1000000000))",
	"sorted by name":       "sorted(iterable = range(1000000000))",
	"reversed range":       "reversed(range(1000000000))",
	"zipped range":         "zip(range(1000000000))",
	"enumerated range":     "enumerate(range(1000000000))",
	"largest of range":     "max(range(1 << 62))",
	"all of range":         "all(range(1, 1 << 62))",
	"bytes of range":       "bytes(range(1 << 62))",
	"spread range":         "(lambda *a: 0)(*range(1000000000))",
	"built-in as a key":    "max([range(1000000000)], key = list)",
	"method as a key":      longString + "max([100000 * ['']], key = s.join)",
	"join":                 longString + "s.join([''] * 10000)",
	"join of long strings": longString + "''.join([s] * 10000)",
	"replace":              longString + "s.replace('x', s)",
	"replace nothing":      longString + "('y' * 1000).replace('', s)",
	"format":               longString + "('{0}' * 1000).format(s)",
	"format by name":       longString + "('{s}' * 1000).format(s = s)",
	"percent":              longString + "('%(s)s' * 1000) % {'s': s}",
	"split":                "('x' * 7000000).split('x')",
	"strip":                "('é' * 200000).strip('ü' * 200000 + 'é')",
	"code points":          longString + repeat("list(s.codepoints())"),
	"upper":                longString + repeat("s.upper()"),
	"search":               longString + repeat("'y' in s"),
	"compared strings":     longString + "z = s + ''\n" + repeat("s < z"),
	"hashed string":        longString + repeat("{s: 0}"),
	"reversed string":      longString + repeat("s[::-1]"),
	"sliced list":          longList + repeat("l[:]"),
	"searched list":        longList + repeat("1 in l"),
	"inserted at the head": longList + repeat("l.insert(0, 0)"),
	"items":                wideDict + repeat("d.items()"),
	"union":                wideDict + repeat("d | d"),
	"copied dict":          wideDict + repeat("dict(d)"),
	"cleared dict":         wideDict + repeat("d.clear()"),
	"spread dict":          "d = {str(i): i for i in range(3000)}\n" + repeat("(lambda **k: k)(**d)"),
	"empty dicts":          repeat("[" + strings.Repeat("{},", 20) + "]"),
	"large frame":          "def g():\n  if False:\n    return [" + strings.Repeat("0,", 50000) + "]\n" + repeat("g()"),
	"large lambda":         "g = lambda: False and [" + strings.Repeat("0,", 50000) + "]\n" + repeat("g()"),
	"colliding keys":       "d = {}\nfor i in range(5000):\n  d[i << 32] = 0",
	"colliding pairs":      "dict(zip(range(0, 5000 << 32, 1 << 32), range(5000)))",
	"colliding literals":   "for _ in range(20):\n  {" + collidingEntries() + "}",
	"printed paths":        shared + "str(t)",
	"rejected with paths":  shared + "reject(t)",
	"failed with paths":    shared + "fail(t)",
	"hashed paths":         shared + "{}.get(t)",
	"indexed by paths":     shared + "{}[t]",
	"assigned at paths":    shared + "{}[t] = 0",
	"collected paths":      shared + "{t: 0 for _ in [0]}",
	"returned paths":       shared + "return t",
	"stored paths":         shared + "objects[0].value = t",
	"compared paths":       branched + "v == w",
	"searched paths":       branched + "v in [w]",
	"found paths":          branched + "[w].index(v)",
	"sorted by paths":      branched + "sorted([0, 1], key = lambda i: [v, w][i])",
	"cycle":                "l = []\nl.append(l)\nobjects[0].value = l",
	"deep list":            "l = []\nfor _ in range(50000):\n  l = [l]\nreturn str(l)",
	"parsed tiny float":    repeat("float('1e-330')"),
	"printed huge float":   repeat("'%f' % 1e308"),
	"float remainder":      "f = 5e-324\n" + repeat("1e308 % f"),
	"float and big int":    "n, f = 1 << 500, 5e-324\n" + repeat("n == f"),
	"float and literal":    "f = 5e-324\n" + repeat("f < 1"),
	"literal and float":    "n = 1\n" + repeat("n < 5e-324"),
	"searched floats":      "l = [5e-324] * 20\n" + repeat("1 in l"),
	"sorted floats":        "l = [1, 5e-324]\n" + repeat("sorted(l)"),
	"big int in a range":   "n, r = 1 << 500, range(9)\n" + repeat("[n in r, n in r]"),
	"many large values":    "l = [0] * 100000\nfor _ in range(7):\n  l[:]\nobjects[0].value, objects[1].value = l, l",
	"recursion":            "f(objects, args)",
}

// maxAllocated is all that a call may allocate, garbage included.
const maxAllocated = 100 << 20

func allocatedBy(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func stoppedByALimit(detail string) bool {
	for _, limit := range []string{errSteps.Error(), errDepth.Error(), errInt.Error(), errTooLarge.Error(), "a number has at most", "called recursively"} {
		if strings.Contains(detail, limit) {
			return true
		}
	}
	return false
}

func expectStopped(t *testing.T, module *Module, args string) {
	t.Helper()
	var effects object.Effects
	allocated := allocatedBy(func() { effects = call(module, args) })
	t.Logf("%d KiB", allocated>>10)
	if !stoppedByALimit(effects.Outcome.Detail) || effects.Puts != nil || allocated > maxAllocated {
		t.Errorf("after allocating %d MiB: %.200s", allocated>>20, show(effects))
	}
}

func TestAttacksBySource(t *testing.T) {
	for name, body := range attacks {
		t.Run(name, func(t *testing.T) { expectStopped(t, mustCompile(t, define(body)), "") })
	}
}

func TestTheAttacksPreparationsAreAllowed(t *testing.T) {
	for _, body := range []string{longString, longList, wideDict, shared, branched} {
		if got := show(call(mustCompile(t, define(body+repeat("0"))), "")); got != "10000" {
			t.Errorf("%s: %s", body, got)
		}
	}
}

func TestAttacksByArguments(t *testing.T) {
	module := mustCompile(t, define("pass"))
	for name, args := range map[string]string{
		"deep":        strings.Repeat("[", 100000) + strings.Repeat("]", 100000),
		"many dicts":  "[" + strings.Repeat("{},", 300000) + "{}]",
		"long number": strings.Repeat("9", 200000),
		"tiny floats": "[" + strings.Repeat("1e-330,", 30000) + "0]",
		"long floats": "[" + strings.Repeat("0."+strings.Repeat("0", 320)+strings.Repeat("7", 700)+",", 250) + "0]",
		"large":       strings.Repeat("9", 200),
	} {
		t.Run(name, func(t *testing.T) { expectStopped(t, module, args) })
	}
}

func TestAttacksOnFreezing(t *testing.T) {
	for _, result := range []string{"t", "lambda: t", "lambda x = t: x", "[t].append", "[t].extend"} {
		_, err := Compile("m", define(shared+"return "+result)+"G = f(0, 0)")
		if err == nil || !stoppedByALimit(err.Error()) {
			t.Errorf("%s: %v", result, err)
		}
	}
}
