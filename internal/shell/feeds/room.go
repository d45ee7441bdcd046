package feeds

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/halden-market/fletch/internal/changefeed"
)

const (
	// pagesRoom bounds the records of the pages that are being made or encoded, and tokenRoom those of one token's.
	pagesRoom = 2 * tokenRoom
	tokenRoom = changefeed.MaxPageBytes
	// glanceBytes is the size of a read that only looks whether there is anything. A token has room for one by each share of a feed.
	glanceBytes = 8 << 10
)

// room shares pagesRoom among tokens. A token's pages queue for its own part first, so that
// however many consumers it has, no more than tokenRoom stand before another token's.
//
// Invariant: parts has exactly the tokens that have a place.
type room struct {
	all *semaphore.Weighted

	mu    sync.Mutex
	parts map[string]*part
}

type part struct {
	*semaphore.Weighted
	places int
}

// place is what one request has of the room.
type place struct {
	room  *room
	token string
	own   *part
	bytes int64
}

func newRoom() *room { return &room{all: semaphore.NewWeighted(pagesRoom), parts: map[string]*part{}} }

// enter returns an empty place, which must be left.
func (r *room) enter(token string) *place {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.parts[token] == nil {
		r.parts[token] = &part{Weighted: semaphore.NewWeighted(tokenRoom)}
	}
	r.parts[token].places++
	return &place{room: r, token: token, own: r.parts[token]}
}

func (p *place) leave() {
	p.empty()
	p.room.mu.Lock()
	defer p.room.mu.Unlock()
	p.own.places--
	if p.own.places == 0 {
		delete(p.room.parts, p.token)
	}
}

// takeSpare fills an empty place, if that many bytes are free and nobody waits for them.
func (p *place) takeSpare(bytes int) bool {
	return p.fill(int64(bytes), (*semaphore.Weighted).TryAcquire)
}

// take fills an empty place in its turn, unless the context ends first.
func (p *place) take(ctx context.Context, bytes int) bool {
	return p.takeSpare(bytes) || p.fill(int64(bytes), func(s *semaphore.Weighted, n int64) bool { return s.Acquire(ctx, n) == nil })
}

func (p *place) fill(bytes int64, acquire func(*semaphore.Weighted, int64) bool) bool {
	if !acquire(p.own.Weighted, bytes) {
		return false
	}
	if !acquire(p.room.all, bytes) {
		p.own.Release(bytes)
		return false
	}
	p.bytes = bytes
	return true
}

func (p *place) empty() {
	p.room.all.Release(p.bytes)
	p.own.Release(p.bytes)
	p.bytes = 0
}
