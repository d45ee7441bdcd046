package flow

import "time"

// Patience is how long a sender waits for any confirmation before it takes all that is under way for lost.
const Patience = 3 * time.Second

// Steps is a Window for a sender whose pieces have rising numbers, and are confirmed up to a number.
type Steps struct {
	window Window
	flying []step        // oldest first
	way    time.Duration // see SetWay
	moved  time.Duration // when a step was last confirmed, or was sent with none before it
}

type step struct {
	number uint64
	bytes  int
	at     time.Duration
}

// ThroughLogs returns Steps whose window is Noisy.
func ThroughLogs() *Steps { return &Steps{window: Noisy()} }

// ToTaker is ThroughLogs for gives. Their objects stay in service meanwhile, so they fill a link only once before they go gently.
func ToTaker() *Steps { return &Steps{window: Window{noisy: true, mindful: true}} }

// Room is how many more bytes may be sent now.
func (s *Steps) Room(now time.Duration) int {
	if now-s.moved > Patience { // or it has been idle, and what it knew of the way is old
		s.flying = nil
		s.window.Lost()
	}
	return s.window.Room()
}

// RoomEach is Room for a sender that takes a step at intervals. It spreads the window
// over a round trip, since one that left all at once would be a queue by itself. One that is doubling takes half as long.
func (s *Steps) RoomEach(interval, now time.Duration) int {
	room, share := s.Room(now), 2*interval
	if s.window.wary > 0 {
		share = interval
	}
	return min(room, max(Least, int(int64(s.window.Size())*int64(share)/int64(max(s.window.base, interval)))))
}

// Flying is how many bytes are under way.
func (s *Steps) Flying() int { return s.window.flying }

// Sent counts a step that leaves.
func (s *Steps) Sent(number uint64, bytes int, now time.Duration) {
	if len(s.flying) == 0 {
		s.moved = now
	}
	s.flying = append(s.flying, step{number, bytes, now})
	s.window.Sent(bytes)
}

// SetWay is for a sender whose steps do not always go as far. It takes the usual round trips
// on the way of those that are about to be confirmed, so that a change in those is not taken for a queue.
func (s *Steps) SetWay(way time.Duration) {
	if w := &s.window; way != s.way && w.base != 0 {
		w.base = max(w.base+way-s.way, 1)
		clear(w.recent[:])
	}
	s.way = way
}

// Confirmed counts the steps up to a number as arrived.
func (s *Steps) Confirmed(number uint64, now time.Duration) {
	for ; len(s.flying) > 0 && s.flying[0].number <= number; s.flying = s.flying[1:] {
		s.window.Confirmed(s.flying[0].bytes, now-s.flying[0].at)
		s.moved = now
	}
}
