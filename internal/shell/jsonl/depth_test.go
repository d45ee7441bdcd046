package jsonl

import (
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
)

// If a procedure could write what CheckDepth refuses, its value would make every backup fail.
func TestAValueMayBeAsDeepAsAProcedureAllows(t *testing.T) {
	module, err := procedure.Compile("m", "def f(objects, args):\n    return objects[0].value")
	if err != nil {
		t.Fatal(err)
	}
	values := []string{`"\\\"` + strings.Repeat("[", 300) + `\\"`, "[" + strings.Repeat("[],{},1,", 1000) + "1]"}
	for over := range 3 {
		depth := procedure.MaxDepth + over - 1
		for _, core := range []string{"1", `""`, "[]", "{}"} {
			values = append(values, strings.Repeat("[", depth)+core+strings.Repeat("]", depth), strings.Repeat(`{"a":`, depth)+core+strings.Repeat("}", depth))
		}
	}
	for _, value := range values {
		op := &object.Operation{Keys: []object.Key{"k"}, Call: &object.Call{Module: "m", Function: "f"}}
		outcome := module.Run(op, []object.Value{{Version: 1, JSON: []byte(value)}}).Outcome
		if err := CheckDepth([]byte(value)); (err != nil) != outcome.Error {
			t.Errorf("%.20s… of %d bytes: the check says %v, and a procedure %q", value, len(value), err, outcome.Detail)
		}
	}
}
