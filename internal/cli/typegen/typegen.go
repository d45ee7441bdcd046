// Package typegen writes the signatures of procedures as types for the TypeScript and Python clients.
//
// A procedure keeps its name as a string, and a field its name as a quoted key, so every name
// that a module may have can be written in both languages.
package typegen

import (
	"embed"
	"encoding/json"
	"io"
	"slices"
	"strings"
	"text/template"

	"github.com/halden-market/fletch/internal/core/procedure"
)

// Procedure is one to write types for.
type Procedure struct {
	Name string // module.function
	procedure.Signature
}

// Of lists the procedures of a module.
func Of(name string, module *procedure.Module) (procedures []Procedure) {
	for _, function := range module.Procedures() {
		procedures = append(procedures, Procedure{name + "." + function, module.Signature(function)})
	}
	return procedures
}

// NeedsArgs reports whether a call without arguments would be rejected.
func (p Procedure) NeedsArgs() bool {
	return p.Args.Kind != procedure.Any && p.Args.Kind != procedure.Null
}

// Reasons are those that it declares, and Fletch's own.
func (p Procedure) Reasons() []string {
	reasons := slices.Concat(p.Rejects, []string{procedure.BadArguments, procedure.NoSuchObject})
	slices.Sort(reasons)
	return slices.Compact(reasons)
}

//go:embed *.tmpl
var templates embed.FS

func render(w io.Writer, name string, functions template.FuncMap, data any) error {
	t := template.New(name).Funcs(template.FuncMap{"quote": quote, "quoteAll": quoteAll}).Funcs(functions)
	return template.Must(t.ParseFS(templates, name)).Execute(w, data)
}

// quote writes a string as JSON, which both languages read.
func quote(text string) string {
	quoted, _ := json.Marshal(text) // a string always can be
	return string(quoted)
}

func quoteAll(texts []string, separator string) string {
	quoted := make([]string, len(texts))
	for i, text := range texts {
		quoted[i] = quote(text)
	}
	return strings.Join(quoted, separator)
}
