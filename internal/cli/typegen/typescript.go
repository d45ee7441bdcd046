package typegen

import (
	"io"
	"strings"
	"text/template"

	"github.com/halden-market/fletch/internal/core/procedure"
)

// TypeScript writes a module for that client.
func TypeScript(w io.Writer, procedures []Procedure) error {
	return render(w, "typescript.tmpl", template.FuncMap{"type": inTypeScript}, procedures)
}

func inTypeScript(s procedure.Shape) string {
	switch s.Kind {
	case procedure.Null:
		return "null"
	case procedure.Bool:
		return "boolean"
	case procedure.Int, procedure.Number:
		return "number"
	case procedure.BigInt:
		return "number | bigint"
	case procedure.String:
		return "string"
	case procedure.Choice:
		return quoteAll(s.Choices, " | ")
	case procedure.List:
		return "Array<" + inTypeScript(*s.Element) + ">"
	case procedure.Map:
		return "Record<string, " + inTypeScript(*s.Element) + ">"
	case procedure.Record:
		return fieldsInTypeScript(s.Fields)
	}
	return "unknown"
}

func fieldsInTypeScript(fields []procedure.Field) string {
	if len(fields) == 0 {
		return "Record<string, never>" // {} would allow anything
	}
	members := make([]string, len(fields))
	for i, f := range fields {
		name := quote(f.Name)
		if f.Optional {
			name += "?"
		}
		members[i] = name + ": " + inTypeScript(f.Shape)
	}
	return "{ " + strings.Join(members, "; ") + " }"
}
