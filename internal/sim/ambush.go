package sim

import (
	"reflect"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

// target is a step of some protocol, known by the message that takes it.
type target struct {
	kind reflect.Type
	// Raft's steps differ in their type, and in whether they change the members.
	raft    uint8
	members bool
	// Parcels differ in their lane, in having buckets, and in having an object
	// whose arrival their giver has not committed.
	express, buckets, relay bool
	// A CommandRequest has a command, or only asks for the status.
	command bool
}

func (n *nemesis) targetOf(m wire.Message) target {
	t := target{kind: reflect.TypeOf(m)}
	switch m := m.(type) {
	case *replica.Message:
		t.raft = m.Type
		t.members = slices.ContainsFunc(m.Entries, func(e replica.Entry) bool { return e.Config })
	case *wire.CommandRequest:
		t.command = m.Command != nil
	case *wire.Parcel:
		t.express = m.Parcel.Express
		t.buckets = len(m.Parcel.Buckets) > 0
		t.relay = slices.ContainsFunc(m.Parcel.Objects, func(o *object.Object) bool {
			now := n.checker.current[o.Key]
			return now.Object != nil && now.Moves+1 < o.Moves
		})
	}
	return t
}

// targets are the steps seen so far. Drawing evenly among them hits the rare
// ones, which a fault at a random time would almost never meet.
type targets struct {
	all, moves []target
	samples    []wire.Message // one of each
}

// moveKinds are the messages that pass custody, which get half of all ambushes.
var moveKinds = []string{"wire.Parcel", "wire.Taken", "wire.Fence", "wire.Fenced", "wire.CourierBatch"}

func (n *nemesis) noteTarget(_, _ *Machine, m wire.Message) bool {
	if ts, t := &n.targets, n.targetOf(m); !slices.Contains(ts.all, t) {
		ts.all = append(ts.all, t)
		ts.samples = append(ts.samples, m)
		if slices.Contains(moveKinds, Kind(m)) {
			ts.moves = append(ts.moves, t)
		}
	}
	return true
}

func (ts *targets) draw(d rng) target {
	if len(ts.moves) > 0 && d.chance(0.5) {
		return pick(d, ts.moves...)
	}
	return pick(d, ts.all...)
}

// ambush waits for one step, and strikes one or both of its ends: as the message
// leaves, or at any time until its effect would have been committed.
func (n *nemesis) ambush() {
	if len(n.targets.all) == 0 {
		return
	}
	wanted := n.targets.draw(n.rng)
	var stop func()
	stop = n.Watch(func(from, to *Machine, m wire.Message) bool {
		if n.stopped || n.targetOf(m) != wanted { // undoing an earlier fault may send the message
			return true
		}
		stop()
		n.tracef("ambush on a %s from %s to %s", Kind(m), from, to)
		victims := pick(n.rng, []*Machine{from}, []*Machine{from}, []*Machine{to}, []*Machine{to}, []*Machine{from, to})
		if n.rng.chance(0.4) {
			n.fell(victims)
		} else {
			n.later(n.rng.scale(100*time.Microsecond, 200*time.Millisecond), func() { n.fell(victims) })
		}
		return n.rng.chance(0.8)
	})
	n.hold(never, stop)
}

func (n *nemesis) fell(victims []*Machine) {
	switch n.rng.IntN(5) {
	case 0:
		n.pause(victims[0])
	case 1:
		n.awhile(n.Isolate(victims...))
	default:
		n.crash(victims...)
	}
}
