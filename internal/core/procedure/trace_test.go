package procedure

import (
	"reflect"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestPrintingChangesNothingInATracedCall(t *testing.T) {
	for body, printed := range map[string]string{
		`print("a", 1, ["b"], sep = "|")`:                                     `a|1|["b"]`,
		`print("a", end = 3)`:                                                 "a",
		`x = []; x.append(x); print(x)`:                                       "contains itself",
		"x = [0]\n    for _ in range(100):\n        x = [x, x]\n    print(x)": "too much",
		"for _ in range(20000):\n        print('a')":                          "too much",
	} {
		module, err := Compile("m", "def f(objects, args):\n    "+body+"\n    objects[0].value = 1\n")
		if err != nil {
			t.Fatal(err)
		}
		op := &object.Operation{Keys: []object.Key{"k"}, Writes: 1, Call: &object.Call{Module: "m", Function: "f"}}
		traced, trace := module.RunTraced(nil, object.Context{}, op, make([]object.Value, 1))
		lines := len(trace.Printed)
		if plain := module.Run(op, make([]object.Value, 1)); !reflect.DeepEqual(plain, traced) || len(traced.Puts) != 1 {
			t.Errorf("%s: traced it has %+v, and otherwise %+v", body, traced, plain)
		}
		if lines == 0 || lines > 10_000 || !strings.Contains(trace.Printed[lines-1].Text, printed) {
			t.Errorf("%s: want %q at the end of %d lines", body, printed, lines)
		}
	}
}
