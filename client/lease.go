package client

import (
	"strconv"
	"strings"
	"time"
)

const (
	// firstLease lasts from the head of a stream to its first heartbeat.
	firstLease = 2 * time.Second
	// lateBy is how long after its time a heartbeat counts as late.
	lateBy = 300 * time.Millisecond
)

// lease is how long a stream's keys may be shown as live. The proxy names an age of the stream, and we count
// towards it on our own clock. So a proxy that stands still, even unawares, cannot keep an old state live.
type lease struct {
	age  time.Duration // of the stream, as the last heartbeat gave it
	at   time.Time     // when that would have come if nothing had held it up
	late bool          // it did not
	ends time.Time
	// Until provenAt, all heartbeats count as late.
	provenAt time.Time
}

// newLease distrusts a stream that was slow to begin. That may have waited in line before its first states were read, or been
// held up or frozen after that. So it is late until it has outlasted every lease that those states could have had.
func newLease(askedAt, headAt time.Time) *lease {
	l := &lease{at: headAt, ends: headAt.Add(firstLease), late: headAt.Sub(askedAt) > watchSilence}
	if l.late {
		l.provenAt = l.ends
	}
	return l
}

// renew takes a comment, and reports whether it was a heartbeat. It allows for a proxy's clock that is slower than ours
// by a thousandth. A heartbeat need not name its end.
func (l *lease) renew(comment string) bool {
	ageText, endText, hasEnd := strings.Cut(comment, " ")
	age, isNumber := parseMillis(ageText)
	end := age + watchSilence
	if hasEnd && isNumber {
		end, isNumber = parseMillis(endText)
	}
	if !isNumber {
		return false
	}
	passed := age - l.age
	l.age = age
	l.at = l.at.Add(min(passed+passed/1000, time.Since(l.at)))
	l.late = time.Since(l.at) > lateBy || !time.Now().After(l.provenAt)
	l.ends = l.at.Add(end - age)
	return true
}

func parseMillis(text string) (d time.Duration, isNumber bool) {
	ms, err := strconv.ParseInt(text, 10, 64)
	return time.Duration(ms) * time.Millisecond, err == nil
}

func (l *lease) ended() bool { return time.Now().After(l.ends) }

// timedReader runs its timers only while it waits, so that a slow caller is not taken for a silent proxy.
//
// A read cannot be interrupted without ending the stream, so another goroutine makes it.
type timedReader struct {
	lease  *lease
	lapse  func() // is called if the lease ends during a read, on the caller's goroutine
	hangUp func()
	alarm  *time.Timer
	wanted chan []byte
	got    chan readResult
}

type readResult struct {
	n   int
	err error
}

func newTimedReader(o *opening, last *lease, lapse func()) *timedReader {
	r := &timedReader{last, lapse, o.cancel, time.NewTimer(watchSilence), make(chan []byte, 1), make(chan readResult, 1)}
	go func() {
		for p := range r.wanted {
			n, err := o.stream.Read(p)
			r.got <- readResult{n, err}
		}
	}()
	return r
}

func (r *timedReader) close() { close(r.wanted) }

func (r *timedReader) Read(p []byte) (int, error) {
	r.wanted <- p
	began := time.Now()
	left := min(r.lease.ends.Sub(began), watchSilence)
	if left <= 0 {
		left = realWait
	}
	r.alarm.Reset(left)
	var got readResult
	select {
	case got = <-r.got:
	case <-r.alarm.C:
		// The alarm is late if this program has stood still. What has come meanwhile then gets a moment to be read.
		silence := time.AfterFunc(max(watchSilence-time.Since(began), realWait), func() {
			if len(r.got) == 0 {
				r.hangUp()
			}
		})
		r.lapse()
		got = <-r.got
		silence.Stop()
	}
	return got.n, got.err
}
