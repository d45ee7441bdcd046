// Package allow holds a module's rules for users: which procedures they may call with which
// keys, and which keys they may read and watch.
//
// It promises that a user may do nothing that no rule allows, whatever her claims contain.
package allow

import (
	"fmt"
	"slices"
	"strings"

	"github.com/halden-market/fletch/internal/core/object"
)

// Rules are those of one module. The zero value allows nothing.
type Rules struct {
	Calls []Call
	Reads []Read
}

// Call allows calls of one procedure. Each list has at most one position that repeats, so a
// call's keys can be dealt to its positions in only one way.
type Call struct {
	Function    string
	Write, Read []Position
	// NeedWrite and NeedRead are the keys that the procedure may find: any number for each position, in any order.
	NeedWrite, NeedRead []Position
	Claims              []object.Claim // which the token must have
}

// Position is a place in a call's list of keys.
type Position struct {
	Pattern
	// Repeats makes it stand for one or more keys in a row.
	Repeats bool
	// MayBeAbsent lets a user name an absent key of her own choice, which the procedure may then create.
	MayBeAbsent bool
}

// Read allows reading and watching the keys that fit a pattern.
type Read struct {
	Pattern
	Claims []object.Claim
}

// Check reports why a rule makes no sense.
func (c *Call) Check() error {
	if count := len(c.Write) + len(c.Read); count == 0 || count > object.MaxKeys {
		return fmt.Errorf("a call names 1 to %d keys, not %d", object.MaxKeys, count)
	}
	for _, list := range [][]Position{c.Write, c.Read} {
		if first := slices.IndexFunc(list, repeats); first >= 0 && slices.ContainsFunc(list[first+1:], repeats) {
			return fmt.Errorf("only one position of write, and one of read, may repeat")
		}
	}
	return nil
}

func repeats(p Position) bool { return p.Repeats }

// MayRead reports whether a user may read and watch a key.
func (r *Rules) MayRead(user *object.User, key object.Key) bool {
	for i := range r.Reads {
		m := match{user: user}
		if rule := &r.Reads[i]; hasClaims(user, rule.Claims) && m.fits(&rule.Pattern, key) {
			return true
		}
	}
	return false
}

// KeySet has a bit for each position in Operation.Keys.
type KeySet uint16

// Has reports whether the key at a position is in the set.
func (s KeySet) Has(position int) bool { return s&(1<<position) != 0 }

// MayCall reports whether op.User may make a call, by the first rule that fits it.
func (r *Rules) MayCall(op *object.Operation) (grant Grant, allowed bool) {
	for i := range r.Calls {
		rule := &r.Calls[i]
		if rule.Function != op.Call.Function || !hasClaims(op.User, rule.Claims) {
			continue
		}
		m := match{user: op.User}
		written, writesFit := m.fitsList(rule.Write, op.Keys[:op.Writes])
		read, readsFit := m.fitsList(rule.Read, op.Named()[op.Writes:])
		if writesFit && readsFit {
			return Grant{MustExist: written | read<<op.Writes, rule: rule, match: m}, true
		}
	}
	return Grant{}, false
}

func (m *match) fitsList(positions []Position, keys []object.Key) (mustExist KeySet, fit bool) {
	extra := len(keys) - len(positions)
	if extra < 0 || extra > 0 && !slices.ContainsFunc(positions, repeats) {
		return 0, false
	}
	next := 0
	for i := range positions {
		p, count := &positions[i], 1
		if p.Repeats {
			count += extra
		}
		for range count {
			if !m.fits(&p.Pattern, keys[next]) {
				return 0, false
			}
			if p.leavesChoice() && !p.MayBeAbsent {
				mustExist |= 1 << next
			}
			next++
		}
	}
	return mustExist, true
}

func hasClaims(user *object.User, wanted []object.Claim) bool {
	for _, claim := range wanted {
		if user.Claim(claim.Name) != claim.Value {
			return false
		}
	}
	return true
}

// Explain says why MayCall is false, in words that show nothing but the rules.
func (r *Rules) Explain(op *object.Operation) string {
	name := op.Call.Module + "." + op.Call.Function
	var shapes []string
	for i := range r.Calls {
		if rule := &r.Calls[i]; rule.Function == op.Call.Function && hasClaims(op.User, rule.Claims) {
			shapes = append(shapes, fmt.Sprintf("write %s and read %s", describe(rule.Write), describe(rule.Read)))
		}
	}
	if len(shapes) == 0 {
		return "no rule lets this user call " + name
	}
	return fmt.Sprintf("this user, whose {sub} is %s, may call %s only to %s", op.User.Subject, name, strings.Join(shapes, ", or to "))
}

func describe(positions []Position) string {
	var patterns []string
	for _, p := range positions {
		if p.Repeats {
			patterns = append(patterns, "many("+p.source+")")
		} else {
			patterns = append(patterns, p.source)
		}
	}
	return "[" + strings.Join(patterns, ", ") + "]"
}
