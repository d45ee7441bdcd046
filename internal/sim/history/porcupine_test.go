package history

import (
	"maps"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/halden-market/fletch/internal/core/object"
)

// CrossCheck asks Porcupine whether a history is strictly serializable. It
// shares none of Check's reasoning and takes exponential time, so it suits a few
// dozen overlapping operations with small versions. After the time limit, where
// 0 is none, it answers porcupine.Unknown.
func CrossCheck(records []Record, options Options, limit time.Duration) porcupine.CheckResult {
	h := Pack(records, options)
	if !h.report.OK() {
		return porcupine.Illegal
	}
	var ops []operation
	for i := range h.ops {
		ops = append(ops, *h.decode(&h.ops[i]))
	}
	m := model{options: options}
	calls := make([]porcupine.Operation, len(ops))
	for i := range ops {
		calls[i] = porcupine.Operation{Input: &ops[i], Call: int64(ops[i].sent), Return: int64(ops[i].deadline)}
		m.ceiling = max(m.ceiling, ops[i].highestVersion()+1)
	}
	spec := porcupine.NondeterministicModel{
		Init:  func() []any { return []any{modelState{}} },
		Step:  func(state, input, _ any) []any { return m.step(state.(modelState), input.(*operation)) },
		Equal: func(a, b any) bool { return maps.Equal(a.(modelState), b.(modelState)) },
	}
	return porcupine.CheckOperationsTimeout(spec.ToModel(), calls, limit)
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
func (m *model) step(state modelState, op *operation) []any {
	values := make([]object.Value, len(op.Keys))
	for i, key := range op.Keys {
		values[i] = state[key].visible()
	}
	effects := evaluate(op.Operation, values, m.options.Call)
	if op.outcome != nil && !sameVerdict(op.outcome, &effects.Outcome) {
		return nil
	}
	states := []modelState{state}
	for _, put := range effects.Puts {
		states = m.put(states, op, put)
	}
	var legal []any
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
