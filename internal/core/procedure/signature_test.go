package procedure

import (
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

func runDeclared(t testing.TB, declaration, body, args string, ctx object.Context) object.Effects {
	t.Helper()
	module, err := Compile("m", "signature('f', "+declaration+")\ndef f(objects, args, ctx):\n    objects[0].value = 1\n    "+body)
	if err != nil {
		t.Fatal(err)
	}
	op := &object.Operation{Keys: []object.Key{"k"}, Writes: 1, Call: &object.Call{Module: "m", Function: "f", Args: []byte(args)}}
	effects := module.RunIn(ctx, op, make([]object.Value, 1))
	if succeeded := effects.Outcome.Status == object.Succeeded; succeeded != (len(effects.Puts) == 1) {
		t.Errorf("%s with %s: %+v", declaration, args, effects)
	}
	return effects
}

func TestArgumentsAreHeldToTheirShape(t *testing.T) {
	const record = `{"seats": range(1, 11), "note?": "string"}`
	for _, c := range [][3]string{
		{`None`, ``, ``}, {`None`, `null`, ``}, {`None`, `{}`, `args must be null`},
		{`"any"`, `[{}]`, ``},
		{`"bool"`, `true`, ``}, {`"bool"`, `1`, `args must be true or false`},
		{`"int"`, `-9007199254740991`, ``}, {`"int"`, `9007199254740992`, `at most 53 bits`}, {`"int"`, `1.0`, `an integer`}, {`"int"`, `true`, `an integer`},
		{`"bigint"`, `90071992547409920000`, ``}, {`"bigint"`, `"1"`, `an integer`},
		{`"number"`, `1.50`, ``}, {`"number"`, `2`, ``}, {`"number"`, `"2"`, `a float`},
		{`("a", "b")`, `"b"`, ``}, {`("a", "b")`, `"c"`, `args must be one of ["a" "b"]`},
		{`["string"]`, `[]`, ``}, {`["string"]`, `["a",1]`, `args[1] must be a string`}, {`["string"]`, `"ab"`, `args must be a list`},
		{`{"*": "bool"}`, `{"a":true}`, ``}, {`{"*": ["bool"]}`, `{"a":[0]}`, `args["a"][0] must be true`},
		{record, `{"seats":1}`, ``}, {record, `{"note":"","seats":10}`, ``}, {record, ``, `args must be an object`},
		{record, `{"seats":11}`, `args.seats must be an integer from 1 to 10`}, {record, `{"seats":0}`, `from 1 to 10`},
		{record, `{}`, `args lacks the field "seats"`}, {record, `{"saets":1}`, `args may not have a field "saets"`},
		{record, `{"seats":1,"note":null}`, `args.note must be a string`},
	} {
		outcome := runDeclared(t, "args = "+c[0], "pass", c[1], object.Context{}).Outcome
		rejected := strings.HasPrefix(outcome.Detail, "bad arguments: ")
		if outcome.Error || rejected != (c[2] != "") || !strings.Contains(outcome.Detail, c[2]) {
			t.Errorf("%s for %s: %+v", c[1], c[0], outcome)
		}
	}
}

func TestAProcedureThatBreaksItsSignatureHasAnError(t *testing.T) {
	for _, c := range [][3]string{
		{`result = {"ids": ["int"]}`, `return {"ids": (1, 2)}`, ``},
		{`result = {"ids": ["int"]}`, `return {"ids": [1, "2"]}`, `m.star:2:1: by its signature, result.ids[1] must be an integer`},
		{`result = {"*": "int"}`, `return {1: "2"}`, `the result`},
		{`rejects = ["sold out"]`, `reject("sold out")`, ``},
		{`rejects = ["sold out"]`, `reject("sold out: block 7")`, ``},
		{`rejects = []`, `reject("no such object: k")`, ``},
		{`result = None`, `reject("anything")`, ``},
		{`rejects = ["sold out"]`, `reject("sold out!")`, `m.star:4:11: reject: the procedure's signature does not list "sold out!"`},
		{`rejects = []`, `reject("sold out")`, `does not list`},
		{`args = None`, `ctx.later(1, "m.f", write = ["k"])`, ``},
		{`args = None`, `ctx.later(1, "other.f", write = ["k"], args = 1)`, ``},
		{`args = None`, `ctx.later(1, "m.f", write = ["k"], args = 1)`, `later: args must be null`},
	} {
		if outcome := runDeclared(t, c[0], c[1], "", object.Context{}).Outcome; outcome.Error != (c[2] != "") || !strings.Contains(outcome.Detail, c[2]) {
			t.Errorf("%s under %s: %+v", c[1], c[0], outcome)
		}
	}
}

func TestAFollowUpWithBadArgumentsFailsAndIsNotLost(t *testing.T) {
	if outcome := runDeclared(t, `args = "int"`, "pass", `"1"`, object.Context{Allowance: 1}).Outcome; !outcome.Error {
		t.Errorf("%+v", outcome)
	}
}

func TestABadSignatureDoesNotCompile(t *testing.T) {
	for source, want := range map[string]string{
		`signature("g")`:                                       "not a procedure",
		"signature('f')\nsignature('f')":                       "already",
		`signature("f", args = "str")`:                         `args: "str" is no type`,
		`signature("f", result = int)`:                         "result: a type is",
		`signature("f", args = ["int", "int"])`:                "a type is",
		`signature("f", args = ())`:                            "a type is",
		`signature("f", args = (1, 2))`:                        "is a string",
		`signature("f", args = range(0))`:                      "not empty",
		`signature("f", args = range(0, 9, 2))`:                "step of 1",
		`signature("f", args = range(1 << 53, (1 << 53) + 1))`: "within 2^53",
		`signature("f", args = {"a": "int", "a?": "int"})`:     "twice",
		`signature("f", args = {"a": "int", "*": "int"})`:      "stands alone",
		`signature("f", rejects = ["a: b"])`:                   "up to its colon",
		"L = []\nL.append(L)\nsignature('f', args = L)":        "contains itself",
		"signature('f', rejects = ['a' for _ in range(2000)])": "over 1024 parts",
	} {
		if _, err := Compile("m", source+"\ndef f(objects, args):\n    pass"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", source, err)
		}
	}
}

func BenchmarkSignature(b *testing.B) {
	for name, declaration := range map[string]string{"without": "", "with": `signature("f", args = [LINE], result = [LINE])`} {
		for size, lines := range map[string]int{"1": 0, "1000": 999} {
			b.Run(name+"/"+size, func(b *testing.B) {
				const line = `{"seats":2,"block":"a"}`
				module, _ := Compile("m", "LINE = {'seats': range(1, 11), 'block': 'string'}\n"+declaration+"\ndef f(objects, args):\n    return args")
				op := &object.Operation{Keys: []object.Key{"k"}, Call: &object.Call{Function: "f", Args: []byte("[" + strings.Repeat(line+",", lines) + line + "]")}}
				for b.Loop() {
					if outcome := module.Run(op, make([]object.Value, 1)).Outcome; outcome.Status != object.Succeeded {
						b.Fatal(outcome.Detail)
					}
				}
			})
		}
	}
}
