package admission

import (
	"math"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// docs/overload.md: "Within a priority, callers get equal shares, by what their requests cost."
// The line moves up 250 times a second for a minute. One service keeps it full with small writes. Another has one
// write of 256 KiB at a time, and asks again a second after each answer. By cost, about 30 of those are its share.
func TestAServiceWithLargeWritesGetsItsShareOfALine(t *testing.T) {
	const gap, large = 4 * time.Millisecond, 2
	var l Line[int]
	served, refused, askAt := 0, 0, start
	for now := start; now < start+time.Minute; now += gap {
		for l.Len() < 20 {
			l.Add(Waiter[int]{Claim: Claim{Caller: 1, Cost: WriteCost}, Since: now, Deadline: math.MaxInt64})
		}
		if now >= askAt {
			l.Add(Waiter[int]{Claim: Claim{Caller: large, Cost: WriteCost + Bytes(object.MaxValueBytes)}, Since: now, Deadline: math.MaxInt64})
			askAt = math.MaxInt64
		}
		if l.Next().Caller == large {
			served++
			askAt = now + time.Second
		}
		for _, late := range l.Expire(Patience, false, now) {
			if late.Caller == large {
				refused++
				askAt = now + time.Second
			}
		}
	}
	if served < 10 {
		t.Errorf("in a minute, %d of its writes had a turn and %d were refused", served, refused)
	}
}
