package fitness

import "time"

const (
	// A probe goes out every probeEvery, and every doubtEvery while the links are in doubt.
	probeEvery = 400 * time.Millisecond
	doubtEvery = 50 * time.Millisecond
	// Without a prompt answer, the links are in doubt after doubtAfter, and slow after slowAfter.
	doubtAfter = 700 * time.Millisecond
	slowAfter  = 1300 * time.Millisecond
	// margin is how much later than usual an answer may be and still be prompt, beside an eighth of the usual.
	margin = 50 * time.Millisecond
)

// Links judges a proxy's network by probes to other regions. One prompt answer clears it, since
// a late one may be the other end's fault. The links are slow once about a dozen in a row have been late or lost.
type Links struct {
	promptAt time.Duration // of the last prompt answer, or else of the first of any kind; 0 before that
	probedAt time.Duration
	probes   int
}

// Probe reports whether one is due, and counts it. Turn is its number.
func (l *Links) Probe(now time.Duration) (turn int, due bool) {
	every := probeEvery
	if l.promptAt != 0 && now-l.promptAt > doubtAfter && !l.Slow(now) {
		every = doubtEvery
	}
	if now-l.probedAt < every {
		return 0, false
	}
	l.probedAt = now
	l.probes++
	return l.probes, true
}

// Answered takes a round trip to another region, and what that usually is.
func (l *Links) Answered(roundTrip, usual, now time.Duration) {
	if l.promptAt == 0 || roundTrip <= usual+usual/8+margin {
		l.promptAt = now
	}
}

// Excuse takes a moment at which the proxy's own load would make any answer late, so that silence proves nothing.
func (l *Links) Excuse(now time.Duration) {
	if l.promptAt != 0 {
		l.promptAt = now
	}
}

// Slow reports whether no other region has answered promptly of late.
func (l *Links) Slow(now time.Duration) bool { return l.promptAt != 0 && now-l.promptAt > slowAfter }
