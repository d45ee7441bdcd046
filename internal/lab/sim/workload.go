package sim

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/world"
)

// workload makes operations on objects whose values are whole numbers.
type workload struct {
	Load
	cluster *Cluster
	dice    dice
	regions []world.Region
	origins []*Machine // if set, clients use no others

	// keys are used again and again. Those under keep/ are never deleted, so that
	// a listing has something that it must show.
	keys []object.Key
	// seen has the latest version heard of, which conditions then guess at.
	seen   map[object.Key]object.Version
	serial int // makes values and fresh keys unique
}

const keepPrefix = "keep/"

func newWorkload(c *Cluster, plan Plan) *workload {
	w := &workload{
		Load: plan.Load, cluster: c, dice: newDice(plan.Seed, clientStream),
		regions: world.Regions()[:plan.Regions], seen: map[object.Key]object.Version{},
	}
	// Keys that share few regions meet in more operations.
	homes := w.regions[:w.dice.count(1, len(w.regions))]
	for range w.Keys {
		w.keys = append(w.keys, w.newKey(pick(w.dice, keepPrefix, "temp/"), homes))
	}
	return w
}

func (w *workload) newKey(prefix string, homes []world.Region) object.Key {
	w.serial++
	key := prefix + strconv.Itoa(w.serial)
	if w.dice.chance(0.75) {
		key += "@" + pick(w.dice, homes...).Name
	}
	return object.Key(key)
}

func (w *workload) newValue() []byte {
	w.serial++
	return strconv.AppendInt(nil, int64(w.serial), 10)
}

func (w *workload) key() object.Key {
	if w.dice.chance(w.Hot) {
		return w.keys[w.dice.IntN(2)]
	}
	return pick(w.dice, w.keys...)
}

// company draws further keys to go with a first one.
func (w *workload) company(first object.Key) []object.Key {
	keys := []object.Key{first}
	for range w.dice.IntN(w.Width) {
		key := w.key()
		for try := 0; try < 4 && key.Region() != first.Region() && w.dice.chance(w.Local); try++ {
			key = w.key()
		}
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// origin draws the machine that a client tries first.
func (w *workload) origin(key object.Key) *Machine {
	if w.origins != nil {
		return pick(w.dice, w.origins...)
	}
	if w.dice.chance(w.Local) {
		if near := w.cluster.In(key.Region()); len(near) > 0 {
			return pick(w.dice, near...)
		}
	}
	return pick(w.dice, w.cluster.machines...)
}

// operation draws a transaction or a call with a given first key.
func (w *workload) operation(first object.Key) *object.Operation {
	op := &object.Operation{ID: w.cluster.NewID(), Keys: w.company(first)}
	op.Writes = uint8(w.dice.count(1, len(op.Keys)))
	switch n := w.dice.IntN(10); {
	case n < 3:
		op.Call = &object.Call{Module: module, Function: "add", Args: w.newValue()}
	case n < 5:
		op.Call = &object.Call{Module: module, Function: "spread", Args: strconv.AppendInt(nil, int64(op.Writes), 10)}
	case n < 6:
		op.Writes = 0
		fallthrough
	default:
		op.Txn = w.txn(op)
	}
	return op
}

func (w *workload) txn(op *object.Operation) *object.Txn {
	txn := &object.Txn{}
	for i, key := range op.Keys {
		at := uint8(i)
		if w.dice.chance(0.15) {
			txn.If = append(txn.If, pick(w.dice,
				object.Condition{Key: at, Version: w.seen[key]}, object.Condition{Key: at}, object.Condition{Key: at, Exists: true}))
		}
		if at >= op.Writes || w.dice.chance(0.5) {
			txn.Get = append(txn.Get, at)
		}
		switch {
		case at >= op.Writes:
		case !kept(key) && w.dice.chance(0.3):
			txn.Put = append(txn.Put, object.Put{Key: at})
		default:
			txn.Put = append(txn.Put, object.Put{Key: at, Value: w.newValue()})
		}
	}
	return txn
}

// put makes an operation that does nothing but write or delete one key.
func (w *workload) put(key object.Key, value []byte) *object.Operation {
	return w.cluster.Write(map[object.Key]string{key: string(value)})
}

const module = "sums"

// source has the procedures. Each edition differs only in a comment, so a
// deploy amid the faults changes no answer.
func source(edition int) string {
	return fmt.Sprintf(`# Edition %d

def add(objects, amount):
    total = amount
    for o in objects:
        total += o.value or 0
    objects[0].value = (objects[0].value or 0) + 1 + total %% 1000
    return total

def spread(objects, writes):
    if objects[0].value == None or objects[0].value %% 5 == 0:
        reject("nothing to spread")
    for o in objects[:writes]:
        if o.value != None:
            o.value += 1
    return objects[-1].version
`, edition)
}

// call is a model of the procedures for the checker, which so shares no code
// with the interpreter.
func call(op *object.Operation, values []object.Value) (effects object.Effects) {
	number := func(json []byte) int64 {
		n, _ := strconv.ParseInt(string(json), 10, 64)
		return n
	}
	put := func(i int, n int64) {
		effects.Puts = append(effects.Puts, object.Put{Key: uint8(i), Value: strconv.AppendInt(nil, n, 10)})
	}
	first := number(values[0].JSON)
	switch {
	case op.Call.Function == "add":
		total := number(op.Call.Args)
		for _, v := range values {
			total += number(v.JSON)
		}
		put(0, first+1+total%1000)
		effects.Outcome.Result = strconv.AppendInt(nil, total, 10)
	case first%5 == 0:
		effects.Outcome.Status = object.Rejected
	default:
		for i, v := range values[:op.Writes] {
			if v.Version != 0 {
				put(i, number(v.JSON)+1)
			}
		}
		effects.Outcome.Result = strconv.AppendUint(nil, uint64(values[len(values)-1].Version), 10)
	}
	return effects
}
