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
	sent := time.Now().UnixMilli()
	resp, err := c.http.Do(req)
	if err != nil {
		return nil, err
	}
	if told, err := strconv.ParseInt(resp.Header.Get("Fletch-Time"), 10, 64); err == nil {
		clockOffset.Store(min(max(clockOffset.Load(), told-time.Now().UnixMilli()), told-sent))
	}
	return resp, nil
}
