package procedure

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"go.starlark.net/starlark"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// stepsPerFollowUp pays for making one, storing it and starting it.
	stepsPerFollowUp = 400
	// maxNameBytes bounds the name of a procedure or an endpoint in a follow-up.
	maxNameBytes = 200
	// nextRoundGap is how much later than its siblings a call must be due to count as a job's next round.
	nextRoundGap = object.Millis(1000)
)

// context is a procedure's third parameter. It collects the follow-ups that the call asks for.
type context struct {
	machine *machine
	op      *object.Operation
	given   object.Context
	// used is set once the call depends on what it was given.
	used bool

	made  []*object.FollowUp
	bytes int // their sizes together

	// These are for need. Values are those of op.Keys, and the shelf may be nil.
	values  []object.Value
	shelf   Shelf
	found   []object.Key
	lacking bool
}

var _ starlark.HasAttrs = (*context)(nil)

// takesContext reports whether a procedure has a third positional parameter.
func takesContext(f *starlark.Function) bool {
	positional := f.NumParams() - f.NumKwonlyParams()
	if f.HasVarargs() {
		positional--
	}
	if f.HasKwargs() {
		positional--
	}
	return positional >= 3
}

func (c *context) String() string        { return "<ctx>" }
func (c *context) Type() string          { return "ctx" }
func (c *context) Freeze()               {} // never reachable from a global
func (c *context) Truth() starlark.Bool  { return true }
func (c *context) Hash() (uint32, error) { return 0, errors.New("unhashable type: ctx") }

func (c *context) AttrNames() []string {
	return []string{"caller", "id", "later", "need", "now", "region", "scheduled", "send"}
}

func (c *context) Attr(name string) (starlark.Value, error) {
	switch name {
	case "now":
		return starlark.MakeInt64(int64(c.given.Now)), c.use()
	case "id":
		return starlark.String(c.op.ID.String()), c.machine.meter.pay(stepsPerBigInt)
	case "region":
		return starlark.String(c.given.Region), c.use()
	case "caller":
		return c.caller()
	case "scheduled":
		return starlark.Bool(c.scheduled()), nil
	case "later":
		return starlark.NewBuiltin("later", c.later), c.machine.meter.pay(stepsPerBigInt)
	case "need":
		return starlark.NewBuiltin("need", c.need), c.machine.meter.pay(stepsPerBigInt)
	case "send":
		return starlark.NewBuiltin("send", c.send), c.machine.meter.pay(stepsPerBigInt)
	}
	return nil, nil
}

var errUntold = errors.New("the call has not been told the time")

// use notes that the call depends on what it was given, and stops it if that was nothing.
func (c *context) use() error {
	c.used = true
	if c.given.Now == object.Untold {
		return errUntold
	}
	return nil
}

// caller is a user's claims. It is None for a service token, and in a follow-up.
func (c *context) caller() (starlark.Value, error) {
	user := c.op.User
	if user == nil {
		return starlark.None, nil
	}
	claims := starlark.NewDict(len(user.Claims) + 1)
	for _, claim := range append(slices.Clip(user.Claims), object.Claim{Name: "sub", Value: user.Subject}) {
		_ = claims.SetKey(starlark.String(claim.Name), starlark.String(claim.Value)) // a string is hashable
	}
	claims.Freeze()
	return claims, c.machine.meter.payDict(claims.Len())
}

// scheduled reports whether the call is a follow-up.
func (c *context) scheduled() bool { return c.given.Allowance > 0 }

func (c *context) later(_ *starlark.Thread, b *starlark.Builtin, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error) {
	var (
		seconds     starlark.Value
		name        string
		write, read starlark.Indexable = starlark.Tuple{}, starlark.Tuple{}
		arguments   starlark.Value     = starlark.None
	)
	err := starlark.UnpackArgs(b.Name(), args, kwargs, "seconds", &seconds, "procedure", &name, "write?", &write, "read?", &read, "args?", &arguments)
	if err != nil {
		return nil, err
	}
	delay, err := delayOf(seconds)
	if err != nil {
		return nil, err
	}
	f := &object.FollowUp{Caller: c.op.Caller, Prompt: delay == 0}
	if f.Call, err = c.callOf(name, arguments); err != nil {
		return nil, fmt.Errorf("later: %w", err)
	}
	if f.Keys, err = keysOf(write, read); err != nil {
		return nil, fmt.Errorf("later: %w", err)
	}
	f.Writes = uint8(write.Len())
	return c.add(f, delay)
}

func (c *context) send(_ *starlark.Thread, b *starlark.Builtin, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error) {
	var endpoint string
	var value starlark.Value
	if err := starlark.UnpackArgs(b.Name(), args, kwargs, "endpoint", &endpoint, "value", &value); err != nil {
		return nil, err
	}
	if !isName(endpoint) {
		return nil, fmt.Errorf("send: %.80q is not the name of an endpoint; an admin registers its URL under a name", endpoint)
	}
	encoded, err := c.encode(value)
	if err != nil {
		return nil, fmt.Errorf("send: the value: %w", err)
	}
	return c.add(&object.FollowUp{Message: &object.Message{Endpoint: strings.Clone(endpoint), Value: encoded}}, 0)
}

// delayOf rounds up, so that nothing runs early.
func delayOf(seconds starlark.Value) (object.Millis, error) {
	number, isNumber := starlark.AsFloat(seconds)
	delay := math.Ceil(number * 1000)
	if inRange := 0 <= number && delay <= float64(object.MaxDelay); !isNumber || !inRange {
		return 0, fmt.Errorf("later: seconds must be a number from 0 to %d", object.MaxDelay/1000)
	}
	return object.Millis(delay), nil
}

func (c *context) callOf(name string, arguments starlark.Value) (*object.Call, error) {
	call, declared, err := c.callNamed(name)
	if err != nil {
		return nil, err
	}
	if arguments != starlark.None {
		if call.Args, err = c.encode(arguments); err != nil {
			return nil, fmt.Errorf("args: %w", err)
		}
	}
	return call, declared.checkArgs(&c.machine.meter, arguments, true)
}

// callNamed can tell only of this module whether it has a procedure, and what its signature is. Another may be deployed by the time the call is due.
func (c *context) callNamed(name string) (call *object.Call, declared *Signature, err error) {
	module, function, err := SplitName(strings.Clone(name))
	switch {
	case err != nil:
		return nil, nil, err
	case module != c.op.Call.Module:
	case c.machine.procedures[function] == nil:
		return nil, nil, fmt.Errorf("module %s has no procedure %s", module, function)
	default:
		declared = c.machine.rules.signatures[function]
	}
	return &object.Call{Module: module, Function: function}, declared, nil
}

// SplitName takes apart the name that ctx.later is given.
func SplitName(name string) (module, function string, err error) {
	module, function, _ = strings.Cut(name, ".")
	if !isName(module) || !isName(function) {
		return "", "", fmt.Errorf("a procedure is named like module.function, not %.80q", name)
	}
	return module, function, nil
}

func isName(s string) bool {
	_, err := object.ParseKey(s)
	return err == nil && len(s) <= maxNameBytes && !strings.ContainsAny(s, ".:/@")
}

func keysOf(write, read starlark.Indexable) (keys []object.Key, err error) {
	if count := write.Len() + read.Len(); min(write.Len(), read.Len()) < 0 || count < 1 || count > object.MaxKeys {
		return nil, fmt.Errorf("a call names 1 to %d keys", object.MaxKeys)
	}
	for _, list := range []starlark.Indexable{write, read} {
		for i := range list.Len() {
			key, err := keyAt(list, i, nil)
			if err != nil {
				return nil, err
			}
			if slices.Contains(keys, key) {
				return nil, fmt.Errorf("%s is named twice", key)
			}
			keys = append(keys, key)
		}
	}
	return keys, nil
}

func (c *context) encode(value starlark.Value) ([]byte, error) {
	encoded, err := c.machine.encoder.encode(value)
	if len(encoded) > object.MaxFollowUpValue {
		return nil, fmt.Errorf("more than %d bytes of JSON", object.MaxFollowUpValue)
	}
	return bytes.Clone(encoded), err
}

// add completes a follow-up, and returns its ID.
func (c *context) add(f *object.FollowUp, delay object.Millis) (starlark.Value, error) {
	if err := c.use(); err != nil {
		return nil, err
	}
	f.ID = c.nextID(c.given.Now + delay)
	f.Region = c.given.Region
	c.made = append(c.made, f)
	c.bytes += f.Size()
	switch {
	case c.op.Writes == 0 && !c.scheduled():
		// Such a call has no receipt, so every retry would make the follow-up again.
		return nil, errors.New("a call that makes follow-ups must name a key to write")
	case len(c.made) > object.MaxFollowUps || c.bytes > object.MaxFollowUpsBytes:
		return nil, fmt.Errorf("a call makes at most %d follow-ups, of %d bytes together", object.MaxFollowUps, object.MaxFollowUpsBytes)
	}
	return starlark.String(f.ID.String()), c.machine.meter.pay(stepsPerFollowUp)
}

// nextID depends on the first key too, because an ID with another first key is another operation.
func (c *context) nextID(due object.Millis) object.OpID {
	var scratch [128]byte
	seed := append(scratch[:0], c.op.ID[:]...)
	seed = binary.BigEndian.AppendUint16(seed, c.given.Allowance)
	seed = append(seed, byte(len(c.made)))
	sum := sha256.Sum256(append(seed, c.op.Keys[0]...))
	return object.NewOpID(due, binary.BigEndian.Uint64(sum[:]), binary.BigEndian.Uint64(sum[8:]))
}

// shareAllowance gives each call that was made its allowance. A follow-up divides its own among
// them, so calls can form an endless chain but cannot multiply for ever.
//
// A recurring job would soon have nothing left to divide. So a follow-up with a full allowance
// passes all of it to its next round. The family then grows by at most one allowance a second.
func (c *context) shareAllowance() error {
	calls := slices.DeleteFunc(slices.Clone(c.made), func(f *object.FollowUp) bool { return f.Call == nil })
	if len(calls) == 0 {
		return nil
	}
	share := object.FullAllowance
	if c.scheduled() {
		share = int(c.given.Allowance) / len(calls)
	}
	if share == 0 {
		return fmt.Errorf("follow-ups have multiplied too often: this one schedules %d calls, and its allowance is %d", len(calls), c.given.Allowance)
	}
	for _, f := range calls {
		f.Allowance = uint16(share)
		soonAfter := func(other *object.FollowUp) bool { return other != f && f.Due() < other.Due()+nextRoundGap }
		if c.given.Allowance == object.FullAllowance && !slices.ContainsFunc(calls, soonAfter) {
			f.Allowance = object.FullAllowance
		}
	}
	return nil
}
