package procedure

import (
	"fmt"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

// byName is a shelf that lacks the keys with "far", has stubs for those with "new", and has 1 under all others.
type byName struct{}

func (byName) Object(key object.Key) *object.Object {
	switch {
	case strings.Contains(string(key), "far"):
		return nil
	case strings.Contains(string(key), "new"):
		return &object.Object{Key: key}
	}
	return &object.Object{Key: key, Version: 1, Value: []byte("1")}
}

// needing runs a body on the key e/1/cart, and describes its effects.
func needing(t *testing.T, body string, edit func(*object.Operation)) string {
	t.Helper()
	const rule = `allow_call("f", write = ["e/{e}/cart"], need_write = ["x/{b}/no", "x/*/{b}", "e/{e}/b/*", "o/*"], need_read = ["e/{e}/p"], may_be_absent = ["o/*"])`
	module, err := Compile("m", rule+"\ndef f(objects, args, ctx):\n    "+body)
	if err != nil {
		t.Fatal(err)
	}
	op := &object.Operation{Keys: []object.Key{"e/1/cart"}, Writes: 1, Call: &object.Call{Module: "m", Function: "f"}}
	edit(op)
	values := make([]object.Value, len(op.Keys))
	for i := range values {
		values[i] = object.Value{Version: 7, JSON: []byte("7")}
	}
	effects, _ := module.RunOn(byName{}, object.Context{}, op, values, nil, MaxTime)
	text := fmt.Sprintf("found %v lacking %v result %s%s%s", effects.Outcome.Found, effects.Lacking, effects.Outcome.Result, effects.Outcome.Detail, effects.Fault)
	for _, put := range effects.Puts {
		text += fmt.Sprintf(" put %d=%s", put.Key, put.Value)
	}
	return text + "."
}

func expectNeeds(t *testing.T, edit func(*object.Operation), cases map[string]string) {
	t.Helper()
	for body, want := range cases {
		if got := needing(t, body, edit); !strings.Contains(got, want) {
			t.Errorf("%s:\n got %s\nwant %s", body, got, want)
		}
	}
}

func TestNeedAddsObjectsToACall(t *testing.T) {
	expectNeeds(t, func(*object.Operation) {}, map[string]string{
		`a, b = ctx.need(read = ["b"], write = ["a"]); a.value += b.value`:                   "found [a b] lacking false result null put 1=2.",
		`ctx.need(read = ["b"]); ctx.need(write = ["new"])[0].value = 5`:                     "found [b new] lacking false result null put 2=5.",
		`a, b = ctx.need(write = ["a", "a"]); a.value += 1; b.value += 1`:                    "found [a] lacking false result null put 1=3.",
		`objects[0].value = 8; return ctx.need(read = [objects[0].key])[0].value`:            "found [] lacking false result 8 put 0=8.",
		`objects[0].value = 8; ctx.need(write = ["far", "a", "far2"]); ctx.need(read=["b"])`: "found [far a far2] lacking true",
		`reject(str(ctx.need(read = ["a"])[0].value))`:                                       "found [a] lacking false result 1.",
		`return len(ctx.need(read = [str(i) for i in range(15)]))`:                           "result 15.",
		`ctx.need(read = [str(i) for i in range(16)])`:                                       "at most 16 keys",
		`ctx.need(read = ["a"])[0].value = 1`:                                                "the call only reads it",
		`ctx.need(read = ["a"]); ctx.need(write = ["a"])`:                                    "only to read",
		`ctx.need(["a"])`:                "need takes write =",
		`ctx.need(wirte = ["a"])`:        "need takes write =",
		`ctx.need(write = {"a": 1})`:     "need takes write =",
		`ctx.need(write = "a")`:          "lists of keys",
		`ctx.need(write = [1])`:          "a key is a string",
		`ctx.need(write = ["~1"])`:       "bad key",
		`ctx.need(read = ["a"] * 30000)`: "steps",
	})
}

func TestKeysFromAnEarlierRunAreOnlyAHint(t *testing.T) {
	expectNeeds(t, func(op *object.Operation) { *op = *op.WithFound([]object.Key{"far1", "far2"}) }, map[string]string{
		`return len(objects)`:                      "found [] lacking false result 1.",
		`ctx.need(write = ["far2"])[0].value += 1`: "found [far2] lacking false result null put 1=8.",
	})
}

func TestACallWithoutAReceiptFindsNothingToWrite(t *testing.T) {
	expectNeeds(t, func(op *object.Operation) { op.Writes = 0 }, map[string]string{
		`ctx.need(write = ["a"])`:                "must itself name a key to write",
		`return ctx.need(read = ["a"])[0].value`: "result 1.",
	})
}

func TestAUsersCallFindsOnlyWhatItsRuleAllows(t *testing.T) {
	expectNeeds(t, func(op *object.Operation) { op.User = &object.User{Subject: "ann"} }, map[string]string{
		`ctx.need(write = ["e/1/b/1", "e/1/b/2", "o/new"], read = ["e/1/p", "e/1/b/3"])`: "lacking false result null.",
		`ctx.need(write = ["x/1/2", "x/3/2"])`:                                           "lacking false result null.",
		`ctx.need(write = ["x/1/2", "x/1/3"])`:                                           "x/1/3 does not fit need_write",
		`ctx.need(write = ["e/2/b/1"])`:                                                  "does not fit need_write",
		`ctx.need(write = ["e/1/p"])`:                                                    "does not fit need_write",
		`ctx.need(read = ["far"])`:                                                       "found [] lacking false result m.star:3:13: failed",
		`ctx.need(write = ["e/1/b/new"])[0].value = 1`:                                   "result no such object: one that the procedure needs.",
	})
}
