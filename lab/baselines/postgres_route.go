package baselines

import (
	"cmp"
	"context"
	"slices"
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
// only its cart, and a basket over two regions the rows of one event.

// stop is a primary, and the rows that a write needs there.
type stop struct {
	*primary
	keys []object.Key
}

// route has the cart first, and then the events in the order of their regions. All writes
// wait for rows in that order, so none deadlocks. The host may be the first stop as well.
func (p *postgres) route(op *workload.Op) (stops []stop) {
	keys := slices.Clone(op.Keys[:op.Writes])
	slices.SortStableFunc(keys[1:], func(a, b object.Key) int { return cmp.Compare(p.home(a).region, p.home(b).region) })
	for _, key := range keys {
		if home := p.home(key); len(stops) == 0 || stops[len(stops)-1].primary != home {
			stops = append(stops, stop{primary: home})
		}
		last := &stops[len(stops)-1]
		last.keys = append(last.keys, key)
	}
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

func (p *postgres) write(ctx context.Context, from int, op *workload.Op) object.Outcome {
	j := &journey{call: call{op: op}, region: from}
	outcome := j.follow(ctx, p.route(op))
	for _, l := range j.loans {
		go l.end(j.region, op.ID, outcome.Status, j.changed)
	}
	cross(j.region, from)
	return outcome
}

// follow runs the write at the last stop, and returns once that is safe.
func (j *journey) follow(ctx context.Context, route []stop) object.Outcome {
	if err := j.commitAtHost(ctx, route); err != nil {
		return unknown(err)
	}
	if err := j.write.await(); err != nil {
		return unknown(err)
	}
	return j.outcome
}

func (j *journey) commitAtHost(ctx context.Context, route []stop) error {
	host := route[len(route)-1].primary
	for _, s := range route {
		cross(j.region, s.region)
		j.region = s.region
		if s.primary != host {
			if err := j.borrow(ctx, s); err != nil {
				return err
			}
			continue
		}
		carts := slices.DeleteFunc(slices.Clone(s.keys), ofEvent)
		leave := s.gate.enter(carts)
		defer leave()
		j.carts = append(j.carts, carts...)
		j.ofEvents = append(j.ofEvents, slices.DeleteFunc(s.keys, func(key object.Key) bool { return !ofEvent(key) })...)
	}
	host.commit(&j.call)
	return nil
}

func ofEvent(key object.Key) bool { return strings.HasPrefix(string(key), eventPrefix) }

func (j *journey) borrow(ctx context.Context, s stop) error {
	j.loans = append(j.loans, loan{s, s.gate.enter(s.keys)})
	err := s.writers.QueryRow(ctx, "SELECT lend_rows($1, $2, $3)", [16]byte(j.op.ID), s.keys, j.guests).Scan(&j.guests)
	if err != nil {
		return err
	}
	return s.standby.flush()
}

// end takes the rows back to their lender, unless it is unknown whether the write ran. If that
// fails they stay lent, and the run's final read of all objects fails too.
func (l loan) end(from int, id object.OpID, status object.Status, changed []byte) {
	defer l.leave()
	cross(from, l.region)
	if status.Ran() {
		ctx, cancel := context.WithTimeout(context.Background(), waitLimit)
		defer cancel()
		_, _ = l.writers.Exec(ctx, "SELECT return_rows($1, $2, $3)", [16]byte(id), l.keys, changed)
	}
}
