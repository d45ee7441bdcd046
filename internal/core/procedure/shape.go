package procedure

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.starlark.net/starlark"
)

const (
	// maxShapeParts bounds one declaration. A part that is used in several places counts in each.
	maxShapeParts = 1024
	// maxExactInt is the largest integer that every client reads exactly.
	maxExactInt = 1<<53 - 1
)

// Kind is what sort of JSON a Shape describes.
type Kind uint8

// The kinds, and how a module writes each.
const (
	Any    Kind = iota // "any"
	Null               // None
	Bool               // "bool"
	Int                // "int", or range(1, 11)
	BigInt             // "bigint"
	Number             // "number"
	String             // "string"
	Choice             // ("held", "paid")
	List               // ["int"]
	Map                // {"*": "int"}
	Record             // {"seats": "int", "note?": "string"}
)

var kindsByName = map[string]Kind{"any": Any, "bool": Bool, "int": Int, "bigint": BigInt, "number": Number, "string": String}

// Shape is the declared type of some JSON. The zero value allows anything. No shape is a
// union of others, so a check never goes back, and visits each part of a value once.
type Shape struct {
	Kind        Kind
	Least, Most int64    // of an Int, or of a Number that is an integer
	Choices     []string // of a Choice
	Element     *Shape   // of a List or a Map
	Fields      []Field  // of a Record, which has no others
}

// Field is one of a record's.
type Field struct {
	Name     string
	Optional bool
	Shape
}

// shapeParser reads the shapes of one declaration.
type shapeParser struct{ parts int }

var errShape = errors.New(`a type is "int", "bigint", "number", "string", "bool", "any", None, range(1, 11), ("a", "b"), [type], {"*": type} or {"name": type, "optional?": type}`)

func (p *shapeParser) count(parts int) error {
	p.parts += parts
	if p.parts > maxShapeParts {
		return fmt.Errorf("it has over %d parts", maxShapeParts)
	}
	return nil
}

func (p *shapeParser) parse(v starlark.Value) (shape Shape, err error) {
	if err := p.count(1); err != nil {
		return shape, err
	}
	switch v := v.(type) {
	case starlark.NoneType:
		return Shape{Kind: Null}, nil
	case starlark.String:
		if kind, known := kindsByName[string(v)]; known {
			return Shape{Kind: kind, Least: -maxExactInt, Most: maxExactInt}, nil
		}
		return shape, fmt.Errorf("%.40q is no type: %w", string(v), errShape)
	case starlark.Tuple:
		if len(v) > 0 {
			choices, err := p.parseNames(v)
			return Shape{Kind: Choice, Choices: choices}, err
		}
	case *starlark.List:
		if v.Len() == 1 {
			element, err := p.parse(v.Index(0))
			return Shape{Kind: List, Element: &element}, err
		}
	case *starlark.Dict:
		return p.parseDict(v)
	case starlark.Indexable:
		return parseRange(v)
	}
	return shape, errShape
}

func (p *shapeParser) parseNames(list starlark.Indexable) (names []string, err error) {
	if err := p.count(min(list.Len(), maxShapeParts+1)); err != nil {
		return nil, err
	}
	names = make([]string, list.Len())
	for i := range names {
		if names[i], err = parseName(list.Index(i)); err != nil {
			return nil, err
		}
	}
	return names, nil
}

func parseName(v starlark.Value) (string, error) {
	name, isText := starlark.AsString(v)
	if !isText || len(name) > maxNameBytes || strings.ToValidUTF8(name, "") != name {
		return "", fmt.Errorf("a field, a choice or a reason is a string of at most %d bytes", maxNameBytes)
	}
	return name, nil
}

func parseRange(r starlark.Indexable) (Shape, error) {
	shape := Shape{Kind: Int}
	if r.Type() != "range" {
		return shape, errShape
	}
	if r.Len() == 0 || starlark.AsInt(r.Index(0), &shape.Least) != nil || starlark.AsInt(r.Index(r.Len()-1), &shape.Most) != nil ||
		shape.Least < -maxExactInt || shape.Most > maxExactInt || shape.Most-shape.Least != int64(r.Len()-1) {
		return shape, errors.New("a range that is a type has a step of 1, is not empty, and is within 2^53 of 0")
	}
	return shape, nil
}

func (p *shapeParser) parseDict(dict *starlark.Dict) (Shape, error) {
	record := Shape{Kind: Record}
	for key, value := range dict.Entries() {
		name, err := parseName(key)
		if err != nil {
			return record, err
		}
		var field Field
		field.Name, field.Optional = strings.CutSuffix(name, "?")
		switch field.Shape, err = p.parse(value); {
		case err != nil:
			return record, err
		case name == "*" && dict.Len() == 1:
			return Shape{Kind: Map, Element: &field.Shape}, nil
		case field.Name == "*":
			return record, errors.New(`"*" stands alone in its dict`)
		case record.has(field.Name):
			return record, fmt.Errorf("the field %q is there twice", field.Name)
		}
		record.Fields = append(record.Fields, field)
	}
	return record, nil
}

func (s *Shape) has(name string) bool {
	return slices.ContainsFunc(s.Fields, func(f Field) bool { return f.Name == name })
}

// misfit says how a value differs from its shape, and where.
type misfit struct{ path, problem string }

func (m *misfit) Error() string { return m.path + " " + m.problem }

// within adds a step to the front of a misfit's path. Any other error is the meter's, and stays as it is.
func within(err error, step string, args ...any) error {
	if m, is := errors.AsType[*misfit](err); is {
		m.path = fmt.Sprintf(step, args...) + m.path
	}
	return err
}

// check takes a value that is JSON.
func (s *Shape) check(m *meter, v starlark.Value) error {
	if err := m.pay(1 + len(s.Choices) + 2*len(s.Fields)); err != nil {
		return err
	}
	if !s.fitsOutwardly(v) {
		return &misfit{problem: "must be " + s.describe()}
	}
	switch s.Kind {
	case List:
		list := v.(starlark.Indexable)
		for i := range list.Len() {
			if err := s.Element.check(m, list.Index(i)); err != nil {
				return within(err, "[%d]", i)
			}
		}
	case Map:
		for key, value := range starlark.Entries(v.(starlark.IterableMapping)) {
			if err := s.Element.check(m, value); err != nil {
				return within(err, "[%.40q]", string(key.(starlark.String)))
			}
		}
	case Record:
		return s.checkFields(m, v.(starlark.IterableMapping))
	}
	return nil
}

// checkFields reports an unknown field before a missing one, since that is usually the same one misspelt.
func (s *Shape) checkFields(m *meter, dict starlark.IterableMapping) (missing error) {
	known := 0
	for i := range s.Fields {
		field := &s.Fields[i]
		if value, found, _ := dict.Get(starlark.String(field.Name)); found {
			known++
			if err := field.check(m, value); err != nil {
				return within(err, ".%s", field.Name)
			}
		} else if !field.Optional && missing == nil {
			missing = &misfit{problem: fmt.Sprintf("lacks the field %q", field.Name)}
		}
	}
	if known == starlark.Len(dict) {
		return missing
	}
	for key := range starlark.Entries(dict) {
		if name := string(key.(starlark.String)); !s.has(name) {
			return &misfit{problem: fmt.Sprintf("may not have a field %.40q", name)}
		}
	}
	return missing
}

// fitsOutwardly does not look into a list or a dict.
func (s *Shape) fitsOutwardly(v starlark.Value) bool {
	switch s.Kind {
	case Null:
		return v == starlark.None
	case Bool:
		return v.Type() == "bool"
	case Int:
		return s.inRange(v)
	case BigInt:
		return v.Type() == "int"
	case Number:
		return v.Type() == "float" || s.inRange(v)
	case String, Choice:
		text, isText := v.(starlark.String)
		return isText && (s.Kind == String || slices.Contains(s.Choices, string(text)))
	case List:
		return v.Type() == "list" || v.Type() == "tuple"
	case Map, Record:
		return v.Type() == "dict"
	}
	return true
}

func (s *Shape) inRange(v starlark.Value) bool {
	integer, isInt := v.(starlark.Int)
	if !isInt {
		return false
	}
	n, small := integer.Int64()
	return small && s.Least <= n && n <= s.Most
}

func (s *Shape) describe() string {
	switch {
	case s.Kind == Choice:
		return fmt.Sprintf("one of %q", s.Choices)
	case s.Kind == Int && s.Most-s.Least < 2*maxExactInt:
		return fmt.Sprintf("an integer from %d to %d", s.Least, s.Most)
	}
	return [...]string{
		Null: "null", Bool: "true or false", Int: "an integer, of at most 53 bits", BigInt: "an integer",
		Number: "a float, or an integer of at most 53 bits", String: "a string", List: "a list", Map: "an object", Record: "an object",
	}[s.Kind]
}
