// Package since finds the cluster version that a value needs, by the tags that package format describes. It is for tests and the simulator.
package since

import (
	"fmt"
	"reflect"
	"strconv"

	"github.com/halden-market/fletch/internal/core/format"
)

// Field reads a field's tag. It returns 0 for a field that its struct has always had.
func Field(field reflect.StructField) format.Version {
	tag, tagged := field.Tag.Lookup("since")
	v, err := strconv.ParseUint(tag, 10, 16)
	if tagged && (err != nil || v < 2 || format.Version(v) > format.Newest) {
		panic(fmt.Sprintf("format: %s is tagged since:%q, and the newest version is %d", field.Name, tag, format.Newest))
	}
	return format.Version(v)
}

// Needed is the version that the newest thing in a value needs, and the name of that thing. It
// returns 0 if all of it has always been there. It is slow.
func Needed(value any) (v format.Version, name string) {
	var n need
	n.walk(reflect.ValueOf(value))
	return n.version, n.name
}

type need struct {
	version format.Version
	name    string
}

func (n *need) walk(value reflect.Value) {
	switch value.Kind() {
	case reflect.Invalid: // behind a nil pointer
	case reflect.Pointer:
		n.walk(value.Elem())
	case reflect.Slice, reflect.Array:
		for i := 0; i < value.Len() && value.Type().Elem() != reflect.TypeFor[byte](); i++ {
			n.walk(value.Index(i))
		}
	case reflect.Map:
		for _, element := range value.Seq2() {
			n.walk(element)
		}
	case reflect.Struct:
		for field, content := range value.Fields() {
			if !Encoded(field) || content.IsZero() || content.Kind() == reflect.Slice && content.Len() == 0 {
				continue
			}
			if since := Field(field); since > n.version {
				*n = need{since, value.Type().String() + "." + field.Name}
			}
			n.walk(content)
		}
	default:
		if added, ok := reflect.TypeAssert[format.Added](value); ok && added.Since() > n.version {
			*n = need{added.Since(), fmt.Sprintf("%T(%d)", added, added)}
		}
	}
}

// Encoded reports whether a field is sent and stored with its struct.
func Encoded(field reflect.StructField) bool {
	return field.IsExported() && field.Tag.Get("msg") != "-"
}
