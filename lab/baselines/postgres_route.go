package baselines

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/workload"
)

// A write whose rows are on several primaries visits each in turn. The last, its host, runs it.
// The others durably mark their rows as lent, the host commits the rows' new states in its receipt,
// and the lenders are then brought up to date. After a failure the rows stay lent, and running the
// operation again finishes it.
//
// Two-phase commit would keep every event's rows locked across the world. Here a checkout lends
// only its cart, and a basket over two regions the rows of its less popular event.

// noEvent is the event of a cart.
const noEvent = -1

func eventOf(key object.Key) int {
	rest, found := strings.CutPrefix(string(key), "event/")
	if !found {
		return noEvent
	}
	number, _, _ := strings.Cut(rest, "/")
	event, _ := strconv.Atoi(number)
	return event
}

// stop is the rows that a write needs of one event, or its carts, and their primary.
type stop struct {
	*primary
	event int
	keys  []object.Key
}

// route has the cart first, and then the events from the least popular to the most: one that is
// on sale, or else that with the lowest number. All writes wait for rows in that order, so none deadlocks.
func (p *postgres) route(op *workload.Op) (stops []stop) {
	for _, key := range op.Keys[:op.Writes] {
		event := eventOf(key)
		if i := slices.IndexFunc(stops, func(s stop) bool { return s.event == event }); i >= 0 {
			stops[i].keys = append(stops[i].keys, key)
		} else {
			stops = append(stops, stop{p.home(key), event, []object.Key{key}})
		}
	}
	rank := func(s stop) int {
		switch {
		case s.event == noEvent:
			return 0
		case p.onSale[s.event]:
			return 2
		}
		return 1
	}
	slices.SortFunc(stops, func(a, b stop) int { return cmp.Or(rank(a)-rank(b), b.event-a.event) })
	return stops
}

// journey is one attempt at a write.
type journey struct {
	call
	region int // where it is now
	loans  []loan
}

// loan is some rows of a lender, on which it is the journey's turn until they are back.
type loan struct {
	stop
	leave func()
}

func (p *postgres) write(from int, op *workload.Op) object.Outcome {
	j := &journey{call: call{op: op}, region: from}
	err := j.commit(p.route(op))
	if err == nil {
		err = j.write.await()
	}
	if err != nil {
		j.outcome = unknown(err)
	}
	for _, l := range j.loans {
		go l.end(j.region, &j.call)
	}
	cross(j.region, from)
	return j.outcome
}

// commit gathers the write's rows, and runs it at the last stop.
func (j *journey) commit(route []stop) error {
	last := route[len(route)-1]
	j.moveTo(route[0])
	for i, s := range route[:len(route)-1] {
		leave := s.gate.enter(s.keys)
		if s.primary == last.primary {
			defer leave()
			j.held = append(j.held, s.keys...)
		} else if err := j.borrow(loan{s, leave}, route[i+1]); err != nil {
			return err
		}
		j.moveTo(route[i+1])
	}
	j.busiest = last.keys
	last.commit(&j.call, last.event)
	return nil
}

func (j *journey) moveTo(s stop) {
	cross(j.region, s.region)
	j.region = s.region
}

// borrow marks rows as lent. That is safe before the journey leaves their primary.
func (j *journey) borrow(l loan, next stop) error {
	j.loans = append(j.loans, l)
	ctx, cancel := context.WithTimeout(context.Background(), waitLimit)
	defer cancel()
	err := l.writers.QueryRow(ctx, "SELECT lend_rows($1, $2, $3)", [16]byte(j.op.ID), l.keys, j.guests).Scan(&j.guests)
	if err != nil || next.primary == l.primary {
		return err
	}
	return l.standby.flush()
}

// end takes the rows back to their lender, unless it is unknown whether the write ran. If that
// fails they stay lent, and the run's final read of all objects fails too.
func (l loan) end(from int, c *call) {
	defer l.leave()
	cross(from, l.region)
	if c.outcome.Status.Ran() {
		ctx, cancel := context.WithTimeout(context.Background(), waitLimit)
		defer cancel()
		_, _ = l.writers.Exec(ctx, "SELECT return_rows($1, $2, $3)", [16]byte(c.op.ID), l.keys, c.changed)
	}
}
