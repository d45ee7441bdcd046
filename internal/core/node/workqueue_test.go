package node

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// recorder is a worker that lists the requests that it is given.
type recorder struct{ done []uint64 }

func (r *recorder) work(_ object.ProxyID, m wire.Message, _ time.Duration) {
	replyTo, _ := replyToOf(m)
	r.done = append(r.done, replyTo.RequestID)
}
func (*recorder) cheap(wire.KeyRouted) bool     { return false }
func (*recorder) roundFull() bool               { return false }
func (*recorder) hasTimeFor(object.Caller) bool { return true }

// take does with a message what a dispatcher does.
func (q *workQueue) take(from object.ProxyID, m wire.KeyRouted) {
	if q.passes(from, m) {
		q.worker.work(from, m, 0)
	}
}

func TestAFloodIsSpreadOverRoundsInOrderAndWithoutDuplicates(t *testing.T) {
	worker := &recorder{}
	q := workQueue{env: newFixture().Env, worker: worker}
	q.beginRound(false)
	var want []uint64
	for id := range uint64(roundWork + 10) {
		q.take(3, request(id))
		want = append(want, id)
	}
	q.take(3, request(roundWork)) // a retry of one that waits
	q.drain()
	if len(worker.done) != roundWork {
		t.Errorf("the first round did %d", len(worker.done))
	}
	q.beginRound(false)
	q.drain()
	if !slices.Equal(worker.done, want) {
		t.Errorf("the second round did %v", worker.done[roundWork:])
	}
}

func TestTheWorkQueueHoldsNoMoreThanItsLimit(t *testing.T) {
	const lowered = 2
	e := newFixture().Env
	e.Scale = func(int) int { return lowered }
	q := workQueue{env: e, worker: &recorder{}}
	for id := range uint64(100) {
		q.take(3, request(id))
	}
	if q.len() != lowered {
		t.Errorf("%d wait, and not %d", q.len(), lowered)
	}
}

func TestOtherObjectsDoNotWaitBehindHotOnes(t *testing.T) {
	for _, floodIsHot := range []bool{true, false} {
		worker := &recorder{}
		q := workQueue{env: newFixture().Env, worker: worker}
		const other = 2 * roundWork
		for id := range uint64(other + 1) {
			r := request(id)
			r.Route.Hot = floodIsHot != (id == other)
			q.take(3, r)
		}
		q.beginRound(false)
		q.drain()
		if !slices.Contains(worker.done[:2], other) {
			t.Errorf("the round began with %v", worker.done[:2])
		}
	}
}

func TestAHigherPriorityPassesOnlyWhatHasNotWaitedLong(t *testing.T) {
	worker := &recorder{}
	q := workQueue{env: newFixture().Env, worker: worker}
	arrive := func(id uint64, priority object.Priority) {
		r := request(id)
		r.Route.Priority = priority
		q.take(3, r)
	}
	arrive(1, object.Low)
	q.env.Now += 3 * admission.Step
	arrive(5, object.Low)
	arrive(4, object.Normal)
	arrive(2, object.High)
	arrive(3, object.High)
	q.beginRound(false)
	q.drain()
	if !slices.Equal(worker.done, []uint64{1, 2, 3, 4, 5}) {
		t.Errorf("the order was %v", worker.done)
	}
}

// flooded is a recorder whose rounds caller 0 has filled.
type flooded struct{ recorder }

func (*flooded) roundFull() bool                      { return true }
func (*flooded) hasTimeFor(caller object.Caller) bool { return caller != 0 }

func TestOtherCallersPassAFloodUnlessTheirPriorityIsLower(t *testing.T) {
	worker := &flooded{}
	q := workQueue{env: newFixture().Env, worker: worker}
	arrive := func(id uint64, caller object.Caller, priority object.Priority) {
		r := request(id)
		r.Op.Caller, r.Route.Priority = caller, priority
		q.take(3, r)
	}
	q.beginRound(false)
	arrive(1, 0, object.Normal)
	arrive(2, 7, object.Normal)
	arrive(3, 0, object.Normal)
	arrive(4, 8, object.Normal)
	arrive(5, 9, object.Low)
	q.drain()
	if !slices.Equal(worker.done, []uint64{2, 4}) || q.len() != 3 || len(q.queued) != 3 {
		t.Errorf("it did %v, and %d wait", worker.done, q.len())
	}
}

func TestARoundTakesMoreReadsThanWrites(t *testing.T) {
	worker := &recorder{}
	q := workQueue{env: newFixture().Env, worker: worker}
	const fit = roundWork * int(admission.WriteCost/admission.ReadCost)
	q.beginRound(false)
	for id := range uint64(fit + 1) {
		q.take(3, &wire.Read{ReplyTo: wire.ReplyTo{RequestID: id}})
	}
	if len(worker.done) != fit || q.len() != 1 {
		t.Errorf("it did %d, and %d wait", len(worker.done), q.len())
	}
}

func TestMessagesThatWereParkedGoFirst(t *testing.T) {
	worker := &recorder{}
	q := workQueue{env: newFixture().Env, worker: worker}
	q.take(3, request(2))
	q.readmit([]parkedMessage{{from: 3, message: request(1)}})
	q.beginRound(false)
	q.drain()
	if !slices.Equal(worker.done, []uint64{1, 2}) {
		t.Errorf("the order was %v", worker.done)
	}
}

func TestOnlyRequestsThatNobodyWaitsForAreDropped(t *testing.T) {
	const long = 5 * time.Second
	worker := &recorder{}
	q := workQueue{env: newFixture().Env, worker: worker}
	for id, left := range []time.Duration{long, 2 * long} {
		r := request(uint64(id))
		r.Left = left
		q.take(3, r)
	}
	q.env.Now += long + time.Millisecond
	if q.wait() <= long {
		t.Errorf("the longest wait is %v", q.wait())
	}
	q.beginRound(false)
	q.drain()
	if !slices.Equal(worker.done, []uint64{1}) {
		t.Errorf("it did %v", worker.done)
	}
}

// The next parcel of its lane would otherwise overtake it.
func TestAParcelThatWasParkedDoesNotQueue(t *testing.T) {
	worker := &recorder{}
	q := workQueue{env: newFixture().Env, worker: worker}
	q.readmit([]parkedMessage{{from: 3, message: request(1)}, {from: 3, message: &wire.Parcel{Parcel: &shelf.Parcel{}}}})
	if len(worker.done) != 1 || q.len() != 1 {
		t.Errorf("it did %v, and %d wait", worker.done, q.len())
	}
}

// selective is a recorder that lets the same messages pass as a real proxy.
type selective struct{ recorder }

func (*selective) cheap(m wire.KeyRouted) bool { return new(dispatcher).cheap(m) }

func TestParcelsAndWantsPassABacklog(t *testing.T) {
	if _, routed := wire.Message(&wire.Parcel{}).(wire.KeyRouted); routed {
		t.Error("a parcel is routed by a key, and so can be queued")
	}
	worker := &selective{}
	q := workQueue{env: newFixture().Env, worker: worker}
	q.enqueue(arrival{3, request(1), q.env.Now})
	q.take(3, &wire.Want{Route: wire.Route{Key: "a"}})
	if len(worker.done) != 1 || q.len() != 1 {
		t.Errorf("it did %d, and %d wait", len(worker.done), q.len())
	}
}

func TestAHolderIsFullWhileItsQueueStands(t *testing.T) {
	a := newFixture().Env.View.Atlas
	a.Format.InUse = format.Newest
	a.Format.Required = format.Newest
	n, err := New(Config{Self: 1, Atlas: a}, Clock{Mono: uptime})
	if err != nil {
		t.Fatal(err)
	}
	n.dispatcher.queue.enqueue(arrival{3, request(1), n.env.Now})
	for _, want := range []bool{false, true} {
		n.judgeFitness()
		if stats := n.Stats(); stats.Full != want {
			t.Errorf("with a wait of %v, full is %t", stats.QueueWait, stats.Full)
		}
		n.env.Now += admission.Target
	}
}

func TestCheckoutsPassAnyBacklogOfHoldsWithoutStarvingIt(t *testing.T) {
	worker := &recorder{}
	q := workQueue{env: newFixture().Env, worker: worker}
	const each = 2 * roundWork
	for i, priority := range []object.Priority{object.Normal, object.High} {
		for id := range uint64(each) {
			r := request(uint64(i)*each + id)
			r.Route.Hot, r.Route.Priority = true, priority
			q.take(3, r)
		}
		q.env.Now += 5 * admission.Step
	}
	q.beginRound(false)
	q.drain()
	holds := slices.DeleteFunc(slices.Clone(worker.done), func(id uint64) bool { return id >= each })
	if len(worker.done) != roundWork || len(holds) != roundWork/8 || !slices.IsSorted(holds) {
		t.Errorf("a round did %d requests, and of the holds %v", len(worker.done), holds)
	}
}

func TestReadsPassABacklogButAFloodOfThemLeavesItHalfOfEachRound(t *testing.T) {
	const firstRead, passing = 10 * roundWork, roundWork * int(admission.WriteCost/admission.ReadCost) / readShare
	worker := &recorder{}
	q := workQueue{env: newFixture().Env, worker: worker}
	for id := range uint64(firstRead) {
		q.take(3, request(id))
	}
	for id := range uint64(10 * passing) {
		q.take(3, &wire.Read{ReplyTo: wire.ReplyTo{RequestID: firstRead + id}})
	}
	q.beginRound(false)
	q.drain()
	if reads := slices.Index(worker.done, 0); reads != passing || len(worker.done)-reads != roundWork/2 {
		t.Errorf("the round did %d reads, and then %d writes", reads, len(worker.done)-reads)
	}
}
