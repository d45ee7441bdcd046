package adaptive

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/exec"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Sent after the object, the want would come back by way of the bucket, and pass for one that has been met.
func TestAWantThatOvertakesAReturningObjectWaitsForIt(t *testing.T) {
	const home, borrower = 1, 2
	p, l := &policy{Shelf: &exec.Shelf{ID: home}}, &loan{borrower: borrower}
	want := &wire.Want{Route: wire.Route{Key: "counter", Place: object.Place{Shelf: home, Moves: 4}}, Taker: borrower}
	p.wantLent(want, l, object.Place{Shelf: borrower, Moves: 3})
	if len(l.waiting) != 1 {
		t.Error("it does not wait")
	}
}

// A want that was sent since has the same age, and the withdrawal would cancel it.
func TestAWithdrawalEndsAtItsOwnTaker(t *testing.T) {
	const taker = 1
	l := &loan{waiting: []wire.KeyRouted{&wire.Want{Taker: taker}}}
	p := &policy{Shelf: &exec.Shelf{ID: taker}, loans: loans{"cart": l}}
	p.SendOn(&wire.Want{Route: wire.Route{Key: "cart", Hops: 2}, Taker: taker, Withdrawn: true}, object.Place{})
	if len(l.waiting) != 1 {
		t.Error("it has cancelled a later want")
	}
}
