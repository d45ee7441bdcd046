package node

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestParkingAgainDoesNotExtendTheDeadline(t *testing.T) {
	f := newFixture()
	p := parked{env: f.Env}
	p.park(2, request(1))
	for _, want := range []int{1, 0} {
		f.Now += parkedLife * 2 / 3
		p.retryAll()
		p.retry(p.park)
		if p.len() != want {
			t.Fatalf("%d are parked, not %d", p.len(), want)
		}
	}
}

func TestNewsRetriesAFewParkedMessagesButNotMany(t *testing.T) {
	p := parked{env: newFixture().Env}
	for id := range uint64(parkedFew) {
		p.park(2, request(id))
	}
	if p.retry(p.park) {
		t.Error("they were retried without news")
	}
	p.retryIfFew()
	if !p.retry(p.park) {
		t.Error("a few were not retried on news")
	}
	p.park(2, request(parkedFew))
	p.retryIfFew()
	if p.retry(p.park) {
		t.Error("many were retried on mere news")
	}
}

func TestTimeSpentParkedIsTakenOffARequestsDeadline(t *testing.T) {
	f := newFixture()
	p, r := parked{env: f.Env}, request(1)
	want := r.Left - time.Second
	p.park(2, r)
	for range 2 {
		f.Now += time.Second / 2
		p.retryAll()
		p.retry(p.park)
	}
	if r.Left != want {
		t.Errorf("it has %v left, not %v", r.Left, want)
	}
}

func TestTicksRetryManyParkedMessagesLessOften(t *testing.T) {
	for parkedCount, want := range map[uint64]int{1: 8, retriesPerTick: 8, 4 * retriesPerTick: 2} {
		p, retries := parked{env: newFixture().Env}, 0
		for id := range parkedCount {
			p.park(2, request(id))
		}
		for range 8 {
			p.tick()
			if p.retry(p.park) {
				retries++
			}
		}
		if retries != want {
			t.Errorf("%d messages were retried at %d ticks of 8, not %d", parkedCount, retries, want)
		}
	}
}

func TestAnAnswerThatTheWitnessHoldsIsTakenOnceTheAtlasHasItsShelf(t *testing.T) {
	a := newFixture().Env.View.Atlas
	a.Format = format.At(format.Newest)
	n, err := New(Config{Self: 1, Atlas: a}, Clock{Mono: uptime})
	if err != nil {
		t.Fatal(err)
	}
	mark := object.Mark{Shelf: object.ShelfID(len(a.Shelves) + 1), Term: 2, Index: 3}
	if n.Receive(2, &wire.Answer{Shelf: mark.Shelf, Mark: mark}); n.unmarked.len() != 1 {
		t.Fatal("it has passed without a witness")
	}
	next := a.Edit()
	next.Version++
	next.Shelves = append(next.Shelves, atlas.Shelf{ID: mark.Shelf})
	n.adopt(next, 2)
	if n.step(); n.unmarked.len() != 0 || n.witness.Mark(replica.GroupID(mark.Shelf)) != mark {
		t.Errorf("%d messages wait, and the mark is %v", n.unmarked.len(), n.witness.Mark(replica.GroupID(mark.Shelf)))
	}
}
