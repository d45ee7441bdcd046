package node

import (
	"testing"
	"time"
)

func TestParkingAgainDoesNotExtendTheDeadline(t *testing.T) {
	f := newFixture()
	p := parked{env: f.Env}
	p.park(2, request(1))
	for _, want := range []int{1, 0} {
		f.Now += requestLife * 2 / 3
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
