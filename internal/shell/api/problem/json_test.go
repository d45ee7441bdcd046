package problem

import (
	"encoding/json"
	"reflect"
	"testing"
)

func TestEveryFieldIsWrittenAsMarshalWould(t *testing.T) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Problem]()) {
		for _, text := range []string{"plain", "\"<é\x00\xff\\"} {
			p := Overloaded.Because("full")
			switch value := reflect.ValueOf(p).Elem().FieldByIndex(field.Index); {
			case field.Name == "Versions":
				p.Versions = []byte("{}")
			case value.Kind() == reflect.String:
				value.SetString(text)
			case value.Kind() == reflect.Bool:
				value.SetBool(true)
			case value.Kind() == reflect.Pointer:
				value.Set(reflect.New(field.Type.Elem()))
			case value.Kind() == reflect.Slice:
				value.Set(reflect.MakeSlice(field.Type, 1, 1))
			case !field.Anonymous:
				value.SetInt(7)
			}
			if want, _ := json.Marshal(p); string(p.AppendJSON(nil)) != string(want) {
				t.Errorf("with %s it is %s, and not %s", field.Name, p.AppendJSON(nil), want)
			}
		}
	}
}
