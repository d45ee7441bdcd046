package workload

import (
	"reflect"
	"testing"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
)

// playExact runs each operation of a workload the moment that it is due. No timer ever runs.
func playExact(t *testing.T, phase string, see func(op *Op, ctx object.Context, outcome object.Outcome)) {
	w, err := Parse([]byte(`{"seed": 1, "events": 3, "blocks_per_event": 2, "seats_per_block": 50000, "carts": 3000, "phases": [{` + phase + `}]}`))
	if err != nil {
		t.Fatal(err)
	}
	l, err := w.Lay(1, 1)
	if err != nil {
		t.Fatal(err)
	}
	module, err := procedure.Compile(shop.Module, l.ShopSource())
	if err != nil {
		t.Fatal(err)
	}
	store := map[object.Key]object.Value{}
	for key, value := range l.objectsAt(0, 0) {
		store[object.Key(key)] = object.Value{Version: 1, JSON: value()}
	}
	s, rules := l.Shoppers([]int{0}), module.Rules()
	for a := range s.Arrivals() {
		op, ctx := s.Ask(a), object.Context{Now: 1e12 + object.Millis(a.Due.Milliseconds())}
		op.ID = object.NewOpID(ctx.Now, uint64(a.Due), uint64(a.Due))
		var effects object.Effects
		if op.IsRead() && (op.User == nil || !rules.MayRead(op.User, op.Keys[0])) {
			t.Fatalf("%v of %v is not a shopper's own, or not allowed her", op.Kind, op.Keys)
		}
		if op.Call != nil {
			var values []object.Value
			for _, key := range op.Keys {
				values = append(values, store[key])
			}
			effects = module.RunIn(ctx, op.Running(), values)
		}
		for _, put := range effects.Puts {
			store[op.Keys[put.Key]] = object.Value{Version: 1, JSON: put.Value}
		}
		see(op, ctx, effects.Outcome)
		s.Done(op, effects.Outcome.Status, a.Due)
	}
}

func TestAShoppersAnswerTellsTheTimeAndTheTimerOfHerCall(t *testing.T) {
	const phase = `"seconds": 5, "rate": 200, "hold_for": 1.1, "cross_event": 0.1,
		"mix": {"read_block": 1, "read_price": 1, "read_cart": 1, "edit_cart": 1, "hold_seats": 3, "abandon_hold": 1, "checkout": 2, "reprice": 1}`
	expired := 0
	playExact(t, phase, func(op *Op, ctx object.Context, whole object.Outcome) {
		if op.IsRead() {
			return
		}
		if boxOffice := op.Call.Function == shop.Basket || op.Call.Function == shop.Reprice; boxOffice != (op.User == nil) || !whole.Status.Ran() {
			t.Fatalf("%s by %v: %+v", op.Call.Function, op.User, whole)
		}
		told := object.Outcome{Status: whole.Status, Detail: whole.Detail, Result: whole.Result}
		if err := op.Complete(&told); err != nil || !reflect.DeepEqual(told.FollowUps, whole.FollowUps) {
			t.Fatalf("%v: the follow-ups of %+v are not those of %+v", err, told, whole)
		}
		if timed := op.Kind.activity() != Other; timed && (told.Context == nil || told.Context.Now != ctx.Now) {
			t.Fatalf("the time was %d: %+v", ctx.Now, told)
		}
		if whole.Status == object.Rejected {
			expired++
		}
	})
	if expired == 0 {
		t.Error("no checkout came too late")
	}
}

func TestSurplusHoldsAreLeftToExpire(t *testing.T) {
	continued := 0
	playExact(t, `"seconds": 60, "rate": 100, "mix": {"hold_seats": 3, "checkout": 1}`, func(op *Op, ctx object.Context, outcome object.Outcome) {
		if op.continues {
			continued++
		}
		if age := time.Duration(ctx.Now-1e12)*time.Millisecond - op.heldSince; op.Crowded || op.continues && age > shop.HoldTime/4 {
			t.Fatalf("crowded is %t, and its hold is %v old: %+v", op.Crowded, age, outcome)
		}
	})
	if continued < 1000 {
		t.Errorf("only %d checkouts went on with a hold", continued)
	}
}
