package node

import (
	"slices"
	"testing"
	"time"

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
func (*recorder) cheap(wire.Message) bool { return false }
func (*recorder) roundFull() bool         { return false }

func TestAFloodIsSpreadOverRoundsInOrderAndWithoutDuplicates(t *testing.T) {
	worker := &recorder{}
	q := workQueue{env: newFixture().Env, worker: worker}
	q.beginRound()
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
	q.beginRound()
	q.drain()
	if !slices.Equal(worker.done, want) {
		t.Errorf("the second round did %v", worker.done[roundWork:])
	}
}

func TestTheOwnRegionDoesNotWaitBehindTheWorld(t *testing.T) {
	worker := &recorder{}
	q := workQueue{env: newFixture().Env, worker: worker}
	for id := range uint64(2 * roundWork) {
		q.take(3, request(id))
	}
	const local = 9999
	q.take(2, request(local))
	q.beginRound()
	q.drain()
	if !slices.Contains(worker.done[:2], local) {
		t.Errorf("the round began with %v", worker.done[:2])
	}
}

func TestMessagesThatWereParkedGoFirst(t *testing.T) {
	worker := &recorder{}
	q := workQueue{env: newFixture().Env, worker: worker}
	q.take(3, request(2))
	q.readmit([]parkedMessage{{from: 3, message: request(1)}})
	q.beginRound()
	q.drain()
	if !slices.Equal(worker.done, []uint64{1, 2}) {
		t.Errorf("the order was %v", worker.done)
	}
}

func TestRequestsThatNobodyWaitsForAreDropped(t *testing.T) {
	worker := &recorder{}
	q := workQueue{env: newFixture().Env, worker: worker}
	q.take(3, request(1))
	q.take(3, &wire.Want{})
	q.env.Now += requestLife
	impatient := request(2)
	impatient.Left = time.Millisecond
	q.take(3, impatient)
	q.take(3, request(3))
	q.env.Now += 2 * time.Millisecond
	if !q.behind(3) || q.behind(2) {
		t.Errorf("it is behind for other regions: %t, and for its own: %t", q.behind(3), q.behind(2))
	}
	q.beginRound()
	q.drain()
	if !slices.Equal(worker.done, []uint64{3}) {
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

func (*selective) cheap(m wire.Message) bool { return new(dispatcher).cheap(m) }

// The queue drops what has waited too long, and a parcel's objects are out of reach until it is taken.
func TestParcelsAndWantsPassABacklog(t *testing.T) {
	worker := &selective{}
	q := workQueue{env: newFixture().Env, worker: worker}
	q.enqueue(arrival{3, request(1), q.env.Now})
	q.take(3, &wire.Parcel{Parcel: &shelf.Parcel{}})
	q.take(3, &wire.Want{Route: wire.Route{Key: "a"}})
	if len(worker.done) != 2 || q.len() != 1 {
		t.Errorf("it did %d, and %d wait", len(worker.done), q.len())
	}
}
