package procedure

import (
	"strings"
	"testing"

	"go.starlark.net/starlark"

	"github.com/halden-market/fletch/internal/golden"
)

// Any proxy may run a module, so what it can name is a format. Each line is an expression in a procedure.
// test/e2e checks that those of a later version cannot be used before it.
func TestGoldenBuiltins(t *testing.T) {
	golden.Check(t, "builtins", func(s *golden.Sheet) {
		for name := range new(rulebook).declare(new(meter).environment()) {
			if !strings.HasPrefix(name, hidden) {
				s.Line("%s", name)
			}
		}
		for expression, value := range map[string]starlark.HasAttrs{
			"ctx": new(context), "objects[0]": new(handle),
			`""`: starlark.String(""), `b""`: starlark.Bytes(""), "[]": new(starlark.List), "{}": new(starlark.Dict),
		} {
			for _, name := range value.AttrNames() {
				s.Line("%s.%s", expression, name)
			}
		}
	})
}
