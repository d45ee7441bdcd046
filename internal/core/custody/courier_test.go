package custody

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

func withCourier() *rig {
	r := lead(stocked(), 1)
	r.raft.couriers = []replica.Courier{{ID: halfway, RoundTrip: hop}}
	return r
}

// answer sends a message about an object by courier, if it can.
func (r *rig) answer(to object.ProxyID, about object.Key, size int) bool {
	return r.Courier.SendViaCourier(to, about, size, func(time.Duration) wire.Message { return &wire.Ping{} })
}

func TestACourierGetsItsBatchOnlyOnceItCompletesTheQuorum(t *testing.T) {
	r := withCourier()
	r.write(keyA, keyB)
	r.write(keyC)
	if r.answer(near, keyA, 1) || !r.answer(far, keyA, 1) {
		t.Fatal("a courier should be used for another region, and only for that")
	}
	r.propose()
	if len(r.sent) > 0 || r.Courier.Exposed(keyA) {
		t.Fatalf("too early: sent %v", r.sent)
	}
	r.raft.decisive = true
	r.Release()
	caughtUp := false
	r.Courier.AwaitExposed(func() { caughtUp = true })
	if len(sent[*wire.CourierBatch](r)) != 1 || caughtUp || !r.Courier.Exposed(keyA) || !r.Courier.Exposed(keyB) || r.Courier.Exposed(keyC) {
		t.Fatal("the batch should have left, and exposed the objects of the first operation alone")
	}
	r.raft.acknowledged = true
	r.commitOne()
	if len(r.sent) > 0 || !caughtUp || r.Courier.Exposed(keyA) || len(r.dirty) > 0 {
		t.Errorf("after the commit: sent %v, caught up %v, sets %v", r.sent, caughtUp, r.dirty)
	}
}

func TestALateCourierIsReplacedAndThenAvoidedForAWhile(t *testing.T) {
	r := withCourier()
	r.raft.decisive = true
	r.write(keyA)
	r.answer(far, keyA, 1)
	r.commitAll()
	r.env.Now += hop + courierTimeout
	r.Release()
	if len(sent[*wire.Ping](r)) != 1 {
		t.Fatal("the leader has not sent the message itself")
	}
	if r.answer(far, keyA, 1) || r.answer(halfway, keyA, 1) {
		t.Error("it uses a courier again at once")
	}
	r.env.Now += courierBackoff
	if !r.answer(far, keyA, 1) {
		t.Error("it never uses a courier again")
	}
}

func TestALostMessageStopsCouriersToItsRegionAlone(t *testing.T) {
	r := withCourier()
	r.raft.decisive = true
	r.Courier.BackOffCouriers(far)
	if r.answer(far, keyA, 1) || !r.answer(halfway, keyA, 1) {
		t.Fatal("the wrong regions are avoided")
	}
	// The shorter backoff for a late courier must not end the longer one.
	r.commitAll()
	r.env.Now += hop + courierTimeout
	r.Release()
	r.env.Now += courierBackoff
	if r.answer(far, keyA, 1) {
		t.Error("the backoff has ended early")
	}
	r.env.Now += regionBackoff
	if !r.answer(far, keyA, 1) {
		t.Error("the backoff never ends")
	}
}

func TestNoMessageOvertakesOneThatFoundNoRoom(t *testing.T) {
	r := withCourier()
	if r.answer(far, keyA, courierBytes+1) || r.answer(far, keyA, 1) {
		t.Error("a message goes by courier in a full entry")
	}
	r.commitAll()
	if !r.answer(far, keyA, 1) {
		t.Error("the next entry has no room either")
	}
}

func TestSetsThatMergeStayExposed(t *testing.T) {
	r := withCourier()
	r.write(keyA, keyB)
	r.dirty[keyA].depSet().expose(7)
	r.write(keyC, keyB)
	r.propose()
	r.write(keyA)
	r.write(keyC)
	r.commitOne()
	if a, b, c := r.dirty[keyA].exposed(), r.dirty[keyB].exposed(), r.dirty[keyC].exposed(); a != 7 || b != 0 || c != 7 {
		t.Errorf("exposed at %d, %d and %d, want 7, 0 and 7", a, b, c)
	}
}

func TestAMessageWithNothingLeftToGainKeepsBackNoOther(t *testing.T) {
	r := withCourier()
	regions := r.env.View.Regions
	regions[0].RoundTrips[1], regions[1].RoundTrips[0] = hop/2, hop/2 // so a message to there gains 3/4 of a hop
	r.write(keyA)
	r.answer(halfway, keyA, 1)
	r.answer(far, keyA, 1)
	r.propose()
	r.env.Now += hop * 7 / 8
	r.raft.decisive = true
	r.Release()
	if batches := sent[*wire.CourierBatch](r); len(batches) != 1 || len(batches[0].Messages) != 1 || batches[0].Messages[0].To != far {
		t.Errorf("the courier got %v", batches)
	}
}
