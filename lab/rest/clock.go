package rest

import (
	"strconv"
	"sync/atomic"
	"time"
)

// trustedFor is how long a client goes on from one reading of the cluster's time.
const trustedFor = 10 * time.Minute

// clusterClock dates attempts for Fletch-Sent, as the product's clients do: by the time in the latest
// successful answer, and what has passed since its request was sent. That errs late, which is the safe side.
// All of a generator's shoppers share one, like visitors who have made a request before.
type clusterClock struct{ latest atomic.Pointer[clockReading] }

type clockReading struct {
	told int64 // milliseconds since 1970
	sent time.Time
}

// learn takes the Fletch-Time of a successful answer, if it has one.
func (c *clusterClock) learn(header []byte, sent time.Time) {
	if told, err := strconv.ParseInt(string(header), 10, 64); err == nil {
		c.latest.Store(&clockReading{told, sent})
	}
}

// date adds the header to a whole request, unless the cluster's time is not known.
func (c *clusterClock) date(request []byte) []byte {
	reading := c.latest.Load()
	if reading == nil {
		return request
	}
	passed := time.Since(reading.sent)
	if passed > trustedFor {
		return request
	}
	now := reading.told + (passed + time.Millisecond - 1).Milliseconds()
	return addHeader(request, "Fletch-Sent: "+strconv.FormatInt(now, 10)+"\r\n")
}
