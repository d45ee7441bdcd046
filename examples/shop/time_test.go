package shop_test

import (
	"testing"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
)

func newTimedStore(t *testing.T) *store {
	s := newStore(t, 6)
	var err error
	if s.module, err = procedure.Compile(shop.Module, shop.Source); err != nil {
		t.Fatal(err)
	}
	return s
}

// callIn runs a call in a context, under an ID of that time.
func (s *store) callIn(ctx object.Context, function string, args any, write []string, read ...string) object.Outcome {
	op, values := s.prepare(function, args, write, read...)
	op.ID = object.NewOpID(ctx.Now, 1, 1)
	effects := s.module.RunIn(ctx, op, values)
	for _, put := range effects.Puts {
		s.objects[write[put.Key]] = put.Value
	}
	return effects.Outcome
}

func TestAHoldCannotBeBoughtOnceItsTimeIsUp(t *testing.T) {
	const start = 1_000_000
	until := start + object.Millis(shop.HoldTime.Milliseconds())
	s := newTimedStore(t)
	held := s.callIn(object.Context{Now: start}, shop.Hold, shop.Args{Seats: 2}, keys(cart(0), block(0, 0)))
	made, timer := parse[shop.Reservation](t, held.Result), held.FollowUps[0]
	if made.At != start || made.Until != int64(until) || made.Timer != timer.ID.String() || timer.Due() != until {
		t.Fatalf("%s, with a timer for %d", held.Result, timer.Due())
	}
	buy := func(at object.Millis) object.Outcome {
		return s.callIn(object.Context{Now: at}, shop.Checkout, nil, keys(cart(0), block(0, 0), counter(0)), prices(0))
	}
	if late := buy(until); late.Detail != shop.Expired+"1020000" {
		t.Errorf("before the timer has run: %+v", late)
	}
	if order := parse[shop.Order](t, buy(until-1).Result); order.At != int64(until-1) || order.Total != 24000 {
		t.Errorf("just in time: %+v", order)
	}
}

func TestATimerGivesItsSeatsBack(t *testing.T) {
	s, both := newTimedStore(t), keys(cart(0), block(0, 0))
	timer := s.callIn(object.Context{Now: 1000}, shop.Hold, shop.Args{Seats: 2, Seconds: 0.5}, both).FollowUps[0]
	s.callIn(timer.Context(timer.Due()), timer.Call.Function, parse[any](t, timer.Call.Args), both)
	if timer.Due() != 1500 || string(s.objects[cart(0)]) != string(shop.NewCart()) || string(s.objects[block(0, 0)]) != string(shop.NewBlock(0, 0, 6)) {
		t.Errorf("at %d: %s and %s", timer.Due(), s.objects[cart(0)], s.objects[block(0, 0)])
	}
}

func TestAShopperCannotHoldSeatsForAsLongAsSheLikes(t *testing.T) {
	longest := shop.MaxHoldTime.Seconds()
	for _, seconds := range []any{longest, longest + 1, 0, -1, "60", nil} {
		outcome := newTimedStore(t).callIn(object.Context{Now: 1000}, shop.Hold, map[string]any{"seats": 1, "seconds": seconds}, keys(cart(0), block(0, 0)))
		if outcome.Error || (outcome.Status == object.Succeeded) != (seconds == longest) {
			t.Errorf("for %v seconds: %+v", seconds, outcome)
		}
	}
}
