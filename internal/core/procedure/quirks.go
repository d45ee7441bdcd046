package procedure

import (
	"slices"
	"strings"

	"go.starlark.net/starlark"
)

// asSpecified corrects the result of a string's method where the interpreter departs from Starlark's
// specification. The interpreter has accepted the arguments.
func asSpecified(method string, s starlark.String, args starlark.Tuple, result starlark.Value) starlark.Value {
	switch method {
	case "strip", "lstrip", "rstrip":
		if len(args) == 1 && text(args, 0) == "" { // it takes no characters to mean white space
			return s
		}
	case "rsplit":
		if len(args) == 2 && text(args, 0) != "" { // it looks for the separator from the left
			if most, err := starlark.AsInt32(args[1]); err == nil && most >= 0 {
				return splitFromRight(string(s), text(args, 0), most)
			}
		}
	}
	return result
}

func splitFromRight(s, separator string, most int) *starlark.List {
	var fields []starlark.Value
	for len(fields) < most {
		i := strings.LastIndex(s, separator)
		if i < 0 {
			break
		}
		fields = append(fields, starlark.String(s[i+len(separator):]))
		s = s[:i]
	}
	fields = append(fields, starlark.String(s))
	slices.Reverse(fields)
	return starlark.NewList(fields)
}
