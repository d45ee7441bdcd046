package baselines

import (
	"context"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/workload"
)

// maxCalls is the most in one transaction. Each leaves a version of the hot row that the next must skip.
const maxCalls = 64

// call is a write's stored procedure, on its way through the primary that hosts it.
type call struct {
	op     *workload.Op
	guests []byte // the rows that other primaries have lent
	// The rows that it writes here. The caller has the turn on those held, and the transaction takes it on the busiest.
	held, busiest []object.Key

	// These are set before committed is closed.
	outcome   object.Outcome
	changed   []byte // what became of the guests
	write     *unsafeWrite
	committed chan struct{}
}

// eventQueues has the calls that wait for each event. An event has a transaction under way
// exactly while it is in the map, and those that come meanwhile share the next.
type eventQueues struct {
	mu      sync.Mutex
	waiting map[int][]*call
}

// add queues a call, and reports whether the event was idle.
func (q *eventQueues) add(event int, c *call) (idle bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting == nil {
		q.waiting = map[int][]*call{}
	}
	calls, busy := q.waiting[event]
	q.waiting[event] = append(calls, c)
	return !busy
}

// take returns an event's next calls. If there are none, the event becomes idle.
func (q *eventQueues) take(event int) []*call {
	q.mu.Lock()
	defer q.mu.Unlock()
	calls := q.waiting[event]
	n := min(len(calls), maxCalls)
	q.waiting[event] = calls[n:]
	if n == 0 {
		delete(q.waiting, event)
	}
	return calls[:n]
}

// commit returns once a call has committed on the primary. It is not safe yet.
func (p *primary) commit(c *call, event int) {
	c.committed = make(chan struct{})
	if event == noEvent {
		p.transact([]*call{c})
		return
	}
	if p.events.add(event, c) {
		go p.drain(event)
	}
	<-c.committed
}

func (p *primary) drain(event int) {
	for calls := p.events.take(event); len(calls) > 0; calls = p.events.take(event) {
		p.transact(calls)
	}
}

// transact sends some calls in one pipeline, which is one transaction.
func (p *primary) transact(calls []*call) {
	var batch pgx.Batch
	var held, busiest []object.Key
	for _, c := range calls {
		function, args := procedureOf(c.op)
		batch.Queue("SELECT rejection, result, versions, guests FROM "+function+"($1, $2, $3, $4)",
			[16]byte(c.op.ID), c.op.Keys, args, c.guests).QueryRow(c.scan)
		held = append(held, c.held...)
		busiest = append(busiest, c.busiest...)
	}
	slices.Sort(busiest)
	busiest = slices.Compact(busiest)

	leave := p.gate.enter(busiest)
	write := p.standby.begin(append(held, busiest...))
	ctx, cancel := context.WithTimeout(context.Background(), waitLimit)
	defer cancel()
	err := p.writers.SendBatch(ctx, &batch).Close()
	leave()
	go p.standby.finish(write)

	for _, c := range calls {
		if err != nil {
			c.outcome = unknown(err)
		}
		c.write = write
		close(c.committed)
	}
}

func (c *call) scan(row pgx.Row) error {
	var rejection *string
	err := row.Scan(&rejection, &c.outcome.Result, &c.outcome.Versions, &c.changed)
	if rejection != nil {
		c.outcome.Status = object.Rejected
		c.outcome.Detail = *rejection
	}
	return err
}
