package exec

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// newTestQueues returns the queues of a shelf that holds only the key "here".
func newTestQueues() (*Queues, *env.Env) {
	e := &env.Env{Now: time.Minute}
	return NewQueues(e, func(key object.Key) bool { return key == "here" }), e
}

// request makes a write whose ID has a date.
func request(date object.Millis, keys ...object.Key) *wire.OpRequest {
	op := &object.Operation{ID: object.NewOpID(date, 0, 0), Keys: keys, Writes: 1}
	return &wire.OpRequest{Op: op, ReplyTo: wire.ReplyTo{Proxy: 1, RequestID: 1}, ObjectHints: make([]wire.ObjectHint, len(keys)), Left: time.Minute}
}

func dates(q *Queue) (dates []object.Millis) {
	for _, w := range q.Waiters {
		dates = append(dates, w.Request.Op.ID.Time())
	}
	return dates
}

func TestEveryQueueHasItsOldestWaiterFirst(t *testing.T) {
	qs, _ := newTestQueues()
	qs.add(request(30, "a", "b"))
	qs.add(request(10, "b", "a"))
	qs.add(request(20, "b"))
	if a, b := dates(qs.Get("a")), dates(qs.Get("b")); !slices.Equal(a, []object.Millis{10, 30}) || !slices.Equal(b, []object.Millis{10, 20, 30}) {
		t.Fatalf("the queues are %v and %v", a, b)
	}
	qs.takeDirty()
	qs.Dismiss(qs.Get("a").Waiters[0])
	if b, dirty := dates(qs.Get("b")), qs.takeDirty(); !slices.Equal(b, []object.Millis{20, 30}) || !slices.Equal(dirty, []object.Key{"b", "a"}) {
		t.Errorf("without the oldest, the second queue is %v, and %v are dirty", b, dirty)
	}
}

func TestARetryRenewsItsWaiterAndANewAttemptReplacesIt(t *testing.T) {
	qs, e := newTestQueues()
	qs.add(request(10, "a"))
	e.Now += time.Second
	if !qs.renew(request(10, "a")) || qs.Get("a").Waiters[0].Until != e.Now+WaiterLife {
		t.Error("a retry did not renew its waiter")
	}
	attempt := request(10, "a")
	attempt.ReplyTo.RequestID++
	if qs.renew(attempt) {
		t.Fatal("a new attempt passed for a retry")
	}
	qs.add(attempt)
	if waiters := qs.Get("a").Waiters; len(waiters) != 1 || waiters[0].Request != attempt {
		t.Errorf("%d waiters have one age, or the new attempt is not among them", len(waiters))
	}
}

func TestAnObjectIsNotKeptForAWaiterThatCannotFinish(t *testing.T) {
	qs, e := newTestQueues()
	older, younger := request(10, "here", "lost"), request(20, "here")
	qs.add(older)
	qs.add(younger)
	qs.Get("lost").askedAt = e.Now
	qs.Get("lost").heardAt = e.Now
	if qs.KeptFor("here").Request != older {
		t.Error("it is not kept for the oldest")
	}
	e.Now += 2 * unreachableAfter
	if qs.KeptFor("here").Request != younger {
		t.Error("it is kept for a waiter whose other object is unreachable")
	}
}

func TestOnlyLongWaitersInheritPriority(t *testing.T) {
	qs, e := newTestQueues()
	qs.add(request(10, "a"))
	qs.add(request(30, "b"))
	e.Now += 2 * LongWait
	qs.add(request(20, "b"))
	qs.inheritPriority()
	if got := dates(qs.Get("b")); !slices.Equal(got, []object.Millis{30, 20}) {
		t.Errorf("the queue is %v", got)
	}
}

func TestAQueueIsDroppedOnlyOnceNobodyNeedsIt(t *testing.T) {
	qs, _ := newTestQueues()
	waiter := qs.add(request(20, "here"))
	qs.add(request(10, "a"))
	if qs.DropIfIdle("here") || qs.DropIfIdle("a") {
		t.Fatal("a queue that is needed was dropped")
	}
	qs.Dismiss(waiter)
	if !qs.DropIfIdle("here") || qs.Get("here") != nil {
		t.Error("the queue outlived the operation that it was kept for")
	}
}

// fillOwnRoom uses up the room that an origin has on any shelf.
func fillOwnRoom(qs *Queues) {
	for n := range object.Millis(qs.env.Scale.Of(admission.FirstSize)) {
		qs.add(request(100+n, "other"))
	}
}

func TestAFullShelfHasSomeRoomForEachOrigin(t *testing.T) {
	qs, e := newTestQueues()
	const room = admission.FirstSize / 2
	e.Scale = func(limit int) int {
		if limit == maxWaiters {
			return 2
		}
		return limit / 2
	}
	fillOwnRoom(qs)
	for n := range object.Millis(2 * admission.FirstSize) {
		r := request(200+n, "block")
		r.ReplyTo.Proxy++
		qs.add(r)
	}
	if q := qs.Get("block"); q == nil || len(q.Waiters) != room {
		t.Errorf("%d wait in all", len(qs.waiters))
	}
}

// One origin fills a shelf, and two more send a first window. Then a fourth sends ever older requests.
func TestOlderRequestsLeaveAFullShelfFullAndEachOriginItsFirstWindow(t *testing.T) {
	const window, threshold = admission.FirstSize, 2 * admission.FirstSize
	qs, e := newTestQueues()
	e.Scale = func(limit int) int { return min(limit, threshold) }
	send := func(origin object.ProxyID, newest object.Millis) {
		for n := range object.Millis(2 * threshold) {
			r := request(newest-n, "block")
			r.ReplyTo.Proxy = origin
			qs.add(r)
		}
	}
	send(1, 200)
	send(2, 300)
	send(3, 400)
	send(4, 100)
	waiting := map[object.ProxyID]int{}
	for _, w := range qs.Get("block").Waiters {
		waiting[w.Request.ReplyTo.Proxy]++
	}
	if want := map[object.ProxyID]int{1: window, 2: window, 3: window, 4: threshold}; !maps.Equal(waiting, want) {
		t.Errorf("the origins have %v waiters, and not %v", waiting, want)
	}
}

func TestAFullShelfDropsItsYoungerRequest(t *testing.T) {
	qs, e := newTestQueues()
	e.Scale = func(limit int) int { return min(limit, admission.FirstSize+2) }
	fillOwnRoom(qs)
	for _, date := range []object.Millis{20, 30, 10, 40} {
		qs.add(request(date, object.Key(fmt.Sprint("cart", date)), "block"))
	}
	attempt := request(20, "cart20", "block")
	attempt.ReplyTo.RequestID++
	qs.add(attempt)
	if q := qs.Get("block"); !slices.Equal(dates(q), []object.Millis{10, 20}) || q.Waiters[1].Request != attempt {
		t.Errorf("the queue is %v, or has the earlier attempt", dates(q))
	}
}
