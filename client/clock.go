package client

import (
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// correction is how far this device's clock is behind the cluster's.
//
// An operation ID has a date, and the cluster refuses one that is over a minute ahead or some minutes
// behind. A shopper's device may well be that wrong, so proxies tell users the time with each answer.
type correction struct {
	millis atomic.Int64
	heard  atomic.Pointer[time.Time]
}

// deviceClock is shared by all clients of the process.
var deviceClock correction

const (
	// Clocks that differ by more than tolerance are not both right.
	tolerance = 10 * time.Second
	// correctionLasts is how long such a difference is relied on.
	correctionLasts = 2 * time.Second
)

// learn takes a time that a proxy has read at some moment since a request was sent. So the correction
// changes only as far as that demands, and a slow answer does no harm.
func (c *correction) learn(told int64, sent time.Time) {
	now := time.Now()
	c.millis.Store(min(max(c.millis.Load(), told-now.UnixMilli()), told-sent.UnixMilli()))
	c.heard.Store(&now)
}

// inDoubt reports whether it may be out of date: this device's clock has been set since, or some clock is wrong, and may be repaired at any moment.
func (c *correction) inDoubt() bool {
	heard, now := c.heard.Load(), time.Now()
	if heard == nil {
		return false
	}
	elapsed := now.Sub(*heard)
	stepped := now.Sub(heard.Round(0)) - elapsed
	offset := c.millis.Load()
	return stepped.Abs() > tolerance || max(offset, -offset) > tolerance.Milliseconds() && elapsed > correctionLasts
}

// clusterMillis is this device's time, corrected by what proxies have said.
func clusterMillis() int64 { return time.Now().UnixMilli() + deviceClock.millis.Load() }

// send makes a request, and learns the epoch and the time from its answer.
func (c *Client) send(req *http.Request) (*http.Response, error) {
	c.reckoning.date(req)
	sent := time.Now()
	resp, err := c.roundTrip(req)
	if err != nil {
		return nil, err
	}
	c.epoch.learn(req, resp)
	if told, err := strconv.ParseInt(resp.Header.Get("Fletch-Time"), 10, 64); err == nil {
		deviceClock.learn(told, sent)
	}
	return resp, nil
}

// reckoning dates each attempt in Fletch-Sent, by which a proxy that was frozen can tell that its clock is behind. It counts
// from the time in the last operation's success, and from when that was sent, so that it errs late. That only costs time.
//
// That answer may itself have come through a thawed proxy. So a date is never before the floor: the latest time
// that was told, counted from when it was heard. No slow answer can raise that.
type reckoning struct {
	mu          sync.Mutex
	last, floor toldTime
}

type toldTime struct {
	millis int64
	at     time.Time
}

const (
	// reckonFor is how long a told time is counted from. An attempt without a date waits for fresh proof.
	reckonFor = 10 * time.Minute
	// floorSlack lets an answer that is only a little behind the floor replace it, so that the floor stays fresh.
	floorSlack = 250 * time.Millisecond
)

// now is 0 once the time is too old to count from.
func (t toldTime) now() int64 {
	if elapsed := sinceByBothClocks(t.at); elapsed < reckonFor {
		return t.millis + elapsed.Milliseconds() + 1
	}
	return 0
}

// learn takes only an operation's success, since a proxy that has thawed puts an old time on other answers.
func (r *reckoning) learn(resp *http.Response, sent time.Time) {
	told, err := strconv.ParseInt(resp.Header.Get("Fletch-Time"), 10, 64)
	if err != nil || told <= 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last = toldTime{told, sent}
	if told+floorSlack.Milliseconds() >= r.floor.now() {
		r.floor = toldTime{told, time.Now()}
	}
}

func (r *reckoning) date(req *http.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if date := r.last.now(); date != 0 {
		req.Header.Set("Fletch-Sent", strconv.FormatInt(max(date, r.floor.now()), 10))
	}
}

// sinceByBothClocks allows for a monotonic clock that stops while the machine sleeps, and for a wall clock that is set back.
func sinceByBothClocks(t time.Time) time.Duration {
	return max(time.Since(t), time.Since(t.Round(0)))
}
