package typegen

import (
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/halden-market/fletch/internal/core/procedure"
)

// pythonModule is what the template is given. Python has no unnamed TypedDict, so each record gets a name from where it is used.
type pythonModule struct {
	Procedures []pythonProcedure
	// Records are definitions, each after those that it uses.
	Records []string
	taken   map[string]bool
}

type pythonProcedure struct {
	Procedure
	ArgsType, ResultType string
}

// Python writes a module for that client.
func Python(w io.Writer, procedures []Procedure) error {
	m := &pythonModule{taken: map[string]bool{}}
	for _, p := range procedures {
		m.Procedures = append(m.Procedures, pythonProcedure{p, m.typeOf(p.Args, p.Name+" args"), m.typeOf(p.Result, p.Name+" result")})
	}
	return render(w, "python.tmpl", nil, m)
}

func (m *pythonModule) typeOf(s procedure.Shape, place string) string {
	switch s.Kind {
	case procedure.Null:
		return "None"
	case procedure.Bool:
		return "bool"
	case procedure.Int, procedure.BigInt:
		return "int"
	case procedure.Number:
		return "float"
	case procedure.String:
		return "str"
	case procedure.Choice:
		return "typing.Literal[" + quoteAll(s.Choices, ", ") + "]"
	case procedure.List:
		return "list[" + m.typeOf(*s.Element, place) + "]"
	case procedure.Map:
		return "dict[str, " + m.typeOf(*s.Element, place) + "]"
	case procedure.Record:
		return m.define(s.Fields, place)
	}
	return "typing.Any"
}

func (m *pythonModule) define(fields []procedure.Field, place string) (name string) {
	members := make([]string, len(fields))
	for i, f := range fields {
		written := m.typeOf(f.Shape, place+" "+f.Name)
		if f.Optional {
			written = "typing.NotRequired[" + written + "]"
		}
		members[i] = quote(f.Name) + ": " + written
	}
	name = m.newName(place)
	m.Records = append(m.Records, fmt.Sprintf("%s = typing.TypedDict(%q, {%s})", name, name, strings.Join(members, ", ")))
	return name
}

var word = regexp.MustCompile(`[A-Za-z][A-Za-z0-9]*`)

func (m *pythonModule) newName(place string) (name string) {
	for _, w := range word.FindAllString(place, -1) {
		name += strings.ToUpper(w[:1]) + w[1:]
	}
	for m.taken[name] {
		name += "_"
	}
	m.taken[name] = true
	return name
}
