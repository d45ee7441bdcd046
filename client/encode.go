package client

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"unicode/utf8"
)

// encode writes a request's body, without the changes that encoding/json would silently make.
// It refuses text that is not UTF-8, and gives a large float its own digits.
func encode(in any) ([]byte, error) {
	var body bytes.Buffer
	encoder := json.NewEncoder(&body)
	encoder.SetEscapeHTML(false) // escapes would count toward a value's size
	if err := encoder.Encode(in); err != nil {
		return nil, err
	}
	// The encoder writes this escape only for a bad byte. But JSON that was given ready-made may have it too.
	if bytes.Contains(body.Bytes(), []byte(`\ufffd`)) && hasBadText(in) {
		return nil, errors.New("a string is not valid UTF-8; convert it, or send it as a []byte")
	}
	return unpad(bytes.TrimSpace(body.Bytes()), in)
}

func hasBadText(in any) (bad bool) {
	visitLeaves(reflect.ValueOf(in), nil, func(leaf reflect.Value) {
		bad = bad || leaf.Kind() == reflect.String && !utf8.ValidString(leaf.String())
	})
	return bad
}

// visitLeaves shows the strings and numbers that encoding/json has written of a value.
// Above are the pointers that have led to it: a field that is hidden by another is not written, and so may have a cycle.
func visitLeaves(v reflect.Value, above []reflect.Value, visit func(reflect.Value)) {
	if !v.IsValid() || (v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface) && v.IsNil() {
		return
	}
	switch own := withMethods(v).(type) {
	case json.Marshaler: // the proxy judges what that has written
		return
	case encoding.TextMarshaler:
		text, _ := own.MarshalText()
		visit(reflect.ValueOf(string(text)))
		return
	}
	switch v.Kind() {
	case reflect.Pointer:
		if !slices.ContainsFunc(above, v.Equal) {
			visitLeaves(v.Elem(), append(above, v), visit)
		}
	case reflect.Interface:
		visitLeaves(v.Elem(), above, visit)
	case reflect.Map, reflect.Slice, reflect.Array:
		visitElements(v, above, visit)
	case reflect.Struct:
		for field, value := range v.Fields() {
			if (field.IsExported() || field.Anonymous) && field.Tag.Get("json") != "-" {
				visitLeaves(value, above, visit)
			}
		}
	default:
		visit(v)
	}
}

func visitElements(v reflect.Value, above []reflect.Value, visit func(reflect.Value)) {
	for key, element := range v.Seq2() {
		if key.Kind() == reflect.String {
			visit(key) // it is written as it is, whatever methods it has
		} else {
			visitLeaves(key, above, visit)
		}
		visitLeaves(element, above, visit)
	}
}

// withMethods returns a value with all the methods that encoding/json would find, or nil.
func withMethods(v reflect.Value) any {
	if v.Kind() != reflect.Pointer && v.CanAddr() {
		v = v.Addr()
	}
	if v.Kind() == reflect.Interface || !v.CanInterface() {
		return nil
	}
	return v.Interface()
}
