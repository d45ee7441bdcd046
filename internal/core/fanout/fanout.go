// Package fanout paces the messages that a proxy repeats to much of the fleet.
//
// A proxy turns to all others when something has failed, and what has failed may be that it, or all of them, have too
// much to do. At any fixed pace, each proxy would then get messages in proportion to the size of the fleet, and a large
// fleet would never get over them. So whoever repeats itself in vain slows down, and the sooner, the more peers it asks.
//
// It ends at ten messages a second for up to a hundred peers, and at a hundred for a thousand. A first try is never delayed.
package fanout

import "time"

const (
	// evenAt is the number of peers at which a pause is as long as all the time that was spent in vain.
	evenAt = 160
	// A pause grows to gapPerPeer for each peer, but never beyond LongestPause.
	gapPerPeer = 100 * time.Millisecond
	// LongestPause bounds how late the end of a fault is noticed.
	LongestPause = 10 * time.Second
)

// Pause is the least time after a message to some peers, before the next. InVain is the time from the first such message to that one.
func Pause(peers int, inVain time.Duration) time.Duration {
	return min(time.Duration(peers)*min(max(inVain, 0)/evenAt, gapPerPeer), LongestPause)
}

// ShortPause is Pause for a question whose answer a client is waiting for.
func ShortPause(peers int, inVain time.Duration) time.Duration { return Pause(peers, inVain) / 4 }
