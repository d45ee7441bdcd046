package procedure

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"go.starlark.net/starlark"
)

// unindexed is the most cells among which a dict looks for a key one by one.
const unindexed = 32

// isKey reports whether the shortcut's dicts can have a value as a key.
func (v value) isKey() bool { return noneKind <= v.kind() && v.kind() <= textKind }

// lookUp returns the place of a key among a dict's cells, or -1. It reports false if the call has stopped.
func (s *shortcut) lookUp(dict, key value) (at int, ok bool) {
	if !key.isKey() || key.kind() == textKind && key.length() > 4*bytesPerStep && !s.pay(key.length()/bytesPerStep) {
		return -1, false
	}
	entries := s.elements(dict)
	if len(entries) <= unindexed {
		return s.search(entries, key), true
	}
	if s.node(dict).buckets == 0 && !s.index(dict) {
		return -1, false
	}
	bucket := s.bucket(dict, key)
	if bucket == nil {
		return -1, false
	}
	return max(2*int(*bucket)-2, -1), true
}

func (s *shortcut) search(entries []value, key value) int {
	for at := 0; at < len(entries); at += 2 {
		if s.same(key, entries[at]) {
			return at
		}
	}
	return -1
}

// insert adds a key that a dict lacks, and reports false if the call has stopped.
func (s *shortcut) insert(dict, key, v value) bool {
	s.push(dict, key, v)
	if n := s.node(dict); n.used > n.buckets {
		n.buckets = 0
	} else if bucket := s.bucket(dict, key); bucket != nil {
		*bucket = n.used / 2
	}
	return s.pay(stepsPerEntry)
}

// admitKeys reports whether a dict that has been filled all at once has no key twice. A large one gets its index.
func (s *shortcut) admitKeys(dict value) bool {
	entries := s.elements(dict)
	if len(entries) > unindexed {
		return s.index(dict)
	}
	var seen uint64 // by digest and length
	for at := 0; at < len(entries); at += 2 {
		bit := uint64(1) << ((entries[at]>>digestShift + entries[at]>>lengthShift) % 64)
		if seen&bit != 0 && s.search(entries, entries[at]) != at {
			return false
		}
		seen |= bit
	}
	return true
}

// index gives a dict an index that is at most half full. It reports false if it finds a key twice, or if the call has stopped.
func (s *shortcut) index(dict value) bool {
	n, entries := s.node(dict), s.elements(dict)
	n.index, n.buckets = int32(len(s.buckets)), 1<<bits.Len32(uint32(n.used))
	s.buckets = append(s.buckets, make([]int32, n.buckets)...)
	steps := len(entries) / 2
	for at := 0; at < len(entries); at += 2 {
		bucket := s.bucket(dict, entries[at])
		if bucket == nil || *bucket != 0 {
			return false
		}
		*bucket = int32(at/2 + 1)
		if entries[at].kind() == textKind {
			steps += entries[at].length() / (4 * bytesPerStep)
		}
	}
	return s.pay(steps)
}

// bucket is that of a key in a dict's index, or the empty one that it would get. It is nil if the call has stopped.
//
// Keys that collide here do so in the interpreter too, which is left to decide on them: a long search runs out of steps.
func (s *shortcut) bucket(dict, key value) *int32 {
	const freeProbes = 4
	var hash uint32
	steps := 1
	switch {
	case key.kind() != textKind:
		hash, _ = s.export(key).Hash()
	case key.length() < shortestSeeded:
		hash, _ = starlark.String(s.string(key)).Hash()
	default: // the interpreter's differs between processes, and a price must not
		hash, steps = uint32(xxhash.Sum64String(s.string(key))), 1+key.length()/(4*bytesPerStep)
	}
	n := s.node(dict)
	for probes := uint32(1); probes < freeProbes || s.pay(steps); probes++ {
		bucket := &s.buckets[n.index+int32(hash)&(n.buckets-1)]
		if *bucket == 0 || s.same(key, s.cells[n.first+2**bucket-2]) {
			return bucket
		}
		hash += probes
	}
	return nil
}
