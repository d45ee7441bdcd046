// Command encoders generates the encoders of sent and stored types. It is msgp, with one addition:
// a field that is tagged `since:"N"` is left out while it is empty. See internal/core/format.
//
// Msgp itself cannot do that for a tuple. So a struct T that has grown gets a twin type for each
// of its shapes, with msgp's usual methods. T's own methods pick the oldest shape that loses nothing.
//
// Usage:
//
//	encoders [-unexported] FILE-OR-FOLDER OUTPUT-NAME
package main

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	goformat "go/format"
	"log"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"text/template"

	"github.com/tinylib/msgp/gen"
	"github.com/tinylib/msgp/parse"
	"github.com/tinylib/msgp/printer"
)

func main() {
	log.SetFlags(0)
	unexported := flag.Bool("unexported", false, "include unexported types and fields")
	flag.Parse()
	if flag.NArg() != 2 {
		log.Fatal("usage: encoders [-unexported] FILE-OR-FOLDER OUTPUT-NAME")
	}
	input := flag.Arg(0)
	folder := input
	if strings.HasSuffix(input, ".go") {
		folder = filepath.Dir(input)
	}
	if err := generate(input, filepath.Join(folder, flag.Arg(1)), *unexported); err != nil {
		log.Fatalf("%s: %v", input, err)
	}
}

func generate(input, output string, unexported bool) error {
	files, err := parse.File(input, unexported, nil)
	if err != nil {
		return err
	}
	grown, err := split(files.Identities)
	if err != nil {
		return err
	}
	// The output is replaced whole, so that a build which runs meanwhile never reads half of it.
	draft := output + ".tmp"
	defer func() { _ = os.Remove(draft) }()
	if err := printer.PrintFile(draft, files, gen.Marshal|gen.Unmarshal|gen.Size); err != nil {
		return err
	}
	generated, err := os.ReadFile(draft)
	if err != nil {
		return err
	}
	source := bytes.NewBuffer(generated)
	if err := methods.Execute(source, grown); err != nil {
		return err
	}
	formatted, err := goformat.Source(source.Bytes())
	if err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(draft, formatted, 0o644), os.Chmod(draft, 0o644)); err != nil { // msgp has made it private
		return err
	}
	return os.Rename(draft, output)
}

// grownStruct is a struct that has gained fields.
type grownStruct struct {
	Name    string
	Tuple   bool
	Earlier []shape // oldest first
	Whole   string  // the twin that has all fields
}

// shape is a struct as it was at an earlier version.
type shape struct {
	Twin   string
	Fields int
	Lacks  []string
	// Fits is an expression that holds if all the fields that it lacks are empty.
	Fits string
}

// split replaces each struct that has grown by its twins.
func split(types map[string]gen.Elem) (all []grownStruct, err error) {
	for name, elem := range types {
		if s, ok := elem.(*gen.Struct); ok {
			for i := range s.Fields {
				callGrown(&s.Fields[i].FieldElem)
			}
		} else {
			callGrown(&elem)
			types[name] = elem
		}
	}
	for _, name := range slices.Sorted(maps.Keys(types)) {
		s, ok := types[name].(*gen.Struct)
		if !ok || !hasGrown(s) {
			continue
		}
		if s.AsTuple && !slices.IsSortedFunc(s.Fields, func(a, b gen.StructField) int { return since(a) - since(b) }) {
			return nil, fmt.Errorf("%s is encoded by position, so its newer fields must come last", name)
		}
		delete(types, name)
		all = append(all, addTwins(types, name, s))
	}
	return all, nil
}

func addTwins(types map[string]gen.Elem, name string, s *gen.Struct) grownStruct {
	versions := []int{0}
	for _, f := range s.Fields {
		versions = append(versions, since(f))
	}
	slices.Sort(versions)
	grown := grownStruct{Name: name, Tuple: s.AsTuple}
	for _, version := range slices.Compact(versions) {
		earlier := shape{Twin: fmt.Sprint("first", name)}
		if version != 0 {
			earlier.Twin = fmt.Sprint("since", version, name)
		}
		var empty []string
		twin := s.Copy().(*gen.Struct)
		twin.Alias(earlier.Twin)
		twin.Fields = nil
		for _, f := range s.Copy().(*gen.Struct).Fields {
			if since(f) <= version {
				twin.Fields = append(twin.Fields, f)
			} else {
				earlier.Lacks = append(earlier.Lacks, f.FieldName)
				empty = append(empty, isEmpty(name, f))
			}
		}
		types[earlier.Twin] = twin
		earlier.Fields = len(twin.Fields)
		earlier.Fits = strings.Join(empty, " && ")
		if len(empty) > 0 {
			grown.Earlier = append(grown.Earlier, earlier)
		}
		grown.Whole = earlier.Twin
	}
	return grown
}

// since is the version that added a field, or 0.
func since(f gen.StructField) int {
	version, _ := strconv.Atoi(reflect.StructTag(strings.Trim(f.RawTag, "`")).Get("since"))
	return version
}

func hasGrown(s *gen.Struct) bool {
	return slices.ContainsFunc(s.Fields, func(f gen.StructField) bool { return since(f) != 0 })
}

func isEmpty(structName string, f gen.StructField) string {
	hasLength := false
	switch elem := f.FieldElem.(type) {
	case *gen.Slice, *gen.Map:
		hasLength = true
	case *gen.BaseElem:
		hasLength = elem.Value == gen.Bytes
	}
	if hasLength {
		return fmt.Sprintf("len(z.%s) == 0", f.FieldName)
	}
	return fmt.Sprintf("z.%s == (%s{}).%[1]s", f.FieldName, structName)
}

// callGrown makes an encoder call the methods of a struct that has grown. Msgp copies
// the code of small structs into their users, with all their fields.
func callGrown(ref *gen.Elem) {
	switch elem := (*ref).(type) {
	case *gen.Struct:
		if hasGrown(elem) {
			*ref = gen.Ident(elem.TypeName())
			return
		}
		for i := range elem.Fields {
			callGrown(&elem.Fields[i].FieldElem)
		}
	case *gen.Ptr:
		callGrown(&elem.Value)
	case *gen.Slice:
		callGrown(&elem.Els)
	case *gen.Array:
		callGrown(&elem.Els)
	case *gen.Map:
		callGrown(&elem.Value)
	}
}

var methods = template.Must(template.New("").Parse(`
{{- range $s := .}}

// The shapes of {{.Name}}.
type (
	{{- range .Earlier}}
	{{.Twin}} {{$s.Name}}
	{{- end}}
	{{.Whole}} {{.Name}}
)

// MarshalMsg implements msgp.Marshaler, in the oldest shape that loses nothing.
func (z *{{.Name}}) MarshalMsg(b []byte) ([]byte, error) {
	{{- range .Earlier}}
	if {{.Fits}} {
		return (*{{.Twin}})(z).MarshalMsg(b)
	}
	{{- end}}
	return (*{{.Whole}})(z).MarshalMsg(b)
}

// UnmarshalMsg implements msgp.Unmarshaler, for any shape.
func (z *{{.Name}}) UnmarshalMsg(b []byte) ([]byte, error) {
	{{- if .Tuple}}
	fields, _, err := msgp.ReadArrayHeaderBytes(b)
	{{- range .Earlier}}
	if err == nil && fields == {{.Fields}} {
		{{- range .Lacks}}
		z.{{.}} = ({{$s.Name}}{}).{{.}}
		{{- end}}
		return (*{{.Twin}})(z).UnmarshalMsg(b)
	}
	{{- end}}
	{{- end}}
	return (*{{.Whole}})(z).UnmarshalMsg(b)
}

// Msgsize returns an upper bound on the encoded size.
func (z *{{.Name}}) Msgsize() int { return (*{{.Whole}})(z).Msgsize() }
{{- end}}
`))
