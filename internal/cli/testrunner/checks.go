package testrunner

import (
	"fmt"
	"slices"

	"go.starlark.net/starlark"

	"github.com/halden-market/fletch/internal/core/procedure"
)

func (t *test) isTrue(a arguments) (starlark.Value, error) {
	var condition, note starlark.Value
	if err := a.unpack("condition", &condition, "note?", &note); err != nil {
		return nil, err
	}
	if condition.Truth() {
		return starlark.None, nil
	}
	return nil, &failure{message: noted(note, condition.String()+" is not true")}
}

func (t *test) equal(a arguments) (starlark.Value, error) {
	var got, want, note starlark.Value
	if err := a.unpack("got", &got, "want", &want, "note?", &note); err != nil {
		return nil, err
	}
	if same, err := starlark.EqualDepth(got, want, deepest); same || err != nil {
		return starlark.None, err
	}
	where, part, wanted := firstDifference(got, want)
	if where != "" {
		where = " at " + where
	}
	return nil, &failure{message: noted(note, fmt.Sprintf("the values differ%s\n got: %s\nwant: %s", where, show(part), show(wanted)))}
}

// deepest leaves room for a test's own lists and dicts around the deepest value that can be stored.
const deepest = 2 * procedure.MaxDepth

func noted(note starlark.Value, message string) string {
	if text, isText := starlark.AsString(note); isText {
		return text + ": " + message
	} else if note != nil {
		return note.String() + ": " + message
	}
	return message
}

func show(v starlark.Value) string {
	const most = maxLine / 4
	if v == nil {
		return "no such key"
	}
	if text := v.String(); len(text) > most {
		return fmt.Sprintf("%.*s… (a %s of length %d)", most, text, v.Type(), starlark.Len(v))
	}
	return v.String()
}

// firstDifference goes into two unequal values for as long as they have the same shape. A part that is nil is missing.
func firstDifference(got, want starlark.Value) (where string, part, wanted starlark.Value) {
	for _, index := range indexes(got, want) {
		a, b := element(got, index), element(want, index)
		if a != nil && b != nil {
			if same, _ := starlark.EqualDepth(a, b, deepest); same {
				continue
			}
		}
		where, part, wanted = firstDifference(a, b)
		return "[" + index.String() + "]" + where, part, wanted
	}
	return "", got, want
}

// indexes lists the keys of two dicts, or the positions of two lists of one length.
func indexes(got, want starlark.Value) (all []starlark.Value) {
	switch got := got.(type) {
	case *starlark.Dict:
		if want, is := want.(*starlark.Dict); is {
			return slices.Concat(want.Keys(), got.Keys())
		}
	case *starlark.List:
		if want, is := want.(*starlark.List); is && got.Len() == want.Len() {
			for i := range got.Len() {
				all = append(all, starlark.MakeInt(i))
			}
		}
	}
	return all
}

func element(container, index starlark.Value) starlark.Value {
	if dict, is := container.(*starlark.Dict); is {
		if value, found, _ := dict.Get(index); found {
			return value
		}
		return nil
	}
	i, _ := starlark.AsInt32(index)
	return container.(*starlark.List).Index(i)
}
