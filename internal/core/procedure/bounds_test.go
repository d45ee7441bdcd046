package procedure

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/collide"
	"github.com/halden-market/fletch/internal/core/object"
)

// The sizes here are kept small, so that a failure does not take the test's process along.
// test/e2e/sandbox_test.go has those that kill or hang real proxies.

// Each body is ordinary, and the arguments alone decide how much it allocates.
func TestNoArgumentMakesABuiltinAllocateWithoutBound(t *testing.T) {
	for name, c := range map[string]struct{ body, args string }{
		"rsplit makes room for maxsplit fields": {`return "a b".rsplit(None, args)`, "50000000"},
		"fail repeats its separator": {
			`fail(sep = args["sep"], *args["problems"])`,
			`{"sep":"` + strings.Repeat("x", 20000) + `","problems":[` + strings.Repeat(`"",`, 10000) + `""]}`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			module := mustCompile(t, define(c.body))
			var effects object.Effects
			if allocated := allocatedBy(func() { effects = call(module, c.args) }); allocated > maxAllocated {
				t.Errorf("%d bytes of arguments made one call allocate %d MiB: %.60s", len(c.args), allocated>>20, show(effects))
			}
		})
	}
}

func TestNoErrorOrPrintingAllocatesWithoutBound(t *testing.T) {
	for name, c := range map[string]struct{ source, args string }{
		"a deep argument is printed": {
			define(`reject("no such seat: %s" % args)`),
			strings.Repeat("[", 144) + strings.Repeat("0,", 130000) + "0" + strings.Repeat("]", 144),
		},
		"a string is quoted many times": {source: define("return len(('{0!r}' * 100).format('\\x01' * 100000))")},
		"a missing key is quoted":       {source: "S = '\\x01' * 5000000\n" + define("return {}[S]")},
		"an unknown name is quoted":     {source: "S = '\\x01' * 5000000\n" + define("return int(**{S: 0})")},
	} {
		t.Run(name, func(t *testing.T) {
			module := mustCompile(t, c.source)
			var effects object.Effects
			if allocated := allocatedBy(func() { effects = call(module, c.args) }); allocated > maxAllocated {
				t.Errorf("one call allocated %d MiB: %.60s", allocated>>20, show(effects))
			}
		})
	}
}

// secondsLong are bodies that would run for seconds.
var secondsLong = map[string]string{
	// The keys are paid for while they are empty. Each further level takes a hundred times longer, up to 8.
	"keys of a sort that grow after they were paid for": `
keys = [[], [], []]
def key(i):
  if i == 2:
    v, w = [], []
    for _ in range(4):
      v, w = [v] * 100, [w] * 100
    keys[0].extend([v] * 3)
    keys[1].extend([w] * 3)
  return keys[i]
return sorted([0, 1, 2], key = key)`,
	// "aaxMfYA" and "aaaaaaa" have one hash in Go's search, which then compares the whole needle at every position.
	"a search for a substring": `return "a" * 400000 + "aaxMfYA" in "a" * 1200000`,
}

// dearSteps are calls in which one step of the interpreter would take many times the limit.
func dearSteps() map[string]struct{ body, args string } {
	names := "[" + strings.ReplaceAll(strings.Trim(collide.Dict(7000), "{}"), `":0`, `"`) + "]"
	return map[string]struct{ body, args string }{
		"long patterns are compared":          {body: "a, b = many('x' * 3000000), many('x' * 3000000)\nreturn [a] * 40000 == [b] * 40000"},
		"shorter patterns are compared":       {body: "a, b = many('x' * 500000), many('x' * 500000)\nreturn [a] * 40000 == [b] * 40000"},
		"half characters are stripped":        {body: "return ('é'[:1] * 30000).strip('é' * 4000 + 'é'[:1])"},
		"names that collide are made to keys": {body: "return len(dict([(name, 0) for name in args]))", args: names},
	}
}

// These run without a clock, which could not end a step anyway. So only their prices can stop them.
func TestWorkThatTakesSecondsRunsOutOfSteps(t *testing.T) {
	calls := dearSteps()
	for name, body := range secondsLong {
		calls[name] = struct{ body, args string }{body: body}
	}
	for name, c := range calls {
		t.Run(name, func(t *testing.T) { expectStopped(t, mustCompile(t, define(c.body)), c.args) })
	}
}

// The procedure does nothing, so this holds for every procedure that is deployed. Other names of the same length are the control.
func TestArgumentsWhoseNamesCollideRunOutOfSteps(t *testing.T) {
	module := mustCompile(t, define("pass"))
	call(module, `{"a":1}`) // as at a holder, the machine has a small dict to use again, which must then grow
	expectStopped(t, module, collide.Dict(10000))
	var ordinary strings.Builder
	for i := range 10000 {
		fmt.Fprintf(&ordinary, `"%08d":0,`, i)
	}
	if got := show(call(module, "{"+ordinary.String()+`"a":0}`)); got != "null" {
		t.Errorf("ordinary names end with %.80s", got)
	}
}

// dearModules would each take seconds to compile, or to run their top level.
func dearModules() map[string]string {
	const letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	var names strings.Builder
	for i := range 12000 {
		names.Write([]byte{letters[i%26], letters[i/26%26], letters[i/26/26], ','})
	}
	return map[string]string{
		"variables that pass through many functions": define("(" + names.String() + ") = args\nreturn " + strings.Repeat("lambda:", 250) + "[" + names.String() + "]"),
		"many conditions":               define("return [0 for a in args " + strings.Repeat("if a ", 50000) + "]"),
		"many branches":                 "def f(a, b):\n if a:0\n" + strings.Repeat(" elif a:0\n", 26000),
		"a long name is hashed in vain": "S = 'x' * 7000000\nX = [priority(S, 'high') for _ in range(20000)]",
	}
}

// A proxy compiles all of a module before it looks at the time, so a limit that is counted must refuse it.
func TestAModuleThatTakesSecondsIsRefusedWithoutAClock(t *testing.T) {
	for name, source := range dearModules() {
		t.Run(name, func(t *testing.T) {
			var err error
			allocated := allocatedBy(func() { _, err = Compile("m", source) })
			t.Log(err)
			if !regexp.MustCompile(`nested more than|steps is used up`).MatchString(fmt.Sprint(err)) || allocated > maxAllocated {
				t.Errorf("checking %d bytes took %d MiB, and ended with %.200v", len(source), allocated>>20, err)
			}
		})
	}
}

// These are controls: no price may make honest calls too dear.
func TestHonestCallsOnLargeInputsPass(t *testing.T) {
	for body, want := range map[string]string{
		"text = str(list(range(20000)))\nreturn text.find(text[90000:100000])": "90000",
		`return "a b c".rsplit(None, 1 << 22)`:                                 `["a","b","c"]`,
		`return len(("«" + "a" * 100000 + "»").strip("«»"))`:                   "100000",
		`return sorted(range(5000), key = lambda i: (i % 7, -i))[0]`:           "4998",
		`return len({(i // 50, i % 50): 0 for i in range(2500)})`:              "2500",
	} {
		if got := show(call(mustCompile(t, define(body)), "")); got != want {
			t.Errorf("%s: %s", body, got)
		}
	}
}
