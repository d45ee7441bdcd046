package procedure

import (
	"bytes"
	"slices"

	"go.starlark.net/starlark"

	"github.com/halden-market/fletch/internal/core/object"
)

var parametersOfLater = []starlark.Value{starlark.String("seconds"), starlark.String("procedure"), starlark.String("write"), starlark.String("read"), starlark.String("args")}

// later is context.later, which most calls that hold something use. It is nil unless the arguments fit.
func (t translator) later(args argumentList) ownMethod {
	slots, fit := args.slotsAmong(parametersOfLater)
	if !fit || !slices.Contains(slots, 0) || !slices.Contains(slots, 1) {
		return nil
	}
	noKeys := t.newNode(tupleKind)
	return func(s *shortcut, _ value, given []value) (value, bool) {
		all := [...]value{stopped, stopped, noKeys, noKeys, none}
		for i, slot := range slots {
			all[slot] = given[i]
		}
		return s.later(all[0], all[1], all[2], all[3], all[4]), true
	}
}

func (s *shortcut) later(seconds, name, write, read, arguments value) value {
	c := &s.machine.context
	delay, err := delayOf(s.export(seconds))
	if err != nil || name.kind() != textKind || !write.isSequence() || !read.isSequence() {
		return stopped
	}
	f := &object.FollowUp{Caller: c.op.Caller, Prompt: delay == 0, Writes: uint8(s.size(write)), Keys: s.keysOf(write, read)}
	var declared *Signature
	if f.Call, declared, err = c.callNamed(s.string(name)); err != nil || f.Keys == nil {
		return stopped
	}
	if arguments != none {
		if f.Call.Args = bytes.Clone(s.encode(arguments)); f.Call.Args == nil || len(f.Call.Args) > object.MaxFollowUpValue {
			return stopped
		}
	}
	if declared != nil && s.holdTo(arguments, func(v starlark.Value) error { return declared.checkArgs(s.meter, v, true) }) != nil {
		return stopped
	}
	return s.check(c.add(f, delay))
}

// keysOf is nil unless two lists have keys that a call may name.
func (s *shortcut) keysOf(write, read value) []object.Key {
	count := s.size(write) + s.size(read)
	if count < 1 || count > object.MaxKeys {
		return nil
	}
	keys := make([]object.Key, 0, count)
	for _, list := range [...]value{write, read} {
		for _, text := range s.elements(list) {
			if text.kind() != textKind {
				return nil
			}
			key, err := object.ParseKey(s.copyOf(text))
			if err != nil || slices.Contains(keys, key) {
				return nil
			}
			keys = append(keys, key)
		}
	}
	return keys
}
