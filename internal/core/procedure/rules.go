package procedure

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.starlark.net/starlark"

	"github.com/halden-market/fletch/internal/core/allow"
	"github.com/halden-market/fletch/internal/core/object"
)

// maxRules bounds the work of checking one request against a module's rules.
const maxRules = 256

// CheckRules refuses a new module whose last allow_read has taken it past maxRules.
// This is no part of Compile, since such a module may be stored, and must go on running.
func (m *Module) CheckRules() error {
	if count := len(m.rules.Calls) + len(m.rules.Reads) + len(m.priorities) + len(m.signatures); count > maxRules {
		return fmt.Errorf("%s.star: a module has at most %d rules, and this one has %d; each pattern of allow_read is one", m.name, maxRules, count)
	}
	return nil
}

// rulebook collects the rules that a module's top level declares. Once it is closed, no more
// can be added, so no call can change what later calls may do.
type rulebook struct {
	allow.Rules
	priorities map[string]object.Priority // by procedure
	signatures map[string]*Signature
	bounds     bounds
	closed     bool
}

// declare adds the built-in functions that declare rules to a module's environment.
func (b *rulebook) declare(names starlark.StringDict) starlark.StringDict {
	for name, add := range map[string]func(starlark.Tuple, []starlark.Tuple) error{"allow_call": b.allowCall, "allow_read": b.allowRead, "confine": b.confine, "priority": b.priority, "signature": b.signature} {
		names[name] = starlark.NewBuiltin(name, func(_ *starlark.Thread, _ *starlark.Builtin, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error) {
			if b.closed {
				return nil, fmt.Errorf("%s belongs at a module's top level, in its own file", name)
			}
			if len(b.Calls)+len(b.Reads)+len(b.priorities)+len(b.signatures) >= maxRules || len(args) > maxRules {
				return nil, fmt.Errorf("a module has at most %d rules", maxRules)
			}
			return starlark.None, add(args, kwargs)
		})
	}
	names["many"] = starlark.NewBuiltin("many", many)
	return names
}

// repeated is a pattern that stands for one or more keys.
type repeated struct{ pattern string }

func (r repeated) String() string        { return "<many>" }
func (r repeated) Type() string          { return "many" }
func (r repeated) Freeze()               {}
func (r repeated) Truth() starlark.Bool  { return true }
func (r repeated) Hash() (uint32, error) { return 0, errors.New("unhashable type: many") }

func many(_ *starlark.Thread, b *starlark.Builtin, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error) {
	var pattern string
	err := starlark.UnpackPositionalArgs(b.Name(), args, kwargs, 1, &pattern)
	return repeated{pattern}, err
}

func (b *rulebook) allowCall(args starlark.Tuple, kwargs []starlark.Tuple) error {
	var rule allow.Call
	write, read, absent, claims := new(starlark.List), new(starlark.List), new(starlark.List), new(starlark.Dict)
	none := new(starlark.List)
	needWrite, needRead := none, none
	err := starlark.UnpackArgs("allow_call", args, kwargs,
		"procedure", &rule.Function, "write?", &write, "read?", &read, "may_be_absent?", &absent, "claims?", &claims,
		"need_write?", &needWrite, "need_read?", &needRead)
	if err != nil {
		return err
	}
	if rule.Write, err = parsePositions(write); err != nil {
		return err
	}
	if rule.Read, err = parsePositions(read); err != nil {
		return err
	}
	if rule.NeedWrite, err = parsePositions(needWrite); err != nil {
		return err
	}
	if rule.NeedRead, err = parsePositions(needRead); err != nil {
		return err
	}
	if rule.Claims, err = parseClaims(claims); err != nil {
		return err
	}
	b.Calls = append(b.Calls, rule)
	return errors.Join(rule.Check(), markAbsent(&rule, absent))
}

func parsePositions(list *starlark.List) (positions []allow.Position, err error) {
	if list.Len() > object.MaxKeys {
		return nil, fmt.Errorf("a call names at most %d keys", object.MaxKeys)
	}
	for value := range list.Elements() {
		var position allow.Position
		if r, repeats := value.(repeated); repeats {
			value = starlark.String(r.pattern)
			position.Repeats = true
		}
		if position.Pattern, err = parsePattern(value); err != nil {
			return nil, err
		}
		positions = append(positions, position)
	}
	return positions, nil
}

func parsePattern(value starlark.Value) (allow.Pattern, error) {
	source, isString := starlark.AsString(value)
	if !isString {
		return allow.Pattern{}, fmt.Errorf("a pattern is a string, not a %s", value.Type())
	}
	return allow.ParsePattern(source)
}

func markAbsent(rule *allow.Call, patterns *starlark.List) error {
	listed, err := parsePositions(patterns)
	for _, absent := range listed {
		found := false
		for _, positions := range [][]allow.Position{rule.Write, rule.Read, rule.NeedWrite, rule.NeedRead} {
			for i := range positions {
				if positions[i].String() == absent.String() {
					positions[i].MayBeAbsent = true
					found = true
				}
			}
		}
		if !found {
			return fmt.Errorf("may_be_absent has %q, which is in neither write nor read", absent.String())
		}
	}
	return err
}

func parseClaims(dict *starlark.Dict) (claims []object.Claim, err error) {
	const most = 16
	for key, value := range dict.Entries() {
		name, _ := starlark.AsString(key)
		text, _ := starlark.AsString(value)
		if name == "" || text == "" || len(claims) == most {
			return nil, fmt.Errorf(`claims has up to %d names and values, all strings and none empty, like {"email_verified": "true"}`, most)
		}
		claims = append(claims, object.Claim{Name: name, Value: text})
	}
	return claims, nil
}

func (b *rulebook) allowRead(args starlark.Tuple, kwargs []starlark.Tuple) error {
	required := new(starlark.Dict)
	if err := starlark.UnpackArgs("allow_read", nil, kwargs, "claims?", &required); err != nil {
		return err
	}
	claims, err := parseClaims(required)
	if err != nil {
		return err
	}
	for _, arg := range args {
		pattern, err := parsePattern(arg)
		if err != nil {
			return err
		}
		b.Reads = append(b.Reads, allow.Read{Pattern: pattern, Claims: claims})
	}
	return nil
}

func (b *rulebook) priority(args starlark.Tuple, kwargs []starlark.Tuple) error {
	var function, name string
	if err := starlark.UnpackPositionalArgs("priority", args, kwargs, 2, &function, &name); err != nil {
		return err
	}
	priority, known := object.ParsePriority(name)
	if !known {
		return fmt.Errorf(`a priority is "high", "normal" or "low", not %.80q`, name)
	}
	if b.priorities == nil {
		b.priorities = map[string]object.Priority{}
	}
	b.priorities[function] = priority
	return nil
}

// close ends the declarations, and checks them against the module's procedures.
func (b *rulebook) close(procedures map[string]*starlark.Function) error {
	b.closed = true
	if i := slices.IndexFunc(b.Calls, func(c allow.Call) bool { return procedures[c.Function] == nil }); i >= 0 {
		return fmt.Errorf("allow_call names %.80q, which is not a procedure of this module", b.Calls[i].Function)
	}
	for _, function := range slices.Sorted(maps.Keys(b.priorities)) {
		if procedures[function] == nil {
			return fmt.Errorf("priority names %.80q, which is not a procedure of this module", function)
		}
	}
	for _, function := range slices.Sorted(maps.Keys(b.signatures)) {
		if procedures[function] == nil {
			return fmt.Errorf("signature names %.80q, which is not a procedure of this module", function)
		}
	}
	return b.bounds.admitRules(b.Rules)
}

// admit returns why a user's call may not run. Its origin has checked it already, but perhaps
// against an earlier version of the module, and code must only ever run under its own rules.
func (b *rulebook) admit(op *object.Operation, values []object.Value, grant *allow.Grant) error {
	var allowed bool
	*grant, allowed = b.MayCall(op)
	if !allowed {
		return rejection(b.Explain(op))
	}
	for i, key := range op.Named() {
		if grant.MustExist.Has(i) && values[i].Version == 0 {
			return rejection(NoSuchObject + ": " + key)
		}
	}
	return nil
}

// errHidden is what a user is told of an error in a procedure. The error's own text may quote
// an object that she cannot read. It is short, since every receipt of such a call keeps it.
var errHidden = errors.New("failed")

// hide leaves nothing of an error but its line, unless the procedure meant to say it.
func hide(err error) error {
	if _, deliberate := errors.AsType[rejection](err); deliberate {
		return err
	}
	return fmt.Errorf("%s%w", locate(err), errHidden)
}
