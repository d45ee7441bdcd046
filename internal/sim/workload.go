package sim

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/world"
)

// workload makes operations on objects whose values are whole numbers, some of them padded.
type workload struct {
	Load
	cluster *Cluster
	rng     rng
	regions []world.Region
	origins []*Machine // if set, clients use no others

	// keys are used again and again. Those under keep/ are never deleted, so that
	// a listing has something that it must show.
	keys []object.Key
	// seen has the latest version heard of, which conditions then guess at.
	seen    map[object.Key]object.Version
	serial  int // makes values and fresh keys unique
	deploys deploys
}

const keepPrefix = "keep/"

func newWorkload(c *Cluster, plan Plan) *workload {
	w := &workload{
		Load: plan.Load, cluster: c, rng: newRng(plan.Seed, clientStream),
		regions: world.Regions()[:plan.Regions], seen: map[object.Key]object.Version{}, deploys: newDeploys(),
	}
	// Keys that share few regions meet in more operations.
	homes := w.regions[:w.rng.count(1, len(w.regions))]
	for range w.Keys {
		w.keys = append(w.keys, w.newKey(pick(w.rng, keepPrefix, "temp/"), homes))
	}
	return w
}

func (w *workload) newKey(prefix string, homes []world.Region) object.Key {
	w.serial++
	key := prefix + strconv.Itoa(w.serial)
	if w.rng.chance(0.75) {
		key += "@" + pick(w.rng, homes...).Name
	}
	return object.Key(key)
}

// keyBeside makes a name that has never been used, in the same bucket as a key.
func (w *workload) keyBeside(key object.Key) object.Key {
	for {
		w.serial++
		fresh := object.Key("fresh/" + strconv.Itoa(w.serial))
		if key.Region() != "" {
			fresh += object.Key("@" + key.Region())
		}
		if fresh.Bucket() == key.Bucket() {
			return fresh
		}
	}
}

func (w *workload) newNumber() []byte {
	w.serial++
	return strconv.AppendInt(nil, int64(w.serial), 10)
}

// newValue may put text on both sides of its number. A log has only what has changed in a
// value, so the texts of two values often begin and end alike.
func (w *workload) newValue() []byte {
	if w.Padding == 0 || w.rng.chance(0.2) {
		return w.newNumber()
	}
	text := func() []byte {
		const letters = "abcdefghijklmnopqrstuvwxyz"
		size := pick(w.rng, 0, 40, w.Padding, w.rng.IntN(w.Padding))
		return bytes.Repeat([]byte(letters), size/len(letters)+1)[:size]
	}
	return slices.Concat([]byte(`["`), text(), []byte(`",`), w.newNumber(), []byte(`,"`), text(), []byte(`"]`))
}

func (w *workload) key() object.Key {
	if w.rng.chance(w.Hot) {
		return w.keys[w.rng.IntN(2)]
	}
	return pick(w.rng, w.keys...)
}

// company draws further keys to go with a first one.
func (w *workload) company(first object.Key) []object.Key {
	keys := []object.Key{first}
	for range w.rng.IntN(w.Width) {
		key := w.key()
		for try := 0; try < 4 && key.Region() != first.Region() && w.rng.chance(w.Local); try++ {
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
		return pick(w.rng, w.origins...)
	}
	if w.rng.chance(w.Local) {
		return w.originIn(key.Region())
	}
	return pick(w.rng, w.cluster.machines...)
}

// originIn draws a machine of a region, or any if that has none.
func (w *workload) originIn(region string) *Machine {
	if near := w.cluster.In(region); len(near) > 0 {
		return pick(w.rng, near...)
	}
	return pick(w.rng, w.cluster.machines...)
}

// operation draws a transaction or a call with a given first key.
func (w *workload) operation(first object.Key) *object.Operation {
	return w.operationOn(w.newID(), w.company(first))
}

func (w *workload) operationOn(id object.OpID, keys []object.Key) *object.Operation {
	op := &object.Operation{ID: id, Epoch: w.cluster.atlas.Epoch(), Keys: keys}
	op.Writes = uint8(w.rng.count(1, len(op.Keys)))
	switch n := w.rng.IntN(10); {
	case n < 3:
		op.Call = &object.Call{Module: module, Function: w.deploys.in(w.cluster.atlas).add, Args: w.newNumber()}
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
		if w.rng.chance(0.15) {
			txn.If = append(txn.If, pick(w.rng,
				object.Condition{Key: at, Version: w.seen[key]}, object.Condition{Key: at}, object.Condition{Key: at, Exists: true}))
		}
		if at >= op.Writes || w.rng.chance(0.5) {
			txn.Get = append(txn.Get, at)
		}
		switch {
		case at >= op.Writes:
		case !kept(key) && w.rng.chance(0.3):
			txn.Put = append(txn.Put, object.Put{Key: at})
		default:
			txn.Put = append(txn.Put, object.Put{Key: at, Value: w.newValue()})
		}
	}
	return txn
}

// put makes an operation that does nothing but write or delete one key.
func (w *workload) put(key object.Key, value []byte) *object.Operation {
	op := w.cluster.Write(map[object.Key]string{key: string(value)})
	op.ID = w.newID()
	return op
}
