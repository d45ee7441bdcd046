package admit

import (
	"time"

	"github.com/tidwall/btree"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// shortWait is how long a full line keeps those whom it takes.
	shortWait = GatePatience / 5
	// A line has at least fewestPlaces for callers, and as many for each caller's requests, and at most mostPlaces.
	fewestPlaces, mostPlaces = 16, 4096
	// paceMemory is about how long a line's pace is averaged over.
	paceMemory = time.Second
)

// ticket is a request in a line.
type ticket[T any] struct {
	visitor         T
	claim           Claim
	line            int
	round           int64
	serial          uint64
	since, deadline time.Duration
}

func orderedBy[T any](key func(*ticket[T]) int64) *btree.BTreeG[*ticket[T]] {
	return btree.NewBTreeGOptions(func(a, b *ticket[T]) bool {
		return key(a) < key(b) || key(a) == key(b) && a.serial < b.serial
	}, btree.Options{NoLocks: true})
}

// line is the requests of one kind that wait to start. Their callers take turns: each request goes as many rounds
// ahead as its caller has waiting. The zero value is empty.
//
// A refusal costs its client a second or more, so the backlog of a stall is left to wait. But once a request has waited in
// vain, the line is full until it has refused nobody for as long as one may wait. It then takes only as many as it starts in
// shortWait. The others are refused as they are read, so that they hold no connection, and their clients open no more.
type line[T any] struct {
	tickets   *btree.BTreeG[*ticket[T]] // by round
	waiting   map[object.Caller]int     // the weight of each caller's
	round     int64
	fullUntil time.Duration

	// So many have started in span, which counts only the time in which some waited, up to countedAt.
	started         int
	span, countedAt time.Duration
}

func (l *line[T]) len() int {
	if l.tickets == nil {
		return 0
	}
	return l.tickets.Len()
}

func (l *line[T]) hasPlaceFor(caller object.Caller, now time.Duration) bool {
	places := mostPlaces
	if l.isFull(now) {
		places = min(max(int(time.Duration(l.started)*shortWait/max(l.span, shortWait)), fewestPlaces), mostPlaces)
	}
	has := len(l.waiting) < places && l.waiting[caller] < places
	if !has {
		l.overflow(now)
	}
	return has
}

// overflow notes a request that has waited in vain, or has found no place.
func (l *line[T]) overflow(now time.Duration) { l.fullUntil = now + GatePatience }

func (l *line[T]) isFull(now time.Duration) bool { return now < l.fullUntil }

func (l *line[T]) add(t *ticket[T], now time.Duration) {
	if l.tickets == nil {
		l.tickets, l.waiting = orderedBy(func(t *ticket[T]) int64 { return t.round }), map[object.Caller]int{}
	}
	if l.len() == 0 {
		l.countedAt = now
	}
	t.round = l.round + 1 + int64(l.waiting[t.claim.Caller])
	l.waiting[t.claim.Caller] += t.claim.weight()
	l.tickets.Set(t)
}

func (l *line[T]) remove(t *ticket[T]) {
	l.tickets.Delete(t)
	l.waiting[t.claim.Caller] -= t.claim.weight()
	if l.waiting[t.claim.Caller] == 0 {
		delete(l.waiting, t.claim.Caller)
	}
}

// start removes the request whose turn it is.
func (l *line[T]) start(now time.Duration) *ticket[T] {
	t, _ := l.tickets.Min()
	l.remove(t)
	l.round = t.round
	l.started++
	l.span += min(now-l.countedAt, GatePatience)
	l.countedAt = now
	if l.span > paceMemory {
		l.started, l.span = l.started/2, l.span/2
	}
	return t
}
