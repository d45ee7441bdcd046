package shelf

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// index is the one hash table of a state. It leads from a key to the positions of its unpacked object and of its forward.
//
// A busy holder mostly waits for memory. A visit asks whether its cart is here, adds it, drops its forward, finds it again and again,
// removes it, and leaves a new forward. Here all those steps share one cache line, where two of Go's maps would take four.
//
// It probes linearly. Invariants:
//   - len(cells) is a power of two, and at least half of them are empty.
//   - No empty cell lies between a cell's home and where it is.
type index struct {
	cells []cell
	count int
}

type cell struct {
	hash keyHash // 0 in an empty one
	at   int32
}

// keyHash is a key's hash in all but its two highest bits, which say what is kept under it.
type keyHash uint32

const (
	ofObject keyHash = 1 << (30 + iota)
	ofForward
)

// hashSeed keeps clients from choosing keys that collide. Nothing goes over an index in order, so it shows in no result.
var hashSeed = maphash.MakeSeed()

func hashOf(key object.Key, kind keyHash) keyHash {
	return keyHash(maphash.String(hashSeed, string(key)))>>2 | kind
}

const leastCells = 16

func newIndex() *index { return &index{cells: make([]cell, leastCells)} }

// candidates yields the positions that are kept under a hash. The caller must compare their keys.
func (x *index) candidates(hash keyHash) func(yield func(int32) bool) {
	return func(yield func(int32) bool) {
		mask := len(x.cells) - 1
		for i := int(hash) & mask; x.cells[i].hash != 0; i = (i + 1) & mask {
			if x.cells[i].hash == hash && !yield(x.cells[i].at) {
				return
			}
		}
	}
}

// seek returns the first cell like one, from a hash's home on. There must be one.
func (x *index) seek(hash keyHash, like cell) int {
	mask := len(x.cells) - 1
	i := int(hash) & mask
	for x.cells[i] != like {
		i = (i + 1) & mask
	}
	return i
}

func (x *index) add(c cell) {
	x.count++
	if 2*x.count > len(x.cells) {
		x.resize()
	}
	x.cells[x.seek(c.hash, cell{})] = c
}

// move changes the position that a cell leads to.
func (x *index) move(c cell, to int32) { x.cells[x.seek(c.hash, c)].at = to }

// remove closes the gap with those later cells whose homes are not beyond it.
func (x *index) remove(c cell) {
	mask, gap := len(x.cells)-1, x.seek(c.hash, c)
	for i := (gap + 1) & mask; x.cells[i].hash != 0; i = (i + 1) & mask {
		if (i-int(x.cells[i].hash))&mask >= (i-gap)&mask {
			x.cells[gap], gap = x.cells[i], i
		}
	}
	x.cells[gap] = cell{}
	x.count--
	if tooRoomy(4*x.count, len(x.cells)) {
		x.resize()
	}
}

func (x *index) resize() {
	old := x.cells
	x.cells = make([]cell, max(1<<bits.Len(uint(2*x.count)), leastCells))
	for _, c := range old {
		if c.hash != 0 {
			x.cells[x.seek(c.hash, cell{})] = c
		}
	}
}

func (x *index) clone() *index { return &index{slices.Clone(x.cells), x.count} }

// tooRoomy reports whether a table should give back the room that a burst has needed.
func tooRoomy(length, most int) bool { return most > 1024+4*length }
