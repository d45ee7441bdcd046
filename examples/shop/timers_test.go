package shop_test

import (
	"testing"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/knownbug"
)

func TestOneCartLeavesFewTimers(t *testing.T) {
	if knownbug.Fails(t, 1628, "one cart has left 2000 timers") {
		return
	}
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
