package sim

import (
	"reflect"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/replica"
	"github.com/halden-market/fletch/internal/wire"
)

// target is a step of some protocol, known by the message that takes it.
type target struct {
	kind reflect.Type
	// Raft's steps differ in their type, and in whether they change the members.
	raft    uint8
	members bool
}

func targetOf(m wire.Message) target {
	t := target{kind: reflect.TypeOf(m)}
	if raft, ok := m.(*replica.Message); ok {
		t.raft = raft.Type
		t.members = slices.ContainsFunc(raft.Entries, func(e replica.Entry) bool { return e.Config })
	}
	return t
}

// targets are the steps seen so far. Drawing evenly among them hits the rare
// ones, which a fault at a random time would almost never meet.
type targets struct {
	all, moves []target
}

// moveKinds are the messages that pass custody, which get half of all ambushes.
var moveKinds = []string{"wire.Parcel", "wire.Taken", "wire.Fence", "wire.Fenced"}

func (ts *targets) note(_, _ *Machine, m wire.Message) bool {
	if t := targetOf(m); !slices.Contains(ts.all, t) {
		ts.all = append(ts.all, t)
		if slices.Contains(moveKinds, Kind(m)) {
			ts.moves = append(ts.moves, t)
		}
	}
	return true
}

func (ts *targets) draw(d dice) target {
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
	wanted := n.targets.draw(n.dice)
	var stop func()
	stop = n.Watch(func(from, to *Machine, m wire.Message) bool {
		if targetOf(m) != wanted {
			return true
		}
		stop()
		n.tracef("ambush on a %s from %s to %s", Kind(m), from, to)
		victims := pick(n.dice, []*Machine{from}, []*Machine{from}, []*Machine{to}, []*Machine{to}, []*Machine{from, to})
		if n.dice.chance(0.4) {
			n.fell(victims)
		} else {
			n.later(n.dice.scale(100*time.Microsecond, 200*time.Millisecond), func() { n.fell(victims) })
		}
		return n.dice.chance(0.8)
	})
	n.hold(never, stop)
}

func (n *nemesis) fell(victims []*Machine) {
	switch n.dice.IntN(5) {
	case 0:
		n.pause(victims[0])
	case 1:
		n.awhile(n.Isolate(victims...))
	default:
		n.crash(victims...)
	}
}
