package procedure

import (
	"cmp"

	"go.starlark.net/starlark"
)

// Starlark's hashes of integers and short strings are predictable, so a caller can put all the keys of a dict
// into one chain, or even give them one hash. To tell such keys from honest ones, the meter hashes each itself.
//
// That rests on how Starlark makes a dict: it has a power of two of chains, at least one for every 6.5 keys,
// and picks one by a hash's low bits. So in a dict of over smallDict keys, those of one chain are of one class.
const (
	classes   = 128
	smallDict = classes / 2 * 13 / 2
	// shortestSeeded is the length from which a string's hash cannot be predicted, and differs between processes.
	shortestSeeded = 12
	// probesPerStep is how many keys of a chain a lookup passes in one step, if their hashes differ from its own.
	probesPerStep = 64
)

// census counts the different keys that a call has used, whatever their dicts. It leaves out
// those that take one step to hash, for as long as no dict has probesPerStep keys.
type census struct {
	twins   map[uint32][]starlark.Value // by their hash
	inClass [classes]int32
	fullest int // the largest of those
	// unclassed are the keys that may be of any class. A tuple's can differ between processes, and a price must not.
	unclassed int
}

func (c *census) add(key starlark.Value, hash uint32) {
	if c.twins == nil {
		c.twins = map[uint32][]starlark.Value{}
	}
	c.twins[hash] = append(c.twins[hash], key)
	switch key.(type) {
	case starlark.String, starlark.Int:
		if starlark.Len(key) < shortestSeeded {
			c.inClass[hash%classes]++
			c.fullest = max(c.fullest, int(c.inClass[hash%classes]))
		}
	default:
		c.unclassed++
	}
}

// chain bounds the keys that share a chain in any dict.
func (m *meter) chain() int {
	return max(m.inherited, min(m.widest, max(smallDict, m.keys.fullest+m.keys.unclassed)))
}

// key pays for hashing v and looking for it in a dict.
func (m *meter) key(v starlark.Value) error {
	before := m.thread.Steps
	if err := m.payHash(v); err != nil {
		return err
	}
	return m.payLookup(v, int(m.thread.Steps-before))
}

func (m *meter) payHash(v starlark.Value) error {
	switch v := v.(type) {
	case starlark.String:
		if len(v) > maxDetailBytes { // an error quotes it in full, and copies that
			return m.payCopies(3*worstQuoting, len(v))
		}
		return m.pay(1 + len(v)/(8*bytesPerStep))
	case starlark.Int:
		if n, ok := v.Int64(); ok && n == int64(int32(n)) {
			return m.pay(1)
		}
	}
	return m.deep(v)
}

// payLookup pays for a walk along the chain of a key, which took some steps to hash, and for
// comparing it with all others that have its hash.
func (m *meter) payLookup(key starlark.Value, steps int) error {
	chain := m.chain()
	if steps == 1 && chain < probesPerStep {
		return nil
	}
	hash, err := key.Hash()
	if err != nil {
		return nil // the dict will refuse it
	}
	// Long strings have other hashes in each process, so a twin by chance must cost nothing.
	const byChance, stepsToCount = 2, 4
	twins := m.keys.twins[hash]
	if err := cmp.Or(m.pay(stepsToCount+chain/probesPerStep), m.payEach(len(twins)-byChance, steps)); err != nil {
		return err
	}
	for _, twin := range twins {
		if same, _ := starlark.Equal(key, twin); same {
			return nil
		}
	}
	m.keys.add(key, hash)
	return nil
}
