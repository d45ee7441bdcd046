package history

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"strconv"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// Here the store itself makes a mistake, so all later answers agree with it. The verdict is compared with
// an oracle's that, unlike serializable, shares nothing with the checker: not Pack, Merge or testCall.
// To keep it that simple, every key is created first, none is deleted, and "add" is the only call.

type cells map[object.Key]struct{ version, value int }

// run is what a correct store does.
func (c cells) run(op *object.Operation) (next cells, outcome object.Outcome) {
	if op.Call == nil {
		cell := c[op.Keys[0]]
		return c, object.Outcome{Got: []object.Value{{Version: object.Version(cell.version), JSON: text(cell.value)}}}
	}
	arg, _ := strconv.Atoi(string(op.Call.Args))
	sum := 0
	for _, key := range op.Keys {
		sum += c[key].value
	}
	next = maps.Clone(c)
	for i, key := range op.Keys {
		cell := c[key]
		if i < int(op.Writes) {
			cell.version++
			cell.value = (sum + arg + i) % 1000
		}
		next[key] = cell
		outcome.Versions = append(outcome.Versions, object.Version(cell.version))
	}
	outcome.Result = text(sum)
	return next, outcome
}

// sighting is an operation as its client saw it. Without an answer, it was answered never.
type sighting struct {
	op             *object.Operation
	outcome        object.Outcome
	sent, answered time.Duration
}

// oracle tries every order of some sightings that their times allow.
type oracle struct {
	sightings []sighting
	tried     map[string]bool
}

// explains goes on from the state after the sightings whose bits are set in done.
func (o *oracle) explains(state cells, done uint) bool {
	firstAnswer := never
	for i, s := range o.sightings {
		if done&(1<<i) == 0 {
			firstAnswer = min(firstAnswer, s.answered)
		}
	}
	position := fmt.Sprint(done, state)
	if firstAnswer == never || o.tried[position] {
		return firstAnswer == never
	}
	o.tried[position] = true
	for i, s := range o.sightings {
		if done&(1<<i) != 0 || s.sent > firstAnswer {
			continue
		}
		next, outcome := state.run(s.op)
		fits := s.answered == never || reflect.DeepEqual(outcome, s.outcome)
		if fits && o.explains(next, done|1<<i) {
			return true
		}
	}
	return false
}

// storeStep is one operation in a store, which a mistake may change.
type storeStep struct {
	sighting
	old, before, after cells // old is any earlier state
	refused            bool
}

var mistakes = map[string]func(s *storeStep){
	"none":             func(*storeStep) {},
	"lost write":       func(s *storeStep) { s.after = s.before },
	"applied twice":    func(s *storeStep) { s.after, _ = s.after.run(s.op) },
	"stale answer":     func(s *storeStep) { _, s.outcome = s.old.run(s.op) },
	"rollback":         func(s *storeStep) { s.after, s.outcome = s.old.run(s.op) },
	"refused, but ran": func(s *storeStep) { s.refused = true },
	"ran after answer": func(s *storeStep) { s.sent, s.answered = s.sent-60*time.Millisecond, s.sent-50*time.Millisecond },
	"ran before asking": func(s *storeStep) {
		s.sent, s.answered = s.answered+50*time.Millisecond, s.answered+60*time.Millisecond
	},
	"torn write": func(s *storeStep) {
		key := s.op.Keys[max(s.op.Writes, 1)-1]
		s.after = maps.Clone(s.after)
		s.after[key] = s.before[key]
	},
	"one stale key": func(s *storeStep) {
		key, view := s.op.Keys[len(s.op.Keys)-1], maps.Clone(s.before)
		view[key] = s.old[key]
		s.after, s.outcome = view.run(s.op)
		if int(s.op.Writes) < len(s.op.Keys) {
			s.after[key] = s.before[key]
		}
	},
}

// faultyStore plays a few operations, and makes its mistake in one of them.
type faultyStore struct {
	rng     *rand.Rand
	states  []cells // oldest first
	records []Record
	oracle
	// unknown is the percentage of calls without an answer, and span the most milliseconds on each side of an operation.
	keys, unknown, span, largestArg int
}

func playFaultyStore(rng *rand.Rand, mistake func(*storeStep)) *faultyStore {
	f := &faultyStore{
		rng: rng, states: []cells{{}}, oracle: oracle{tried: map[string]bool{}},
		keys: 1 + rng.IntN(3), unknown: rng.IntN(60), span: 1 + rng.IntN(30), largestArg: []int{2, 999}[rng.IntN(2)],
	}
	for k := range f.keys {
		f.records = append(f.records, put(0, 1, keyName(k), 1, "0"))
		f.states[0][keyName(k)] = struct{ version, value int }{version: 1}
	}
	count := 4 + rng.IntN(9)
	wrong := rng.IntN(count)
	for i := range count {
		s := f.step(f.request(), time.Second+time.Duration(i)*10*time.Millisecond)
		if i == wrong {
			mistake(s)
		}
		f.record(s, i == wrong)
	}
	for k := range f.keys {
		f.record(f.step(&object.Operation{Keys: []object.Key{keyName(k)}}, time.Minute), false)
	}
	return f
}

func (f *faultyStore) request() *object.Operation {
	op := &object.Operation{}
	for _, k := range f.rng.Perm(f.keys)[:1+f.rng.IntN(f.keys)] {
		op.Keys = append(op.Keys, keyName(k))
	}
	if f.rng.IntN(10) < 3 {
		op.Keys = op.Keys[:1]
		return op
	}
	op.ID = object.NewOpID(5, f.rng.Uint64(), f.rng.Uint64())
	op.Writes = uint8(1 + f.rng.IntN(len(op.Keys)))
	op.Call = &object.Call{Module: "test", Function: "add", Args: text(f.rng.IntN(f.largestArg + 1))}
	return op
}

func (f *faultyStore) step(op *object.Operation, at time.Duration) *storeStep {
	way := func() time.Duration { return time.Duration(f.rng.IntN(f.span)) * time.Millisecond }
	s := &storeStep{sighting: sighting{op: op, sent: at - way(), answered: at + way()}, old: f.states[f.rng.IntN(len(f.states))], before: f.states[len(f.states)-1]}
	s.after, s.outcome = s.before.run(op)
	return s
}

// record decides what the client learns. Unless it must run, a call without an answer may not have.
func (f *faultyStore) record(s *storeStep, mustRun bool) {
	r := Begin(s.op, s.sent)
	switch {
	case s.refused:
		r.Refuse(object.Unavailable)
	case s.op.Call != nil && f.rng.IntN(100) < f.unknown:
		s.answered = never
		if !mustRun && f.rng.IntN(2) == 0 {
			s.after = s.before
		}
	case s.op.Call != nil && f.rng.IntN(5) == 0: // only a retry is answered
		f.records = append(f.records, r)
		r = Begin(s.op, s.answered+time.Second)
		s.answered += 2 * time.Second
		r.Answer(s.outcome, s.answered)
	default:
		r.Answer(s.outcome, s.answered)
	}
	if !s.refused {
		f.sightings = append(f.sightings, s.sighting)
	}
	if f.rng.IntN(2) == 0 {
		r.Shrink()
	}
	f.records = append(f.records, r)
	f.states = append(f.states, s.after)
}

// check deals the records to several parts, as the lab's generators have them.
func (f *faultyStore) check(options Options) *Report {
	parts := []*Part{NewPart(options), NewPart(options), NewPart(options)}
	for _, i := range f.rng.Perm(len(f.records)) {
		parts[f.rng.IntN(len(parts))].Add(&f.records[i])
	}
	return Merge(parts...).Check()
}

func TestAgreesWithAnOracleOnAStoreThatMakesAMistake(t *testing.T) {
	for name, mistake := range mistakes {
		t.Run(name, func(t *testing.T) {
			histories, illegal := *crossChecks/len(mistakes)/2, 0
			for seed := range uint64(histories) {
				f := playFaultyStore(rand.New(rand.NewPCG(seed, 4)), mistake)
				legal := f.explains(f.states[0], 0)
				for _, update := range []bool{false, true} {
					if report := f.check(Options{Call: testCall, CallsUpdate: update}); report.OK() != legal {
						t.Fatalf("seed %d: the oracle says %v, and Check %v", seed, legal, report.Violations)
					}
				}
				if !legal {
					illegal++
				}
			}
			// A mistake can leave a history legal, when nobody sees its effect.
			if name == "none" && illegal > 0 || name != "none" && illegal < histories/10 {
				t.Errorf("%d of %d histories are illegal", illegal, histories)
			}
		})
	}
}
