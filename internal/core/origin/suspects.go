package origin

import (
	"maps"
	"time"
)

// An operation that stalls or crashes its holder would do the same to each new
// leader that it is sent to. Its origin cannot tell it from the others that were
// under way at the time, so the penalty starts small. After two lost leaders an
// attempt ends as "unknown", and the client may try again at once. After each
// further one, the operation is refused here for a while.

const (
	suspectAfter = 2
	barTime      = 10 * time.Second
	// failoverTime is the least time in which a new leader can get an operation, fall silent and be replaced.
	// A quicker change has another cause, unless it is the first: a leader that has long been busy is missed at once.
	failoverTime  = 500 * time.Millisecond
	suspectMemory = time.Minute
	maxSuspects   = 4 * maxPending
)

// losses counts the leaders that were replaced while an operation was with them.
type losses struct {
	count int
	at    time.Duration // the last change of leader, or the start of the attempt
}

// add takes a change of leader, and reports whether the operation may have caused it.
func (l *losses) add(now time.Duration) bool {
	counted := l.count == 0 || now-l.at >= failoverTime
	l.at = now
	if counted {
		l.count++
	}
	return counted
}

func (l *losses) suspect() bool { return l.count >= suspectAfter }

// suspects remembers the losses of operations whose last attempt had no answer.
type suspects map[opName]losses

func (s suspects) remember(name opName, l losses) {
	if l.count > 0 && len(s) < maxSuspects {
		s[name] = l
	}
}

// resume gives the losses that a new attempt starts with.
func (s suspects) resume(name opName, now time.Duration) losses {
	earlier := s[name]
	delete(s, name)
	return losses{count: earlier.count, at: now}
}

// barred is how much longer an operation is refused, if that is positive.
func (s suspects) barred(name opName, now time.Duration) time.Duration {
	if l := s[name]; l.count > suspectAfter {
		return l.at + barTime - now
	}
	return 0
}

func (s suspects) tick(now time.Duration) {
	maps.DeleteFunc(s, func(_ opName, l losses) bool { return now-l.at > suspectMemory })
}
