package procedure

import (
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

type anyObject struct{}

func (anyObject) Object(key object.Key) *object.Object {
	return &object.Object{Key: key, Version: 1, Value: []byte(`"secret"`)}
}

func TestAConfinedModuleReachesNoOtherKeyByAnyRoad(t *testing.T) {
	const outside, elsewhere = "account/7 is outside", "only its own procedures"
	for _, c := range []struct{ key, body, says string }{
		{"merch/a", `ctx.need(write = ["merch/b"], read = ["stock-7"])`, ""},
		{"merch/a", `ctx.later(1, "merch.f", write = ["merch/b@osaka"])`, ""},
		{"merch/a", `ctx.send("merch", 1)`, ""},
		{"account/7", `fail(objects[0].value)`, outside},
		{"merch/a", `fail(ctx.need(read = ["account/7"])[0].value)`, outside},
		{"merch/a", `ctx.need(write = ["merch/b", "account/7"])`, outside},
		{"merch/a", `ctx.later(0, "merch.f", write = ["merch/a"], read = ["account/7"])`, outside},
		{"merch/a", `ctx.later(0, "shop.refund", write = ["merch/a"])`, elsewhere},
		{"merch/a", `ctx.send("bank", 1)`, elsewhere},
	} {
		module, err := Compile("merch", "confine('merch/', 'stock-')\ndef f(objects, args, ctx):\n objects[0].value = 1\n "+c.body)
		if err != nil {
			t.Fatal(err)
		}
		for _, ctx := range []object.Context{{Now: 1}, {Now: 1, Allowance: object.FullAllowance}} { // a client's call, and a follow-up
			op := &object.Operation{Keys: []object.Key{object.Key(c.key)}, Writes: 1, Call: &object.Call{Module: "merch", Function: "f"}}
			effects, _ := module.RunOn(anyObject{}, ctx, op, []object.Value{anyObject{}.Object("").Visible()}, nil, MaxTime)
			outcome, barred := effects.Outcome, c.says != ""
			if outcome.Error != barred || !strings.Contains(outcome.Detail, c.says) || barred && len(effects.Puts)+len(outcome.FollowUps) > 0 {
				t.Errorf("%s on %s gives %+v", c.body, c.key, effects)
			}
		}
	}
}

func TestAModuleIsConfinedOnceAndLetsUsersReadNothingElse(t *testing.T) {
	for source, says := range map[string]string{
		`confine("merch/"); allow_read("merch/{sub}/**")`: "",
		`confine("merch/"); allow_read("**")`:             "outside",
		`allow_read("*/a"); confine("merch/")`:            "outside",
		`confine("merch/"); allow_read("{sub}/a")`:        "outside",
		`confine("merch/"); confine("account/")`:          "once",
		`confine()`:                                       "once",
		`confine("")`:                                     "beginning of a key",
		`confine(["merch/"])`:                             "beginning of a key",
		`confine("*")`:                                    "beginning of a key",
		`confine("merch@")`:                               "beginning of a key",
		"-- merch.star --\nload('a.star', 'x')\n-- a.star --\nx = confine('merch/')": "in its own file",
	} {
		if _, err := Compile("merch", source); (err == nil) != (says == "") || err != nil && !strings.Contains(err.Error(), says) {
			t.Errorf("%s gives %v", source, err)
		}
	}
}

func TestAConfinedModuleLetsUsersNameNoOtherKey(t *testing.T) {
	for keys, allowed := range map[string]bool{
		`write = ["merch/{sub}", many("merch/*")], need_read = ["merch/**"]`: true,
		`read = ["account/*"]`:                           false,
		`write = ["merch/a", many("{a}/*")]`:             false,
		`write = ["merch/a"], need_write = ["**"]`:       false,
		`write = ["merch/a"], need_read = ["account/*"]`: false,
	} {
		_, err := Compile("merch", "allow_call('f', "+keys+")\nconfine('merch/')\ndef f(objects, args): pass")
		if (err == nil) != allowed || err != nil && !strings.Contains(err.Error(), "outside") {
			t.Errorf("%s gives %v", keys, err)
		}
	}
}
