package shop_test

import (
	"testing"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/procedure"
)

func TestOneCartLeavesFewTimers(t *testing.T) {
	s, keys := newStore(t, 100), []string{cart(0), block(0, 0)}
	var err error
	if s.module, err = procedure.Compile(shop.Module, shop.Source); err != nil {
		t.Fatal(err)
	}
	timers := 0
	for range 2000 { // all at one instant
		timers += len(s.call("hold", map[string]int{"seats": 1, "seconds": 600}, keys).FollowUps)
		s.call("release", nil, keys)
	}
	if timers > 1000 {
		t.Errorf("one cart has left %d timers", timers)
	}
}
