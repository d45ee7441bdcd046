package procedure

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.starlark.net/starlark"

	"github.com/halden-market/fletch/internal/core/object"
)

// stepsPerNeed pays for checking a key against the rules, and looking it up.
const stepsPerNeed = 50

// Shelf has the objects that ctx.need can take at once.
type Shelf interface {
	// Object returns nil if the object is elsewhere.
	Object(key object.Key) *object.Object
}

// errLacking stops a run that has asked for an object which is elsewhere. Starlark cannot catch it.
var errLacking = errors.New("the call needs an object that is not here")

// need is ctx.need. The objects that it adds follow the named ones in the machine's handles.
func (c *context) need(_ *starlark.Thread, _ *starlark.Builtin, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error) {
	lists, err := listsToNeed(args, kwargs)
	if err != nil {
		return nil, err
	}
	objects := make([]starlark.Value, 0, 4)
	for at, list := range lists {
		for i := range list.Len() {
			key, err := keyAt(list, i, c.op.Keys)
			if err != nil {
				return nil, fmt.Errorf("need: %w", err)
			}
			h, err := c.take(key, at == 0)
			if err != nil {
				return nil, err
			}
			objects = append(objects, h)
		}
	}
	if c.lacking { // only now, so that all that are missing are fetched at once
		return nil, errLacking
	}
	return starlark.NewList(objects), nil
}

var errNeedArguments = errors.New("need takes write = [keys] and read = [keys]")

// listsToNeed returns the keys to write, and those to read. starlark.UnpackArgs would take longer than all the rest of need.
func listsToNeed(args starlark.Tuple, kwargs []starlark.Tuple) (lists [2]starlark.Indexable, err error) {
	lists = [2]starlark.Indexable{starlark.Tuple(nil), starlark.Tuple(nil)}
	if len(args) > 0 || len(kwargs) > 2 || len(kwargs) == 2 && kwargs[0][0] == kwargs[1][0] {
		return lists, errNeedArguments
	}
	for _, pair := range kwargs {
		at := slices.Index([]starlark.Value{starlark.String("write"), starlark.String("read")}, pair[0])
		list, isList := pair[1].(starlark.Indexable)
		if at < 0 || !isList {
			return lists, errNeedArguments
		}
		lists[at] = list
	}
	return lists, nil
}

// keyAt copies the key, unless it is a known one, since a string may be a small part of a large value.
func keyAt(list starlark.Indexable, i int, known []object.Key) (object.Key, error) {
	if _, isText := list.(starlark.String); isText {
		return "", errors.New("write and read are lists of keys")
	}
	text, isText := list.Index(i).(starlark.String)
	if !isText {
		return "", fmt.Errorf("a key is a string, not of type %s", list.Index(i).Type())
	}
	if at := slices.Index(known, object.Key(text)); at >= 0 {
		return known[at], nil
	}
	return object.ParseKey(strings.Clone(string(text)))
}

// handles is all the objects that the call has so far.
func (c *context) handles() []handle { return c.machine.handles[:len(c.op.Named())+len(c.found)] }

// take returns the call's one handle of a key, and makes it if the key is new to the call.
func (c *context) take(key object.Key, write bool) (*handle, error) {
	if err := c.machine.meter.pay(stepsPerNeed); err != nil {
		return nil, err
	}
	handles := c.handles()
	for i := range handles {
		if h := &handles[i]; h.name == key && write && !h.writable {
			return nil, fmt.Errorf("need: cannot write %s, which the call already has only to read", key)
		} else if h.name == key {
			return h, nil
		}
	}
	if err := c.machine.rules.bounds.admit(key); err != nil {
		return nil, fmt.Errorf("need: %w", err)
	}
	mustExist, err := c.mayTake(key, write)
	if err != nil {
		return nil, err
	}
	value, here := c.valueOf(key)
	h := &c.machine.handles[len(handles)]
	*h = handle{machine: c.machine, name: key, stored: value, writable: write}
	c.found = append(c.found, key)
	c.lacking = c.lacking || !here
	if here && mustExist && value.Version == 0 {
		// The key is left out, since it may come from an object that she cannot read.
		return nil, rejection(NoSuchObject + ": one that the procedure needs")
	}
	return h, nil
}

func (c *context) mayTake(key object.Key, write bool) (mustExist bool, err error) {
	switch {
	case len(c.handles()) == object.MaxKeys:
		return false, fmt.Errorf("need: a call has at most %d keys", object.MaxKeys)
	case write && c.op.Writes == 0 && !c.scheduled():
		// Its receipt must be where every retry looks, whatever keys that one would find.
		return false, errors.New("need: a call that needs keys to write must itself name a key to write")
	case c.op.User == nil:
		return false, nil
	}
	mustExist, allowed := c.machine.grant.MayNeed(key, write)
	switch {
	case allowed:
		return mustExist, nil
	case write:
		return false, fmt.Errorf("need: %s does not fit need_write in the rule that allows this call", key)
	}
	return false, fmt.Errorf("need: %s fits neither need_read nor need_write in the rule that allows this call", key)
}

// valueOf looks among the values that the run was given, and then on its shelf.
func (c *context) valueOf(key object.Key) (value object.Value, here bool) {
	if i := slices.Index(c.op.Keys, key); i >= 0 {
		return c.values[i], true
	}
	if c.shelf != nil {
		if o := c.shelf.Object(key); o != nil {
			return o.Visible(), true
		}
	}
	return object.Value{}, false
}
