package exec

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
)

func TestOnlyAFullReplicaHoldsUpAPromptFollowUp(t *testing.T) {
	e := &env.Env{Now: time.Minute, View: atlas.NewView(&atlas.Atlas{Settings: atlas.DefaultSettings()})}
	large := &object.Effects{Puts: []object.Put{{Value: make([]byte, 8<<10)}}}
	for _, c := range []struct {
		prompt   bool
		pressure budget.Pressure
		want     decision
	}{{true, budget.High, admitted}, {true, budget.Severe, admitted}, {true, budget.Full, noMemory}, {false, budget.High, noMemory}} {
		l, r := limits{e, &budget.Throttles{}, wideLinks{}}, request(10, "a")
		r.Op.Step = &object.Step{Action: object.RunFollowUp, Prompt: c.prompt}
		if got := l.admit(r, []object.Value{{}}, large, c.pressure); got != c.want {
			t.Errorf("for %+v the decision is %d", c, got)
		}
	}
}

func TestLimitsRefuseForMemoryAndDelayForTheThrottle(t *testing.T) {
	e := &env.Env{Now: time.Minute, View: atlas.NewView(&atlas.Atlas{Settings: atlas.DefaultSettings()})}
	l, r := limits{e, &budget.Throttles{}, wideLinks{}}, request(10, "a")
	large := &object.Effects{Puts: []object.Put{{Value: make([]byte, object.MaxValueBytes)}}}
	admit := func(pressure budget.Pressure) decision { return l.admit(r, []object.Value{{}}, large, pressure) }

	if got := admit(budget.High); got != noMemory || *l.throttles != (budget.Throttles{}) {
		t.Fatalf("under pressure the decision is %d, and the throttles are %+v", got, *l.throttles)
	}
	for n := 0; admit(budget.None) == admitted; n++ {
		if n > 1000 {
			t.Fatal("large writes are never throttled")
		}
	}
	if !l.stillThrottled(r) {
		t.Error("a throttled request would be run again at once")
	}
	e.Now += time.Minute
	if l.stillThrottled(r) || admit(budget.None) != admitted {
		t.Error("the throttle never opens")
	}
}

func TestOnlyAFullReplicaHoldsUpACallForTheFollowUpsThatItMakes(t *testing.T) {
	e := &env.Env{Now: time.Minute, View: atlas.NewView(&atlas.Atlas{Settings: atlas.DefaultSettings()})}
	message := &object.FollowUp{Message: &object.Message{Endpoint: string(make([]byte, 4<<10))}}
	effects := &object.Effects{Outcome: object.Outcome{FollowUps: []*object.FollowUp{message, message}}}
	for pressure, want := range map[budget.Pressure]decision{budget.High: admitted, budget.Severe: admitted, budget.Full: noMemory} {
		l, r := limits{e, &budget.Throttles{}, wideLinks{}}, request(10, "a")
		if l.admit(r, nil, effects, pressure) != noMemory {
			t.Errorf("under pressure %d a client may add them", pressure)
		}
		r.Op.Step = &object.Step{Action: object.RunFollowUp}
		if got := l.admit(r, nil, effects, pressure); got != want {
			t.Errorf("under pressure %d the decision on a call for later is %d", pressure, got)
		}
	}
}

type wideLinks struct{}

func (wideLinks) HasRoomForLargeWrite() bool { return true }
func (wideLinks) NoteLargeWrite(int)         {}
