package procedure

import (
	"slices"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

// runIn runs the body of a procedure that writes one absent object.
func runIn(t *testing.T, ctx object.Context, body string) object.Outcome {
	t.Helper()
	module, err := Compile("m", "def f(objects, args, ctx):\n    "+strings.ReplaceAll(body, "\n", "\n    "))
	if err != nil {
		t.Fatal(err)
	}
	op := &object.Operation{ID: object.NewOpID(1000, 1, 2), Keys: []object.Key{"k"}, Writes: 1, Call: &object.Call{Module: "m", Function: "f"}}
	return module.RunIn(ctx, op, make([]object.Value, 1)).Outcome
}

func TestContextTellsTimePlaceAndID(t *testing.T) {
	outcome := runIn(t, object.Context{Now: 5000, Region: "osaka"}, "return [ctx.now, ctx.region, ctx.id, ctx.caller, ctx.scheduled]")
	if want := `[5000,"osaka","00000000-03e8-7001-8000-000000000000",null,false]`; string(outcome.Result) != want {
		t.Errorf("got %s, want %s", outcome.Result, want)
	}
}

func TestAnOutcomeKeepsItsContextOnlyIfItDependsOnIt(t *testing.T) {
	for body, depends := range map[string]bool{"return ctx.id": false, "reject(str(ctx.now))": true, "ctx.region": true, "ctx.send('e', 1)": true} {
		if got := runIn(t, object.Context{Now: 5000}, body).Context; depends != (got != nil) {
			t.Errorf("%s: the context is %+v", body, got)
		}
	}
}

func TestFollowUpsAreWhatWasAskedFor(t *testing.T) {
	outcome := runIn(t, object.Context{Now: 5000}, `
ctx.later(0.0101, "m.f", write=["a"], read=("b",), args={"n": 1})
ctx.later(0.0101, "m.f", write=["a"], read=("b",), args={"n": 1})
return ctx.send("warehouse", None)`)
	if len(outcome.FollowUps) != 3 {
		t.Fatalf("the outcome is %+v", outcome)
	}
	call, twin, message := outcome.FollowUps[0], outcome.FollowUps[1], outcome.FollowUps[2]
	if call.Due() != 5011 || call.ID == twin.ID || !slices.Equal(call.Keys, []object.Key{"a", "b"}) || call.Writes != 1 || string(call.Call.Args) != `{"n":1}` {
		t.Errorf("the calls are %+v and %+v", call, twin)
	}
	if string(message.Message.Value) != "null" || string(outcome.Result) != `"`+message.ID.String()+`"` {
		t.Errorf("the message is %+v, and the result %s", message.Message, outcome.Result)
	}
}

func TestBadFollowUpsAreErrors(t *testing.T) {
	for body, want := range map[string]string{
		`ctx.later(-1, "m.f", write=["a"])`:                     "seconds must be",
		`ctx.later(float("nan"), "m.f", write=["a"])`:           "seconds must be",
		`ctx.later(4e7, "m.f", write=["a"])`:                    "seconds must be",
		`ctx.later(1, "f", write=["a"])`:                        "module.function",
		`ctx.later(1, "m.g", write=["a"])`:                      "no procedure g",
		`ctx.later(1, "m.f")`:                                   "1 to 16 keys",
		`ctx.later(1, "m.f", write=range(9), read=range(9))`:    "1 to 16 keys",
		`ctx.later(1, "m.f", write="a")`:                        "lists of keys",
		`ctx.later(1, "m.f", write=objects)`:                    "a key is a string",
		`ctx.later(1, "m.f", write=["~1@osaka"])`:               "bad key",
		`ctx.later(1, "m.f", write=["a"], read=["a"])`:          "named twice",
		`ctx.later(1, "m.f", write=["a"], args="x" * 20000)`:    "more than 16384 bytes",
		`[ctx.later(1, "m.f", write=["a"]) for _ in range(65)]`: "at most 64",
		`[ctx.send("e", "x" * 16000) for _ in range(17)]`:       "262144 bytes together",
		`ctx.send("https://example.com", 1)`:                    "not the name of an endpoint",
	} {
		if got := runIn(t, object.Context{}, body); !got.Error || !strings.Contains(got.Detail, want) || got.FollowUps != nil {
			t.Errorf("%s: got %+v, want an error with %q", body, got, want)
		}
	}
}

func TestACallWithoutAReceiptMakesNoFollowUps(t *testing.T) {
	module, _ := Compile("m", "def f(objects, args, ctx):\n    ctx.send('e', 1)")
	op := &object.Operation{Keys: []object.Key{"k"}, Call: &object.Call{Module: "m", Function: "f"}}
	if got := module.Run(op, make([]object.Value, 1)).Outcome; !got.Error {
		t.Errorf("a client's call that only reads gets %+v", got)
	}
	if got := module.RunIn(object.Context{Allowance: 1}, op, make([]object.Value, 1)).Outcome; len(got.FollowUps) != 1 {
		t.Errorf("a follow-up that only reads gets %+v", got)
	}
}

func TestAFollowUpDividesItsAllowance(t *testing.T) {
	const full = object.FullAllowance
	for _, c := range []struct {
		allowance uint16
		delays    string
		want      []uint16
	}{
		{0, "0, 0", []uint16{full, full}},
		{1, "0", []uint16{1}},
		{1, "0, 60", nil},
		{full, "1, 1, 1.5", []uint16{341, 341, 341}},
		{full, "0, 60", []uint16{full / 2, full}},
		{full / 2, "0, 60", []uint16{full / 4, full / 4}},
	} {
		var got []uint16
		for _, f := range runIn(t, object.Context{Allowance: c.allowance}, "[ctx.later(s, 'm.f', write=['a']) for s in ["+c.delays+"]]").FollowUps {
			got = append(got, f.Allowance)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("with %d and delays of %s, got %v, want %v", c.allowance, c.delays, got, c.want)
		}
	}
}

func TestContextTellsAUsersClaimsAndHidesHerErrors(t *testing.T) {
	module, err := Compile("m", "def f(objects, args, ctx):\n    return ctx.caller if args else 1 // 0\nallow_call('f', write=['k'])")
	if err != nil {
		t.Fatal(err)
	}
	op := &object.Operation{
		Keys: []object.Key{"k"}, Writes: 1, Call: &object.Call{Module: "m", Function: "f", Args: []byte("1")},
		User: &object.User{Subject: "ana", Claims: []object.Claim{{Name: "role", Value: "buyer"}}},
	}
	if got := module.Run(op, make([]object.Value, 1)).Outcome; string(got.Result) != `{"role":"buyer","sub":"ana"}` {
		t.Errorf("the outcome is %+v", got)
	}
	op.Call.Args = nil
	if got := module.Run(op, make([]object.Value, 1)).Outcome; !got.Error || strings.Contains(got.Detail, "division") {
		t.Errorf("the outcome is %+v", got)
	}
}
