package client

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"reflect"
	"unicode/utf8"
)

// encode writes a request's body. It refuses text that is not UTF-8, which encoding/json would silently change.
func encode(in any) ([]byte, error) {
	var body bytes.Buffer
	encoder := json.NewEncoder(&body)
	encoder.SetEscapeHTML(false) // escapes would count toward a value's size
	if err := encoder.Encode(in); err != nil {
		return nil, err
	}
	// The encoder writes this escape only for a bad byte. But JSON that was given ready-made may have it too.
	if bytes.Contains(body.Bytes(), []byte(`\ufffd`)) && hasBadText(reflect.ValueOf(in)) {
		return nil, errors.New("a string is not valid UTF-8; convert it, or send it as a []byte")
	}
	return bytes.TrimSpace(body.Bytes()), nil
}

// hasBadText looks at what encoding/json writes of a value, which therefore has no cycle.
func hasBadText(v reflect.Value) bool {
	if !v.IsValid() || (v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface) && v.IsNil() {
		return false
	}
	switch own := withMethods(v).(type) {
	case json.Marshaler: // the proxy judges what that has written
		return false
	case encoding.TextMarshaler:
		text, _ := own.MarshalText()
		return !utf8.Valid(text)
	}
	switch v.Kind() {
	case reflect.String:
		return !utf8.ValidString(v.String())
	case reflect.Pointer, reflect.Interface:
		return hasBadText(v.Elem())
	case reflect.Map, reflect.Slice, reflect.Array:
		for key, element := range v.Seq2() {
			if hasBadText(key) || hasBadText(element) {
				return true
			}
		}
	case reflect.Struct:
		for field, value := range v.Fields() {
			if (field.IsExported() || field.Anonymous) && field.Tag.Get("json") != "-" && hasBadText(value) {
				return true
			}
		}
	default:
	}
	return false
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
