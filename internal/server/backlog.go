package server

import (
	"time"

	"github.com/halden-market/fletch/internal/link"
)

const (
	// farPerRound is about a millisecond's work.
	farPerRound = 64
	// maxFar bounds a backlog. Beyond it a peer is held back.
	maxFar = 1 << 16
)

// backlog is the work that other regions have sent. Each round takes only a
// little of it, so that a rush from afar waits by itself: commits, and the
// requests of this region, are never more than a short round away.
type backlog struct {
	waiting []arrival // from head on, oldest first
	head    int
}

type arrival struct {
	link.Envelope
	at time.Duration
}

func (b *backlog) len() int { return len(b.waiting) - b.head }

func (b *backlog) add(m link.Envelope, now time.Duration) {
	b.waiting = append(b.waiting, arrival{m, now})
}

// take appends a round's share to some messages. It also returns when the oldest
// of those that are left arrived, or 0 if none is.
func (b *backlog) take(messages []link.Envelope) (_ []link.Envelope, leftSince time.Duration) {
	for range min(b.len(), farPerRound) {
		messages = append(messages, b.waiting[b.head].Envelope)
		b.waiting[b.head] = arrival{}
		b.head++
	}
	if left := b.len(); b.head >= left {
		copy(b.waiting, b.waiting[b.head:])
		clear(b.waiting[b.head:])
		b.waiting, b.head = b.waiting[:left], 0
	}
	if b.len() == 0 {
		return messages, 0
	}
	return messages, b.waiting[b.head].at
}
