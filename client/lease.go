package client

import (
	"io"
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
}

func newLease() *lease {
	now := time.Now()
	return &lease{at: now, ends: now.Add(firstLease)}
}

// renew takes a comment, and reports whether it was a heartbeat. It allows for a proxy's clock that is slower than ours
// by a thousandth. A proxy from before cluster version 2 names no end.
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
	l.late = time.Since(l.at) > lateBy
	l.ends = l.at.Add(end - age)
	return true
}

func parseMillis(text string) (d time.Duration, isNumber bool) {
	ms, err := strconv.ParseInt(text, 10, 64)
	return time.Duration(ms) * time.Millisecond, err == nil
}

func (l *lease) ended() bool { return time.Now().After(l.ends) }

// timedReader runs its timers only while it waits, so that a slow caller is not taken for a silent proxy.
type timedReader struct {
	io.Reader
	silence *time.Timer
	lease   *lease
	lapse   func() // is called if the lease ends during a read, on the caller's goroutine
}

func (r timedReader) Read(p []byte) (n int, err error) {
	r.silence.Reset(watchSilence)
	done := make(chan struct{})
	go func() {
		defer close(done)
		n, err = r.Reader.Read(p)
		r.silence.Stop()
	}()
	left := time.Until(r.lease.ends)
	if left <= 0 {
		left = realWait
	}
	select {
	case <-done:
	case <-time.After(left):
		r.lapse()
		<-done
	}
	return n, err
}
