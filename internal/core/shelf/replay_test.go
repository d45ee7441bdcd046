package shelf_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/halden-market/fletch/internal/core/shelf"
)

// flags encodes a change whose fields are all true.
func flags(names ...string) []byte {
	data := msgp.AppendMapHeader(nil, uint32(len(names)))
	for _, name := range names {
		data = msgp.AppendBool(msgp.AppendString(data, name), true)
	}
	return data
}

func TestAFollowerStopsAtAChangeThatItDoesNotKnow(t *testing.T) {
	before, _ := (&shelf.Change{Allocate: key}).MarshalMsg(nil)
	write, _ := (&shelf.Change{Write: &shelf.Write{Key: key, Version: 1}}).MarshalMsg(nil)
	after, _ := (&shelf.Change{Reclaim: key}).MarshalMsg(nil)
	emptyList, _ := (&shelf.Change{DropPassed: []shelf.Copy{}}).MarshalMsg(nil)
	for name, change := range map[string][]byte{
		"nothing set":                     flags(),
		"an empty list":                   emptyList,
		"an unknown field":                flags("future"),
		"an unknown field beside a known": flags("seal", "future"),
	} {
		// The write is there because the decoder uses its buffer again for the next change.
		s := withBuckets()
		err := s.Replay(slices.Concat(msgp.AppendArrayHeader(nil, 4), before, write, change, after))
		if !errors.Is(err, shelf.ErrUnknownChange) || s.Sealed || !s.Objects.Has(key) {
			t.Errorf("%s: got %v, and the shelf has %v", name, err, s.Keys())
		}
	}
}

// A leader that only needs a commit proposes an entry without changes.
func TestAnEntryMayHaveNoChanges(t *testing.T) {
	data, _ := shelf.Entry(nil).MarshalMsg(nil)
	if err := withBuckets().Replay(data); err != nil {
		t.Fatal(err)
	}
}

// This fails when a field is added to Change and not to Apply.
func TestEveryKindOfChangeIsKnown(t *testing.T) {
	for i := range reflect.TypeFor[shelf.Change]().NumField() {
		var change shelf.Change
		switch field := reflect.ValueOf(&change).Elem().Field(i); field.Kind() {
		case reflect.Pointer:
			field.Set(reflect.New(field.Type().Elem()))
		case reflect.Slice:
			field.Set(reflect.MakeSlice(field.Type(), 1, 1))
		case reflect.String:
			field.SetString(string(key))
		case reflect.Uint64:
			field.SetUint(1)
		default:
			field.SetBool(true)
		}
		if change.Write != nil {
			change.Write.Key = key
		}
		if change.Record != nil {
			change.Record.Key = key
		}
		func() {
			defer func() { _ = recover() }() // a known change may well be impossible on this shelf
			data, _ := shelf.Entry{change}.MarshalMsg(nil)
			if err := withBuckets().Replay(data); err != nil {
				t.Errorf("%s: %v", reflect.TypeFor[shelf.Change]().Field(i).Name, err)
			}
		}()
	}
}
