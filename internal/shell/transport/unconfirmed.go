package transport

import (
	"slices"
	"time"
)

const (
	// maxUnconfirmed bounds the bytes that are kept for one link, and maxPings its unanswered pings.
	maxUnconfirmed = 256 << 10
	maxPings       = 64
)

// unconfirmed has the frames of messages that were written on a link and may not have arrived. A pong confirms all
// that went before its ping. If the link turns out to be broken they are sent another way, so that finding that out
// costs the core no timeout. Frames that find no room here are not kept.
type unconfirmed struct {
	frames []byte
	pings  []sentPing // oldest first
}

type sentPing struct {
	at     time.Duration
	covers int // so many bytes of frames
}

// keep takes a batch that is about to be written.
func (u *unconfirmed) keep(batch []byte) {
	for {
		f, rest, _ := cutFrame(batch)
		if f.kind == 0 {
			return
		}
		if whole := batch[:len(batch)-len(rest)]; f.kind.hasMessages() && len(u.frames)+len(whole) <= maxUnconfirmed {
			u.frames = append(u.frames, whole...)
		}
		batch = rest
	}
}

func (u *unconfirmed) pinged(at time.Duration) {
	if len(u.pings) < maxPings {
		u.pings = append(u.pings, sentPing{at, len(u.frames)})
	}
}

// oldestPing is when the oldest unanswered ping was sent, or 0.
func (u *unconfirmed) oldestPing() time.Duration {
	if len(u.pings) == 0 {
		return 0
	}
	return u.pings[0].at
}

// confirm takes the answer to the ping of some time.
func (u *unconfirmed) confirm(at time.Duration) {
	answered, covered := 0, 0
	for ; answered < len(u.pings) && u.pings[answered].at <= at; answered++ {
		covered = u.pings[answered].covers
	}
	u.pings = slices.Delete(u.pings, 0, answered)
	u.frames = u.frames[:copy(u.frames, u.frames[covered:])]
	for i := range u.pings {
		u.pings[i].covers -= covered
	}
}

// take removes all the frames.
func (u *unconfirmed) take() []byte {
	frames := u.frames
	u.frames = nil
	for i := range u.pings {
		u.pings[i].covers = 0
	}
	return frames
}
