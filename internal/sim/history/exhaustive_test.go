package history

import (
	"fmt"
	"maps"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// serializable tries every order that real time allows, and reports whether one of
// them explains the history. It shares none of Check's reasoning and takes exponential
// time, so it suits a few dozen operations with small versions.
func serializable(records []Record, options Options) bool {
	h := Pack(records, options)
	if !h.report.OK() {
		return false
	}
	m := model{options: options}
	var ops []*operation
	for i := range h.ops {
		op := *h.decode(&h.ops[i])
		ops = append(ops, &op)
		m.ceiling = max(m.ceiling, op.highestVersion()+1)
	}
	return m.explains(modelState{}, ops, map[string]bool{})
}

// explains reports whether the remaining operations can follow a state in some order.
func (m *model) explains(state modelState, remaining []*operation, tried map[string]bool) bool {
	if len(remaining) == 0 {
		return true
	}
	position, firstDeadline := fmt.Sprintf("%#v", state), never
	for _, op := range remaining {
		position += fmt.Sprintf(" %p", op)
		firstDeadline = min(firstDeadline, op.deadline)
	}
	if tried[position] {
		return false
	}
	tried[position] = true
	for i, op := range remaining {
		if op.sent > firstDeadline {
			continue
		}
		rest := slices.Concat(remaining[:i], remaining[i+1:])
		for _, next := range m.step(state, op) {
			if m.explains(next, rest, tried) {
				return true
			}
		}
	}
	return false
}

// model is the whole store as one sequential object.
type model struct {
	options Options
	ceiling object.Version // above every version in the history
}

type modelState map[object.Key]modelObject

type modelObject struct {
	value   string // empty when absent
	version object.Version
}

func (o modelObject) visible() object.Value {
	return (&object.Object{Value: []byte(o.value), Version: o.version}).Visible()
}

// step returns the states that an operation can lead to. One of unknown outcome
// that never happened is placed after all others, where it does no harm.
func (m *model) step(state modelState, op *operation) []modelState {
	values := make([]object.Value, len(op.Keys))
	for i, key := range op.Keys {
		values[i] = state[key].visible()
	}
	effects := evaluate(op, values, m.options.Call)
	if op.outcome != nil && !sameVerdict(op.outcome, &effects.Outcome) {
		return nil
	}
	states := []modelState{state}
	for _, put := range effects.Puts {
		states = m.put(states, op, put)
	}
	var legal []modelState
	for _, next := range states {
		if op.outcome == nil || next.agrees(op) {
			legal = append(legal, next)
		}
	}
	return legal
}

func (m *model) put(states []modelState, op *operation, put object.Put) []modelState {
	key := op.Keys[put.Key]
	var all []modelState
	for _, state := range states {
		old := state[key]
		first, last := old.version+1, old.version+1
		switch {
		case old.value != "":
		case len(put.Value) == 0:
			first, last = old.version, old.version
		case op.outcome != nil:
			first = max(first, op.version(int(put.Key)))
			last = first
		default:
			last = max(first, m.ceiling)
		}
		for version := first; version <= last; version++ {
			next := maps.Clone(state)
			next[key] = modelObject{string(put.Value), version}
			all = append(all, next)
		}
	}
	return all
}

func (s modelState) agrees(op *operation) bool {
	for i, key := range op.Keys {
		if s[key].visible().Version != op.version(i) {
			return false
		}
	}
	return true
}

func (op *operation) highestVersion() object.Version {
	var highest object.Version
	for i, key := range op.Keys {
		versions := op.appendVersionsBefore(nil, key)
		if op.outcome != nil {
			versions = append(versions, op.version(i))
		}
		for _, version := range versions {
			highest = max(highest, version)
		}
	}
	return highest
}
