package client

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
)

// clockOffset is how many milliseconds this device's clock is behind the cluster's.
//
// An operation ID has a date, and the cluster refuses one that is over a minute ahead or some minutes
// behind. A shopper's device may well be that wrong, so proxies tell users the time with each answer.
var clockOffset atomic.Int64

// clusterMillis is this device's time, corrected by what proxies have said.
func clusterMillis() int64 { return time.Now().UnixMilli() + clockOffset.Load() }

// send makes a request, and learns the time from its answer. The proxy read its clock at some moment between
// the two readings here, so the offset changes only as far as that demands. A slow answer does no harm.
func (c *Client) send(req *http.Request) (*http.Response, error) {
	c.reckoning.date(req)
	sent := time.Now().UnixMilli()
	resp, err := c.http.Do(req)
	if err != nil {
		return nil, err
	}
	c.epoch.learn(resp)
	if told, err := strconv.ParseInt(resp.Header.Get("Fletch-Time"), 10, 64); err == nil {
		clockOffset.Store(min(max(clockOffset.Load(), told-time.Now().UnixMilli()), told-sent))
	}
	return resp, nil
}

// reckoning dates each attempt in Fletch-Sent, by which a proxy that was frozen can tell that its clock is behind. It counts
// from the time in the last operation's success, and from when that was sent, so that it errs late. That only costs time.
type reckoning struct{ last atomic.Pointer[toldTime] }

type toldTime struct {
	millis int64
	sent   time.Time
}

// reckonFor is how long a told time is counted from. An attempt without a date waits for fresh proof.
const reckonFor = 10 * time.Minute

// learn takes only an operation's success, since a proxy that has thawed puts an old time on other answers.
func (r *reckoning) learn(resp *http.Response, sent time.Time) {
	if told, err := strconv.ParseInt(resp.Header.Get("Fletch-Time"), 10, 64); err == nil && told > 0 {
		r.last.Store(&toldTime{told, sent})
	}
}

func (r *reckoning) date(req *http.Request) {
	if last := r.last.Load(); last != nil {
		if elapsed := sinceByBothClocks(last.sent); elapsed < reckonFor {
			req.Header.Set("Fletch-Sent", strconv.FormatInt(last.millis+elapsed.Milliseconds()+1, 10))
		}
	}
}

// sinceByBothClocks allows for a monotonic clock that stops while the machine sleeps, and for a wall clock that is set back.
func sinceByBothClocks(t time.Time) time.Duration {
	return max(time.Since(t), time.Since(t.Round(0)))
}
