package baselines

import (
	"cmp"
	"context"
	"slices"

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
	op     *workload.Op
	region int    // where it is now
	guests []byte // the rows that it has been lent
	loans  []loan
	// atHost ends its turns on the host's rows.
	atHost []func()
}

// loan is some rows of a lender, on which it is the journey's turn until they are back.
type loan struct {
	stop
	leave func()
}

func (p *postgres) write(ctx context.Context, from int, op *workload.Op) object.Outcome {
	j := &journey{op: op, region: from}
	outcome, changed := j.follow(ctx, p.route(op))
	for _, l := range j.loans {
		go l.end(j.region, op.ID, outcome.Status, changed)
	}
	cross(j.region, from)
	return outcome
}

// follow runs the write at the last stop, and returns what became of the lent rows.
func (j *journey) follow(ctx context.Context, route []stop) (outcome object.Outcome, changed []byte) {
	host := route[len(route)-1].primary
	defer j.leaveHost()
	var hosted []object.Key
	for _, s := range route {
		cross(j.region, s.region)
		j.region = s.region
		leave := s.gate.enter(s.keys)
		if s.primary == host {
			j.atHost = append(j.atHost, leave)
			hosted = append(hosted, s.keys...)
		} else if err := j.borrow(ctx, s, leave); err != nil {
			return unknown(err), nil
		}
	}
	write := host.standby.begin(hosted)
	outcome, changed = host.call(ctx, j.op, j.guests)
	j.leaveHost()
	if err := host.standby.finish(write); err != nil {
		return unknown(err), nil
	}
	return outcome, changed
}

func (j *journey) leaveHost() {
	for _, leave := range j.atHost {
		leave()
	}
	j.atHost = nil
}

func (j *journey) borrow(ctx context.Context, s stop, leave func()) error {
	j.loans = append(j.loans, loan{s, leave})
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
