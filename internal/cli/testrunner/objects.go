package testrunner

import (
	"fmt"
	"strings"

	"go.starlark.net/starlark"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
)

// key unpacks a valid key.
type key struct{ object.Key }

func (k *key) Unpack(v starlark.Value) (err error) {
	text, isText := starlark.AsString(v)
	if !isText {
		return fmt.Errorf("got %s, want string", v.Type())
	}
	k.Key, err = object.ParseKey(text)
	return err
}

func (t *test) get(a arguments) (starlark.Value, error) {
	var k key
	if err := a.unpack("key", &k); err != nil {
		return nil, err
	}
	return decode(t.thread, t.cluster.Get(k.Key).JSON)
}

func (t *test) version(a arguments) (starlark.Value, error) {
	var k key
	err := a.unpack("key", &k)
	return starlark.MakeUint64(uint64(t.cluster.Get(k.Key).Version)), err
}

func (t *test) put(a arguments) (starlark.Value, error) {
	var k key
	var value starlark.Value
	if err := a.unpack("key", &k, "value", &value); err != nil {
		return nil, err
	}
	text, err := procedure.Encode(value)
	if err == nil {
		err = t.cluster.Put(k.Key, text)
	}
	if err != nil {
		return nil, fmt.Errorf("t.put: %s: %w", k.Key, err)
	}
	return starlark.None, nil
}

func (t *test) delete(a arguments) (starlark.Value, error) {
	var k key
	if err := a.unpack("key", &k); err != nil {
		return nil, err
	}
	t.cluster.Delete(k.Key)
	return starlark.None, nil
}

func (t *test) objects(a arguments) (starlark.Value, error) {
	var prefix string
	if err := a.unpack("prefix?", &prefix); err != nil {
		return nil, err
	}
	objects := new(starlark.Dict)
	for _, key := range t.cluster.Keys() {
		if !strings.HasPrefix(string(key), prefix) {
			continue
		}
		value, err := decode(t.thread, t.cluster.Get(key).JSON)
		if err != nil {
			return nil, err
		}
		_ = objects.SetKey(starlark.String(key), value) // a string is hashable
	}
	return objects, nil
}

func (t *test) mayRead(a arguments) (starlark.Value, error) {
	var k key
	var claims starlark.Value
	if err := a.unpack("key", &k, "user", &claims); err != nil {
		return nil, err
	}
	user, err := userOf(claims)
	if err != nil {
		return nil, fmt.Errorf("t.may_read: user: %w", err)
	}
	return starlark.Bool(t.cluster.MayRead(user, k.Key)), nil
}
