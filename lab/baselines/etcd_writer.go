package baselines

import (
	"slices"
	"sync"

	"github.com/halden-market/fletch/internal/core/object"
)

// maxBatch is the most operations in one of etcd's transactions.
const maxBatch = 512

// writeQueue forms the application's writes into batches. A transaction on etcd is a comparison, so
// a key can be in only one at a time. The writes that wait for it meanwhile all share the next,
// which is how a hot key takes more than one write for each round trip. The queue only
// saves work: the comparisons keep the answers right.
//
// Invariants:
//   - busy has the keys of the batches under way.
//   - Writes that share a key leave in the order of their coming, so none starves.
type writeQueue struct {
	spacer spacer
	commit func([]*object.Operation) []object.Outcome

	mu      sync.Mutex
	waiting []queuedWrite
	busy    map[object.Key]bool
}

type queuedWrite struct {
	op      *object.Operation
	outcome chan object.Outcome
}

func newWriteQueue(commit func([]*object.Operation) []object.Outcome) *writeQueue {
	q := &writeQueue{commit: commit, busy: map[object.Key]bool{}}
	q.spacer.run = q.commitNext
	return q
}

func (q *writeQueue) do(op *object.Operation) object.Outcome {
	w := queuedWrite{op, make(chan object.Outcome, 1)}
	q.mu.Lock()
	q.waiting = append(q.waiting, w)
	q.mu.Unlock()
	q.spacer.wake()
	return <-w.outcome
}

func (q *writeQueue) commitNext() {
	writes := q.take()
	if len(writes) == 0 {
		return
	}
	if len(writes) == maxBatch {
		q.spacer.wake()
	}
	ops := make([]*object.Operation, len(writes))
	for i, w := range writes {
		ops[i] = w.op
	}
	outcomes := q.commit(ops)
	q.release(ops)
	q.spacer.wake()
	for i, w := range writes {
		w.outcome <- outcomes[i]
	}
}

// take removes the writes that can leave now.
func (q *writeQueue) take() (writes []queuedWrite) {
	q.mu.Lock()
	defer q.mu.Unlock()
	awaited := map[object.Key]bool{}
	blocked := func(key object.Key) bool { return q.busy[key] || awaited[key] }
	left := q.waiting[:0]
	for _, w := range q.waiting {
		if len(writes) < maxBatch && !slices.ContainsFunc(w.op.Keys, blocked) {
			writes = append(writes, w)
		} else {
			left = append(left, w)
			mark(awaited, w.op)
		}
	}
	q.waiting = left
	for _, w := range writes {
		mark(q.busy, w.op)
	}
	return writes
}

func mark(set map[object.Key]bool, op *object.Operation) {
	for _, key := range op.Keys {
		set[key] = true
	}
}

func (q *writeQueue) release(ops []*object.Operation) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, op := range ops {
		for _, key := range op.Keys {
			delete(q.busy, key)
		}
	}
}
