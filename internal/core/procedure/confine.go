package procedure

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.starlark.net/starlark"

	"github.com/halden-market/fletch/internal/core/allow"
	"github.com/halden-market/fletch/internal/core/object"
)

// bounds are the prefixes that a module has given to confine, or none. They are part of its source,
// so whatever brings that back, as a rollback or a restore does, brings them too.
//
// A confined module sees and writes only keys within them, lets users read or name no others, schedules
// only its own procedures, and sends only to the endpoint that has its name.
type bounds []string

// Bounds are the prefixes that the module is confined to. There are none if it is not.
func (m *Module) Bounds() []string { return m.bounds }

func (b *rulebook) confine(args starlark.Tuple, kwargs []starlark.Tuple) error {
	if b.bounds != nil || len(args) == 0 || len(kwargs) > 0 {
		return errors.New(`confine is called once, with prefixes like "merch/"`)
	}
	for _, arg := range args {
		prefix, _ := starlark.AsString(arg)
		if _, err := object.ParseKey(prefix + "a"); err != nil || prefix == "" || strings.Contains(prefix, "@") {
			return errors.New("confine: a prefix is the beginning of a key, without a region")
		}
		b.bounds = append(b.bounds, prefix)
	}
	return nil
}

// admit takes keys, or a pattern of them, which has no wildcard within a prefix that it starts with.
func (b bounds) admit(keys ...object.Key) error {
	if at := slices.IndexFunc(keys, func(key object.Key) bool { return !object.Covered(b, string(key)) }); at >= 0 {
		return fmt.Errorf("%s is outside the prefixes that the module is confined to", keys[at])
	}
	return nil
}

// admitRules cannot leave those of calls to the run: even a rejection tells its keys' versions, and leaves a receipt.
func (b bounds) admitRules(rules allow.Rules) error {
	for _, read := range rules.Reads {
		if err := b.admit(object.Key(read.String())); err != nil {
			return fmt.Errorf("allow_read: %w", err)
		}
	}
	for _, call := range rules.Calls {
		for _, position := range slices.Concat(call.Write, call.Read, call.NeedWrite, call.NeedRead) {
			if err := b.admit(object.Key(position.String())); err != nil {
				return fmt.Errorf("allow_call: %w", err)
			}
		}
	}
	return nil
}

func (b bounds) admitFollowUps(module string, made []*object.FollowUp) error {
	if b == nil {
		return nil
	}
	for _, f := range made {
		if f.Call != nil && f.Call.Module != module || f.Message != nil && f.Message.Endpoint != module {
			return fmt.Errorf("%s is confined, so it schedules only its own procedures, and sends only to the endpoint %[1]s", module)
		} else if err := b.admit(f.Keys...); err != nil {
			return err
		}
	}
	return nil
}
