package targets

import (
	"fmt"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/procedure"
)

func TestAMissingTargetIsFoundHoweverItIsWritten(t *testing.T) {
	deployed := func(module string) ([]string, bool) { return []string{"ring"}, module == "till" || module == "m" }
	for body, want := range map[string]string{
		`ctx.later(0, "m.expier", write = ["k"])`:                 "m.star:5:18: later: module m has no procedure expier",
		`ctx.later(procedure = "m.expier", seconds = 0)`:          "no procedure expier",
		`ctx.later(0, "m._helper")`:                               "no procedure _helper",
		`ctx.later(0, "m.ring")`:                                  "no procedure ring", // which only the version that is replaced has
		`ctx.later(0, "f")`:                                       "like module.function",
		`ctx.later(0, TYPO)`:                                      "m.star:1:8: later: module m has no procedure expier",
		`ctx.later(0, ("m.f" if args else "m.g"))`:                "no procedure g",
		`while args: [lambda c: c.later(0, "m.g") for _ in args]`: "no procedure g",
		`ctx.later(0, "till.rign")`:                               "module till has no procedure rign; if it is to get one, deploy that first",
		`ctx.later(0, "till.ring")`:                               "<nil>",
		`ctx.later(0, "absent.anything")`:                         "<nil>",
		`ctx.later(0, "m.f", args = "m.expier")`:                  "<nil>",
		`ctx.later(0, "m." + args)`:                               "<nil>",
		`ctx.later(*args)`:                                        "<nil>",
		`ctx.later(0, 7)`:                                         "<nil>",
		`ctx.send("m.expier", "m.expier")`:                        "<nil>",
		`TYPO = "m.f"; ctx.later(0, TYPO)`:                        "<nil>",
	} {
		// It compiles in any case, as one that an earlier release has stored must.
		module := mustFind(t, "TYPO = 'm.expier'\ndef _helper(): pass\n\ndef f(objects, args, ctx):\n    "+body+"\n")
		if got := fmt.Sprint(module.CheckTargets(deployed)); !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", body, got, want)
		}
	}
}

func TestAMissingTargetIsFoundInALoadedFile(t *testing.T) {
	for want, source := range map[string]string{
		"a.star:1:5: later: module m has no procedure": "-- m.star --\nload('a.star', y = 'x')\ndef f(o, a, ctx): ctx.later(0, y)\n-- a.star --\nx = 'm.g'\n",
		"a.star:1:26: later":                           "-- m.star --\nload('a.star', 'x')\n-- a.star --\ndef x(ctx): ctx.later(0, 'm.x')\n",
	} {
		if got := fmt.Sprint(mustFind(t, source).CheckTargets(nil)); !strings.Contains(got, want) {
			t.Errorf("want %q, and got %v", want, got)
		}
	}
}

func mustFind(t *testing.T, source string) Module {
	compiled, err := procedure.Compile("m", source)
	if err != nil {
		t.Fatal(err)
	}
	return Of("m", source, compiled)
}
