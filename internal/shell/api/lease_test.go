package api

import (
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/watch"
	"github.com/halden-market/fletch/internal/watchcursor"
)

// leasedStream began at a second, and has the keys a and b. It writes to a string.
type leasedStream struct {
	stream
	t *testing.T
}

func newLeasedStream(t *testing.T) *leasedStream {
	s := &leasedStream{stream{began: time.Second, beatAt: time.Second, leased: true, leaseEnds: time.Second + watchcursor.LiveFor}, t}
	for _, key := range []*topic{{key: "a"}, {key: "b"}} {
		s.keys = append(s.keys, watched{key, watchcursor.New(s.began)})
	}
	return s
}

// expect gives the keys copies as of some ages of the stream, and compares what is due at another.
func (s *leasedStream) expect(ageMs, aMs, bMs int, want string) {
	s.t.Helper()
	now := s.began + time.Duration(ageMs)*time.Millisecond
	for i, ms := range []int{aMs, bMs} {
		s.keys[i].topic.shown = watch.Copy{Key: s.keys[i].topic.key, Version: 1, AsOf: s.began + time.Duration(ms)*time.Millisecond}
	}
	b := s.fill(nil, now, new(tally))
	if s.owesHeartbeat(len(b), now) {
		b = s.appendHeartbeat(b, now, s.lease())
	}
	brief := strings.NewReplacer("event: ", "", "\ndata: {\"key\":\"", " ", `","version":0}`, "", `"}`, "", "\n\n", ";")
	if got := brief.Replace(string(b)); got != want {
		s.t.Errorf("at %d ms it sends %q, want %q", ageMs, got, want)
	}
}

func TestALeaseRestsOnTheOldestLiveKey(t *testing.T) {
	s := newLeasedStream(t)
	s.expect(100, 10, 20, "object a;object b;")
	s.expect(1000, 900, 200, ": 1000 2200;")
	s.expect(1500, 1400, 700, "")
	s.expect(1600, 1400, 700, ": 1600 2700;") // out of turn, since the next would come too late
	s.expect(2200, 2100, 700, "")             // which would gain nothing
	s.expect(2400, 2300, 700, "stale b;: 2400 4300;")
	s.expect(2600, 2300, 1000, ": 2600 3000;live b;")
	s.expect(2650, 2600, 2500, ": 2650 4500;")
}
