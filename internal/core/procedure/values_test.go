package procedure

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

// The value has 99 kB, which is far below every limit that docs/procedures.md names.
func TestAProcedureCanReadADictOfElevenThousandSeats(t *testing.T) {
	var seats []string
	for seat := range 11000 {
		seats = append(seats, `"`+strconv.Itoa(seat)+`":0`)
	}
	value := "{" + strings.Join(seats, ",") + "}"
	if got := show(call(mustCompile(t, define("return len(objects[0].value)")), "", value)); got != "11000" {
		t.Errorf("reading %d bytes: %s", len(value), got)
	}
}

// largest is the longest list or dict of some members that an object can hold.
func largest(brackets string, member func(i int) string) (value string, members int) {
	text := []byte{brackets[0]}
	for ; len(text)+len(member(members)) < object.MaxValueBytes; members++ {
		text = append(append(text, member(members)...), ',')
	}
	return string(text[:len(text)-1]) + brackets[1:], members
}

func TestTheLargestValueOfEachShapeCanBeReadAndChanged(t *testing.T) {
	module := mustCompile(t, define("v = objects[0].value\nv.popitem() if type(v) == 'dict' else v.pop()\nreturn len(v) + 1"))
	expect := func(value string, members int) {
		if effects := call(module, "", value); string(effects.Outcome.Result) != strconv.Itoa(members) || len(effects.Puts) != 1 {
			t.Errorf("%.30s: %.100s", value, show(effects))
		}
	}
	for _, member := range []string{`{}`, `{"s":0}`, `{"":{"":{}}}`, `[]`, `0`, `""`, `"é"`, `0.5`, `1e0`, `4294967296`, `1e-310`, `5e-324`, `1e-400`, `1e-305`, `1e308`, `2.2250738585072014e-308`} {
		expect(largest("[]", func(int) string { return member }))
	}
	for _, member := range []string{`"%x":0`, `"%d":{}`, `"a-long-name-%d":0`} {
		expect(largest("{}", func(i int) string { return fmt.Sprintf(member, i) }))
	}
}

func TestTheStepsForReadingAreBoundedAndServeNothingElse(t *testing.T) {
	dicts, _ := largest("[]", func(int) string { return "{}" })
	for body, value := range map[string]string{
		"[o.value for o in objects]":                        dicts,
		"objects[0].value\nfor i in range(400000):\n  pass": "1",
	} {
		if got := show(call(mustCompile(t, define(body)), "", value, value, value)); !strings.Contains(got, errSteps.Error()) {
			t.Errorf("%s: %.100s", body, got)
		}
	}
}

func TestADictOfElevenThousandSeatsCanBeBuiltCopiedAndChanged(t *testing.T) {
	stored := call(mustCompile(t, define("objects[0].value = {str(i): 0 for i in range(11000)}")), "")
	if len(stored.Puts) != 1 {
		t.Fatal(show(stored))
	}
	for _, body := range []string{"objects[1].value = dict(seats)", "objects[1].value = seats | {'x': 0}", "for seat in seats.keys():\n  seats[seat] = 1"} {
		if effects := call(mustCompile(t, define("seats = objects[0].value\n"+body)), "", string(stored.Puts[0].Value)); len(effects.Puts) != 1 {
			t.Errorf("%s: %.100s", body, show(effects))
		}
	}
}

// The hashes of these keys differ, but not in the low bits that choose a chain.
func TestKeysThatShareAChainPayForIt(t *testing.T) {
	for _, body := range []string{"{i << 16: 0 for i in range(%d)}", "dict([(i << 16, 0) for i in range(%d)])", "{(i << 16,): 0 for i in range(%d)}"} {
		expectStopped(t, mustCompile(t, define(fmt.Sprintf(body, 12000))), "")
	}
}

func TestANumberKeepsItsDigitsWhereverItIsMoved(t *testing.T) {
	// The first two round to one float, and so do the next two.
	const value = `{"l":[0.10000000000000000001,0.10000000000000000002,1e-400,0.0,1.50]}`
	for body, want := range map[string]string{
		`v["l"].pop(0)`:                         `{"l":[0.10000000000000000002,1e-400,0.0,1.50]}`,
		`objects[0].value = dict(v, n = 1)`:     value[:len(value)-1] + `,"n":1}`,
		`v["l"] = sorted(v["l"][::-1])`:         `{"l":[0.0,1e-400,0.10000000000000000002,0.10000000000000000001,1.50]}`,
		`v["l"] = [x for x in v["l"] if x > 1]`: `{"l":[1.50]}`,
		`v["l"] = args`:                         `{"l":12345678901234567.89}`,
		`v["l"] = [x * 1 for x in v["l"]]`:      `{"l":[0.1,0.1,0.0,0.0,1.5]}`,
		`v["l"] = [0.1, 0.0]`:                   `{"l":[0.1,0.0]}`,
	} {
		if got := show(call(mustCompile(t, define("v = objects[0].value\n"+body)), "12345678901234567.89", value)); got != "null a="+want {
			t.Errorf("%s: %s", body, got)
		}
	}
}

func TestNoBuiltinHidesThatAValueCannotBeRead(t *testing.T) {
	for _, read := range []string{`getattr(objects[0], "value", None)`, `getattr(*[objects[0], "value", None])`} {
		if got := show(call(mustCompile(t, define("objects[0].value = "+read+" or 1")), "", "[1"+strings.Repeat("0", 1100)+"]")); !strings.Contains(got, "a number has at most") {
			t.Errorf("%s: %s", read, got)
		}
	}
}

func TestARangeHasExactlyItsElements(t *testing.T) {
	const tooWide = "further apart"
	for expr, want := range map[string]string{
		"1 << 40 in range(1 << 41)":                "true",
		"1 << 40 not in range(1 << 41)":            "false",
		"1 << 40 in range(1, 1 << 41, 2)":          "false",
		"1 << 40 in range(1 << 41, 0, -2)":         "true",
		"1 << 100 in range(5)":                     "false",
		"2.5 in range(5)":                          "false",
		"2.0 in range(5)":                          "true",
		"1e12 in range(1 << 41)":                   "true",
		"0 in range(0)":                            "false",
		"0 in range(-(1 << 63), (1 << 63) - 1, 2)": tooWide,
		"len(range(-(1 << 62), 1 << 62))":          tooWide,
	} {
		if got := show(call(mustCompile(t, define("return "+expr)), "")); !strings.Contains(got, want) {
			t.Errorf("%s: %s", expr, got)
		}
	}
}

func TestStringMethodsAreAsSpecified(t *testing.T) {
	for _, expr := range []string{
		"[' a '.strip(''), ' a '.lstrip(''), ' a '.rstrip('')] == [' a '] * 3",
		"' a '.strip() == 'a' and 'xax'.strip('x') == 'a'",
		"'aaa'.rsplit('aa', 1) == ['a', '']",
		"'a:::b'.rsplit('::', 1 << 40) == ['a:', 'b']",
		"'banana'.rsplit('n', 1) == ['bana', 'a'] and 'a,b'.rsplit(',', 0) == ['a,b'] and ''.rsplit('n', 1) == ['']",
		"'a,b,c'.rsplit(',', -1) == ['a', 'b', 'c'] and 'a b  c'.rsplit(None, 1) == ['a b', 'c']",
	} {
		if got := show(call(mustCompile(t, define("return "+expr)), "")); got != "true" {
			t.Errorf("%s: %s", expr, got)
		}
	}
}

func TestEnumerateDoesNotWrapAround(t *testing.T) {
	for start, want := range map[string]string{"1 << 62": "true", "(1 << 63) - 1": "its start is above"} {
		if got := show(call(mustCompile(t, define("return enumerate('ab'.elems(), "+start+")[1][0] == ("+start+") + 1")), "")); !strings.Contains(got, want) {
			t.Errorf("from %s: %s", start, got)
		}
	}
}

func TestIndexesAndSlicesOfARangeAreExact(t *testing.T) {
	for _, expr := range []string{
		"range(1 << 40)[1 << 35] == 1 << 35",
		"range(1 << 40)[-(1 << 40)] == 0",
		"list(range(0, 1 << 62, 1 << 61)[::8]) == [0]",
		"list(range(0, (1 << 63) - 1, 1 << 62)[:]) == [0, 1 << 62]",
		"list(range(-(1 << 63), -(1 << 63) + 2)[::-1]) == [-(1 << 63) + 1, -(1 << 63)]",
		"list(range(0, -5, -(1 << 63))) == [0]",
		"0 in range(0, 5, 1 << 62)[::4][::-(1 << 31)]",
		"str([range(3), range(1, 3), range(10)[::3], range(10)[::-1]]) == '[range(3), range(1, 3), range(0, 10, 3), range(9, -1, -1)]'",
		"range(4)[1::2] == range(1, 5, 2) and range(2) != range(3) and range(0) == range(5, 5)",
		"all([list(r[a:b:c]) == list(r)[a:b:c] for r in [range(0), range(7), range(9, -4, -3)] for a in [None, -9, -2, 0, 3, 9] for b in [None, -9, -2, 0, 3, 9] for c in [1, 2, -1, -3]])",
	} {
		if got := show(call(mustCompile(t, define("return "+expr)), "")); got != "true" {
			t.Errorf("%s: %s", expr, got)
		}
	}
}

func TestMinusZeroKeepsItsSign(t *testing.T) {
	got := show(call(mustCompile(t, define(`objects[0].value["l"].pop(0)`)), "", `{"a":-0,"l":[0,-0,0]}`))
	if got != `null a={"a":-0,"l":[-0,0]}` {
		t.Error(got)
	}
}

func TestTheDeepestValuesCanBeCompared(t *testing.T) {
	nested := func(core string) string {
		return strings.Repeat("[", MaxDepth-2) + core + strings.Repeat("]", MaxDepth-2)
	}
	module := mustCompile(t, define("a, b = objects[0].value, args\nreturn [a == a, a != b, a < b, a in [b], [b, a].index(a), max(a, b) == b]"))
	if got := show(call(module, nested("2"), nested("1"))); got != "[true,true,true,false,1,true]" {
		t.Error(got)
	}
}

func TestAValueOfTheGreatestDepthEqualsItself(t *testing.T) {
	deepest := strings.Repeat("[", MaxDepth) + "1" + strings.Repeat("]", MaxDepth)
	module := mustCompile(t, define("return objects[0].value == objects[0].value"))
	if got := show(call(module, "", deepest)); got != "true" {
		t.Error(got)
	}
}

func TestBuiltinsTakeAValueOfTheGreatestDepth(t *testing.T) {
	deepest := strings.Repeat("[", MaxDepth) + "1" + strings.Repeat("]", MaxDepth)
	for _, text := range []string{"str(a)", "repr(a)", `"{}".format(a)`, "str(max(a, a))", "str(min(a, a, key = lambda x: x))"} {
		module := mustCompile(t, define("return (lambda a: "+text+")(objects[0].value)"))
		if got := show(call(module, "", deepest)); got != `"`+deepest+`"` {
			t.Errorf("%s gives %.80s", text, got)
		}
	}
}

func TestAnEmptyReasonIsFilledInWhereverTheCallRuns(t *testing.T) {
	if got := call(mustCompile(t, define(`reject("")`)), "").Outcome.Detail; got != "the procedure said no" {
		t.Errorf("the reason is %q", got)
	}
}

func TestAStringIsBytesAndHasCharacters(t *testing.T) {
	module := mustCompile(t, define(`return [len(args), "".join(list(args.codepoints())[:2])]`))
	if got := show(call(module, `"大阪ドーム"`)); got != `[15,"大阪"]` {
		t.Error(got)
	}
}

func TestAStoredNumberBeyondAllFloatsIsKeptAsItWasWritten(t *testing.T) {
	const stored = `{"a":1e400,"b":-2E999,"n":0}`
	for _, c := range []struct{ body, args, want string }{
		{`objects[0].value["n"] += 1`, "", `{"a":1e400,"b":-2E999,"n":1}`},
		{`return [objects[0].value["a"] > 1e308, objects[0].value["b"] < -5]`, "", `[true,true]`},
		{`objects[0].value["a"] += 1`, "", "JSON cannot hold"},
		{`return -objects[0].value["a"]`, "", "JSON cannot hold"},
		{`return int(objects[0].value["a"])`, "", "infinity"},
		{`return 1`, "1e400", "out of range"},
	} {
		if got := show(call(mustCompile(t, define(c.body)), c.args, stored)); !strings.Contains(got, c.want) {
			t.Errorf("%s: %s", c.body, got)
		}
	}
}
