package node

import (
	"testing"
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
