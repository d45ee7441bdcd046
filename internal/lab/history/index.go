package history

import (
	"cmp"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/halden-market/fletch/internal/object"
)

// Operations and keys go by small numbers, and their lists share a few flat
// slices, which keeps tens of millions of them cheap.
type (
	opNum  int32
	keyNum int32
)

// index is a history sorted for checking. It does not change once built.
type index struct {
	ops        []operation // in the order sent
	byDeadline []opNum     // those of known outcome

	names []object.Key
	// The keys of operation o are opKeys[opStart[o]:opStart[o+1]].
	opKeys  []keyNum
	opStart []int32
	// List l of key k is touches[listStart[lists*k+l]:listStart[lists*k+l+1]].
	touches   []touch
	listStart []int32
}

// touch is one operation's use of one key.
type touch struct {
	version object.Version // afterwards
	op      opNum
	role    role
}

// list names one of the three lists in which a key has its touches. Each is
// sorted by version, and then in the order sent.
type list int

const (
	unknown list = iota // by operations of unknown outcome
	absent              // that left the key absent
	present             // that left it with a version
	lists
)

func newIndex(ops []operation) *index {
	slices.SortFunc(ops, func(a, b operation) int { return cmp.Compare(a.sent, b.sent) })
	x := &index{ops: ops}
	x.sortByDeadline()
	x.numberKeys()
	x.listTouches()
	return x
}

func (x *index) sortByDeadline() {
	x.byDeadline = make([]opNum, 0, len(x.ops))
	for o := range x.ops {
		if x.ops[o].outcome != nil {
			x.byDeadline = append(x.byDeadline, opNum(o))
		}
	}
	slices.SortFunc(x.byDeadline, x.compareDeadlines)
}

func (x *index) compareDeadlines(a, b opNum) int {
	return cmp.Or(cmp.Compare(x.ops[a].deadline, x.ops[b].deadline), cmp.Compare(a, b))
}

func (x *index) numberKeys() {
	numbers := map[object.Key]keyNum{}
	x.opStart = make([]int32, len(x.ops)+1)
	x.opKeys = make([]keyNum, 0, 2*len(x.ops))
	for o := range x.ops {
		for _, name := range x.ops[o].Keys {
			k, seen := numbers[name]
			if !seen {
				k = keyNum(len(x.names))
				numbers[name], x.names = k, append(x.names, name)
			}
			x.opKeys = append(x.opKeys, k)
		}
		x.opStart[o+1] = int32(len(x.opKeys))
	}
}

func (x *index) listTouches() {
	x.listStart = make([]int32, int(lists)*len(x.names)+1)
	for slot := range x.allTouches() {
		x.listStart[slot+1]++
	}
	accumulate(x.listStart)
	x.touches = make([]touch, len(x.opKeys))
	next := slices.Clone(x.listStart)
	for slot, t := range x.allTouches() {
		x.touches[next[slot]] = t
		next[slot]++
	}
	inParallel(len(x.names), 1024, func(k int) {
		slices.SortFunc(x.list(keyNum(k), present), func(a, b touch) int {
			return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.op, b.op))
		})
	})
}

// allTouches yields every touch with the slot of its list in listStart.
func (x *index) allTouches() iter.Seq2[int, touch] {
	return func(yield func(int, touch) bool) {
		for o := range x.ops {
			op := &x.ops[o]
			for i, k := range x.keys(opNum(o)) {
				t, l := touch{op: opNum(o), role: op.role(i)}, unknown
				if op.outcome != nil {
					if t.version, l = op.version(i), present; t.version == 0 {
						l = absent
					}
				}
				if !yield(slot(k, l), t) {
					return
				}
			}
		}
	}
}

func slot(k keyNum, l list) int { return int(lists)*int(k) + int(l) }

func (x *index) keys(o opNum) []keyNum { return x.opKeys[x.opStart[o]:x.opStart[o+1]] }

func (x *index) list(k keyNum, l list) []touch {
	return x.touches[x.listStart[slot(k, l)]:x.listStart[slot(k, l)+1]]
}

// groups yields the touches of a key that share a version, lowest first.
func (x *index) groups(k keyNum) iter.Seq[[]touch] {
	return func(yield func([]touch) bool) {
		for rest := x.list(k, present); len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].version == rest[0].version {
				n++
			}
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// hasWriter reports whether some operation on a list may have changed the key.
func (x *index) hasWriter(k keyNum, l list) bool { return slices.ContainsFunc(x.list(k, l), changes) }

func changes(t touch) bool { return t.role != reads }

// accumulate turns counts into running totals.
func accumulate(counts []int32) {
	for i := 1; i < len(counts); i++ {
		counts[i] += counts[i-1]
	}
}

// inParallel calls do(0) to do(n-1), handing the cores batch calls at a time.
func inParallel(n, batch int, do func(i int)) {
	var next atomic.Int64
	work := func() {
		for {
			end := int(next.Add(int64(batch)))
			for i := end - batch; i < min(end, n); i++ {
				do(i)
			}
			if end >= n {
				return
			}
		}
	}
	var helpers sync.WaitGroup
	if n >= 4*batch {
		for range min(runtime.GOMAXPROCS(0), n/(2*batch)) - 1 {
			helpers.Go(work)
		}
	}
	work()
	helpers.Wait()
}
