package admit

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/object"
)

// docs/overload.md: "Within a priority, callers get equal shares, by what their requests cost."
// Twice as many shoppers come as the door admits, and each asks once. One in ten has a body of 300 bytes, as a
// checkout of several blocks has, and the others one of 200.
func TestACheckoutOfSeveralBlocksGetsItsShareAtAFullDoor(t *testing.T) {
	const poll = 20 * time.Millisecond
	var door Doorway[int]
	var asked, admitted [2]int
	counted := false
	tell := func(kind int, v Verdict) {
		if counted {
			asked[kind]++
		}
		if counted && !v.Refused {
			admitted[kind]++
		}
	}
	shoppers, now := 0, time.Hour
	for n := range 1500 {
		counted = n >= 100
		for range 2 * PerPoll {
			shoppers++
			kind, body := 0, 200
			if shoppers%10 == 0 {
				kind, body = 1, 300
			}
			claim := admission.Claim{Priority: object.High, Caller: object.Caller(shoppers), User: true, Cost: admission.WriteCost + admission.Bytes(body)}
			if door.Enters(claim, now) {
				tell(kind, Verdict{})
			} else {
				door.Wait(claim, kind, 10*time.Second, now, tell)
			}
		}
		now += poll
		door.Polled(poll, now, tell)
	}
	if 2*admitted[1]*asked[0] < admitted[0]*asked[1] {
		t.Errorf("%d of %d shoppers with 200 bytes got in, and %d of %d with 300", admitted[0], asked[0], admitted[1], asked[1])
	}
}
