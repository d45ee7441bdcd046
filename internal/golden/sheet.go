package golden

import (
	"fmt"
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/golden/since"
)

const module = "github.com/halden-market/fletch/"

// Sheet is the description of a format at one version: a set of lines.
type Sheet struct {
	Version format.Version

	t       *testing.T
	lines   []string
	inside  []reflect.Type // the structs that are being filled
	counted []reflect.Type // the types whose constants have been added
}

// Line adds a line.
func (s *Sheet) Line(text string, args ...any) { s.lines = append(s.lines, fmt.Sprintf(text, args...)) }

// Encodable is a pointer to a type that has generated encoders.
type Encodable interface {
	msgp.Marshaler
	msgp.Unmarshaler
}

// Encodings fills each value, adds its bytes, and checks that they decode to the same.
func (s *Sheet) Encodings(values ...Encodable) {
	s.t.Helper()
	for _, value := range values {
		s.Fill(value)
		typ := reflect.TypeOf(value).Elem()
		encoded, _ := value.MarshalMsg(nil)
		s.Line("bytes %v %x", typ, encoded)
		decoded := reflect.New(typ).Interface().(Encodable)
		if _, err := decoded.UnmarshalMsg(encoded); err != nil || !reflect.DeepEqual(decoded, value) {
			s.t.Errorf("at version %d, a %v does not survive its encoding (%v). Has `make generate` been run?", s.Version, typ, err)
		}
	}
}

// Fill gives a value to every field that this version has, at any depth. It adds the names and
// types of those fields, and the constants of those types. The values follow from the positions
// alone, so a new name for a field leaves the bytes of a tuple as they are.
func (s *Sheet) Fill(pointer any) { s.fill(reflect.ValueOf(pointer).Elem(), 1) }

func (s *Sheet) fill(value reflect.Value, seed uint64) {
	typ, number := value.Type(), 1+seed%100
	switch {
	case value.CanInt():
		value.SetInt(int64(number))
		s.addConstants(typ)
	case value.CanUint():
		value.SetUint(number)
		s.addConstants(typ)
	case value.CanFloat():
		value.SetFloat(float64(number))
	case typ.Kind() == reflect.Bool:
		value.SetBool(true)
	case typ.Kind() == reflect.String:
		value.SetString(fmt.Sprint(number))
	case typ.Kind() == reflect.Struct:
		s.fillStruct(value, seed)
	case s.recurs(typ):
	case typ.Kind() == reflect.Pointer:
		value.Set(reflect.New(typ.Elem()))
		s.fill(value.Elem(), seed)
	case typ.Kind() == reflect.Slice:
		value.Set(reflect.MakeSlice(typ, 1, 1))
		s.fill(value.Index(0), seed)
	case typ.Kind() == reflect.Array:
		for i := range value.Len() {
			s.fill(value.Index(i), seed+uint64(i))
		}
	case typ.Kind() == reflect.Map:
		key, element := reflect.New(typ.Key()).Elem(), reflect.New(typ.Elem()).Elem()
		s.fill(key, seed)
		s.fill(element, seed+1)
		value.Set(reflect.MakeMap(typ))
		value.SetMapIndex(key, element)
	default:
		s.t.Fatalf("a %v cannot be pinned", typ)
	}
}

// recurs reports whether a type leads to a struct that is being filled. It then stays empty.
func (s *Sheet) recurs(typ reflect.Type) bool {
	for typ.Kind() == reflect.Pointer || typ.Kind() == reflect.Slice {
		typ = typ.Elem()
	}
	return slices.Contains(s.inside, typ)
}

func (s *Sheet) fillStruct(value reflect.Value, seed uint64) {
	s.inside = append(s.inside, value.Type())
	var fields []string
	for field, content := range value.Fields() {
		if since.Encoded(field) && since.Field(field) <= s.Version {
			fields = append(fields, strings.TrimSpace(fmt.Sprint(field.Name, " ", field.Type, " ", field.Tag.Get("json"))))
			s.fill(content, 31*seed+uint64(len(fields)))
		}
	}
	s.inside = s.inside[:len(s.inside)-1]
	s.Line("fields %v: %s", value.Type(), strings.Join(fields, "; "))
}

// addConstants pins what the numbers of a type mean. Only the source can tell that.
func (s *Sheet) addConstants(typ reflect.Type) {
	folder, ours := strings.CutPrefix(typ.PkgPath(), module)
	if !ours || slices.Contains(s.counted, typ) {
		return
	}
	s.counted = append(s.counted, typ)
	s.Line("number %v: %v", typ, typ.Kind())
	paths, _ := filepath.Glob(filepath.Join(root(s.t), folder, "*.go"))
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, "_gen.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			s.t.Fatal(err)
		}
		for _, declaration := range file.Decls {
			if block, ok := declaration.(*ast.GenDecl); ok && block.Tok == token.CONST {
				s.addEnumeration(typ, block)
			}
		}
	}
}

func (s *Sheet) addEnumeration(typ reflect.Type, block *ast.GenDecl) {
	formula := ""
	for position, spec := range block.Specs {
		declared := spec.(*ast.ValueSpec)
		if len(declared.Values) > 0 {
			formula = ""
			if declared.Type != nil && types.ExprString(declared.Type) == typ.Name() {
				formula = types.ExprString(declared.Values[0])
			}
		}
		if !strings.Contains(formula, "iota") {
			continue
		}
		if number := strings.ReplaceAll(formula, "iota", fmt.Sprint(position)); s.sinceOf(typ, number) <= s.Version {
			s.Line("constant %v %s: %s", typ, declared.Names[0], number)
		}
	}
}

// sinceOf asks an enumeration which version added the value of an expression.
func (s *Sheet) sinceOf(typ reflect.Type, expression string) format.Version {
	if !typ.Implements(reflect.TypeFor[format.Added]()) {
		return 0
	}
	result, err := types.Eval(token.NewFileSet(), nil, token.NoPos, expression)
	if err != nil {
		s.t.Fatal(err)
	}
	number, _ := constant.Int64Val(result.Value)
	added, _ := reflect.TypeAssert[format.Added](reflect.ValueOf(number).Convert(typ))
	return added.Since()
}
