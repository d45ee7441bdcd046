package format

import (
	"fmt"
	"reflect"
	"strconv"
)

// Added is implemented by each kind of message that the first version did not have, and by each
// enumeration that has gained a constant. There it gives 0 for the values that were always there.
type Added interface {
	Since() Version
}

// Since reads a field's tag. It returns 0 for a field that its struct has always had.
func Since(field reflect.StructField) Version {
	tag, tagged := field.Tag.Lookup("since")
	v, err := strconv.ParseUint(tag, 10, 16)
	if tagged && (err != nil || v < 2 || Version(v) > Newest) {
		panic(fmt.Sprintf("format: %s is tagged since:%q, and the newest version is %d", field.Name, tag, Newest))
	}
	return Version(v)
}

// Needed is the version that the newest thing in a value needs, and the name of that thing. It
// returns 0 if all of it has always been there. It is slow, and meant for tests.
func Needed(value any) (v Version, name string) {
	var n need
	if added, ok := value.(Added); ok {
		n = need{added.Since(), fmt.Sprintf("%T", value)}
	}
	n.walk(reflect.ValueOf(value))
	return n.version, n.name
}

type need struct {
	version Version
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
			if since := Since(field); since > n.version {
				*n = need{since, value.Type().String() + "." + field.Name}
			}
			n.walk(content)
		}
	default:
		if added, ok := reflect.TypeAssert[Added](value); ok && added.Since() > n.version {
			*n = need{added.Since(), fmt.Sprintf("%T(%d)", added, added)}
		}
	}
}

// Encoded reports whether a field is sent and stored with its struct.
func Encoded(field reflect.StructField) bool {
	return field.IsExported() && field.Tag.Get("msg") != "-"
}
