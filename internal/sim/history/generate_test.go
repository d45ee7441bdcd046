package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

var testOptions = Options{Call: testCall}

// testCall has procedures over numbers that make versions ambiguous in every way:
// they create, delete, leave keys alone and reject.
func testCall(_ object.Context, op *object.Operation, values []object.Value) object.Effects {
	number := func(text []byte) int { n, _ := strconv.Atoi(string(text)); return n }
	arg, sum := number(op.Call.Args), 0
	for _, v := range values {
		sum += number(v.JSON)
	}
	var effects object.Effects
	put := func(i uint8, value []byte) { effects.Puts = append(effects.Puts, object.Put{Key: i, Value: value}) }
	for i := range op.Writes {
		switch old := number(values[i].JSON); op.Call.Function {
		case "add":
			put(i, text((sum+arg+int(i))%1000))
			effects.Outcome.Result = text(sum)
		case "raise":
			if old < arg {
				put(i, text(arg))
			}
		case "drain":
			if sum%3 == 0 {
				return object.Effects{Outcome: object.Outcome{Status: object.Rejected}}
			}
			if i == 0 {
				put(i, nil)
			} else {
				put(i, text(sum%1000))
			}
		}
	}
	return effects
}

func text(n int) []byte { return strconv.AppendInt(nil, int64(n), 10) }

// trueOrder is a perfect hint, since the generator dates each ID by when it runs.
func trueOrder(id object.OpID) int { return int(id.Time()) }

// shape says what kind of legal history to make. Shares are in percent.
type shape struct {
	ops, keys        int
	overlap          int // an operation spans about this many others
	deletes, unknown int
	skew             time.Duration
	// updates keeps to the promise of Options.CallsUpdate. The history then starts with
	// the creation of each key, and is not shuffled.
	updates bool
}

// generator runs random operations one at a time, and widens each instant into
// an interval, so that its histories are legal by construction.
type generator struct {
	shape
	rng     *rand.Rand
	objects map[object.Key]object.Object
	now     time.Duration
	records []Record
}

func generate(seed uint64, s shape) []Record {
	g := generator{shape: s, rng: rand.New(rand.NewPCG(seed, 1)), objects: map[object.Key]object.Object{}}
	for k := 0; s.updates && k < s.keys; k++ {
		g.records = append(g.records, g.run(put(time.Duration(k), 0, keyName(k), 0, "0").Op))
	}
	if s.updates {
		g.now += time.Second
	}
	for range s.ops {
		g.now += time.Millisecond
		g.play(g.request())
	}
	g.now += time.Hour
	for k := range s.keys {
		g.records = append(g.records, g.run(object.Operation{Keys: []object.Key{keyName(k)}}))
	}
	if s.updates {
		return g.records
	}
	g.rng.Shuffle(len(g.records), func(i, j int) { g.records[i], g.records[j] = g.records[j], g.records[i] })
	return g.records
}

func keyName(k int) object.Key { return object.Key(fmt.Sprint("k", k)) }

func (g *generator) chance(percent int) bool { return g.rng.IntN(100) < percent }

func (g *generator) request() object.Operation {
	op := object.Operation{Keys: []object.Key{keyName(g.rng.IntN(g.keys))}}
	if g.chance(30) {
		return op
	}
	for range g.rng.IntN(3) {
		if key := keyName(g.rng.IntN(g.keys)); !slices.Contains(op.Keys, key) {
			op.Keys = append(op.Keys, key)
		}
	}
	op.ID = object.NewOpID(object.Millis(g.now.Milliseconds()), g.rng.Uint64(), g.rng.Uint64())
	op.Writes = uint8(1 + g.rng.IntN(len(op.Keys)))
	if g.chance(50) {
		op.Txn = g.txn(&op)
		return op
	}
	op.Call = &object.Call{Module: "test", Function: "add", Args: text(g.rng.IntN(1000))}
	if g.chance(g.deletes) {
		op.Call.Function = "drain"
	} else if !g.updates && g.chance(30) {
		op.Call.Function = "raise"
	}
	return op
}

func (g *generator) txn(op *object.Operation) *object.Txn {
	txn := &object.Txn{}
	for i, key := range op.Keys {
		if o := g.objects[key]; g.chance(20) {
			txn.If = append(txn.If, object.Condition{Key: uint8(i), Version: o.Visible().Version + object.Version(g.rng.IntN(4)/3)})
		}
		if g.chance(30) {
			txn.Get = append(txn.Get, uint8(i))
		}
	}
	for i := range op.Writes {
		put := object.Put{Key: i}
		if !g.chance(g.deletes) {
			put.Value = text(g.rng.IntN(1000))
		}
		txn.Put = append(txn.Put, put)
	}
	return txn
}

func (g *generator) play(op object.Operation) {
	r := Begin(&op, g.now-g.span())
	switch {
	case g.chance(3):
		r.Refuse(object.Overloaded)
	case g.chance(g.unknown):
		if g.chance(50) {
			r.Sent = g.run(op).Sent
		}
	default:
		r = g.run(op)
		if g.chance(50) {
			r.Shrink()
		}
		if op.Writes > 0 && g.chance(5) { // learned only by sending it again
			g.records = append(g.records, Begin(&op, r.Sent))
			r.Sent, r.Answered = g.now+time.Minute, g.now+2*time.Minute
		}
	}
	g.records = append(g.records, r)
}

// span is mostly short, and now and then as long as a failover makes it.
func (g *generator) span() time.Duration {
	span := time.Duration(g.rng.IntN(g.overlap+1)) * time.Millisecond
	if g.chance(3) {
		span *= 10
	}
	return span
}

func (g *generator) run(op object.Operation) Record {
	values := make([]object.Value, len(op.Keys))
	for i, key := range op.Keys {
		o := g.objects[key]
		values[i] = o.Visible()
	}
	effects := evaluate(&operation{Operation: &op}, values, testCall)
	for _, put := range effects.Puts {
		o := g.objects[op.Keys[put.Key]]
		if o.Exists() {
			o.Version++
		} else if len(put.Value) > 0 {
			o.Version += object.Version(1 + g.rng.IntN(3))
		}
		o.Value = put.Value
		g.objects[op.Keys[put.Key]] = o
	}
	offset := time.Duration(g.rng.Int64N(int64(g.skew) + 1))
	r := Begin(&op, g.now-g.span()+offset)
	if !r.IsRead() {
		for _, key := range op.Keys {
			o := g.objects[key]
			effects.Outcome.Versions = append(effects.Outcome.Versions, o.Visible().Version)
		}
	}
	r.Answer(effects.Outcome, g.now+g.span()+offset)
	return r
}
