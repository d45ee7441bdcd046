package access

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
)

func TestBusyObjectsBehindABacklogAreHotAndNotContested(t *testing.T) {
	const now, abroad = time.Minute, 1
	s := NewStats(0)
	s.Call("cart", abroad, 0, now)
	for range 4 * Busy {
		s.Call("block", abroad, 0, now)
	}
	for range 4 * Hot {
		s.Wanted("block", now)
	}
	if s.Rate("block", now) >= Hot || !s.Contested("block", now) || s.Backlogged(now) {
		t.Fatal("the backlog is not what makes the difference")
	}
	if s.Queued(now, "cart"); s.Backlogged(now) {
		t.Error("a request that only fetches its cart here makes a backlog")
	}
	s.Queued(now, "cart", "block")
	if s.Rate("block", now) < Hot || s.Rate("cart", now) >= Busy || s.Contested("block", now) {
		t.Errorf("the block has %.0f and the cart %.0f; contested is %t", s.Rate("block", now), s.Rate("cart", now), s.Contested("block", now))
	}
	if !s.Backlogged(now) || s.Backlogged(now+env.BackloggedFor) {
		t.Error("the backlog counts for the wrong time")
	}
}

func TestANewLeaderKnowsASalesObjectsFromItsLastFewEntries(t *testing.T) {
	var recent RecentWrites
	now, carts := time.Minute, 0
	for range 100 { // an entry has only the last write of an object
		now += 10 * time.Millisecond
		recent.Wrote("block", now)
		for range 80 {
			carts++
			recent.Wrote(object.Key(fmt.Sprint(carts)), now)
		}
	}
	s := NewStats(0)
	s.Inherit(&recent, func(object.Key) bool { return true }, now)
	if block, cart := s.Rate("block", now), s.Rate(object.Key(fmt.Sprint(carts)), now); block < Hot || cart >= Busy {
		t.Errorf("the block has %.0f, and a cart %.0f", block, cart)
	}
}
