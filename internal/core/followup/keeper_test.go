package followup

import (
	"math"
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

func TestAShelfAndAnObjectHaveRoomForOnlySoMany(t *testing.T) {
	many := make([]*object.FollowUp, MaxOnShelf)
	for i := range many {
		many[i] = later
	}
	hasRoom := func(first, others int, op *object.Operation, made int) bool {
		state := shelf.New(1)
		state.Apply(&shelf.Change{Revive: &shelf.Revival{Objects: []*object.Object{{Key: "a", FollowUps: many[:first]}, {Key: "b", FollowUps: many[:others]}}}})
		leader := new(custody.Leader)
		leader.Draft = state
		return NewKeeper(nil, leader, nil).Refusal(op, many[:made]) == ""
	}
	call := &object.Operation{Keys: []object.Key{"a"}}
	run := &object.Operation{Keys: call.Keys, Step: &object.Step{Action: object.RunFollowUp}}
	switch {
	case !hasRoom(0, MaxOnShelf-2, call, 2) || hasRoom(0, MaxOnShelf-1, call, 2):
		t.Error("a shelf's limit is not kept exactly")
	case !hasRoom(maxCarried-1, 0, call, 1) || hasRoom(maxCarried, 0, call, 1):
		t.Error("an object's limit is not kept exactly")
	case !hasRoom(maxCarried, MaxOnShelf, call, 0) || !hasRoom(maxCarried, MaxOnShelf, run, 1):
		t.Error("an operation that adds none is refused")
	}
}

func TestAFullObjectIsNoObstacleWhereStubsCanBeMade(t *testing.T) {
	state := shelf.New(1)
	state.Apply(&shelf.Change{Revive: &shelf.Revival{Objects: []*object.Object{{Key: "a", FollowUps: slices.Repeat([]*object.FollowUp{message}, maxCarried)}}}})
	state.Apply(&shelf.Change{CreateBuckets: new("osaka")})
	leader := new(custody.Leader)
	leader.Draft = state
	if NewKeeper(nil, leader, nil).Refusal(&object.Operation{Keys: []object.Key{"a"}}, []*object.FollowUp{message}) != "" {
		t.Error("the operation is refused")
	}
}

var (
	message = &object.FollowUp{Message: &object.Message{}}
	later   = &object.FollowUp{Call: &object.Call{}}
)

// Parcels can bring a shelf any number of follow-ups, as when its neighbour retires.
func TestACallOnAFullShelfCanRunThoughItMakesTwoOthers(t *testing.T) {
	leader := new(custody.Leader)
	leader.Draft = shelf.New(1)
	objects := []*object.Object{{Key: "a"}, {Key: "b", FollowUps: slices.Repeat([]*object.FollowUp{later}, 2*MaxOnShelf)}}
	leader.Draft.Apply(&shelf.Change{Revive: &shelf.Revival{Objects: objects}})
	run := &object.Operation{Keys: []object.Key{"a"}, Step: &object.Step{Action: object.RunFollowUp}}
	call := &object.FollowUp{Call: &object.Call{}, Allowance: object.FullAllowance / 2}
	for kind, made := range map[string]*object.FollowUp{"messages": message, "calls": call} {
		if NewKeeper(nil, leader, nil).Refusal(run, []*object.FollowUp{made, made}) != "" {
			t.Errorf("a shelf that is full of calls that each make two %s can never shrink", kind)
		}
	}
}

// Each of many carts may have a call that writes one busy object, and makes another call.
func TestWithoutBucketsARunAddsNothingToAFullObject(t *testing.T) {
	leader := new(custody.Leader)
	leader.Draft = shelf.New(1)
	objects := []*object.Object{{Key: "full", FollowUps: slices.Repeat([]*object.FollowUp{message}, maxCarried)}, {Key: "cart"}}
	leader.Draft.Apply(&shelf.Change{Revive: &shelf.Revival{Objects: objects}})
	run := &object.Operation{Keys: []object.Key{"full", "cart"}, Step: &object.Step{Action: object.RunFollowUp, Carrier: 1}}
	for _, made := range [][]*object.FollowUp{{message}, {message, message}} {
		k := NewKeeper(nil, leader, nil)
		k.buckets = []object.BucketID{{Region: "osaka"}} // it has left the shelf
		if room, carrier := k.Refusal(run, made) == "", k.carrierFor(run, message); !room || carrier != "cart" {
			t.Errorf("for %d there is room: %v, and their carrier is %q", len(made), room, carrier)
		}
	}
}

func TestEachEndpointHasItsOwnQuota(t *testing.T) {
	leader := new(custody.Leader)
	leader.Draft = shelf.New(1)
	objects := []*object.Object{{Key: "a"}, {Key: "b", FollowUps: slices.Repeat([]*object.FollowUp{message}, MaxOnShelf-1)}}
	leader.Draft.Apply(&shelf.Change{Revive: &shelf.Revival{Objects: objects}})
	call := &object.Operation{Keys: []object.Key{"a"}}
	run := &object.Operation{Keys: call.Keys, Step: &object.Step{Action: object.RunFollowUp}}
	other := &object.FollowUp{Message: &object.Message{Endpoint: "other"}}
	taken := leader.Draft.MessagesFor("").Bytes
	for name, c := range map[string]struct {
		op       *object.Operation
		made     []*object.FollowUp
		spare    int
		pressure budget.Pressure
		want     string
	}{
		"its last message":       {call, []*object.FollowUp{message, other, later}, math.MaxInt, budget.None, ""},
		"one too many":           {call, []*object.FollowUp{message, other, message}, math.MaxInt, budget.None, EndpointFull},
		"one too many of a run":  {run, []*object.FollowUp{message, message}, math.MaxInt, budget.None, EndpointFull},
		"more than it leaves":    {call, []*object.FollowUp{message}, taken, budget.None, EndpointFull},
		"another replica's room": {call, []*object.FollowUp{message}, math.MaxInt, budget.High, EndpointFull},
		"others, without room":   {call, []*object.FollowUp{other, other, later, later}, 0, budget.High, ""},
	} {
		k := NewKeeper(&env.Env{SpareMemory: c.spare}, leader, nil)
		k.pressure = func() budget.Pressure { return c.pressure }
		if got := k.Refusal(c.op, c.made); got != c.want || !k.full() {
			t.Errorf("%s: the refusal is %q, and the shelf is reported as full: %v", name, got, k.full())
		}
	}
}
